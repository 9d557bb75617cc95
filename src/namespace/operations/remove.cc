// unlink and rmdir.
#include "namespace/links.h"
#include "namespace/operations/operations.h"
#include "namespace/operations/trash.h"
#include "namespace/operations/tree_queries.h"

namespace canopy {
namespace {

// Fails with ENOTEMPTY; otherwise discards the directory's time. Must be the operation's last read.
// With `checks_trash`, returns whether the directory may hold trash entries.
Result<bool> prepare_directory_removal(Execution& execution, const Node& directory,
                                       bool checks_trash, Inode* timed_copy) {
  const std::string& placement = directory.inode.placement;
  const Query query{QueryKind::kEmptiness, placement, 0, 1, {}, {}, checks_trash};
  ASSIGN_OR_RETURN(scan, execution.scan_directory(directory.key, query));
  if (!scan.entries.empty()) return Status{ENOTEMPTY};
  if (timed_copy != nullptr) apply_entry_times(scan, *timed_copy);
  execution.erase_directory_time(placement, scan.time_ns);
  return scan.may_hold_trash;
}

// A directory's times are known only after the last read. A failure discards the writes.
Status unlink_matching_node(OperationContext& context, const Node& directory, const Entry& entry,
                            Node& node, const RemovalCondition& removal) {
  Inode original = node.inode;
  const auto check_condition = [&]() -> Status {
    return {removal.condition.matches_attributes(original.attributes) ? 0 : kConditionFailed};
  };
  if (node.get_inode_number() != removal.inode_number) return {kConditionFailed};
  if (!original.is_directory()) RETURN_IF_ERROR(check_condition());
  RETURN_IF_ERROR(unlink_node(context, directory, entry, node, &original));
  return check_condition();
}

Status remove_entry(OperationContext& context, const Parent& parent, bool expects_directory) {
  Execution& execution = context.execution;
  std::optional<RemovalCondition> removal;
  if (context.has_flag(kIsTreeQuery)) {
    ASSIGN_OR_RETURN(decoded, decode_argument<RemovalCondition>(context));
    RETURN_IF_ERROR(check_path_guard(context, decoded.guard, *parent.directory));
    removal = std::move(decoded);
  }
  ASSIGN_OR_RETURN(entry,
                   read_entry(execution, *parent.directory, parent.name, ReadMode::kExclusive));
  if (removal && !entry.exists()) return {kConditionFailed};  // ENOENT is the guard's answer.
  // A call that is certain to fail must not lock a directory that others use.
  if (!check_may_create(context.user, parent.directory->inode).is_ok())
    execution.declare_read_only();
  ASSIGN_OR_RETURN(node,
                   read_entry_node(execution, entry, ReadMode::kExclusive,
                                   expects_directory ? ReadMode::kExclusive : ReadMode::kShared));
  if (!expects_directory && parent.has_trailing_slash)
    return {node.inode.is_directory() ? EISDIR : ENOTDIR};
  RETURN_IF_ERROR(
      check_may_delete(context.user, parent.directory->inode, node.inode, expects_directory));
  RETURN_IF_ERROR(removal ? unlink_matching_node(context, *parent.directory, entry, node, *removal)
                          : unlink_node(context, *parent.directory, entry, node));
  write_entry(execution, *parent.directory, entry.key, {});
  return {};
}

}  // namespace

Status unlink_node(OperationContext& context, const Node& directory, const Entry& entry, Node& node,
                   Inode* timed_copy) {
  Execution& execution = context.execution;
  const bool is_directory = node.inode.is_directory();
  ASSIGN_OR_RETURN(policy, find_removal_policy(context, directory, node));
  const bool is_kept =
      policy.is_enabled() || (is_directory && execution.must_lock(make_trash_key(entry)));
  RETURN_IF_ERROR(is_kept ? move_to_trash(context, directory, entry, node, policy)
                          : remove_link(execution, node, get_link_id(entry), entry.key));
  if (is_directory) {
    ASSIGN_OR_RETURN(checks_trash,
                     is_kept ? Result<bool>(false)
                             : context.policy_lookup.is_kind_used(execution, kTrashPolicy));
    ASSIGN_OR_RETURN(may_hold_trash,
                     prepare_directory_removal(execution, node, checks_trash, timed_copy));
    // No read may follow, so the next run keeps the directory as the path to its trash entries.
    if (may_hold_trash) return execution.require_lock(make_trash_key(entry));
  }
  if (!context.has_flag(kWithContents) || !S_ISREG(node.inode.attributes.mode))
    return write_unlinked_node(execution, node);
  // Any mount may have the file open, and registers it only later.
  if (node.inode.attributes.link_count == 0 && !node.inode.file_state)
    node.inode.file_state.emplace();
  RETURN_IF_ERROR(write_unlinked_node(execution, node));
  if (is_kept) context.response.attributes = node.inode.attributes;
  return {};
}

Status execute_unlink(OperationContext& context) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  if (!parent.has_ordinary_name()) return {EISDIR};
  return remove_entry(context, parent, false);
}

Status execute_rmdir(OperationContext& context) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  if (parent.name.empty()) return {EBUSY};
  if (parent.name == ".") return {EINVAL};
  if (parent.name == "..") return {ENOTEMPTY};
  return remove_entry(context, parent, true);
}

}  // namespace canopy
