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
  uint64_t root_inode_number = kRootInodeNumber;

  uint64_t compute_hash() const {
    return hash_name(path) + (base.empty() ? 0 : hash_name(base)) + user.uid +
           (root_inode_number * 0x9e3779b97f4a7c15 >> 32);
  }
};

// Set-associative and volatile. Execution::reuse_reads validates an entry before each use.
class PathCache {
 public:
  struct Resolution {
    Handle base;
    std::string path;
    Credentials user;
    uint64_t root_inode_number = 0;
    int symlink_count = 0;
    ReadStamp stamp;
    Node directory;

    bool has_key(const PathKey& key) const {
      return path == key.path && base == key.base && user == key.user &&
             root_inode_number == key.root_inode_number;
    }
    // Of the members whose size a user controls.
    size_t count_variable_bytes() const {
      size_t byte_count = base.size() + path.size() + user.groups.size() * sizeof(uint32_t) +
                          stamp.buckets.size() * sizeof(uint16_t);
      if (user.approval && user.approval->inodes)
        byte_count += user.approval->inodes->size() * sizeof(InodePermissions);
      for (const Xattr& xattr : directory.inode.xattrs)
        byte_count += sizeof(Xattr) + xattr.name.size() + xattr.value.size();
      return byte_count;
    }
  };

  // The entry that holds the resolution of the key with this hash, or else the one to replace.
  const std::shared_ptr<const Resolution>& find_entry(uint64_t hash) const {
    const Set& set = sets_[hash % kSetCount];
    return set.entries[set.find_way(hash)];
  }
  void store_entry(uint64_t hash, std::shared_ptr<const Resolution> resolution) {
    if (resolution->count_variable_bytes() > kMaxEntryBytes) return;
    Set& set = sets_[hash % kSetCount];
    const size_t way = set.find_way(hash);
    if (way == set.oldest_way) set.oldest_way = (way + 1) % kWayCount;
    set.tags[way] = get_hash32(hash);
    set.entries[way] = std::move(resolution);
  }
  // The directory that the key with this hash probably resolves to, or null. Not validated.
  const Node* predict_directory(uint64_t hash) const {
    const Set& set = sets_[hash % kSetCount];
    const size_t way = set.find_way(hash);
    return set.tags[way] == get_hash32(hash) && set.entries[way] ? &set.entries[way]->directory
                                                                 : nullptr;
  }

  // The three dependent steps that load an entry into the CPU cache.
  void prefetch_set(uint64_t hash) const { prefetch_bytes<1>(&sets_[hash % kSetCount]); }
  void prefetch_resolution(uint64_t hash) const {
    // The reference count precedes the object.
    if (const auto& entry = find_entry(hash)) {
      prefetch_bytes<kControlBlockSize + sizeof(Resolution)>(
          reinterpret_cast<const char*>(entry.get()) - kControlBlockSize);
    }
  }
  void prefetch_members(uint64_t hash, const ChangeTracker& changes) const {
    if (const auto& entry = find_entry(hash)) {
      prefetch_bytes<kTypicalStringSize>(entry->path.data());
      prefetch_bytes<kTypicalStringSize>(entry->directory.inode.placement.data());
      changes.prefetch_last_bucket(entry->stamp);
    }
  }

 private:
  static constexpr size_t kSetCount = 16384;
  static constexpr size_t kMaxEntryBytes = 2048;
  static constexpr size_t kWayCount = 3;
  static constexpr size_t kControlBlockSize = 16;
  static constexpr size_t kTypicalStringSize = 48;

  // One cache line.
  struct alignas(64) Set {
    std::array<std::shared_ptr<const Resolution>, kWayCount> entries;
    std::array<uint32_t, kWayCount> tags = {};
    uint32_t oldest_way = 0;

    size_t find_way(uint64_t hash) const {
      size_t found_way = oldest_way;
      for (size_t way = 0; way < kWayCount; ++way) {
        if (tags[way] == get_hash32(hash)) found_way = way;
      }
      return found_way;
    }
  };

  std::vector<Set> sets_ = std::vector<Set>(kSetCount);
};

}  // namespace canopy
