#include "client/admin/cut_reader.h"

#include <fmt/core.h>

#include "client/admin/ownership_check.h"

namespace canopy {
namespace {

// Attempts continue until both this count and BlockingClient::kProgressTimeoutNs are exceeded.
constexpr int kMinAttemptCount = 5;
// Of two readers that choose the same number, both may have to start again.
constexpr uint64_t kNumberJitter = 1 << 20;
// Between two attempts that hold replies, so that failing ones delay few requests.
constexpr Nanoseconds kHoldIntervalNs = 2 * kSecond;

class CutLostError : public UnavailableError {
 public:
  using UnavailableError::UnavailableError;
};

class CutAttempt {
 public:
  CutAttempt(BlockingClient& client, CutOrder order, const std::set<ShardId>& skipped_shards)
      : client_(client),
        holds_replies_(order == CutOrder::kRealTime),
        epochs_(client.wait_for_cluster_map().shards.size()) {
    for (ShardId shard = 0; shard < epochs_.size(); ++shard) {
      if (!skipped_shards.contains(shard)) shards_.push_back(shard);
    }
  }

  // Throws CutLostError.
  CutResult read_namespace(NamespaceVisitor visit_record) {
    CutResult result = open_cuts();
    ProtocolState protocol(epochs_.size());
    const auto add_protocol_record = std::bind_front(&ProtocolState::add_record, &protocol);
    read_tables(0, 1, add_protocol_record);
    read_tables(1, kProtocolTableCount, add_protocol_record);
    result.problems = protocol.find_problems();
    result.wait_warning = protocol.find_wait_warning(result.hybrid_time_ns);
    // A message to a skipped shard seems to be in flight even if it has arrived.
    if (shards_.size() < epochs_.size()) protocol.resolve_conflicts();
    std::map<std::string, QuotaLedger> ledgers = protocol.get_ledger_updates();
    const auto visit = [&](Table table, std::string_view key, std::string_view value) {
      const auto ledger = parse_ledger_key(key) ? ledgers.find(std::string(key)) : ledgers.end();
      if (ledger == ledgers.end()) return visit_record(table, key, value);
      ledger->second.apply_update(decode_payload_record<QuotaLedger>(value));
    };
    protocol.visit_records_in_flight(visit);

    DeferredEntryIndex& deferred = protocol.get_deferred_entries();
    std::vector<KeyRangeSet> owned_keys;
    for (ShardId shard = 0; shard < epochs_.size(); ++shard) {
      owned_keys.emplace_back(protocol.list_owned_rows(shard));
    }
    read_tables(kProtocolTableCount, kCutTables.size(),
                [&](ShardId shard, Table table, const KeyValue& record) {
                  const KeyRangeSet& owned = owned_keys[shard];
                  const bool is_time = table == Table::kDirectoryTime;
                  if ((is_time || table == Table::kEntry) &&
                      deferred.has_range(shard, record.key) &&
                      (!is_time || owned.list_ranges(get_prefix_range(record.key)).empty())) {
                    if (!deferred.accept_record(shard, record.key)) return;  // Outdated by a copy.
                  } else if (!is_time && !owned.contains_key(record.key)) {
                    return result.problems.push_back(make_unowned_record_problem(shard, record));
                  }
                  if (!protocol.has_redo(record.key)) visit(table, record.key, record.value);
                });
    deferred.check_missing_slots(result.problems);
    for (const auto& [key, ledger] : ledgers) {
      if (const std::string value = ledger.encode_value(); !value.empty())
        visit_record(Table::kInode, key, value);
    }
    return result;
  }

  void close_cuts() { call_all_shards(CloseCut{number_}); }

 private:
  std::vector<CutStatus> call_all_shards(const AdminRequest& request) {
    std::vector<ShardCall> calls;
    calls.reserve(shards_.size());
    for (const ShardId shard : shards_) calls.push_back({shard, request});
    return client_.call_shards_for<CutStatus>(calls);
  }

  CutResult open_cuts() {
    const std::vector<CutStatus> statuses = call_all_shards(OpenCut{0});
    for (size_t index = 0; index < shards_.size(); ++index) {
      epochs_[shards_[index]] = statuses[index].epoch;
      number_ = std::max(number_, statuses[index].highest_number);
    }
    number_ += 1 + client_.get_monotonic_ns() % kNumberJitter;
    // Two readers may share a cut only if both hold replies, or neither does.
    if ((number_ % 2 == 1) != holds_replies_) ++number_;
    CutResult result;
    for (const CutStatus& status : call_all_shards(OpenCut{number_, holds_replies_})) {
      if (status.shard_count > epochs_.size()) throw CutLostError("a shard was added");
      result.hybrid_time_ns = std::max(result.hybrid_time_ns, status.hybrid_time_ns);
      result.allocated_inode_count =
          std::max(result.allocated_inode_count, status.allocated_inode_count);
      result.trash_delay_ns = std::max(result.trash_delay_ns, status.trash_delay_ns);
      result.retention_bound_seconds =
          std::max(result.retention_bound_seconds, status.retention_bound_seconds);
    }
    return result;
  }

  // Reads the tables [first_index, end_index) of kCutTables, from all shards in parallel.
  void read_tables(uint32_t first_index, uint32_t end_index,
                   absl::FunctionRef<void(ShardId, Table, const KeyValue&)> visit) {
    std::vector<ShardCall> calls;
    calls.reserve(shards_.size());
    for (const ShardId shard : shards_) {
      calls.push_back({shard, ReadCut{number_, epochs_[shard], {first_index}}});
    }
    while (!calls.empty()) {
      const std::vector<AdminReply> replies = client_.call_shards(calls);
      auto reply = replies.begin();
      for (ShardCall& call : std::exchange(calls, {})) {
        if (const auto* lost = std::get_if<CutLost>(&*reply)) {
          throw CutLostError(
              fmt::format("shard {} lost its consistent cut: {}", call.shard, lost->cause));
        }
        const auto& page = std::get<RecordPage>(*reply++);
        CutCursor& cursor = std::get<ReadCut>(call.request).cursor;
        const Table table = kCutTables[cursor.table_index];
        for (const KeyValue& record : page.records) visit(call.shard, table, record);
        record_count_ += page.records.size();
        cursor.key = page.next_key;
        if (cursor.key.empty()) ++cursor.table_index;
        if (cursor.table_index < end_index) calls.push_back(std::move(call));
      }
      client_.report_progress(fmt::format("read {} records", record_count_));
    }
  }

  BlockingClient& client_;
  bool holds_replies_;
  std::vector<Epoch> epochs_;    // By shard.
  std::vector<ShardId> shards_;  // Those that are read.
  uint64_t number_ = 0;
  uint64_t record_count_ = 0;
};

}  // namespace

CutResult read_cut(BlockingClient& client, CutOrder order, absl::FunctionRef<void()> begin_attempt,
                   NamespaceVisitor visit, const std::set<ShardId>& skipped_shards) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  for (int attempt_count = 1;; ++attempt_count) {
    begin_attempt();
    CutAttempt attempt(client, order, skipped_shards);
    try {
      CutResult result = attempt.read_namespace(visit);
      attempt.close_cuts();
      return result;
    } catch (const CutLostError&) {
      attempt.close_cuts();
      if (attempt_count >= kMinAttemptCount &&
          client.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
        throw;
      }
    }
    if (order == CutOrder::kRealTime) {
      client.wait_until([] { return false; }, client.get_monotonic_ns() + kHoldIntervalNs);
    } else {
      client.wait_poll_interval(start_ns);
    }
  }
}

}  // namespace canopy
