#include "client/admin/repair.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "channel/channel_record.h"
#include "client/admin/cluster_health.h"
#include "client/admin/fsck.h"
#include "client/admin/repair_freeze.h"
#include "client/admin/restore_attempt.h"
#include "client/admin/shard_outage.h"
#include "client/admin/snapshot_survival.h"
#include "client/admin/tree_repair.h"
#include "client/snapshots.h"
#include "model/mount_messages.h"
#include "replication/membership.h"
#include "transaction/handle_signer.h"

namespace canopy {
namespace {

// These exceed what the lost writes can have used, and what peers and clients may have cached.
constexpr uint64_t kSkippedGenerationCount = 1 << 20;
constexpr uint64_t kGenerationsPerMapVersion = 1 << 24;
constexpr uint64_t kSkippedSequenceCount = uint64_t{1} << 32;
constexpr uint64_t kSkippedInodeCount = uint64_t{1} << 32;
// Expires the forwarding records, and exceeds the time of every request that has executed.
constexpr uint64_t kSkippedLogicalTimeMs = 3'600'000;
// For which a kernel can still cache a sealed tree, or a write under a lock can still begin, after
// the lease of its mount has ended.
constexpr Nanoseconds kLeaseMarginNs = 4 * kSecond;
constexpr Nanoseconds kStatusTimeoutNs = kSecond;
// Of a mount, whatever its session timeout. See Session::renew_session.
constexpr Nanoseconds kMaxLeaseNs = kDefaultSessionTimeoutMs / 2 * kMillisecond;
constexpr size_t kBatchBytes = kMaxClientMessageSize / 4;
constexpr size_t kMaxRequestBytes = kMaxClientMessageSize / 2;  // One record can be larger.

std::string describe_snapshot_refusal(size_t snapshot_count) {
  return fmt::format(
      "a repair would delete the cluster's {} snapshots, so nothing was changed; copy what you "
      "need, then run `canopy snapshot schedule --off` and `canopy snapshot delete` for each",
      snapshot_count);
}

// Each step leaves a state from which a new repair reaches the same result.
class ClusterRepair {
 public:
  ClusterRepair(BlockingClient& client, std::function<void(const FsckProblem&)> report_problem)
      : client_(client),
        report_problem_(std::move(report_problem)),
        freeze_(client),
        shards_(client.wait_for_cluster_map().shards.size()) {}

  std::vector<FsckProblem> repair_shards() {
    RepairCounters counters;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      const RepairStatus status = send_request(shard);
      const RepairCounters& stored = status.counters;
      counters.logical_time_ms =
          std::max(counters.logical_time_ms, stored.logical_time_ms + kSkippedLogicalTimeMs);
      counters.allocated_inode_count =
          std::max(counters.allocated_inode_count, stored.allocated_inode_count);
      counters.retention_bound_seconds =
          std::max(counters.retention_bound_seconds, stored.retention_bound_seconds);
    }
    const Nanoseconds lease_end_ns = client_.get_monotonic_ns() + kMaxLeaseNs + kLeaseMarginNs;
    if (is_any_shard_salvaged()) counters.allocated_inode_count += kSkippedInodeCount;
    std::vector<FsckProblem> problems = repair_ownership();
    const uint64_t inode_count = reset_protocols(counters);
    if (std::ranges::any_of(repair_restore_states(), &RestoreState::has_partial_namespace)) {
      finish_repair();
      throw UnavailableError("the tree was not repaired: " + describe_unfinished_restore());
    }
    distribute_handle_secret();
    TreeRepair tree = plan_tree_repair(
        std::bind_front(&ClusterRepair::scan_namespace, this), inode_count, is_any_shard_salvaged(),
        get_data_directory_id(client_.wait_for_cluster_map()), counters.retention_bound_seconds);
    if (keeps_snapshots_ && changes_versioned_record(tree)) keeps_snapshots_ = false;
    keeps_snapshots_ ? cancel_snapshot_deletion(catalog_, tree) : release_snapshots();
    absl::c_for_each(tree.problems, report_problem_);
    write_tree_records(tree);
    absl::c_move(tree.problems, std::back_inserter(problems));
    // A mount may rely on a lock or a seal of which no record is left.
    if (is_any_shard_salvaged() ||
        std::ranges::count(problems, ProblemKind::kWrongSeal, &FsckProblem::kind) > 0) {
      client_.report_progress(fmt::format("waiting about {} s for the leases of the mounts to end",
                                          kMaxLeaseNs / kSecond));
      client_.wait_until([] { return false; }, lease_end_ns);
    }
    finish_repair();
    return problems;
  }

