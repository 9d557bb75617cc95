// chmod, chown, truncate and utimensat, in any combination.
#include "model/access_time.h"
#include "model/mount_messages.h"
#include "namespace/operations/operations.h"

namespace canopy {
namespace {

bool is_open_for_writing(const OperationContext& context, const Inode& inode) {
  return context.has_flag(kOpenForWriting) && may_change_contents(context, inode);
}

Status check_size(const OperationContext& context, const Inode& inode) {
  if (inode.is_directory()) return {EISDIR};
  if (!S_ISREG(inode.attributes.mode)) return {EINVAL};
  // Only a mount can resize the object too. It registers as a writer before it creates one.
  if (inode.attributes.content_version > 0 || inode.attributes.writer_count > 0)
    return {EOPNOTSUPP};
  return is_open_for_writing(context, inode) ? Status{} : check_access(context.user, inode, W_OK);
}

bool assigns_uid(const OperationContext& context) {
  return context.has_flag(kSetUid) && context.request.uid != kUnchangedId;
}

bool assigns_gid(const OperationContext& context) {
  return context.has_flag(kSetGid) && context.request.gid != kUnchangedId;
}

Status check_ownership(const OperationContext& context, const Inode& inode) {
  const Request& request = context.request;
  const bool changes_mode =
      !inode.is_directory() &&
      compute_unprivileged_mode(context.user, inode.attributes) != inode.attributes.mode;
  if (!assigns_uid(context) && !assigns_gid(context) && !changes_mode) return {};
  const uint32_t uid = assigns_uid(context) ? request.uid : inode.attributes.uid;
  const uint32_t gid = assigns_gid(context) ? request.gid : inode.attributes.gid;
  return {may_change_owner(context.user, inode, uid, gid) ? 0 : EPERM};
}

Status check_mode(const OperationContext& context, const Inode& inode) {
  if (S_ISLNK(inode.attributes.mode)) return {EOPNOTSUPP};
  return {has_owner_rights(context.user, inode) ? 0 : EPERM};
}

Status check_times(const OperationContext& context, const Inode& inode) {
  const bool is_explicit = context.has_flag(kSetAtime | kSetMtime);
  // Write permission suffices for this, so a kernel's approval must cover the ACL.
  if (!is_explicit && context.has_flag(kSetAtimeNow) && context.has_flag(kSetMtimeNow) &&
      context.user.uid != inode.attributes.uid) {
    return check_access(context.user, inode, W_OK);
  }
  if (has_owner_rights(context.user, inode)) return {};
  if (is_explicit || context.has_flag(kSetAtimeNow)) return {EPERM};
  return {context.has_flag(kSetSize) || is_open_for_writing(context, inode) ? 0 : EPERM};
}

auto get_permissions(const Inode& inode) {
  return std::tuple(inode.attributes.mode, inode.attributes.uid, inode.attributes.gid);
}

void apply_changes(const OperationContext& context, Inode& inode) {
  const Request& request = context.request;
  Attributes& attributes = inode.attributes;
  if (context.has_flag(kSetUid | kSetGid)) remove_privileges_on_chown(context.user, inode);
  if (context.has_flag(kSetSize)) remove_privileges_on_write(context.user, inode);
  if (assigns_uid(context)) attributes.uid = request.uid;
  if (assigns_gid(context)) attributes.gid = request.gid;
  if (context.has_flag(kSetMode)) {
    // A kernel that approves the request has already removed a bit that the caller may not set.
    const bool keeps_setgid =
        is_privileged(context.user, attributes) || may_keep_setgid(context.user, attributes);
    attributes.mode = (attributes.mode & S_IFMT) | (request.mode & ALLPERMS);
    if (!keeps_setgid) attributes.mode &= ~S_ISGID;
  }
  if (context.has_flag(kSetSize)) attributes.size = request.size;

  Execution& execution = context.execution;
  if (context.has_flag(kSetAtime | kSetAtimeNow)) {
    attributes.atime_ns = context.has_flag(kSetAtimeNow)
                              ? compute_next_time(execution, inode, attributes.atime_ns)
                              : request.atime_ns;
  }
  if (context.has_flag(kSetMtime | kSetMtimeNow | kSetSize)) {
    const bool is_explicit = context.has_flag(kSetMtime) && !context.has_flag(kSetMtimeNow);
    attributes.mtime_ns =
        is_explicit ? request.mtime_ns : compute_next_time(execution, inode, attributes.mtime_ns);
    inode.mtime_set_ns = execution.get_time_after(attributes.ctime_ns);
  }
}

Status record_access(OperationContext& context, Node& node) {
  if ((context.request.flags & ~(kRecordAccess | kIsRootSquashed)) != 0) return {EINVAL};
  RETURN_IF_ERROR(check_access(context.user, node.inode, R_OK));
  Attributes& attributes = node.inode.attributes;
  const Nanoseconds now_ns = context.execution.get_time_after(attributes.ctime_ns);
  if (is_atime_due(attributes, now_ns)) {
    attributes.atime_ns = now_ns;
    context.execution.write_record(node.key, encode_record(node.inode));
  }
  describe_node(node, context.response);
  return {};
}

}  // namespace

Status execute_setattr(OperationContext& context) {
  if (context.has_flag(kSetSize) && context.request.size > INT64_MAX) return {EINVAL};
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  RETURN_IF_ERROR(check_unsealed(node.inode));
  if (context.has_flag(kRecordAccess)) return record_access(context, node);
  ASSIGN_OR_RETURN(may_proceed, settle_before_setattr(context, node.inode));
  if (!may_proceed) {
    describe_node(node, context.response);
    return {};
  }
  if (context.has_flag(kSetSize)) RETURN_IF_ERROR(check_size(context, node.inode));
  if (context.has_flag(kSetMode)) RETURN_IF_ERROR(check_mode(context, node.inode));
  if (context.has_flag(kSetUid | kSetGid)) RETURN_IF_ERROR(check_ownership(context, node.inode));
  if (context.has_flag(kSetAtime | kSetMtime | kSetAtimeNow | kSetMtimeNow)) {
    RETURN_IF_ERROR(check_times(context, node.inode));
  }
  // The new mtime must supersede every directory time, even one in the future.
  if (context.has_flag(kSetMtime | kSetMtimeNow)) {
    RETURN_IF_ERROR(add_entry_times(context.execution, node));
  }
  // A mount reserves its bytes before it writes them.
  if (!context.has_flag(kWithContents)) context.charges.limit_growth();
  const auto permissions = get_permissions(node.inode);
  apply_changes(context, node.inode);
  // Mounts have cached the path to the tree.
  if (node.inode.seal.contains_tree() && get_permissions(node.inode) != permissions) return {EBUSY};
  update_node(context.execution, node);
  describe_node(node, context.response);
  return {};
}

}  // namespace canopy
