#include "shard/repair_service.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "namespace/operations/sessions.h"
#include "namespace/trash_clock.h"
#include "runtime/trace_point.h"
#include "shard/admin_service.h"
#include "transaction/directory_time.h"

namespace canopy {
namespace {

constexpr std::string_view kProgressKey = "repair";
constexpr std::array kProtocolTables = {Table::kLock,   Table::kSharers, Table::kRetry,
                                        Table::kOutbox, Table::kParked,  Table::kExport};
constexpr size_t kErasedRecordCount = 4096;  // Per table and request, as is the next limit.
constexpr size_t kErasedByteCount = 1 << 20;

struct RepairProgress {
  uint64_t repair_id = 0;
  uint64_t sequence = 0;
  std::string incomplete_records;
};
CANOPY_RECORD_FIELDS(RepairProgress, repair_id, sequence, incomplete_records)

RepairProgress load_progress(const StateStore& state) {
  const auto stored = state.find_value(Table::kAdministration, kProgressKey);
  return stored ? decode<RepairProgress>(*stored) : RepairProgress{};
}

}  // namespace

bool has_unfinished_repair(const StateStore& state) {
  return state.find_value(Table::kAdministration, kUnfinishedRepairKey).has_value();
}

// After a failover, the same repair may have erased the record already.
void RepairService::set_repair_id(uint64_t repair_id) {
  if (std::exchange(repair_id_, repair_id) == repair_id || repair_id == 0 ||
      load_progress(context_.get_state()).repair_id == repair_id) {
    return;
  }
  context_.store.put_record(Table::kAdministration, kUnfinishedRepairKey, encode(repair_id));
}

void RepairService::handle_admin_request(const ClientRoute& route, std::string_view payload) {
  Decoder decoder(payload);
  const auto call_id = decoder.read<uint64_t>();
  const auto request = decode<AdminRequest>(decoder.get_remainder());
  AdminReply reply = AdminError{false, "the cluster is frozen for a repair; see `canopy status`"};
  if (const auto* dump = std::get_if<DumpRecords>(&request)) {
    reply = dump_records(context_.get_state(), *dump);
  } else if (const auto* repair = std::get_if<RepairShard>(&request)) {
    reply = execute_request(*repair);
  }
  context_.output.send_to_client(route, encode(MessageType::kAdminReply, call_id, reply));
}

AdminReply RepairService::execute_request(const RepairShard& request) {
  if (request.repair_id != repair_id_)
    return AdminError{true, "the shard is frozen for another repair"};
  const StateStore& state = context_.get_state();
  const RepairProgress progress = load_progress(state);
  const bool is_current = progress.repair_id == request.repair_id;
  if (request.sequence > (is_current ? progress.sequence + 1 : 0)) {
    return AdminError{false,
                      fmt::format("the repair has a gap before sequence={}", request.sequence)};
  }
  if (!is_current || request.sequence > progress.sequence) {
    mark_trace_point("repair.applied");
    std::string records = (is_current ? progress.incomplete_records : "") + request.records;
    if (!request.is_continued) apply_records(std::exchange(records, {}));
    if (request.reset) reset_protocols(*request.reset);
    context_.store.put_record(Table::kAdministration, kProgressKey,
                              encode(RepairProgress{request.repair_id, request.sequence, records}));
    clocks_.log_values(context_.clock.get_monotonic_ns());
  }
  return RepairStatus{
      {clocks_.get_logical_time_ms(), clocks_.get_allocated_inode_count(),
       clocks_.get_retention_bound_seconds()},
      absl::c_any_of(kProtocolTables,
                     [&](Table table) { return state.get_record_count(table) > 0; }),
      /*keeps_versions=*/true};
}

void RepairService::apply_records(std::string_view records) {
  for (MutationReader reader(records); const auto mutation = reader.read_mutation();) {
    const auto [kind, table, key, operand] = *mutation;
    if (table == Table::kDirectoryTime && kind == StoreMutationKind::kPut &&
        operand.size() >= sizeof(Nanoseconds)) {
      raise_directory_time(context_.store, key, decode_directory_time(operand));
    } else if (kind == StoreMutationKind::kPut) {
      context_.store.put_record(table, key, operand);
    } else if (kind == StoreMutationKind::kEraseRange) {
      context_.store.erase_range(table, key, operand);
    } else {
      context_.store.erase_record(table, key);
    }
  }
}

void RepairService::reset_protocols(const RepairCounters& counters) {
  for (const Table table : kProtocolTables) {
    std::vector<std::string> keys;
    size_t byte_count = 0;
    context_.get_state().scan_table(table, {}, [&](std::string_view key, std::string_view value) {
      keys.emplace_back(key);
      byte_count += value.size();
      return keys.size() < kErasedRecordCount && byte_count < kErasedByteCount;
    });
    for (const std::string& key : keys) context_.store.erase_record(table, key);
  }
  end_all_sessions(context_.store, context_.clock.get_wall_ns());
  clocks_.advance_logical_time(context_.clock.get_monotonic_ns());
  const uint64_t previous_time_ms = clocks_.get_logical_time_ms();
  clocks_.observe_peer_times(0, counters.logical_time_ms);
  skip_trash_clock_time(context_.store, clocks_.get_logical_time_ms() - previous_time_ms);
  clocks_.raise_retry_watermark(counters.logical_time_ms);
  clocks_.raise_retention_bound(counters.retention_bound_seconds);
  clocks_.skip_lost_inode_numbers(counters.allocated_inode_count);
}

}  // namespace canopy