 private:
  struct ShardWriter {
    uint64_t next_sequence = 0;
    MutationBatch batch;
  };

  bool is_any_shard_salvaged() { return has_unrepaired_salvage(client_.wait_for_cluster_map()); }

  RepairStatus send_request(ShardId shard, const std::optional<RepairCounters>& reset = {}) {
    ShardWriter& writer = shards_[shard];
    const std::string records = writer.batch.take_bytes();
    for (size_t offset = 0;; offset += kMaxRequestBytes) {
      const bool is_continued = records.size() - offset > kMaxRequestBytes;
      const RepairShard request{freeze_.get_repair_id(), writer.next_sequence++,
                                records.substr(offset, kMaxRequestBytes),
                                is_continued ? std::nullopt : reset, is_continued};
      const RepairStatus status = freeze_.call_shard(shard, request);
      keeps_snapshots_ &= status.keeps_versions;
      if (!is_continued) return status;
    }
  }

  MutationBatch& get_batch(ShardId shard) {
    if (shards_[shard].batch.get_size() >= kBatchBytes) send_request(shard);
    return shards_[shard].batch;
  }

  void send_batches() {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (shards_[shard].batch.get_size() > 0) send_request(shard);
    }
  }

  void write_record(Table table, std::string_view key, std::string_view value) {
    MutationBatch& batch = get_batch(owners_.find_owner(key).shard);
    value.empty() ? batch.add_erase(table, key) : batch.add_put(table, key, value);
  }

  // A repetition would take a recreated directory as proof that its trash entries name it, and a
  // name in lost+found as proof that its directory has a retention period.
  void write_tree_records(const TreeRepair& tree) {
    enum class Phase : uint8_t { kTrashEntries, kInodes, kEntries };
    const auto get_phase = [](const std::string& key, const std::string& value) {
      if (get_record_table(key) == Table::kEntry) return Phase::kEntries;
      const auto record =
          value.empty() ? std::nullopt : try_decode_record(Table::kInode, key, value);
      return record && std::holds_alternative<TrashEntry>(*record) ? Phase::kTrashEntries
                                                                   : Phase::kInodes;
    };
    for (const Phase phase : {Phase::kTrashEntries, Phase::kInodes, Phase::kEntries}) {
      for (const auto& [key, value] : tree.writes) {
        if (get_phase(key, value) == phase) write_record(get_record_table(key), key, value);
      }
      send_batches();
    }
  }

  // Reads all shards in parallel, and each one in key order.
  void scan_table(Table table, absl::FunctionRef<void(ShardId, const KeyValue&)> visit) {
    std::vector<ShardCall> calls(shards_.size());
    for (ShardId shard = 0; shard < calls.size(); ++shard) {
      calls[shard] = {shard, DumpRecords{table, get_prefix_range("")}};
    }
    read_pages(std::move(calls), visit);
  }

  // Each of `calls` is a DumpRecords.
  void read_pages(std::vector<ShardCall> calls,
                  absl::FunctionRef<void(ShardId, const KeyValue&)> visit) {
    while (!calls.empty()) {
      const std::vector<RecordPage> pages = client_.call_shards_for<RecordPage>(calls);
      auto page = pages.begin();
      for (ShardCall& call : std::exchange(calls, {})) {
        for (const KeyValue& record : page->records) visit(call.shard, record);
        record_count_ += page->records.size();
        std::get<DumpRecords>(call.request).range.begin = page->next_key;
        if (!page++->next_key.empty()) calls.push_back(std::move(call));
      }
      client_.report_progress(fmt::format("repairing: read {} records", record_count_));
    }
  }

  // scan_namespace erases the exporters' copies of the entries.
  void deliver_deferred_records(DeferredEntryIndex& deferred) {
    std::vector<std::pair<ShardId, std::string>> times;
    for (ShardId exporter = 0; exporter < shards_.size(); ++exporter) {
      for (const KeyRange& range : deferred.list_source_ranges(exporter)) {
        for (const Table table : {Table::kEntry, Table::kDirectoryTime}) {
          read_pages({{exporter, DumpRecords{table, range}}}, [&](ShardId, const KeyValue& record) {
            if (deferred.accept_record(exporter, record.key))
              write_record(table, record.key, record.value);
            if (table == Table::kDirectoryTime) times.emplace_back(exporter, record.key);
          });
        }
      }
    }
    send_batches();
    for (const auto& [exporter, placement] : times) {
      if (std::ranges::count(list_clipped_rows(owners_, get_prefix_range(placement)), exporter,
                             [](const RangeRow& row) { return row.ownership.shard; }) == 0) {
        get_batch(exporter).add_erase(Table::kDirectoryTime, placement);
      }
    }
  }

