// Remembers recent resolutions of directory paths, so that a request rarely walks its whole path.
#pragma once

#include <string>
#include <vector>

#include "namespace/node.h"
#include "storage/byte_strings.h"
#include "transaction/change_tracker.h"

namespace canopy {

// Everything that a resolution depends on, besides records.
struct PathKey {
  std::string_view base;
  std::string_view path;
  const Credentials& user;

  uint64_t compute_hash() const {
    return hash_name(path) + (base.empty() ? 0 : hash_name(base)) + user.uid;
  }
};

// Direct-mapped and volatile. Execution::reuse_reads validates an entry before each use.
class PathCache {
 public:
  struct Resolution {
    Handle base;
    std::string path;
    Credentials user;
    int symlink_count = 0;
    ReadStamp stamp;
    Node directory;

    bool matches(const PathKey& key) const {
      return path == key.path && base == key.base && user.uid == key.user.uid &&
             user.gid == key.user.gid && user.groups == key.user.groups;
    }
  };

  // The entry that holds the resolution of the key with this hash, if any does.
  std::shared_ptr<const Resolution>& find_entry(uint64_t hash) {
    return entries_[hash % kEntryCount];
  }

  // The three dependent steps that load an entry into the CPU cache.
  void prefetch_entry(uint64_t hash) const { prefetch_bytes<1>(&entries_[hash % kEntryCount]); }
  void prefetch_resolution(uint64_t hash) const {
    if (const auto& entry = entries_[hash % kEntryCount])
      prefetch_bytes<sizeof(Resolution)>(entry.get());
  }
  void prefetch_strings(uint64_t hash) const {
    if (const auto& entry = entries_[hash % kEntryCount]) {
      prefetch_bytes<kTypicalStringSize>(entry->path.data());
      prefetch_bytes<kTypicalStringSize>(entry->directory.inode.placement.data());
    }
  }

 private:
  static constexpr size_t kEntryCount = 32768;
  static constexpr size_t kTypicalStringSize = 48;

  std::vector<std::shared_ptr<const Resolution>> entries_{kEntryCount};
};

}  // namespace canopy
