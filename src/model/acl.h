// POSIX access control lists, as in acl(5).
//
// An ACL is the value of an xattr, in Linux's format: the 32-bit version 2, then one AclEntry per
// 8 bytes. The mode is the authority for the owner, mask and other entries of an access ACL. They
// are stored as 0, so a chmod changes neither the xattr nor its digest.
#pragma once

#include "base/result.h"
#include "model/record.h"

namespace canopy {

inline constexpr std::string_view kAccessAclXattr = "system.posix_acl_access";
inline constexpr std::string_view kDefaultAclXattr = "system.posix_acl_default";
// FUSE transfers at most one page of 4 KiB.
inline constexpr size_t kMaxAclEntryCount = 511;

// The entries of a valid ACL are sorted by tag.
enum class AclTag : uint16_t {
  kOwner = 1,
  kNamedUser = 2,
  kOwningGroup = 4,
  kNamedGroup = 8,
  kMask = 16,
  kOther = 32,
};

struct AclEntry {
  AclTag tag = AclTag::kOwner;
  uint16_t permissions = 0;  // A set of R_OK, W_OK and X_OK.
  uint32_t id = UINT32_MAX;  // Only of a named entry.

  bool is_named() const { return tag == AclTag::kNamedUser || tag == AclTag::kNamedGroup; }
};

using Acl = std::vector<AclEntry>;

inline bool is_acl_xattr(std::string_view name) {
  return name == kAccessAclXattr || name == kDefaultAclXattr;
}
// Identifies the access ACL apart from the entries that the mode holds. 0 if there is none.
inline uint64_t get_acl_digest(const Attributes& attributes) { return attributes.acl_summary >> 1; }
inline bool has_default_acl(const Attributes& attributes) {
  return (attributes.acl_summary & 1) != 0;
}
inline InodePermissions get_inode_permissions(const Attributes& attributes) {
  return {attributes.inode_number, attributes.mode, attributes.uid, attributes.gid,
          get_acl_digest(attributes)};
}
// Whether an access ACL, if there is one, decides the access of `uid`. Linux skips it for the
// owner, and if its mask is empty.
inline bool is_subject_to_acl(uint32_t uid, const Attributes& attributes) {
  return uid != attributes.uid && (attributes.mode & S_IRWXG) != 0;
}

std::string encode_acl(const Acl& acl);
// An empty `value` yields no entries. Fails with EINVAL, or EOPNOTSUPP for another version.
Result<Acl> decode_acl(std::string_view value);
// Whether `acl` has the required entries, in order, and only known permissions.
bool is_valid_acl(const Acl& acl);

// The stored value of the ACL xattr `name`; empty if `inode` has none.
std::string_view find_stored_acl(const Inode& inode, std::string_view name);
// Returns the access ACL `value` with the owner, mask and other entries of `mode`. Fails with EIO
// if `value` is invalid.
Result<std::string> apply_mode_to_acl(std::string_view value, uint32_t mode);

// Each takes a valid ACL, or an empty one to remove it. An access ACL also sets the permission
// bits of the mode, and is not stored if they express all of it.
void set_access_acl(Inode& inode, Acl acl);
void set_default_acl(Inode& inode, const Acl& acl);
// Gives the new `inode` the default ACL of `directory`, limited by the mode of `inode`.
// Fails with EIO if that ACL is invalid.
Status inherit_default_acl(const Inode& directory, Inode& inode);
// Whether the stored ACLs are valid and match Attributes::acl_summary.
bool has_consistent_acls(const Inode& inode);

// Whether the access ACL `value` of an inode with `attributes` grants all of `access` to the ids
// of `user`, who is not the owner. False for an empty `value`.
bool is_granted_by_acl(std::string_view value, const Attributes& attributes,
                       const Credentials& user, uint32_t access);
// The union of the permissions that the named entries of the access ACL grant to ids other than 0.
uint32_t compute_named_permissions(const Inode& inode);

}  // namespace canopy