  std::string read_record(Table table, const std::string& key) {
    std::string value;
    read_pages({{owners_.find_owner(key).shard, DumpRecords{table, {key, key + '\0'}}}},
               [&](ShardId, const KeyValue& record) { value = record.value; });
    return value;
  }

  SnapshotCatalog read_catalog(ProtocolState protocol) {
    std::string catalog = read_record(Table::kInode, get_snapshot_catalog_key());
    protocol.visit_records_in_flight(
        [&](Table table, std::string_view key, std::string_view value) {
          if (table == Table::kInode && key == get_snapshot_catalog_key()) catalog = value;
        });
    return decode_payload_record<SnapshotCatalog>(catalog);
  }

  // Indexed by shard.
  std::vector<RetainedSnapshots> read_retained_snapshots() {
    std::vector<RetainedSnapshots> retained(shards_.size());
    scan_table(Table::kCounters, [&](ShardId shard, const KeyValue& record) {
      if (record.key == kRetainedSnapshotsKey)
        retained[shard] = decode<RetainedSnapshots>(record.value);
    });
    return retained;
  }

  // Precedes each write that a snapshot would see, because a repair saves no version. A repetition
  // of the repair then keeps no snapshot either. The shards free the versions after the thaw.
  void release_snapshots() {
    const std::vector<RetainedSnapshots> retained = read_retained_snapshots();
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      if (retained[shard].is_empty()) continue;
      const Era era = retained[shard].era;
      get_batch(shard).add_put(Table::kCounters, kRetainedSnapshotsKey,
                               encode(RetainedSnapshots{era, era}));
    }
    send_batches();
  }

  bool changes_versioned_record(const TreeRepair& tree) {
    return absl::c_any_of(tree.writes, [&](const auto& write) {
      const auto& [key, value] = write;
      return is_versioned_record(value) ||
             is_versioned_record(read_record(get_record_table(key), key));
    });
  }

  // Follows the freeze, which excludes concurrent changes, and precedes the first write. So an
  // interrupted repair that has written anything passes it again.
  void check_preconditions(const ProtocolState& protocol) {
    std::string refusal;
    if (protocol.get_highest_shard() >= shards_.size()) {
      refusal = fmt::format(
          "the records name shard {}, but the cluster map has only {} shards, so nothing was "
          "changed; run `canopy controller rebuild-map` with all servers (see docs/operations.md)",
          protocol.get_highest_shard(), shards_.size());
    } else {
      catalog_ = read_catalog(protocol);
      if (!catalog_.snapshots.empty() && !is_any_shard_salvaged())
        refusal = describe_snapshot_refusal(catalog_.snapshots.size());
    }
    if (refusal.empty()) return;
    if (!is_any_shard_salvaged()) thaw_shards();
    throw std::runtime_error(refusal);
  }

  // Delivers the handoffs and the redo in flight, and then gives all shards one range map.
  std::vector<FsckProblem> repair_ownership() {
    ProtocolState protocol(shards_.size());
    for (const Table table :
         {Table::kChannel, Table::kOutbox, Table::kParked, Table::kLock, Table::kRange}) {
      scan_table(table, [&](ShardId shard, const KeyValue& record) {
        protocol.add_record(shard, table, record);
      });
    }
    std::vector<FsckProblem> problems = protocol.find_problems();
    const ResolvedOwners resolved = protocol.resolve_conflicts();
    owners_ = resolved.owners;
    check_preconditions(protocol);
    absl::c_for_each(problems, report_problem_);
    keeps_snapshots_ = problems.empty() && !protocol.has_records_in_flight() &&
                       is_catalog_current(client_.wait_for_cluster_map(),
                                          owners_.find_owner(get_snapshot_catalog_key()).shard) &&
                       have_snapshots_survived(catalog_, read_retained_snapshots());
    if (!keeps_snapshots_) release_snapshots();
    for (const RangeRow& row : resolved.handoff_rows) {
      for (const Table table : {Table::kEntry, Table::kInode}) {
        get_batch(row.ownership.shard).add_erase_range(table, row.range.begin, row.range.end);
      }
    }
    deliver_deferred_records(protocol.get_deferred_entries());
    protocol.visit_records_in_flight(std::bind_front(&ClusterRepair::write_record, this));
    for (const std::string& key : protocol.list_erased_keys())
      write_record(get_record_table(key), key, "");
    send_batches();

    // The lost writes may include the skip of an earlier repair, which had a lower map version.
    const uint64_t generation =
        std::max(resolved.highest_generation + kSkippedGenerationCount,
                 client_.wait_for_cluster_map().version * kGenerationsPerMapVersion);
    RangeMap merged;
    for (const RangeRow& row : list_clipped_rows(owners_, get_prefix_range(""))) {
      merged.assign_row({row.range, {row.ownership.shard, generation}});
    }
    // A stored row extends to the next one, so the last row goes first.
    std::vector<RangeRow> rows = list_clipped_rows(merged, get_prefix_range(""));
    absl::c_reverse(rows);
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      for (const RangeRow& row : rows) {
        MutationBatch& batch = get_batch(shard);
        batch.add_erase_range(Table::kRange, row.range.begin, row.range.end);
        batch.add_put(Table::kRange, row.range.begin, encode(row.ownership));
      }
    }
    send_batches();
    return problems;
  }

  // Messages from before the freeze may still arrive, and must count as duplicates. Returns the
  // highest resulting inode counter.
  uint64_t reset_protocols(const RepairCounters& counters) {
    std::set<std::pair<ShardId, ShardId>> channels;
    uint64_t highest_sequence = 0;
    scan_table(Table::kChannel, [&](ShardId shard, const KeyValue& record) {
      const auto sequences = decode<ChannelSequences>(record.value);
      highest_sequence = std::max({highest_sequence, sequences.sent, sequences.received});
      const ShardId peer = load_big_endian32(record.key.data());
      channels.insert({{shard, peer}, {peer, shard}});
    });
    const uint64_t sequence = highest_sequence + kSkippedSequenceCount;
    for (const auto& [shard, peer] : channels) {
      get_batch(shard).add_put(Table::kChannel, make_channel_key(peer),
                               encode(ChannelSequences{sequence, sequence}));
    }
    uint64_t inode_count = 0;
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      RepairStatus status = send_request(shard, counters);
      while (status.has_protocol_records) status = send_request(shard, counters);
      inode_count = std::max(inode_count, status.counters.allocated_inode_count);
    }
    return inode_count;
  }

  // A root without a secret adopts that of any shard, so all must have the same. The copy of a
  // salvaged shard can be from before a restore.
  void distribute_handle_secret() {
    const std::vector<ShardEntry> entries = client_.wait_for_cluster_map().shards;
    std::string secret;
    scan_table(Table::kCounters, [&](ShardId shard, const KeyValue& record) {
      if (record.key == kHandleSecretKey && (secret.empty() || entries[shard].salvaged_epoch == 0))
        secret = record.value;
    });
    if (secret.empty()) return;
    for (ShardId shard = 0; shard < shards_.size(); ++shard)
      get_batch(shard).add_put(Table::kCounters, kHandleSecretKey, secret);
  }

  // A salvage can take a shard back to any earlier RestoreState. Returns the new states by shard.
  std::vector<RestoreState> repair_restore_states() {
    std::vector<RestoreState> states(shards_.size());
    scan_table(Table::kCounters, [&](ShardId shard, const KeyValue& record) {
      if (record.key == kRestoreStateKey) states[shard] = decode<RestoreState>(record.value);
    });
    // A restore finishes on no shard before it has loaded all records.
    const auto finished = std::ranges::find(states, RestorePhase::kFinished, &RestoreState::phase);
    if (finished == states.end()) fence_emptied_shards(states);
    const uint64_t attempt_bits =
        compute_checksum(encode(freeze_.get_repair_id()), 0) & kRestoreAttemptMask;
    for (ShardId shard = 0; shard < states.size(); ++shard) {
      RestoreState& state = states[shard];
      if (!state.is_unfinished()) continue;
      if (finished != states.end()) {
        state = *finished;
      } else if (state.backup_id != 0) {
        // A running command would not send the lost records again.
        state.backup_id = (state.backup_id & ~kRestoreAttemptMask) | attempt_bits;
      }
      get_batch(shard).add_put(Table::kCounters, kRestoreStateKey, encode(state));
    }
    send_batches();
    return states;
  }

  // Changes nothing if an unfenced shard has entries. The restore was then aborted, and a second
  // abort must not erase what clients have written since.
  void fence_emptied_shards(std::vector<RestoreState>& states) {
    const auto unfinished = std::ranges::find_if(states, &RestoreState::is_unfinished);
    if (unfinished == states.end()) return;
    std::vector<ShardCall> calls;
    for (ShardId shard = 0; shard < states.size(); ++shard) {
      if (states[shard].phase == RestorePhase::kNone)
        calls.push_back({shard, DumpRecords{Table::kEntry, get_prefix_range("")}});
    }
    for (const RecordPage& page : client_.call_shards_for<RecordPage>(calls)) {
      if (!page.records.empty()) return;
    }
    for (const ShardCall& call : calls) {
      if (client_.wait_for_cluster_map().shards[call.shard].salvaged_epoch != 0)
        states[call.shard] = {RestorePhase::kFenced, unfinished->backup_id};
    }
  }

  void finish_repair() {
    for (ShardId shard = 0; shard < shards_.size(); ++shard)
      get_batch(shard).add_erase(Table::kAdministration, kConflictKey);
    thaw_shards();
  }

  void thaw_shards() {
    for (ShardId shard = 0; shard < shards_.size(); ++shard)
      get_batch(shard).add_erase(Table::kAdministration, kUnfinishedRepairKey);
    send_batches();
    freeze_.thaw_shards();
  }

  // Also erases the copies that a shard holds of the ranges that it has lost.
  void scan_namespace(NamespaceVisitor visit) {
    for (const Table table : {Table::kEntry, Table::kInode}) {
      scan_table(table, [&](ShardId shard, const KeyValue& record) {
        if (owners_.find_owner(record.key).shard == shard)
          return visit(table, record.key, record.value);
        get_batch(shard).add_erase(table, record.key);
      });
    }
    send_batches();
  }

  BlockingClient& client_;
  const std::function<void(const FsckProblem&)> report_problem_;
  RepairFreeze freeze_;
  std::vector<ShardWriter> shards_;
  RangeMap owners_;
  SnapshotCatalog catalog_;  // From before the repair.
  bool keeps_snapshots_ = false;
  uint64_t record_count_ = 0;
};

