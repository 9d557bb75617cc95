// Linux's discretionary access rules. Uid 0 has every capability.
#pragma once

#include <unistd.h>

#include "base/result.h"
#include "model/record.h"

namespace canopy {

inline bool is_root(const Credentials& user) { return user.uid == 0; }
// Whether `user` may do to an inode with `attributes` what root may.
bool is_privileged(const Credentials& user, const Attributes& attributes);
inline bool has_owner_rights(const Credentials& user, const Inode& inode) {
  return user.uid == inode.attributes.uid || is_privileged(user, inode.attributes);
}
// Whether `user` may give the ids `uid` and `gid` to `inode`.
bool may_change_owner(const Credentials& user, const Inode& inode, uint32_t uid, uint32_t gid);
bool is_in_group(const Credentials& user, uint32_t gid);
// Returns a user other than root whose only groups are `groups`.
Credentials make_group_member(std::vector<uint32_t> groups);
// Returns a user other than root who is in the groups that contain both `left` and `right`.
Credentials intersect_groups(const Credentials& left, const Credentials& right);
inline bool is_executable_setgid(uint32_t mode) {
  return (mode & (S_ISGID | S_IXGRP)) == (S_ISGID | S_IXGRP);
}
// Whether fs.protected_hardlinks lets a user who may read and write an inode with `mode` link it.
inline bool is_safe_link_source(uint32_t mode) {
  return S_ISREG(mode) && (mode & S_ISUID) == 0 && !is_executable_setgid(mode);
}
bool may_keep_setgid(const Credentials& user, const Attributes& attributes);
// Each removes the set-ID bits and the xattr security.capability as Linux does, and returns whether
// `inode` changed. The first is for a write, truncate or fallocate of a regular file, also one that
// changes no byte; the second is for a chown, before the new ids are assigned.
bool remove_privileges_on_write(const Credentials& user, Inode& inode);
bool remove_privileges_on_chown(const Credentials& user, Inode& inode);
// The mode of a non-directory after a chown by `user`, or after a write by a user other than root.
uint32_t compute_unprivileged_mode(const Credentials& user, const Attributes& attributes);

// Precedes every change of the attributes or the names of `inode`.
inline Status check_unsealed(const Inode& inode) { return {inode.is_sealed() ? EROFS : 0}; }
// `access` is a set of R_OK, W_OK and X_OK. Fails with EROFS or EACCES.
Status check_access(const Credentials& user, const Inode& inode, uint32_t access);
// Whether the mode or the ACL of `inode` grants `access` to `user`, without any privilege.
bool is_granted_to_ids(const Credentials& user, const Inode& inode, uint32_t access);
// Whether `user` may add an entry to `directory`. Fails with EROFS or EACCES.
inline Status check_may_create(const Credentials& user, const Inode& directory) {
  return check_access(user, directory, W_OK | X_OK);
}
// Whether `user` may remove the entry of `victim` from `directory`. Fails with EROFS, EACCES or
// EPERM, then with ENOTDIR or EISDIR if the type of `victim` does not match `expects_directory`,
// then with EBUSY for the top of a sealed tree.
Status check_may_delete(const Credentials& user, const Inode& directory, const Inode& victim,
                        bool expects_directory);

// Maps uid 0 and gid 0 to nobody, and limits an approval to what other ids permit.
void squash_root(Credentials& user);
// The same, and sets kIsRootSquashed.
inline void squash_root(Request& request) {
  squash_root(request.credentials);
  request.flags |= kIsRootSquashed;
}

}  // namespace canopy
