#include "transaction/execution.h"

#include "base/check.h"
#include "model/record.h"
#include "runtime/trace_point.h"
#include "transaction/record_versions.h"

namespace canopy {
namespace {

// A task that has waited this often for the same grant locks the record instead.
constexpr int kMaxGrantWaitCount = 6;
// A listing needs at most this many gathers if the write pause that it requests takes effect.
constexpr uint32_t kMismatchesPerFailure = 4;
// A search can miss a directory that was removed and made again since the operation read its key.
constexpr uint32_t kMaxSearchFailureCount = 4;
constexpr uint64_t kWorkBytesPerRead = 32;
constexpr size_t kMaxScannedBytes = 1 << 20;
constexpr size_t kMaxSharedReadBytes = 4 << 20;

}  // namespace

Execution::Execution(ShardTransport& transport, const TransactionSettings& settings,
                     const RecordSources& sources, const ClientLimiter& limiter, Task& task)
    : transport_(transport),
      settings_(settings),
      sources_(sources),
      limiter_(limiter),
      task_(task),
      transaction_(task.transaction),
      is_read_only_(!transaction_.is_mutation()) {}

Result<std::string_view> Execution::read_record(std::string_view key) {
  if (is_in_snapshot()) return read_snapshot_record(key);
  RETURN_IF_ERROR(check_no_earlier_probe());
  const HeldLock* lock = transaction_.find_lock(key);
  if (lock == nullptr && !transport_.ownership.owns_key(key)) return read_remote_record(key);
  // The holder of a lock in the same directory is not paused, because the listing waits for it.
  if (!is_read_only_ && sources_.write_pauses.has_pauses() &&
      !transaction_.has_lock_in(get_placement(key))) {
    if (RemoteWait* pause = sources_.write_pauses.pause_write(key, transaction_.id.start_time_ns))
      return block_execution({Blocker::Kind::kRemoteReply, {}, {}, pause});
  }
  const bool may_lock_key =
      !is_read_only_ || !may_read_optimistically() || !transaction_.keys_to_lock.empty();
  ASSIGN_OR_RETURN(value,
                   lock ? record_read(key, lock->value) : read_local_record(key, may_lock_key));
  if (std::none_of(accesses_.begin(), accesses_.end(),
                   [&](const Access& access) { return access.key == key; })) {
    accesses_.push_back(
        {std::string(key), lock != nullptr, !value.empty(), is_traversable(value), value});
  }
  return value;
}

Result<std::string_view> Execution::read_shared_record(std::string_view key) {
  ASSIGN_OR_RETURN(value, find_shared_record(key));
  shared_byte_count_ += value.size();
  if (stamp_ != nullptr) stamp_->byte_count += value.size();
  if (shared_byte_count_ > kMaxSharedReadBytes) return Status{ENAMETOOLONG};
  return value;
}

Result<std::string_view> Execution::find_shared_record(std::string_view key) {
  if (is_in_snapshot()) return read_snapshot_record(key);
  if (transaction_.must_lock(key) || transaction_.find_lock(key) != nullptr) {
    are_reads_reusable_ = false;  // A carried value is valid for its transaction only.
    return read_record(key);
  }
  RETURN_IF_ERROR(check_no_earlier_probe());
  if (transport_.ownership.owns_key(key)) return read_local_record(key);
  if (const auto value = sources_.grant_cache.find_value(key)) return record_read(key, *value);
  return wait_for_grant(key);
}

bool Execution::cancel_grant_wait() {
  if (blocker_.kind != Blocker::Kind::kRemoteReply || blocker_.key.empty()) return false;
  task_.fetched_key_hashes.pop_back();
  blocker_ = {};
  return true;
}

void Execution::prefetch_shared_record(std::string_view key) {
  if (!is_in_snapshot() && !holds_lock(key)) sources_.grant_cache.prefetch_grant(key);
}

Result<DirectoryScan> Execution::scan_directory(std::string_view directory_key,
                                                const Query& query) {
  if (is_in_snapshot()) return scan_snapshot_directory(query);
  RETURN_IF_ERROR(check_no_earlier_probe());
  add_dependency(transport_.context.store.get_writes().find_directory_write(query.key));
  if (auto scan = scan_locally(query)) return std::move(*scan);

  // Adding or removing an entry needs a valid copy of the directory's inode, so locking the inode,
  // which revokes its grants, freezes the set of names.
  const bool is_under_lock = transaction_.find_lock(directory_key) != nullptr;
  if (!is_under_lock) {
    if (transaction_.must_lock(directory_key)) return block_execution({Blocker::Kind::kNeedsLocks});
    if (!may_read_optimistically()) return require_lock(directory_key);
  }
  RETURN_IF_ERROR(complete_gather(query, is_under_lock));

  OptimisticRead& read = task_.optimistic_read;
  DirectoryScan scan = merge_segments(query, read.gather->segments);
  if (query.kind == QueryKind::kEmptiness && scan.entries.empty() && !is_under_lock) {
    return require_lock(directory_key);
  }
  const bool is_confirmed =
      is_under_lock || (read.previous_gather && read.previous_gather->query == query &&
                        read.previous_gather->segments == read.gather->segments);
  if (scan.consistency == Consistency::kAtomic ||
      (scan.consistency == Consistency::kUnconfirmed && is_confirmed)) {
    return scan;
  }
  mark_trace_point("transaction.repeated_gather");
  // Each lock serves one reader and stalls all others, so at most one per gather moves toward it.
  if (read.previous_gather &&
      ++read.mismatch_count >= kMismatchesPerFailure * (transaction_.failed_read_count + 1) &&
      !std::exchange(read.gather->has_failed_reader, true)) {
    ++transaction_.failed_read_count;
  }
  task_.expiry_ns = 0;  // A retransmission would start this count again.
  read.previous_gather = std::exchange(read.gather, nullptr);
  return block_execution({Blocker::Kind::kRunAgain});
}

Result<std::string> Execution::scan_inode_table(
    std::string_view begin, size_t limit,
    absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  return scan_table(Table::kInode, begin, limit, [&](std::string_view key, std::string_view value) {
    if (!sources_.records.find_lock_holder(key)) visit(key, value);
  });
}

Result<std::string> Execution::scan_table(
    Table table, std::string_view begin, size_t limit,
    absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  if (!transport_.ownership.owns_key(begin))
    return block_execution({Blocker::Kind::kRemoteRecord, std::string(begin)});
  KeyRange range{std::string(begin),
                 std::string(transport_.ownership.get_map().find_row(begin).end)};
  if (table == Table::kEntry) transport_.slot_requester.limit_to_present_slots(range);
  std::string end = range.end;
  size_t byte_count = 0;
  transport_.context.get_state().scan_range(table, begin, range.end,
                                            [&](std::string_view key, std::string_view value) {
                                              if (limit-- == 0 || byte_count >= kMaxScannedBytes) {
                                                end = key;
                                                return false;
                                              }
                                              byte_count += value.size();
                                              visit(key, value);
                                              return true;
                                            });
  transport_.context.budget.add_work(byte_count);
  return end;
}

Result<std::string> Execution::scan_directory_table(
    Table table, const KeyRange& range, size_t limit,
    absl::FunctionRef<void(std::string_view key, std::string_view value)> visit) {
  if (!transport_.ownership.owns_key(range.begin))
    return block_execution({Blocker::Kind::kRemoteRecord, range.begin});
  const StateStore& state = transport_.context.get_state();
  const std::string_view placement = get_placement(range.begin);
  KeyRange owned{range.begin,
                 std::string(std::min<std::string_view>(
                     range.end, transport_.ownership.get_map().find_row(range.begin).end))};
  if (table == Table::kEntry) transport_.slot_requester.limit_to_present_slots(owned, placement);
  std::string end = std::move(owned.end);
  size_t byte_count = 0;
  for (std::string next = range.begin; next < end;) {
    const KeyRange part{std::exchange(next, end), end};
    state.scan_range(table, part.begin, part.end,
                     [&](std::string_view key, std::string_view value) {
                       if (limit-- == 0 || byte_count >= kMaxScannedBytes) {
                         end = key;
                         return false;
                       }
                       if (get_placement(key) != placement) {
                         next = get_prefix_range(key.substr(0, placement.size() + kStepSize)).end;
                         return false;
                       }
                       byte_count += kWorkBytesPerRead + value.size();
                       visit(key, value);
                       return true;
                     });
  }
  transport_.context.budget.add_work(byte_count);
  std::string locked_key;
  state.scan_range(Table::kLock, range.begin, end, [&](std::string_view key, std::string_view) {
    if (get_placement(key) == placement && get_record_table(key) == table && !holds_lock(key))
      locked_key = key;
    return locked_key.empty();
  });
  if (!locked_key.empty()) return read_local_record(locked_key).get_status();
  return end;
}

std::vector<std::string> Execution::list_locked_keys(KeyRange& range, size_t limit) const {
  std::vector<std::string> keys;
  transport_.context.get_state().scan_range(Table::kLock, range.begin, range.end,
                                            [&](std::string_view key, std::string_view) {
                                              keys.emplace_back(key);
                                              return keys.size() <= limit;
                                            });
  if (keys.size() > limit) {
    range.end = std::move(keys.back());
    keys.pop_back();
  }
  return keys;
}

// Each step is a probe, also on this shard, so that a long search is divided among turns.
Result<InodeAddress> Execution::locate_directory(std::string_view placement) {
  DirectoryAddressCache& cache = sources_.directory_addresses;
  if (const InodeAddress* address = cache.find_address(placement)) return *address;
  if (!task_.directory_search) task_.directory_search = std::make_unique<DirectorySearch>();
  DirectorySearch& search = *task_.directory_search;
  if (search.query && search.query->placement != placement) search.query.reset();
  if (search.query && search.gather->is_complete) {
    if (auto address =
            search.apply_answer(std::exchange(search.gather, nullptr)->segments.front())) {
      cache.store_address(placement, *address);
      return std::move(*address);
    }
  }
  if (search.failure_count >= kMaxSearchFailureCount) return Status{ESTALE};
  if (!search.query) search.start_search(placement);
  if (!search.gather) {
    mark_trace_point("transaction.searched_directory");
    search.gather = sources_.gatherer.start_gather(*search.query, transaction_);
  }
  return block_execution({Blocker::Kind::kRemoteReply, {}, {}, &search.gather->wait});
}

bool Execution::is_slot_vacant(std::string_view key) const {
  const KeyRange slot = get_prefix_range(round_down_to_boundary(key));
  bool is_vacant = transport_.ownership.owns_range(slot);
  for (const Table table : {Table::kEntry, Table::kInode, Table::kLock}) {
    transport_.context.get_state().scan_range(table, slot.begin, slot.end,
                                              [&](std::string_view, std::string_view) {
                                                is_vacant = false;
                                                return false;
                                              });
  }
  return is_vacant;
}

bool Execution::is_excluded_from_pin(std::string_view placement) const {
  const StateStore& state = transport_.context.get_state();
  if (state.get_record_count(Table::kPin) == 0) return false;
  // The pin's next range begins at `end`, extended by zeros if another pin's does too.
  const std::string end = get_prefix_range(placement).end;
  bool is_excluded = false;
  state.scan_range(Table::kPin, end, end + '\1', [&](std::string_view, std::string_view) {
    is_excluded = true;
    return false;
  });
  return is_excluded;
}

bool Execution::has_too_many_collisions(std::string_view entry_key) const {
  // A lock may stand for a name that a transaction is about to add.
  const StateStore& state = transport_.context.get_state();
  return transaction_.find_lock(entry_key) == nullptr &&
         state.count_colliding_names(Table::kEntry, entry_key) +
                 state.count_colliding_names(Table::kLock, entry_key) >=
             kMaxCollidingNameCount;
}

bool Execution::is_full_for_version(std::string_view key) const {
  return is_full_at(key) &&
         needs_version(transport_.context, key, transport_.context.snapshots.era);
}

bool Execution::end_stamp() {
  std::exchange(stamp_, nullptr)->version = sources_.changes.get_version();
  return are_reads_reusable_;
}

bool Execution::reuse_reads(const ReadStamp& stamp) {
  if (has_used_probe_ || is_in_snapshot() || !transaction_.keys_to_lock.empty() ||
      shared_byte_count_ + stamp.byte_count > kMaxSharedReadBytes ||
      !sources_.changes.is_current(stamp)) {
    return false;
  }
  shared_byte_count_ += stamp.byte_count;
  read_digest_ += stamp.digest;
  add_dependency(stamp.last_write);
  return true;
}

void Execution::write_record(std::string_view key, std::string value) {
  set_write(key, {std::move(value), 0});
}

void Execution::write_entry(std::string_view key, std::string value,
                            Nanoseconds directory_ctime_ns) {
  set_write(key, {std::move(value), get_time_after(directory_ctime_ns)});
}

Nanoseconds Execution::get_time_ns() {
  if (time_ns_ == 0) time_ns_ = transport_.clocks.issue_next_hybrid_time();
  return time_ns_;
}

void Execution::report_placement(size_t path_size, std::string_view placement) {
  const std::string_view routing_key = transaction_.client_request.routing_key;
  if (routing_key.substr(0, routing_key.size() - kStepSize) != placement) {
    placement_hint_ =
        PlacementHint{static_cast<uint32_t>(path_offset_ + path_size), std::string(placement)};
  }
}

void Execution::report_renamed_directory(std::string_view placement) {
  const size_t path_size = transaction_.client_request.request.location.path.size();
  renamed_directory_hint_ = PlacementHint{static_cast<uint32_t>(path_size), std::string(placement)};
}

// Grants and probe replies are committed by their senders, except for the grants that an exporter
// takes for itself. The epoch is confirmed after this run, which has validated the probe's reads.
bool Execution::is_committed_read() const {
  return !transaction_.is_mutation() && !transaction_.is_durable() && !is_in_snapshot() &&
         transport_.context.store.get_writes().is_committed(last_write_) &&
         transport_.context.output.is_ownership_committed();
}

bool Execution::has_silent_owner(std::string_view key) const {
  const ShardId holder = transport_.ownership.find_holder(key);
  return holder != transport_.context.shard && transport_.channels.is_silent(holder);
}

void Execution::add_dependency(EntryNumber write) {
  last_write_ = std::max(last_write_, write);
  if (stamp_ != nullptr) stamp_->last_write = std::max(stamp_->last_write, write);
}

Status Execution::block_execution(Blocker blocker) {
  blocker_ = std::move(blocker);
  return {kBlocked};
}

std::string_view Execution::record_read(std::string_view key, std::string_view value) {
  ++read_count_;
  transport_.context.budget.add_work(kWorkBytesPerRead + value.size());
  if (value.empty()) return value;
  const uint64_t hash = hash_name(value);
  read_digest_ += hash;
  if (stamp_ != nullptr) {
    are_reads_reusable_ &= is_traversable(value);
    stamp_->digest += hash;
    stamp_->buckets.push_back(ChangeTracker::compute_bucket(key));
  }
  return value;
}

// A read that follows a probe's result was not made before the probe, so it cannot be validated.
// The next run finds the probed record in a grant. Locks would serialize all its readers.
Status Execution::check_no_earlier_probe() {
  if (!has_used_probe_) return {};
  mark_trace_point("transaction.read_after_probe");
  const Query query = task_.optimistic_read.gather->query;
  if (query.kind == QueryKind::kRecord) {
    task_.optimistic_read = {};
    return wait_for_brief_grant(query.key);
  }
  transaction_.failed_read_count = settings_.optimistic_read_count;
  return block_execution({Blocker::Kind::kRunAgain});
}

Result<std::string_view> Execution::read_local_record(std::string_view key, bool may_lock_key) {
  if (const auto holder = sources_.records.find_lock_holder(key)) {
    return block_execution(
        {Blocker::Kind::kLocked, std::string(key), *holder, nullptr, may_lock_key});
  }
  // A mutation records them too, because a later read may reuse its stamp.
  if (stamp_ != nullptr || !transaction_.is_mutation()) {
    add_dependency(transport_.context.store.get_writes().find_record_write(key));
  }
  return record_read(key, sources_.records.find_value(key));
}

Result<std::string_view> Execution::read_remote_record(std::string_view key) {
  if (is_read_only_ && !transaction_.must_lock(key)) {
    const auto value = sources_.grant_cache.find_value(key);
    const bool is_unlocked_read =
        !transaction_.is_mutation() && transaction_.locks.empty() && may_read_optimistically();
    // A record whose grant has not lasted, such as a symlink's target, is read on its own shard.
    // Each move counts as a failure, which bounds the moves of one read.
    if (is_unlocked_read && !accesses_.empty() && (!value || transaction_.failed_read_count > 0) &&
        std::ranges::count(task_.fetched_key_hashes, hash_name(key)) > 0) {
      mark_trace_point("transaction.moved_to_contended_record");
      ++transaction_.failed_read_count;
      accesses_.clear();  // So that the move locks nothing.
      return block_execution({Blocker::Kind::kRemoteRecord, std::string(key)});
    }
    if (value) return record_read(key, *value);
    // After such a move, the records before the contended one come through grants.
    if (is_unlocked_read && accesses_.empty() && transaction_.is_distributed &&
        transaction_.failed_read_count > 0) {
      return wait_for_brief_grant(key);
    }
    // Before its first access, a read moves to the record instead: that needs no lock either.
    if (!accesses_.empty() && transaction_.locks.empty() && may_read_optimistically()) {
      RETURN_IF_ERROR(complete_gather({QueryKind::kRecord, std::string(key)}, false));
      return std::string_view(task_.optimistic_read.gather->segments.front().entries.front().value);
    }
  }
  return block_execution({Blocker::Kind::kRemoteRecord, std::string(key)});
}

Status Execution::wait_for_grant(std::string_view key) {
  std::vector<uint64_t>& hashes = task_.fetched_key_hashes;
  hashes.push_back(hash_name(key));
  if (std::count(hashes.begin(), hashes.end(), hashes.back()) > kMaxGrantWaitCount) {
    return require_lock(key);
  }
  RemoteWait& wait = sources_.grant_cache.fetch_grant(key, /*is_prefetch=*/false);
  return block_execution({Blocker::Kind::kRemoteReply, std::string(key), {}, &wait});
}

Status Execution::wait_for_brief_grant(std::string_view key) {
  const Status status = wait_for_grant(key);
  if (has_started_fetch()) sources_.grant_cache.schedule_release(std::string(key));
  return status;
}

Status Execution::require_lock(std::string_view key) {
  mark_trace_point("transaction.required_lock");
  transaction_.keys_to_lock.emplace_back(key);
  task_.optimistic_read = {};
  return block_execution({Blocker::Kind::kRunAgain});
}

std::optional<DirectoryScan> Execution::scan_locally(const Query& query) const {
  if (!transport_.ownership.owns_key(make_hash_boundary(query.key, query.first_hash)))
    return std::nullopt;
  const uint64_t last_hash =
      transport_.ownership.find_segment_last_hash(query.key, query.first_hash, UINT64_MAX);
  std::vector<EntryLock> locks;
  std::vector<Segment> segments;
  segments.push_back(
      read_segment(transport_, query, query.first_hash, last_hash, transaction_.id, locks));
  transport_.context.budget.add_work(segments.front().count_bytes());
  const bool needs_more_segments =
      query.needs_all_segments() && last_hash < UINT64_MAX && !segments.front().next_hash;
  if (needs_more_segments || !locks.empty() ||
      !list_missing_slots(transport_, query, segments.front()).empty()) {
    return std::nullopt;
  }
  return merge_segments(query, std::move(segments));
}

// Gathers that wait for an unavailable shard take at most half of a client's limit.
Status Execution::admit_page_gather(const Query& query) {
  const uint64_t gather_count = limiter_.get_page_gather_count(transaction_.route.client);
  if (gather_count >= ClientLimiter::kMaxPageGatherCount)
    return block_execution({Blocker::Kind::kOverLimit});
  if (gather_count < ClientLimiter::kMaxPageGatherCount / 2) return {};
  for (uint64_t hash = query.first_hash;; ++hash) {
    std::string key = make_hash_boundary(query.key, hash);
    if (has_silent_owner(key))
      return block_execution({Blocker::Kind::kSilentShard, std::move(key)});
    hash = transport_.ownership.find_segment_last_hash(query.key, hash, UINT64_MAX);
    if (hash == UINT64_MAX || !query.needs_all_segments()) return {};
  }
}

Status Execution::complete_gather(const Query& query, bool is_under_lock) {
  OptimisticRead& read = task_.optimistic_read;
  if (!read.gather) {
    if (query.is_page() && !transaction_.is_durable()) RETURN_IF_ERROR(admit_page_gather(query));
    read.gather = sources_.gatherer.start_gather(query, transaction_);
    read.gather->needs_write_pause |= read.mismatch_count > 0;
    read.read_digest = read_digest_;
    read.is_under_lock = is_under_lock;
  } else if (read.gather->query != query || read.is_under_lock != is_under_lock ||
             (!is_under_lock && read.read_digest != read_digest_)) {
    mark_trace_point("transaction.failed_validation");
    read = {};
    ++transaction_.failed_read_count;
    return block_execution({Blocker::Kind::kRunAgain});
  }
  if (!read.gather->is_complete) {
    return block_execution({Blocker::Kind::kRemoteReply, {}, {}, &read.gather->wait});
  }
  has_used_probe_ = true;
  return {};
}

bool Execution::may_read_optimistically() const {
  return transaction_.failed_read_count < settings_.optimistic_read_count;
}

void Execution::set_write(std::string_view key, RecordWrite write) {
  auto* const access = std::find_if(accesses_.begin(), accesses_.end(),
                                    [&](const Access& candidate) { return candidate.key == key; });
  CHECK_INVARIANT(access != accesses_.end() && !is_read_only_,
                  "write of key={} that was not read for writing", format_key(key));
  access->write = std::move(write);
}

}  // namespace canopy
