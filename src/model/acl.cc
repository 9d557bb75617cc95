#include "model/acl.h"

#include <absl/container/flat_hash_set.h>
#include <openssl/sha.h>

#include <algorithm>

namespace canopy {
namespace {

constexpr std::string_view kHeader{"\2\0\0\0", 4};
constexpr uint16_t kAllPermissions = S_IRWXO;

static_assert(sizeof(AclEntry) == 8 && std::endian::native == std::endian::little);

size_t count_entries(std::string_view value) { return value.size() / sizeof(AclEntry); }

AclEntry read_entry(std::string_view value, size_t index) {
  AclEntry entry;
  std::memcpy(&entry, value.data() + kHeader.size() + index * sizeof entry, sizeof entry);
  return entry;
}

Result<Acl> decode_stored_acl(std::string_view value) {
  Result<Acl> acl = decode_acl(value);
  if (!acl.get_status().is_ok() || !is_valid_acl(acl.get_value())) return Status{EIO};
  return acl;
}

// Replaces the permissions of the three entries of the valid `acl` that correspond to a mode by
// those of `mode`, and returns the previous ones as permission bits.
uint32_t exchange_mode_entries(Acl& acl, uint32_t mode) {
  const auto exchange_entry = [&](AclEntry& entry, int shift) -> uint32_t {
    return std::exchange(entry.permissions, mode >> shift & kAllPermissions) << shift;
  };
  // The second to last entry is the mask, or the owning group if there is no mask.
  return exchange_entry(acl.front(), 6) | exchange_entry(acl[acl.size() - 2], 3) |
         exchange_entry(acl.back(), 0);
}

// Mounts cache ACLs by digest, so a user must be unable to construct an ACL with a given one.
uint64_t compute_digest(std::string_view value) {
  if (value.empty()) return 0;
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  SHA256(reinterpret_cast<const unsigned char*>(value.data()), value.size(), hash.data());
  uint64_t digest = 0;
  std::memcpy(&digest, hash.data(), sizeof digest);
  return std::max<uint64_t>(digest >> 1, 1);
}

uint64_t make_summary(uint64_t digest, bool has_default) { return digest << 1 | has_default; }

// An empty `value` removes the xattr.
void store_xattr(Inode& inode, std::string_view name, std::string value) {
  std::erase_if(inode.xattrs, [&](const Xattr& xattr) { return xattr.name == name; });
  if (value.empty()) return;
  inode.xattrs.insert(std::ranges::upper_bound(inode.xattrs, name, {}, &Xattr::name),
                      {std::string(name), std::move(value)});
}

}  // namespace

std::string encode_acl(const Acl& acl) {
  if (acl.empty()) return {};
  return std::string(kHeader).append(reinterpret_cast<const char*>(acl.data()),
                                     acl.size() * sizeof(AclEntry));
}

Result<Acl> decode_acl(std::string_view value) {
  if (value.empty()) return Acl();
  if (value.size() < kHeader.size()) return Status{EINVAL};
  if (!value.starts_with(kHeader)) return Status{EOPNOTSUPP};
  if (value.size() % sizeof(AclEntry) != kHeader.size()) return Status{EINVAL};
  Acl acl(count_entries(value));
  for (size_t index = 0; index < acl.size(); ++index) {
    AclEntry& entry = acl[index] = read_entry(value, index);
    if (!std::has_single_bit(static_cast<uint16_t>(entry.tag)) || entry.tag > AclTag::kOther ||
        (entry.is_named() && entry.id == UINT32_MAX)) {
      return Status{EINVAL};
    }
    if (!entry.is_named()) entry.id = UINT32_MAX;
  }
  return acl;
}

bool is_valid_acl(const Acl& acl) {
  const auto count_tag = [&](AclTag tag) { return std::ranges::count(acl, tag, &AclEntry::tag); };
  return std::ranges::is_sorted(acl, {}, &AclEntry::tag) && count_tag(AclTag::kOwner) == 1 &&
         count_tag(AclTag::kOwningGroup) == 1 && count_tag(AclTag::kOther) == 1 &&
         count_tag(AclTag::kMask) <= 1 &&
         (count_tag(AclTag::kMask) == 1 || std::ranges::none_of(acl, &AclEntry::is_named)) &&
         std::ranges::all_of(
             acl, [](const AclEntry& entry) { return entry.permissions <= kAllPermissions; });
}

std::string_view find_stored_acl(const Inode& inode, std::string_view name) {
  for (const Xattr& xattr : inode.xattrs) {
    if (xattr.name == name) return xattr.value;
  }
  return {};
}

Result<std::string> apply_mode_to_acl(std::string_view value, uint32_t mode) {
  ASSIGN_OR_RETURN(acl, decode_stored_acl(value));
  exchange_mode_entries(acl, mode);
  return encode_acl(acl);
}

void set_access_acl(Inode& inode, Acl acl) {
  Attributes& attributes = inode.attributes;
  if (!acl.empty()) {
    attributes.mode = (attributes.mode & ~ACCESSPERMS) | exchange_mode_entries(acl, 0);
    if (acl[acl.size() - 2].tag != AclTag::kMask) acl.clear();
  }
  std::string value = encode_acl(acl);
  attributes.acl_summary = make_summary(compute_digest(value), has_default_acl(attributes));
  store_xattr(inode, kAccessAclXattr, std::move(value));
}

void set_default_acl(Inode& inode, const Acl& acl) {
  inode.attributes.acl_summary = make_summary(get_acl_digest(inode.attributes), !acl.empty());
  store_xattr(inode, kDefaultAclXattr, encode_acl(acl));
}

Status inherit_default_acl(const Inode& directory, Inode& inode) {
  ASSIGN_OR_RETURN(acl, decode_stored_acl(find_stored_acl(directory, kDefaultAclXattr)));
  if (inode.is_directory()) set_default_acl(inode, acl);
  const uint32_t default_mode = exchange_mode_entries(acl, 0);
  exchange_mode_entries(acl, default_mode & inode.attributes.mode);
  set_access_acl(inode, std::move(acl));
  return {};
}

bool has_consistent_acls(const Inode& inode) {
  const std::string_view access_acl = find_stored_acl(inode, kAccessAclXattr);
  const std::string_view default_acl = find_stored_acl(inode, kDefaultAclXattr);
  const auto is_empty_or_valid = [](std::string_view value) {
    return value.empty() || decode_stored_acl(value).get_status().is_ok();
  };
  return is_empty_or_valid(access_acl) && is_empty_or_valid(default_acl) &&
         (default_acl.empty() || inode.is_directory()) &&
         inode.attributes.acl_summary ==
             make_summary(compute_digest(access_acl), !default_acl.empty());
}

bool is_granted_by_acl(std::string_view value, const Attributes& attributes,
                       const Credentials& user, uint32_t access) {
  // A search of the list for each entry would take half a million steps per path component.
  const absl::flat_hash_set<uint32_t> groups(user.groups.begin(), user.groups.end());
  bool has_matched_group = false;
  for (size_t index = 0; index < count_entries(value); ++index) {
    const AclEntry entry = read_entry(value, index);
    const bool is_granted = (access & ~(entry.permissions & attributes.mode >> 3)) == 0;
    if (entry.tag == AclTag::kNamedUser && entry.id == user.uid) return is_granted;
    if (entry.tag == AclTag::kOther) return !has_matched_group && (access & ~attributes.mode) == 0;
    if (entry.tag != AclTag::kOwningGroup && entry.tag != AclTag::kNamedGroup) continue;
    const uint32_t gid = entry.is_named() ? entry.id : attributes.gid;
    if (gid != user.gid && !groups.contains(gid)) continue;
    if (is_granted) return true;
    has_matched_group = true;
  }
  return false;
}

uint32_t compute_named_permissions(const Inode& inode) {
  const std::string_view value = find_stored_acl(inode, kAccessAclXattr);
  uint32_t permissions = 0;
  for (size_t index = 0; index < count_entries(value); ++index) {
    const AclEntry entry = read_entry(value, index);
    if (entry.is_named() && entry.id != 0) permissions |= entry.permissions;
  }
  return permissions & inode.attributes.mode >> 3;
}

}  // namespace canopy
