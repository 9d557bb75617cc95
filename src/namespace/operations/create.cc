// The operations that make an inode: create, mkdir, mknod and symlink.
#include "model/acl.h"
#include "namespace/operations/operations.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A directory's inode stays in the slot of its first entry for life, so a vacant slot proves that
// no live directory has the predictable placement.
std::string choose_placement(const Execution& execution, const Node& node) {
  const KeyParts parts = split_record_key(node.key);
  if (has_predictable_children(parts.placement) && execution.is_slot_vacant(node.key)) {
    std::string placement(parts.placement);
    append_predicted_step(placement, parts.suffix);
    if (!execution.is_excluded_from_pin(placement)) return placement;
  }
  mark_trace_point("namespace.unique_placement");
  for (const std::string& placement :
       list_overflow_placements(parts.placement, node.get_inode_number())) {
    if (execution.has_pin_at(remove_inode_number(placement))) return placement;
  }
  return make_unique_placement(node.key, node.get_inode_number());
}

// Checks write permission, and adds an inode with the type and permissions in `mode`.
Status add_inode(OperationContext& context, const Node& directory, std::string key, uint32_t mode) {
  const Credentials& user = context.user;
  RETURN_IF_ERROR(check_may_create(user, directory.inode));
  const bool is_device = S_ISCHR(mode) || S_ISBLK(mode);
  const bool is_whiteout = S_ISCHR(mode) && context.request.device == 0;
  if (is_device && !is_whiteout && !is_root(user)) return {EPERM};
  RETURN_IF_ERROR(context.charges.prepare_new_name(directory));
  if (context.execution.is_full_at(key) || context.execution.has_too_many_collisions(key))
    return {ENOSPC};

  const bool inherits_acl = has_default_acl(directory.inode.attributes) && !S_ISLNK(mode);
  if (inherits_acl) mode |= context.request.limit & ACCESSPERMS;
  uint32_t gid = user.gid;
  if ((directory.inode.attributes.mode & S_ISGID) != 0) {
    gid = directory.inode.attributes.gid;
    if (S_ISDIR(mode)) {
      mode |= S_ISGID;
    } else if (is_executable_setgid(mode) && !is_root(user) && !is_in_group(user, gid)) {
      mode &= ~S_ISGID;
    }
  }
  Execution& execution = context.execution;
  const Nanoseconds now_ns = execution.get_time_ns();
  Node node{{.attributes = {execution.allocate_inode_number(), mode, 1, user.uid, gid, 0,
                            is_device ? context.request.device : 0, now_ns, now_ns, now_ns}},
            std::move(key)};
  if (inherits_acl) RETURN_IF_ERROR(inherit_default_acl(directory.inode, node.inode));
  if (S_ISLNK(mode)) {
    node.inode.symlink_target = context.request.value;
    node.inode.attributes.size = context.request.value.size();
  } else if (S_ISDIR(mode)) {
    initialize_directory(execution, directory, node);
  } else if (S_ISREG(mode) && context.has_flag(kWithContents)) {
    RETURN_IF_ERROR(attach_contents(context, node.inode));
  }
  write_entry(execution, directory, node.key, encode_record(node.inode));
  describe_node(node, context.response);
  return {};
}

Status add_named_inode(OperationContext& context, uint32_t mode) {
  ASSIGN_OR_RETURN(name, resolve_new_name(context, context.request.location, S_ISDIR(mode)));
  return add_inode(context, *name.directory, std::move(name.key), mode);
}

}  // namespace

void initialize_directory(Execution& execution, const Node& directory, Node& node) {
  node.inode.placement = choose_placement(execution, node);
  node.inode.parent = directory.get_address();
  node.inode.mtime_set_ns = execution.get_time_ns();
}

Result<NewName> resolve_new_name(OperationContext& context, const Location& location,
                                 bool is_directory) {
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(location));
  if (!parent.has_ordinary_name()) return Status{EEXIST};
  ASSIGN_OR_RETURN(
      entry, read_entry(context.execution, *parent.directory, parent.name, ReadMode::kExclusive));
  if (entry.exists()) return Status{EEXIST};
  if (parent.has_trailing_slash && !is_directory) return Status{ENOENT};
  return NewName{std::move(parent.directory), std::move(entry.key)};
}

Status execute_create(OperationContext& context) {
  const bool is_exclusive = context.has_flag(kExclusive);
  ASSIGN_OR_RETURN(parent, context.resolver.resolve_parent(context.request.location));
  while (true) {
    if (!parent.has_ordinary_name()) return {is_exclusive ? EEXIST : EISDIR};
    if (parent.has_trailing_slash) return {EISDIR};
    ASSIGN_OR_RETURN(
        entry, read_entry(context.execution, *parent.directory, parent.name, ReadMode::kExclusive));
    if (!entry.exists()) {
      context.response.created = true;
      return add_inode(context, *parent.directory, std::move(entry.key),
                       S_IFREG | (context.request.mode & ALLPERMS));
    }
    if (is_exclusive) return {EEXIST};
    ASSIGN_OR_RETURN(
        node, read_entry_node(context.execution, entry, ReadMode::kExclusive, ReadMode::kShared));
    if (node.inode.is_directory()) return {EISDIR};
    if (!S_ISLNK(node.inode.attributes.mode)) {
      RETURN_IF_ERROR(check_access(context.user, node.inode, W_OK));
      describe_node(node, context.response);
      return {S_ISSOCK(node.inode.attributes.mode) ? ENXIO : 0};
    }
    ASSIGN_OR_RETURN(next, context.resolver.follow_symlink(parent, std::move(node.inode)));
    parent = std::move(next);
  }
}

Status execute_mkdir(OperationContext& context) {
  return add_named_inode(context, S_IFDIR | (context.request.mode & (ACCESSPERMS | S_ISVTX)));
}

Status execute_mknod(OperationContext& context) {
  const uint32_t permissions = context.request.mode & ALLPERMS;
  switch (const uint32_t file_type = context.request.mode & S_IFMT) {
    case 0:
      return add_named_inode(context, S_IFREG | permissions);
    case S_IFREG:
    case S_IFCHR:
    case S_IFBLK:
    case S_IFIFO:
    case S_IFSOCK:
      return add_named_inode(context, file_type | permissions);
    case S_IFDIR:
      return {EPERM};
    default:
      return {EINVAL};
  }
}

Status execute_symlink(OperationContext& context) {
  const std::string& target = context.request.value;
  if (target.empty()) return {ENOENT};
  if (target.size() >= kMaxPathSize) return {ENAMETOOLONG};
  if (target.find('\0') != std::string::npos) return {EINVAL};
  return add_named_inode(context, S_IFLNK | ACCESSPERMS);
}

}  // namespace canopy
