#include "shard/restore_service.h"

#include <fmt/core.h>

#include "model/inode_number.h"
#include "model/record.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

constexpr size_t kErasedBytesPerTable = 256 << 10;  // By one request.

void erase_first_records(LoggedStore& store, Table table) {
  std::string end(kKeySpaceEnd);
  size_t byte_count = 0;
  store.get_state().scan_range(table, "", kKeySpaceEnd,
                               [&](std::string_view key, std::string_view value) {
                                 const bool is_erased = byte_count < kErasedBytesPerTable;
                                 if (!is_erased) end = key;
                                 byte_count += key.size() + value.size();
                                 return is_erased;
                               });
  store.erase_range(table, "", end);
}

// Those eras belong to the snapshots of another cluster.
std::string remove_frozen_objects(std::string_view value) {
  Record record = decode_record(value);
  auto* inode = std::get_if<Inode>(&record);
  if (inode == nullptr || !inode->file_state || inode->file_state->frozen_objects.empty())
    return std::string(value);
  FileState& state = *inode->file_state;
  if (std::exchange(state.frozen_objects, {}).front().generation < state.object.generation)
    state.issued_generation = std::max(state.issued_generation, state.object.generation);
  return encode_record(*inode);
}

}  // namespace

RestoreState load_restore_state(const StateStore& state) {
  const auto value = state.find_value(Table::kCounters, kRestoreStateKey);
  return value ? decode<RestoreState>(*value) : RestoreState{};
}

RestoreService::RestoreService(ShardTransport& transport, OwnedRecords& records,
                               ChangeTracker& changes, Namespace& file_system)
    : transport_(transport),
      records_(records),
      changes_(changes),
      file_system_(file_system),
      store_(transport_.context.store),
      state_(load_restore_state(store_.get_state())) {}

AdminReply RestoreService::execute_request(const SwapRestoreState& request) {
  if (state_ != request.expected || state_ == request.desired) return state_;
  state_ = request.desired;
  store_.put_record(Table::kCounters, kRestoreStateKey, encode(state_));
  partial_records_ = std::string();
  transport_.clocks.observe_hybrid_time(request.hybrid_time_ns);
  if (state_.phase == RestorePhase::kLoading) {
    transport_.clocks.skip_lost_inode_numbers(request.allocated_inode_count);
    file_system_.get_trash_clock().raise_delay(request.trash_delay_ns);
    transport_.clocks.raise_retention_bound(request.retention_bound_seconds);
    store_.erase_range(Table::kDirectoryTime, "", kKeySpaceEnd);
  }
  if (state_.phase == RestorePhase::kFinished) file_system_.restart_sweep();
  return state_;
}

AdminReply RestoreService::execute_request(const RaiseInodeCounter& request) {
  if (request.allocated_inode_count > kMaxRequestedInodeCount) {
    return AdminError{false, fmt::format("allocated_inode_count is {}, expected at most {}",
                                         request.allocated_inode_count, kMaxRequestedInodeCount)};
  }
  transport_.clocks.raise_allocated_inode_count(request.allocated_inode_count);
  transport_.clocks.store_values();
  return state_;
}

std::optional<AdminError> RestoreService::check_may_load(uint64_t backup_id) const {
  if (state_ != RestoreState{RestorePhase::kLoading, backup_id}) {
    return AdminError{false, "no restore of this backup is in progress"};
  }
  if (transport_.context.capacity_level >= CapacityLevel::kFull) {
    return AdminError{false, fmt::format("shard {} has reached a memory or disk limit",
                                         transport_.context.shard)};
  }
  return std::nullopt;
}

AdminReply RestoreService::execute_request(const RestoreRecords& request) {
  if (auto error = check_may_load(request.backup_id)) return *error;
  for (MutationReader reader(request.records); const auto record = reader.read_mutation();) {
    if (record->kind != StoreMutationKind::kPut) throw DecodeError("cannot restore an erasure");
    validate_backup_record(record->table, record->key, record->operand);
  }
  mark_trace_point("restore.loaded");
  MutationBatch unowned;
  for (MutationReader reader(request.records); const auto record = reader.read_mutation();) {
    const auto [kind, table, key, value] = *record;
    if (!transport_.ownership.owns_key(make_routing_key(table, key))) {
      unowned.add_put(table, key, value);
    } else if (table == Table::kDirectoryTime) {
      restore_directory_time(store_, key, decode_directory_time(value));
    } else {
      changes_.record_change(key);
      records_.write_record(key, {remove_frozen_objects(value)});
    }
  }
  return RestoreRecords{request.backup_id, unowned.take_bytes()};
}

AdminReply RestoreService::execute_request(const RestoreRecordsPart& request) {
  if (auto error = check_may_load(request.backup_id)) return *error;
  if (std::exchange(partial_checksum_, request.checksum) != request.checksum) {
    partial_records_.clear();
  }
  mark_trace_point("restore.received_part");
  if (request.offset == partial_records_.size()) partial_records_ += request.bytes;
  if (partial_records_.size() < request.total_size) return RestoreProgress{partial_records_.size()};
  return execute_request(RestoreRecords{request.backup_id, std::exchange(partial_records_, {})});
}

AdminReply RestoreService::execute_request(const EraseRestoredRecords& /*request*/) {
  if (state_.phase == RestorePhase::kNone) return RestoreProgress{};  // Added during the restore.
  if (state_.phase != RestorePhase::kErasing) return AdminError{false, "no abort is in progress"};
  uint64_t remaining_count = 0;
  for (const Table table : {Table::kEntry, Table::kInode, Table::kDirectoryTime}) {
    erase_first_records(store_, table);
    remaining_count += store_.get_state().get_record_count(table);
  }
  changes_.record_change(get_root_inode_key());
  file_system_.create_missing_root();
  return RestoreProgress{remaining_count};
}

}  // namespace canopy
