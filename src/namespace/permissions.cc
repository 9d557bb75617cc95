#include "namespace/permissions.h"

#include <algorithm>
#include <utility>

namespace canopy {
namespace {

bool remove_privileges(Inode& inode, uint32_t new_mode) {
  const bool had_capabilities = std::erase_if(inode.xattrs, [](const Xattr& xattr) {
                                  return xattr.name == "security.capability";
                                }) > 0;
  return std::exchange(inode.attributes.mode, new_mode) != new_mode || had_capabilities;
}

}  // namespace

bool is_in_group(const Credentials& user, uint32_t gid) {
  return user.gid == gid ||
         std::find(user.groups.begin(), user.groups.end(), gid) != user.groups.end();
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
  uint32_t allowed = attributes.mode;
  if (is_root(user)) {
    const bool is_executable =
        inode.is_directory() || (attributes.mode & (S_IXUSR | S_IXGRP | S_IXOTH)) != 0;
    allowed = R_OK | W_OK | (is_executable ? X_OK : 0);
  } else if (user.uid == attributes.uid) {
    allowed >>= 6;
  } else if (is_in_group(user, attributes.gid)) {
    allowed >>= 3;
  }
  return {(access & ~allowed) == 0 ? 0 : EACCES};
}

Status check_may_delete(const Credentials& user, const Inode& directory, const Inode& victim,
                        bool expects_directory) {
  RETURN_IF_ERROR(check_may_create(user, directory));
  if ((directory.attributes.mode & S_ISVTX) != 0 && !is_owner_or_root(user, victim) &&
      !is_owner_or_root(user, directory)) {
    return {EPERM};
  }
  if (victim.is_directory() != expects_directory) return {expects_directory ? ENOTDIR : EISDIR};
  return {};
}

void squash_root(Credentials& user) {
  constexpr uint32_t kNobody = 65534;
  if (user.uid == 0) user.uid = kNobody;
  if (user.gid == 0) user.gid = kNobody;
  std::replace(user.groups.begin(), user.groups.end(), 0U, kNobody);
}

}  // namespace canopy
