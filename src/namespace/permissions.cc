#include "namespace/permissions.h"

#include <algorithm>
#include <utility>

#include "model/acl.h"

namespace canopy {
namespace {

constexpr uint32_t kNobody = 65534;

bool remove_privileges(Inode& inode, uint32_t new_mode) {
  const bool had_capabilities = std::erase_if(inode.xattrs, [](const Xattr& xattr) {
                                  return xattr.name == "security.capability";
                                }) > 0;
  return std::exchange(inode.attributes.mode, new_mode) != new_mode || had_capabilities;
}

// Whether the kernel has checked the current mode and owner, and with `includes_acl` the current
// access ACL too.
bool is_approved(const Credentials& user, const Attributes& attributes, bool includes_acl = false) {
  if (!user.approval) return false;
  const auto& inodes = user.approval->inodes;
  const InodePermissions current = get_inode_permissions(attributes);
  return !inodes || std::ranges::any_of(*inodes, [&](InodePermissions checked) {
    if (!includes_acl) checked.acl_digest = current.acl_digest;
    return checked == current;
  });
}

// For a user who is subject to the access ACL of `inode`, and not privileged.
Status check_acl(const Credentials& user, const Inode& inode, uint32_t access) {
  const Attributes& attributes = inode.attributes;
  if (user.approval && !user.approval->inodes) {
    // Such a request has no groups. Its mount has checked it, so only root squash remains.
    const uint32_t allowed = attributes.mode | (attributes.gid != 0 ? attributes.mode >> 3 : 0) |
                             compute_named_permissions(inode);
    return {(access & ~allowed) == 0 ? 0 : EACCES};
  }
  return {is_granted_to_ids(user, inode, access) ? 0 : EACCES};
}

}  // namespace

bool is_privileged(const Credentials& user, const Attributes& attributes) {
  return is_root(user) ||
         (is_approved(user, attributes) &&
          (user.approval->includes_root_ids || (attributes.uid != 0 && attributes.gid != 0)));
}

bool may_change_owner(const Credentials& user, const Inode& inode, uint32_t uid, uint32_t gid) {
  const Attributes& attributes = inode.attributes;
  if (is_root(user)) return true;
  if (is_privileged(user, attributes))
    return user.approval->includes_root_ids || (uid != 0 && gid != 0);
  return user.uid == attributes.uid && uid == attributes.uid &&
         (gid == attributes.gid || is_in_group(user, gid));
}

bool is_in_group(const Credentials& user, uint32_t gid) {
  return user.gid == gid ||
         std::find(user.groups.begin(), user.groups.end(), gid) != user.groups.end();
}

Credentials make_group_member(std::vector<uint32_t> groups) {
  return {.uid = kNobody, .gid = kUnchangedId, .groups = std::move(groups)};
}

Credentials intersect_groups(const Credentials& left, const Credentials& right) {
  std::vector<uint32_t> groups = left.groups;
  if (left.gid != kUnchangedId && std::ranges::count(groups, left.gid) == 0)
    groups.push_back(left.gid);
  std::erase_if(groups, [&](uint32_t gid) { return !is_in_group(right, gid); });
  return make_group_member(std::move(groups));
}

bool may_keep_setgid(const Credentials& user, const Attributes& attributes) {
  return is_root(user) || is_in_group(user, attributes.gid);
}

uint32_t compute_unprivileged_mode(const Credentials& user, const Attributes& attributes) {
  const bool keeps_setgid =
      !is_executable_setgid(attributes.mode) && may_keep_setgid(user, attributes);
  return attributes.mode & ~(keeps_setgid ? S_ISUID : S_ISUID | S_ISGID);
}

bool remove_privileges_on_write(const Credentials& user, Inode& inode) {
  const Attributes& attributes = inode.attributes;
  return remove_privileges(
      inode, is_root(user) ? attributes.mode : compute_unprivileged_mode(user, attributes));
}

bool remove_privileges_on_chown(const Credentials& user, Inode& inode) {
  return !inode.is_directory() &&
         remove_privileges(inode, compute_unprivileged_mode(user, inode.attributes));
}

Status check_access(const Credentials& user, const Inode& inode, uint32_t access) {
  const Attributes& attributes = inode.attributes;
  // As on a read-only file system, special files stay writable.
  if ((access & W_OK) != 0 && inode.is_sealed() &&
      (S_ISREG(attributes.mode) || S_ISDIR(attributes.mode) || S_ISLNK(attributes.mode))) {
    return {EROFS};
  }
  uint32_t allowed = attributes.mode;
  const bool uses_acl = is_subject_to_acl(user.uid, attributes);
  const bool has_approval = is_approved(user, attributes, uses_acl);
  if (is_root(user) || (has_approval && is_privileged(user, attributes))) {
    const bool is_executable =
        inode.is_directory() || (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    allowed = R_OK | W_OK | (is_executable ? X_OK : 0);
  } else if (uses_acl && get_acl_digest(attributes) != 0) {
    return check_acl(user, inode, access);
  } else if (user.uid != attributes.uid && attributes.gid != 0 && has_approval) {
    allowed |= allowed >> 3;  // Only the kernel is certain of the caller's groups.
  } else {
    return {is_granted_to_ids(user, inode, access) ? 0 : EACCES};
  }
  return {(access & ~allowed) == 0 ? 0 : EACCES};
}

bool is_granted_to_ids(const Credentials& user, const Inode& inode, uint32_t access) {
  const Attributes& attributes = inode.attributes;
  if (is_subject_to_acl(user.uid, attributes) && get_acl_digest(attributes) != 0)
    return is_granted_by_acl(find_stored_acl(inode, kAccessAclXattr), attributes, user, access);
  const int shift = user.uid == attributes.uid ? 6 : is_in_group(user, attributes.gid) ? 3 : 0;
  return (access & ~(attributes.mode >> shift)) == 0;
}

Status check_may_delete(const Credentials& user, const Inode& directory, const Inode& victim,
                        bool expects_directory) {
  RETURN_IF_ERROR(check_may_create(user, directory));
  if ((directory.attributes.mode & S_ISVTX) != 0 && !has_owner_rights(user, victim) &&
      user.uid != directory.attributes.uid) {
    return {EPERM};
  }
  if (victim.is_directory() != expects_directory) return {expects_directory ? ENOTDIR : EISDIR};
  return victim.seal.is_top() ? Status{EBUSY} : check_unsealed(victim);
}

void squash_root(Credentials& user) {
  if (user.uid == 0) user.uid = kNobody;
  if (user.gid == 0) user.gid = kNobody;
  std::replace(user.groups.begin(), user.groups.end(), 0U, kNobody);
  if (user.approval) user.approval->includes_root_ids = false;
}

}  // namespace canopy
