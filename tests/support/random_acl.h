// Random POSIX ACLs.
#pragma once

#include <random>

#include "model/acl.h"

namespace canopy {

// A valid ACL whose named entries are a subset of `uids` and `gids`.
inline Acl draw_valid_acl(std::mt19937_64& random, const std::vector<uint32_t>& uids,
                          const std::vector<uint32_t>& gids) {
  Acl acl;
  const auto add_entry = [&](AclTag tag, uint32_t id = UINT32_MAX) {
    // Prefers all permissions, so that paths stay searchable.
    acl.push_back({tag, std::min<uint16_t>(random() % 12, 7), id});
  };
  const auto add_named_entries = [&](AclTag tag, const std::vector<uint32_t>& ids) {
    for (const uint32_t id : ids) {
      if (random() % 3 == 0) add_entry(tag, id);
    }
  };
  add_entry(AclTag::kOwner);
  add_named_entries(AclTag::kNamedUser, uids);
  add_entry(AclTag::kOwningGroup);
  add_named_entries(AclTag::kNamedGroup, gids);
  if (acl.size() > 3 || random() % 2 == 0) add_entry(AclTag::kMask);
  add_entry(AclTag::kOther);
  return acl;
}

// Makes the xattr request `request` address an ACL. A tenth of the values are empty or damaged.
inline void draw_acl_arguments(std::mt19937_64& random, const std::vector<uint32_t>& uids,
                               const std::vector<uint32_t>& gids, Request& request) {
  request.name = random() % 3 == 0 ? kDefaultAclXattr : kAccessAclXattr;
  if (request.operation != Operation::kSetXattr) return;
  Acl acl = draw_valid_acl(random, uids, gids);
  const auto entry = acl.begin() + random() % acl.size();
  const uint64_t damage_kind = random() % 50;
  if (damage_kind == 0) acl.erase(entry);
  if (damage_kind == 1) entry->tag = static_cast<AclTag>(random() % 34);
  if (damage_kind == 2) entry->permissions = 8;
  if (damage_kind == 3) std::swap(*entry, acl[1]);
  if (damage_kind == 4) acl.clear();
  request.value = encode_acl(acl);
}

}  // namespace canopy
