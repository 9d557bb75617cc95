// The model's operations on one inode. The order of the checks is the kernel's.
#include <unistd.h>

#include "bench/checker/model.h"
#include "bench/checker/model_acl.h"
#include "bench/checker/path_walk.h"

namespace canopy::checker {
namespace {

// The checks that precede path resolution.
int validate_arguments(const Request& request) {
  switch (request.operation) {
    case Operation::kAccess:
      return request.mode > (R_OK | W_OK | X_OK) ? EINVAL : 0;
    case Operation::kSetattr:
      return (request.flags & kSetSize) && request.size > INT64_MAX ? EINVAL : 0;
    case Operation::kGetXattr:
    case Operation::kSetXattr:
    case Operation::kRemoveXattr:
      if (request.name.empty() || request.name.size() > kMaxNameSize) return ERANGE;
      if (request.name.find('\0') != std::string::npos) return EINVAL;
      if (request.operation != Operation::kSetXattr) return 0;
      return request.value.size() > kMaxXattrSize ? E2BIG : 0;
    default:
      return 0;
  }
}

// A client key may claim an open descriptor only for a file that a user other than root can open.
bool is_open_for_writing(const Request& request, const ModelInode& inode) {
  const Attributes& attributes = inode.attributes;
  const bool is_root_only = attributes.uid == 0 && !(attributes.mode & S_IWOTH) &&
                            (attributes.gid == 0 || !(attributes.mode & S_IWGRP)) &&
                            !has_named_writer(inode);
  return (request.flags & kOpenForWriting) && !((request.flags & kIsRootSquashed) && is_root_only);
}

int check_truncation(const Request& request, const ModelInode& inode) {
  const Attributes& attributes = inode.attributes;
  if (!(request.flags & kSetSize)) return 0;
  if (!S_ISREG(attributes.mode)) return S_ISDIR(attributes.mode) ? EISDIR : EINVAL;
  if (is_open_for_writing(request, inode)) return 0;
  return has_permission(request.credentials, inode, W_OK) ? 0 : EACCES;
}

int check_time_change(const Request& request, const ModelInode& inode) {
  const Attributes& attributes = inode.attributes;
  const uint32_t time_flags = request.flags & (kSetAtime | kSetMtime | kSetAtimeNow | kSetMtimeNow);
  if (time_flags == 0 || is_owner(request.credentials, attributes)) return 0;
  if (time_flags == kSetMtimeNow &&
      ((request.flags & kSetSize) || is_open_for_writing(request, inode)))
    return 0;
  if (time_flags != (kSetAtimeNow | kSetMtimeNow)) return EPERM;
  return has_permission(request.credentials, inode, W_OK) ? 0 : EACCES;
}

bool sets_uid(const Request& request) {
  return (request.flags & kSetUid) && request.uid != kUnchangedId;
}

bool sets_gid(const Request& request) {
  return (request.flags & kSetGid) && request.gid != kUnchangedId;
}

bool is_file_chown(const Request& request, const Attributes& attributes) {
  return (request.flags & (kSetUid | kSetGid)) && !S_ISDIR(attributes.mode);
}

uint32_t get_cleared_bits(const Credentials& credentials, const Attributes& attributes) {
  const bool clears_setgid =
      (attributes.mode & S_IXGRP) || !is_group_member(credentials, attributes.gid);
  return attributes.mode & (S_ISUID | (clears_setgid ? S_ISGID : 0));
}

int check_mode_and_owner_change(const Request& request, const Attributes& attributes) {
  const Credentials& credentials = request.credentials;
  const bool sets_mode =
      (request.flags & kSetMode) ||
      (is_file_chown(request, attributes) && get_cleared_bits(credentials, attributes) != 0);
  if (!sets_mode && !sets_uid(request) && !sets_gid(request)) return 0;
  if (!is_owner(credentials, attributes)) return EPERM;
  const bool changes_uid = sets_uid(request) && request.uid != attributes.uid;
  const bool changes_gid = sets_gid(request) && request.gid != attributes.gid;
  if (changes_uid && !is_superuser(credentials)) return EPERM;
  return changes_gid && !is_group_member(credentials, request.gid) ? EPERM : 0;
}

void drop_privileges(const Request& request, ModelInode& inode) {
  const bool is_chown = is_file_chown(request, inode.attributes);
  if (!is_chown && !(request.flags & kSetSize)) return;
  inode.xattrs.erase("security.capability");
  if (is_chown || !is_superuser(request.credentials)) {
    inode.attributes.mode &= ~get_cleared_bits(request.credentials, inode.attributes);
  }
}

int set_attributes(const Request& request, ModelInode& inode) {
  Attributes& attributes = inode.attributes;
  if (const int error = check_truncation(request, inode)) return error;
  if ((request.flags & kSetMode) && S_ISLNK(attributes.mode)) return EOPNOTSUPP;
  if (const int error = check_mode_and_owner_change(request, attributes)) return error;
  if (const int error = check_time_change(request, inode)) return error;
  drop_privileges(request, inode);
  if (sets_uid(request)) attributes.uid = request.uid;
  if (sets_gid(request)) attributes.gid = request.gid;
  if (request.flags & kSetMode) {
    attributes.mode = (attributes.mode & S_IFMT) | (request.mode & ALLPERMS);
    if (!is_group_member(request.credentials, attributes.gid)) attributes.mode &= ~S_ISGID;
    copy_mode_to_acl(inode);
  }
  if (request.flags & kSetSize) {
    attributes.size = request.size;
    attributes.mtime_ns = kUnpredictedTime;
  }
  if (request.flags & kSetAtime) attributes.atime_ns = request.atime_ns;
  if (request.flags & kSetMtime) attributes.mtime_ns = request.mtime_ns;
  if (request.flags & kSetAtimeNow) attributes.atime_ns = kUnpredictedTime;
  if (request.flags & kSetMtimeNow) attributes.mtime_ns = kUnpredictedTime;
  return 0;
}

int check_xattr_access(const Request& request, const ModelInode& inode) {
  const Attributes& attributes = inode.attributes;
  const Credentials& credentials = request.credentials;
  const bool is_write = is_mutation(request.operation);
  const int denial = is_write ? EPERM : ENODATA;
  const std::string prefix = request.name.substr(0, request.name.find('.') + 1);
  if (prefix == "system.") return EOPNOTSUPP;
  if (prefix == "trusted." || prefix == "security.") {
    if (!is_superuser(credentials) && (is_write || prefix == "trusted.")) return denial;
  } else {
    if (prefix == "user.") {
      if (!S_ISREG(attributes.mode) && !S_ISDIR(attributes.mode)) return denial;
      const bool is_sticky = S_ISDIR(attributes.mode) && (attributes.mode & S_ISVTX);
      if (is_write && is_sticky && !is_owner(credentials, attributes)) return EPERM;
    }
    if (!has_permission(credentials, inode, is_write ? W_OK : R_OK)) return EACCES;
    if (prefix != "user.") return EOPNOTSUPP;
  }
  return request.name == prefix ? EINVAL : 0;
}

int check_xattr_space(const ModelInode& inode) {
  size_t total_size = 0;
  for (const auto& [name, value] : inode.xattrs) total_size += name.size() + value.size();
  return total_size > kMaxXattrSize ? ENOSPC : 0;
}

int set_xattr(const Request& request, ModelInode& inode) {
  if (const int error = check_xattr_access(request, inode)) return error;
  const bool is_new = inode.xattrs.insert_or_assign(request.name, request.value).second;
  if (!is_new && (request.flags & kExclusive)) return EEXIST;
  if (is_new && (request.flags & kMustExist)) return ENODATA;
  return check_xattr_space(inode);
}

int remove_xattr(const Request& request, ModelInode& inode) {
  if (const int error = check_xattr_access(request, inode)) return error;
  return inode.xattrs.erase(request.name) == 0 ? ENODATA : 0;
}

int get_xattr(const Request& request, const ModelInode& inode, std::string& value) {
  if (is_acl_xattr(request.name)) return get_acl(request, inode, value);
  if (const int error = check_xattr_access(request, inode)) return error;
  if (!inode.xattrs.contains(request.name)) return ENODATA;
  value = inode.xattrs.at(request.name);
  return 0;
}

std::string list_xattrs(const Request& request, const ModelInode& inode) {
  std::string names;
  for (const auto& [name, value] : inode.xattrs) {
    if (!name.starts_with("trusted.") || is_superuser(request.credentials)) names += name + '\0';
  }
  return names;
}

int read_inode(const Request& request, const ModelInode& inode, std::string& value) {
  switch (request.operation) {
    case Operation::kAccess:
      return has_permission(request.credentials, inode, request.mode) ? 0 : EACCES;
    case Operation::kReadlink:
      value = inode.symlink_target;
      return S_ISLNK(inode.attributes.mode) ? 0 : EINVAL;
    case Operation::kReaddir: {
      if (!inode.is_directory()) return ENOTDIR;
      if ((request.flags & kWithAttributes) && !has_permission(request.credentials, inode, X_OK))
        return EACCES;
      return has_permission(request.credentials, inode, R_OK) ? 0 : EACCES;
    }
    case Operation::kGetXattr:
      return get_xattr(request, inode, value);
    case Operation::kListXattr:
      value = list_xattrs(request, inode);
      return 0;
    default:
      return 0;
  }
}

// May leave `inode` partly changed on failure.
int change_inode(const Request& request, ModelInode& inode) {
  if (request.operation == Operation::kSetattr) return set_attributes(request, inode);
  if (is_acl_xattr(request.name)) {
    if (const int error = change_acl(request, inode)) return error;
    return inode.xattrs.contains(request.name) ? check_xattr_space(inode) : 0;
  }
  if (request.operation == Operation::kSetXattr) return set_xattr(request, inode);
  return remove_xattr(request, inode);
}

}  // namespace

Outcome execute_inode_operation(FileSystemState& state, const Request& request) {
  if (const int error = validate_arguments(request)) return {error};
  const bool follows_symlink =
      (request.flags & kFollowSymlink && request.operation != Operation::kReadlink) ||
      request.operation == Operation::kReaddir;
  Outcome outcome;
  PathWalk walk(state, request.credentials);
  if (const int error = walk.resolve_inode(request.location, follows_symlink, outcome.inode)) {
    return {error};
  }
  if (!is_mutation(request.operation) || request.operation == Operation::kRetainHandle) {
    outcome.error = read_inode(request, state.get_inode(outcome.inode), outcome.value);
    return outcome;
  }
  ModelInode inode = state.get_inode(outcome.inode);
  outcome.error = change_inode(request, inode);
  if (outcome.error == 0) state.put_inode(outcome.inode, std::move(inode));
  return outcome;
}

}  // namespace canopy::checker
