#include "namespace/namespace.h"

#include "namespace/operations/operations.h"
#include "namespace/operations/quotas.h"
#include "namespace/operations/tree_queries.h"
#include "namespace/snapshot_directory.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr int kMaxSlicesPerTurn = 8;
constexpr int kTimeSampleCount = 64;  // Per retention of forwarding records.

Status execute_operation(OperationContext& context) {
  switch (context.request.operation) {
    case Operation::kStat:
      if (context.has_flag(kIsTreeQuery)) return execute_query_stat(context);
      if (context.has_flag(kWithUsage)) return execute_quota_query(context);
      return context.has_flag(kEachName) ? execute_lookup_names(context) : execute_stat(context);
    case Operation::kAccess:
      return context.has_flag(kIsTreeQuery) ? execute_scan_snapshot(context)
                                            : execute_access(context);
    case Operation::kReadlink:
      return execute_readlink(context);
    case Operation::kReaddir:
      return context.has_flag(kIsTreeQuery) ? execute_scan_slice(context)
                                            : execute_readdir(context);
    case Operation::kGetXattr:
      return execute_get_xattr(context);
    case Operation::kListXattr:
      return execute_list_xattr(context);
    case Operation::kMkdir:
      return execute_mkdir(context);
    case Operation::kCreate:
      return execute_create(context);
    case Operation::kMknod:
      return execute_mknod(context);
    case Operation::kSymlink:
      return execute_symlink(context);
    case Operation::kLink:
      return execute_link(context);
    case Operation::kUnlink:
      return execute_unlink(context);
    case Operation::kRmdir:
      return execute_rmdir(context);
    case Operation::kRename:
      return execute_rename(context);
    case Operation::kSetattr:
      return execute_setattr(context);
    case Operation::kSetXattr:
      return execute_set_xattr(context);
    case Operation::kRemoveXattr:
      return execute_remove_xattr(context);
    case Operation::kRetainHandle:
      return execute_retain_handle(context);
    case Operation::kMountCall:
      return execute_mount_call(context);
  }
  return {kUnsupportedRequest};
}

// A removal only moves a record to Table::kVersion, and mounts must be able to close their files.
Status check_version_space(const Request& request, Execution& execution) {
  if (request.operation == Operation::kUnlink || request.operation == Operation::kRmdir ||
      request.operation == Operation::kMountCall) {
    return {};
  }
  for (const Access& access : execution.get_accesses()) {
    if (access.write && !access.write->value.empty() && execution.is_full_for_version(access.key))
      return {ENOSPC};
  }
  return {};
}

}  // namespace

Namespace::Namespace(ShardTransport& transport, const NamespaceSettings& settings,
                     OwnedRecords& records, GrantIssuer& grant_issuer, ShardClient& shard_client,
                     QuotaService& quotas)
    : transport_(transport),
      settings_(settings),
      records_(records),
      grant_issuer_(grant_issuer),
      quotas_(quotas),
      inode_sweeper_(transport.context.store, Table::kInode),
      trash_collector_(transport, shard_client, settings.trash_limit_bytes) {
  create_missing_root();
}

void Namespace::create_missing_root() {
  const std::string& key = get_root_inode_key();
  if (!transport_.ownership.owns_key(key) || !records_.find_value(key).empty()) return;
  const Nanoseconds now_ns = transport_.clocks.issue_hybrid_time();
  const Inode root{.attributes = {kRootInodeNumber, S_IFDIR | 0755, 1, settings_.root_uid,
                                  settings_.root_gid, 0, 0, now_ns, now_ns, now_ns},
                   .links = {.is_migration_finished = true},
                   .parent = {kRootInodeNumber, key},
                   .mtime_set_ns = now_ns,
                   .unused_policy_kinds = kAllPolicyKinds,
                   .handle_secret = settings_.random_handle_secret};
  records_.write_record(key, {encode_record(root)});
}

Status Namespace::execute_request(const Request& request, Execution& execution,
                                  Response& response) {
  if ((request.flags & ~kKnownRequestFlags) != 0) return {kUnsupportedRequest};
  if (request.credentials.groups.size() > kMaxGroupCount) return {EINVAL};
  std::optional<InodeAddress> root;
  if (!execution.get_client_request().root.empty()) {
    // Mounts share the session table, the orphans and the data directory of the whole cluster.
    if (request.operation == Operation::kMountCall ||
        (request.flags & (kEachName | kWithContents)) != 0) {
      return {EPERM};
    }
    root = decode_handle(execution.get_client_request().root);
    if (!root) return {EBADF};
  }
  if (!may_name_snapshot(request)) [[likely]]
    return run_operation(request, root ? &*root : nullptr, execution, response);
  return execute_with_snapshots(
      request, root.value_or(InodeAddress{kRootInodeNumber, get_root_inode_key()}), execution,
      response, [&](const Request& translated, const InodeAddress& translated_root) {
        return run_operation(translated, root ? &translated_root : nullptr, execution, response);
      });
}

