// The access ACLs that a mount has read, by digest. An entry never becomes outdated.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <mutex>
#include <optional>
#include <string>

namespace canopy::fuse {

// Thread-safe.
class AclCache {
 public:
  std::optional<std::string> find_acl(uint64_t digest) const {
    const std::lock_guard lock(mutex_);
    const auto entry = values_.find(digest);
    return entry == values_.end() ? std::nullopt : std::optional(entry->second);
  }

  void store_acl(uint64_t digest, const std::string& value) {
    const std::lock_guard lock(mutex_);
    if (values_.size() >= kMaxAclCount) values_.clear();
    values_.try_emplace(digest, value);
  }

 private:
  static constexpr size_t kMaxAclCount = 4096;  // At most 16 MiB.

  mutable std::mutex mutex_;
  absl::flat_hash_map<uint64_t, std::string> values_;
};

}  // namespace canopy::fuse
