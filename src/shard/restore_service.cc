#include "shard/restore_service.h"

#include <fmt/core.h>

#include "model/record.h"
#include "runtime/trace_point.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

constexpr std::string_view kStateKey = "restore";  // In Table::kCounters.

void validate_record(const StoreMutation& record) {
  const bool is_time = record.table == Table::kDirectoryTime;
  const bool is_valid =
      is_time ? get_placement(record.key) == record.key && record.operand.size() == sizeof(uint64_t)
              : is_record_key(record.key) && get_record_table(record.key) == record.table;
  if (!is_valid || record.kind != StoreMutationKind::kPut) {
    throw DecodeError("cannot restore the invalid record " + format_key(record.key));
  }
  if (!is_time) decode_record(record.operand);
}

}  // namespace

RestoreService::RestoreService(ShardTransport& transport, OwnedRecords& records,
                               ChangeTracker& changes)
    : transport_(transport),
      records_(records),
      changes_(changes),
      store_(transport_.context.store) {
  if (const auto value = store_.get_state().find_value(Table::kCounters, kStateKey)) {
    state_ = decode<RestoreState>(*value);
  }
}

AdminReply RestoreService::execute_request(const SwapRestoreState& request) {
  if (state_ != request.expected || state_ == request.desired) return state_;
  state_ = request.desired;
  store_.put_record(Table::kCounters, kStateKey, encode(state_));
  transport_.clocks.observe_peer_times(request.hybrid_time_ns, 0);
  transport_.clocks.raise_allocated_inode_count(request.allocated_inode_count);
  if (state_.phase == RestorePhase::kLoading) {
    store_.erase_range(Table::kDirectoryTime, "", kKeySpaceEnd);
  }
  return state_;
}

AdminReply RestoreService::execute_request(const RestoreRecords& request) {
  if (state_ != RestoreState{RestorePhase::kLoading, request.backup_id}) {
    return AdminError{false, "no restore of this backup is in progress"};
  }
  if (transport_.context.capacity_level >= CapacityLevel::kFull) {
    return AdminError{false, fmt::format("shard {} has reached a memory or disk limit; raise the "
                                         "limit and run the restore again",
                                         transport_.context.shard)};
  }
  for (MutationReader reader(request.records); const auto record = reader.read_mutation();) {
    validate_record(*record);
  }
  mark_trace_point("restore.loaded");
  MutationBatch unowned;
  for (MutationReader reader(request.records); const auto record = reader.read_mutation();) {
    const auto [kind, table, key, value] = *record;
    if (!transport_.ownership.owns_key(make_routing_key(table, key))) {
      unowned.add_put(table, key, value);
    } else if (table == Table::kDirectoryTime) {
      raise_directory_time(store_, key, decode_directory_time(value));
    } else {
      changes_.record_change(key);
      records_.write_record(key, {std::string(value)});
    }
  }
  return RestoreRecords{request.backup_id, unowned.take_bytes()};
}

}  // namespace canopy