Status Namespace::run_operation(const Request& request, const InodeAddress* confined_root,
                                Execution& execution, Response& response) {
  std::unique_ptr<Confinement> confinement;
  if (confined_root != nullptr)
    confinement = std::make_unique<Confinement>(execution, *confined_root);
  OperationContext context{request,
                           request.credentials,
                           execution,
                           PathResolver(request, execution, path_cache_, confinement.get()),
                           response,
                           lock_waiters_,
                           capability_waiters_,
                           rename_counter_,
                           policy_lookup_,
                           OperationCharges(execution, policy_lookup_, quotas_)};
  RETURN_IF_ERROR(execute_operation(context));
  if (transport_.context.capacity_level >= CapacityLevel::kFull)
    RETURN_IF_ERROR(check_version_space(request, execution));
  RETURN_IF_ERROR(context.charges.charge_writes(response));
  if (context.added_trash_bytes > 0) trash_collector_.record_removal(context.added_trash_bytes);
  if (context.enabled_retention_seconds > 0)
    trash_collector_.record_policy(context.enabled_retention_seconds);
  if (confinement) confinement->extend_target_handle(response);
  return {};
}

// The logical time jumps when a new primary, which starts from its last logged value, hears a peer.
// So an age is measured on the monotonic clock.
uint64_t Namespace::advance_forwarding_horizon(Nanoseconds now_ns) {
  const Nanoseconds retention_ns = settings_.forwarding_retention_ns;
  if (time_samples_.empty() ||
      now_ns - time_samples_.back().monotonic_ns >= retention_ns / kTimeSampleCount) {
    time_samples_.push_back({now_ns, transport_.clocks.get_logical_time_ms()});
  }
  const auto is_expired = [&](const TimeSample& sample) {
    return now_ns - sample.monotonic_ns >= retention_ns;
  };
  while (time_samples_.size() > 1 && is_expired(time_samples_[1])) time_samples_.pop_front();
  return is_expired(time_samples_.front()) ? time_samples_.front().logical_time_ms : 0;
}

Nanoseconds Namespace::expire_state(Nanoseconds now_ns) {
  rename_counter_.expire_counts(now_ns, settings_.forwarding_retention_ns);
  return std::min({sweep_inode_table(now_ns), lock_waiters_.finish_turn(now_ns),
                   capability_waiters_.finish_turn(now_ns)});
}

Nanoseconds Namespace::sweep_inode_table(Nanoseconds now_ns) {
  const Nanoseconds retention_ns = settings_.forwarding_retention_ns;
  const uint64_t horizon_ms = advance_forwarding_horizon(now_ns);
  const auto is_garbage = [&](std::string_view key, std::string_view value) {
    Record record = decode_record(value);
    const auto* forwarding = std::get_if<Forwarding>(&record);
    if (forwarding == nullptr) {
      quotas_.recounter.visit_record(key, record);
      if (std::holds_alternative<SessionRecord>(record)) quotas_.trash_evictor.visit_record(key);
      trash_collector_.visit_record(key, value, record);
      return false;
    }
    if (forwarding->logical_time_ms >= horizon_ms || records_.find_lock_holder(key) ||
        grant_issuer_.has_sharers(key)) {
      return false;
    }
    mark_trace_point("namespace.expired_forwarding");
    return true;
  };
  trash_collector_.begin_turn();
  for (int slice_count = 0; slice_count < kMaxSlicesPerTurn; ++slice_count) {
    if (trash_collector_.is_slice_due()) inode_sweeper_.cancel_pause();
    if (!inode_sweeper_.is_slice_due(now_ns)) break;
    if (const Nanoseconds deadline_ns = trash_collector_.get_backlog_deadline_ns(now_ns);
        deadline_ns > now_ns) {
      return deadline_ns;
    }
    if (!inode_sweeper_.is_pass_running()) trash_collector_.begin_pass();
    inode_sweeper_.sweep_table(now_ns, retention_ns / 4, is_garbage);
    trash_collector_.finish_slice(!inode_sweeper_.is_pass_running());
  }
  return inode_sweeper_.get_next_slice_ns();
}

}  // namespace canopy
