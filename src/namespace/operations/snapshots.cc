// The calls on the snapshot catalog.
#include <fmt/chrono.h>

#include "namespace/operations/mount_calls.h"

namespace canopy {
namespace {

constexpr uint32_t kMaxAttemptCount = 3;
constexpr uint32_t kMaxInterruptedAttemptCount = 16;  // These count separately.
constexpr size_t kMaxFailureCount = 8;
constexpr Nanoseconds kScheduleRetryDelayNs = 60 * kSecond;

Result<SnapshotCatalog> read_catalog(OperationContext& context) {
  if (context.has_flag(kIsRootSquashed)) return Status{EPERM};
  return read_mount_record<SnapshotCatalog>(context.execution, get_snapshot_catalog_key());
}

Status write_catalog(OperationContext& context, const SnapshotCatalog& catalog) {
  write_mount_record(context.execution, get_snapshot_catalog_key(), catalog);
  context.response.value = encode(catalog);
  return {};
}

void record_change(OperationContext& context, SnapshotCatalog& catalog) {
  catalog.change_time_ns = context.execution.get_time_after(catalog.change_time_ns);
}

Status add_pending_snapshot(SnapshotCatalog& catalog, Snapshot snapshot) {
  if (catalog.find_snapshot(&Snapshot::name, snapshot.name) != nullptr) return {EEXIST};
  if (catalog.recovery) return {EUCLEAN};
  if (catalog.pending) return {EINPROGRESS};
  if (catalog.snapshots.size() >= kMaxSnapshotCount) return {EMLINK};
  if (catalog.last_number >= UINT32_MAX / 2) return {EOVERFLOW};
  snapshot.id = snapshot.number = ++catalog.last_number;
  catalog.pending = std::move(snapshot);
  catalog.failed_attempt_count = 0;
  return {};
}

void record_failure(SnapshotCatalog& catalog, SnapshotFailure failure, Nanoseconds time_ns) {
  Nanoseconds& next_time_ns = catalog.schedule.next_time_ns;
  if (failure.snapshot.is_scheduled)
    next_time_ns = std::min(next_time_ns, time_ns + kScheduleRetryDelayNs);
  if (catalog.failures.size() == kMaxFailureCount) catalog.failures.erase(catalog.failures.begin());
  catalog.failures.push_back(std::move(failure));
}

void erase_oldest_scheduled_snapshots(SnapshotCatalog& catalog) {
  if (catalog.schedule.interval_seconds == 0) return;
  int64_t excess_count = std::ranges::count(catalog.snapshots, true, &Snapshot::is_scheduled) -
                         int64_t{catalog.schedule.keep_count};
  std::erase_if(catalog.snapshots, [&](const Snapshot& snapshot) {
    return snapshot.is_scheduled && excess_count-- > 0;
  });
}

}  // namespace

Status execute_call(OperationContext& context, const GetSnapshotCatalog& /*call*/) {
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  context.response.value = encode(catalog);
  return {};
}

Status execute_call(OperationContext& context, const CreateSnapshot& call) {
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  if (!is_valid_snapshot_name(call.name)) return {EINVAL};
  RETURN_IF_ERROR(add_pending_snapshot(
      catalog, {.name = call.name, .time_ns = context.execution.get_time_ns()}));
  return write_catalog(context, catalog);
}

Status execute_call(OperationContext& context, const DeleteSnapshot& call) {
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  if (std::erase_if(catalog.snapshots,
                    [&](const Snapshot& snapshot) { return snapshot.name == call.name; }) == 0) {
    return {ENOENT};
  }
  record_change(context, catalog);
  return write_catalog(context, catalog);
}

Status execute_call(OperationContext& context, const SetSnapshotSchedule& call) {
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  // A new snapshot precedes the deletion of the oldest.
  if (call.interval_seconds > kMaxSnapshotIntervalSeconds || call.keep_count >= kMaxSnapshotCount ||
      (call.interval_seconds == 0) != (call.keep_count == 0)) {
    return {EINVAL};
  }
  const bool is_same_interval = call.interval_seconds == catalog.schedule.interval_seconds;
  catalog.schedule = {call.interval_seconds, call.keep_count,
                      is_same_interval ? catalog.schedule.next_time_ns : 0};
  return write_catalog(context, catalog);
}

Status execute_call(OperationContext& context, const FinishRecovery& call) {
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  if (catalog.recovery && catalog.recovery->id == call.id) {
    catalog.recovery.reset();
    catalog.schedule.next_time_ns = 0;
  }
  return write_catalog(context, catalog);
}

Status execute_call(OperationContext& context, const ListSnapshotNumbers& /*call*/) {
  RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  std::vector<Era> numbers;
  numbers.reserve(catalog.snapshots.size() + 1);
  for (const Snapshot& snapshot : catalog.snapshots) numbers.push_back(snapshot.number);
  if (catalog.pending) numbers.push_back(catalog.pending->number);
  context.response.value = encode(numbers);
  return {};
}

Status execute_call(OperationContext& context, const StartScheduledSnapshot& /*call*/) {
  RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  const Nanoseconds time_ns = context.execution.get_time_ns();
  if (catalog.pending || !catalog.schedule.is_due(time_ns)) return {};
  const Nanoseconds interval_ns = catalog.schedule.interval_seconds * kSecond;
  catalog.schedule.next_time_ns = (time_ns / interval_ns + 1) * interval_ns;
  const Snapshot snapshot{.name = fmt::format("auto-{:%FT%H%M%SZ}", fmt::gmtime(time_ns / kSecond)),
                          .time_ns = time_ns,
                          .is_scheduled = true};
  if (const Status status = add_pending_snapshot(catalog, snapshot); !status.is_ok()) {
    record_failure(catalog,
                   {snapshot, status.error,
                    status.error == EEXIST    ? "a snapshot has that name"
                    : status.error == EUCLEAN ? kUnsettledRecoveryCause
                                              : "the cluster has the maximum number of snapshots"},
                   time_ns);
  }
  return write_catalog(context, catalog);
}

Status execute_call(OperationContext& context, const FinishSnapshot& call) {
  RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(catalog, read_catalog(context));
  if (!catalog.pending || catalog.pending->number != call.number) return {};
  catalog.last_number = std::max(catalog.last_number, call.highest_era);
  const Nanoseconds time_ns = context.execution.get_time_ns();
  Snapshot snapshot = *std::exchange(catalog.pending, std::nullopt);
  if (call.error == 0) {
    snapshot.time_ns = time_ns;
    catalog.snapshots.push_back(std::move(snapshot));
    catalog.snapshots.back().repeats_low_inode_bits = true;
    if (catalog.snapshots.back().is_scheduled) erase_oldest_scheduled_snapshots(catalog);
    record_change(context, catalog);
  } else if ((call.is_interrupted && snapshot.number - snapshot.id < kMaxInterruptedAttemptCount) ||
             (call.may_retry && ++catalog.failed_attempt_count < kMaxAttemptCount)) {
    snapshot.number = ++catalog.last_number;
    catalog.pending = std::move(snapshot);
  } else {
    record_failure(catalog, {std::move(snapshot), call.error, call.cause}, time_ns);
  }
  return write_catalog(context, catalog);
}

}  // namespace canopy
