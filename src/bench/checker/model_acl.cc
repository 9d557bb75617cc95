#include "bench/checker/model_acl.h"

#include "bench/checker/path_walk.h"

namespace canopy::checker {
namespace {

using enum AclTag;

Acl load_acl(const ModelInode& inode, std::string_view name) {
  for (const auto& [xattr_name, value] : inode.xattrs) {
    if (xattr_name == name) return decode_acl(value).get_value();
  }
  return {};
}

void store_acl(ModelInode& inode, std::string_view name, const Acl& acl) {
  inode.xattrs.erase(std::string(name));
  if (!acl.empty()) inode.xattrs.emplace(name, encode_acl(acl));
}

bool has_mask(const Acl& acl) { return std::ranges::count(acl, kMask, &AclEntry::tag) != 0; }

// Calls `visit` with each entry that corresponds to three bits of the mode, and their offset.
void visit_mode_entries(Acl& acl, const auto& visit) {
  const AclTag group_tag = has_mask(acl) ? kMask : kOwningGroup;
  for (AclEntry& entry : acl) {
    if (entry.tag == kOwner) visit(entry, 6);
    if (entry.tag == group_tag) visit(entry, 3);
    if (entry.tag == kOther) visit(entry, 0);
  }
}

void assign_access_acl(ModelInode& inode, Acl acl) {
  uint32_t& mode = inode.attributes.mode;
  visit_mode_entries(acl, [&](const AclEntry& entry, int offset) {
    mode = (mode & ~(S_IRWXO << offset)) | entry.permissions << offset;
  });
  store_acl(inode, kAccessAclXattr, has_mask(acl) ? acl : Acl());
}

}  // namespace

int get_acl(const Request& request, const ModelInode& inode, std::string& value) {
  if (S_ISLNK(inode.attributes.mode)) return EOPNOTSUPP;
  value = encode_acl(load_acl(inode, request.name));
  return value.empty() ? ENODATA : 0;
}

int change_acl(const Request& request, ModelInode& inode) {
  Result<Acl> decoded =
      request.operation == Operation::kSetXattr ? decode_acl(request.value) : Acl();
  if (const int error = decoded.get_status().error) return error;
  const Acl& acl = decoded.get_value();
  const bool is_default = request.name == kDefaultAclXattr;
  if (S_ISLNK(inode.attributes.mode)) return EOPNOTSUPP;
  if (is_default && !inode.is_directory()) return acl.empty() ? 0 : EACCES;
  if (!is_owner(request.credentials, inode.attributes)) return EPERM;
  if (!acl.empty() && !is_valid_acl(acl)) return EINVAL;
  if (acl.size() > kMaxAclEntryCount) return E2BIG;
  if (is_default || acl.empty()) {
    store_acl(inode, request.name, acl);
    return 0;
  }
  assign_access_acl(inode, acl);
  if (!is_group_member(request.credentials, inode.attributes.gid))
    inode.attributes.mode &= ~S_ISGID;
  return 0;
}

bool has_named_writer(const ModelInode& inode) {
  return (inode.attributes.mode & S_IWGRP) &&
         std::ranges::any_of(load_acl(inode, kAccessAclXattr), [](const AclEntry& entry) {
           return entry.is_named() && entry.id != 0 && (entry.permissions & S_IWOTH);
         });
}

void copy_mode_to_acl(ModelInode& inode) {
  Acl acl = load_acl(inode, kAccessAclXattr);
  visit_mode_entries(acl, [&](AclEntry& entry, int offset) {
    entry.permissions = inode.attributes.mode >> offset & S_IRWXO;
  });
  store_acl(inode, kAccessAclXattr, acl);
}

void inherit_acl(const ModelInode& directory, uint32_t umask_bits, ModelInode& child) {
  Acl acl = load_acl(directory, kDefaultAclXattr);
  if (acl.empty() || S_ISLNK(child.attributes.mode)) return;
  if (child.is_directory()) store_acl(child, kDefaultAclXattr, acl);
  visit_mode_entries(acl, [&](AclEntry& entry, int offset) {
    entry.permissions &= (child.attributes.mode | umask_bits) >> offset;
  });
  assign_access_acl(child, std::move(acl));
}

std::optional<bool> evaluate_acl(const Credentials& credentials, const ModelInode& inode,
                                 uint32_t access_mode) {
  const Acl acl = load_acl(inode, kAccessAclXattr);
  const auto mask = std::ranges::find(acl, kMask, &AclEntry::tag);
  if (mask == acl.end() || mask->permissions == 0) return std::nullopt;
  const auto grants_access = [&](const AclEntry& entry) {
    return (entry.permissions & access_mode) == access_mode;
  };
  std::optional<bool> group_result;
  for (const AclEntry& entry : acl) {
    const bool is_granted = grants_access(entry) && grants_access(*mask);
    if (entry.tag == kNamedUser && entry.id == credentials.uid) return is_granted;
    if ((entry.tag == kOwningGroup && is_group_member(credentials, inode.attributes.gid)) ||
        (entry.tag == kNamedGroup && is_group_member(credentials, entry.id))) {
      group_result = is_granted || group_result.value_or(false);
    }
  }
  return group_result.value_or(grants_access(acl.back()));
}

}  // namespace canopy::checker
