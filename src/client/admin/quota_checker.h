// Finds the quota roots that the registry does not address, so that no scan measures them.
#pragma once

#include <map>

#include "model/key.h"
#include "model/quota_messages.h"

namespace canopy {

class QuotaChecker {
 public:
  // Throws DecodeError.
  void add_record(std::string_view key, const Record& record) {
    if (const auto* inode = std::get_if<Inode>(&record)) {
      if (inode->is_quota_root()) root_keys_.emplace(inode->attributes.inode_number, key);
    } else if (const auto* stored = std::get_if<SessionRecord>(&record)) {
      if (key == make_quota_registry_key()) registry_ = decode<QuotaRegistry>(stored->payload);
    }
  }

  const QuotaRegistry& get_registry() const { return registry_; }
  // Record keys by inode number.
  std::map<uint64_t, std::string> list_unregistered_roots() const {
    auto roots = root_keys_;
    for (const InodeAddress& address : registry_) {
      // The address of an inline inode stays valid after the inode becomes separate.
      const auto root = roots.find(address.inode_number);
      if (root != roots.end() &&
          (root->second == address.key ||
           root->second == make_inode_key(address.key, address.inode_number)))
        roots.erase(root);
    }
    return roots;
  }

 private:
  std::map<uint64_t, std::string> root_keys_;
  QuotaRegistry registry_;
};

}  // namespace canopy
