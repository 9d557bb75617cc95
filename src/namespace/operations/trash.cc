// Sets and finds trash policies, and keeps removed names. See model/trash.h.
#include "namespace/operations/trash.h"

#include "model/removal_flags.h"
#include "namespace/link_reader.h"
#include "namespace/links.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

Result<std::string> find_vacant_key(Execution& execution, const Entry& entry) {
  for (std::string key = make_trash_key(entry);; key = make_inode_key(key, get_trash_id(key) + 1)) {
    ASSIGN_OR_RETURN(value, execution.read_record(key));
    if (value.empty()) return key;
  }
}

Result<Node> resolve_directory(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!node.inode.is_directory()) return Status{ENOTDIR};
  return std::move(node);
}

Result<bool> has_link(Execution& execution, const Node& node, LinkId id, std::string_view key) {
  if (id == kFirstLinkId) return node.inode.links.first.key == key;
  ASSIGN_OR_RETURN(value, execution.read_record(make_link_key(node.key, id)));
  return !value.empty() && std::get<Link>(decode_record(value)).key == key;
}

// The policy with the longest retention period among those of the names of `file`.
Result<TrashPolicy> find_longest_link_policy(OperationContext& context, const Node& file) {
  TrashPolicy longest;
  const auto visit_link = [&](const Link& link) -> Result<bool> {
    TrashPolicy policy;
    if (link.removal) {
      policy = link.removal->policy;
    } else {
      ASSIGN_OR_RETURN(directory, read_link_directory(context.execution, link));
      ASSIGN_OR_RETURN(directory_policy, find_trash_policy(context, directory));
      policy = directory_policy;
    }
    if (policy.retention_seconds > longest.retention_seconds) longest = policy;
    return false;
  };
  RETURN_IF_ERROR(find_link(context.execution, file, visit_link).get_status());
  return longest;
}

}  // namespace

Result<TrashPolicy> find_trash_policy(OperationContext& context, const Node& directory) {
  if (directory.inode.is_trash_top()) return directory.inode.trash_policy;
  ASSIGN_OR_RETURN(scope, context.find_scope(directory, kTrashPolicy));
  // An ancestor beyond kMaxPolicyDepth may have a trash, so no removal is final.
  if (!scope->is_complete && !scope->trash_policy.is_enabled())
    return TrashPolicy{kRootInodeNumber, kDefaultRetentionSeconds};
  return scope->trash_policy;
}

Result<TrashPolicy> find_removal_policy(OperationContext& context, const Node& directory,
                                        const Node& node) {
  if (context.has_flag(kBypassTrash) && is_root(context.user) && !node.inode.is_directory())
    return TrashPolicy{};
  Result<TrashPolicy> policy =
      find_trash_policy(context, node.inode.is_trash_top() ? node : directory);
  // An idle shard is silent too, so the first attempt waits.
  Execution& execution = context.execution;
  if (policy.get_status().error == kBlocked && execution.get_client_request().id.attempt > 0 &&
      execution.has_silent_owner(execution.get_blocker().key) && execution.cancel_grant_wait()) {
    mark_trace_point("trash.skipped_lookup");
    return kProvisionalPolicy;
  }
  return policy;
}

Status move_to_trash(OperationContext& context, const Node& directory, const Entry& entry,
                     Node& node, const TrashPolicy& policy) {
  Execution& execution = context.execution;
  const Attributes& attributes = node.inode.attributes;
  context.charges.prepare_trash_entry(directory);
  ASSIGN_OR_RETURN(key, find_vacant_key(execution, entry));
  node.key = make_inode_key(node.key, node.get_inode_number());
  RETURN_IF_ERROR(execution.read_record(node.key).get_status());
  const Removal removal{execution.get_time_after(attributes.ctime_ns), context.user.uid, policy};
  ASSIGN_OR_RETURN(link_id,
                   move_link(execution, node, get_link_id(entry), entry.key, key, removal));
  mark_trace_point("trash.added_entry");
  std::optional<uint64_t> charged_bytes;
  QuotaIds uncharged_ids;
  if (const auto& quotas = node.inode.charges.quotas; !quotas.empty()) {
    for (const QuotaCharge& charge : quotas) {
      if (charge.link_count > 1) uncharged_ids.push_back(charge.id);
    }
    const bool is_charged = uncharged_ids.size() < quotas.size() && !is_written_orphan(node.inode);
    charged_bytes = is_charged ? compute_charged_bytes(node.inode) : 0;
  }
  std::string value =
      encode_record(TrashEntry{.directory = directory.get_inode_number(),
                               .name = std::string(split_record_key(entry.key).suffix),
                               .removal = removal,
                               .address = node.get_address(),
                               .mode = attributes.mode,
                               .uid = attributes.uid,
                               .size = attributes.size,
                               .placement = node.inode.placement,
                               .link_id = link_id,
                               .charged_bytes = charged_bytes,
                               .uncharged_ids = std::move(uncharged_ids)});
  context.added_trash_bytes = 3 * key.size() + value.size() + entry.value.size();
  execution.write_record(key, std::move(value));
  return {};
}

Result<Node> read_trashed_node(Execution& execution, std::string_view key,
                               const TrashEntry& entry) {
  ASSIGN_OR_RETURN(node, read_any_node(execution, entry.address, ReadMode::kExclusive));
  const Inode& inode = node.inode;
  if (node.is_inline()) return Status{ESTALE};
  if (entry.link_id != kUnrecordedLinkId) {
    ASSIGN_OR_RETURN(is_linked, has_link(execution, node, entry.link_id, key));
    if (!is_linked) return Status{ESTALE};
  } else if (inode.attributes.link_count == 0 ? !inode.is_retained() : inode.is_directory()) {
    return Status{ESTALE};  // A mount may be deleting the object, or the directory has a name.
  }
  return std::move(node);
}

// Changes no attribute, so it also applies to a sealed directory.
Status execute_call(OperationContext& context, const SetTrashPolicy& call) {
  if (call.retention_seconds > kMaxRetentionSeconds) return {EINVAL};
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  if (!has_owner_rights(context.user, directory.inode)) return {EPERM};
  TrashPolicy policy;
  if (call.retention_seconds > 0) {
    RETURN_IF_ERROR(enable_policy_lookup(context.execution, directory, kTrashPolicy));
    policy = {directory.get_inode_number(), call.retention_seconds};
  }
  // A restore by release 0.4 has left the previous period out of the retention bound.
  context.enabled_retention_seconds =
      std::max(call.retention_seconds, directory.inode.trash_policy.retention_seconds);
  if (std::exchange(directory.inode.trash_policy, policy) != policy)
    context.execution.write_record(directory.key, encode_record(directory.inode));
  ASSIGN_OR_RETURN(effective_policy, find_trash_policy(context, directory));
  context.response.value = encode(effective_policy);
  return {};
}

// The reclaimer also calls this on a file that may have superseded objects.
Status execute_call(OperationContext& context, const GetTrashPolicy& /*call*/) {
  context.execution.declare_read_only();
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  const std::optional<FileState>& state = node.inode.file_state;
  if (!node.inode.is_directory() &&
      (!state || (state->issued_generation == 0 && state->frozen_objects.empty())))
    return {ENOTDIR};
  ASSIGN_OR_RETURN(policy, node.inode.is_directory() ? find_trash_policy(context, node)
                                                     : find_longest_link_policy(context, node));
  context.response.value = encode(policy);
  return {};
}

}  // namespace canopy