// Only a repair removes the marker of a lost data directory id, once no file has an object.
class LostIdChecker : public InodeChecker {
 public:
  void begin_attempt() override { is_id_lost_ = false; }
  void add_inode(std::string_view /*key*/, const Inode& /*inode*/) override {}
  void add_record(std::string_view key, std::string_view value) override {
    is_id_lost_ |= key == header_key_ && value == make_lost_session_header(kLostDataDirectoryId);
  }
  void finish_report(TreeChecker& /*tree*/, FsckReport& report) override {
    if (is_id_lost_) report.warnings.emplace_back("the id of the data directory is lost");
  }

 private:
  const std::string header_key_ = make_session_table_key(0, 0);
  bool is_id_lost_ = false;
};

bool is_frozen(BlockingClient& client) {
  return client.wait_for_cluster_map().shards.front().is_frozen;
}

void require_serving_shards(BlockingClient& client) {
  const auto statuses = client.fetch_server_statuses(kStatusTimeoutNs);
  const std::vector<HealthFinding> outages =
      describe_shard_outages(client.wait_for_cluster_map(), statuses);
  if (outages.empty()) return;
  throw UnavailableError(
      fmt::format("nothing was changed, because {}; see `canopy status`", outages.front().cause));
}

}  // namespace

void check_repair_keeps_snapshots(BlockingClient& client) {
  if (is_frozen(client)) return;
  size_t snapshot_count = 0;
  try {
    snapshot_count = fetch_snapshot_catalog(client).snapshots.size();
  } catch (const SnapshotError&) {
    return;  // As during a restore, which has no snapshots.
  }
  if (snapshot_count > 0) throw std::runtime_error(describe_snapshot_refusal(snapshot_count));
}

bool needs_repair(BlockingClient& client) {
  if (is_frozen(client)) return true;
  try {
    require_serving_shards(client);
    LostIdChecker checker;
    const FsckReport report = run_fsck(client, &checker);
    return !report.problems.empty() || !report.warnings.empty();
  } catch (const DecodeError&) {
    return true;  // The repair may erase the malformed record, and otherwise reports it.
  } catch (const UnavailableError&) {
    if (!is_frozen(client)) throw;
    return true;
  }
}

std::vector<FsckProblem> repair_cluster(
    BlockingClient& client, const std::function<void(const FsckProblem&)>& report_problem) {
  // Frozen shards report none, because only a repair lets their restore continue.
  if (has_unfinished_restore(
          client.fetch_process_statuses(kStatusTimeoutNs, /*includes_controllers=*/false)
              .servers)) {
    throw UnavailableError(describe_unfinished_restore());
  }
  return ClusterRepair(client, report_problem).repair_shards();
}

}  // namespace canopy
