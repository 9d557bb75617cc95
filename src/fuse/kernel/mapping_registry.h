// Tells whether any mount of this host may have pages in a shared writable mapping.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <atomic>
#include <mutex>

#include "fuse/cached_pages.h"

namespace canopy::fuse {

// Thread-safe. A mount with such pages holds a shared lock on one byte of /dev/fuse, which the
// other mounts test.
class MappingRegistry {
 public:
  // Precedes all other calls. `device` is the mount's descriptor of /dev/fuse.
  void set_device(int device) { device_ = device; }
  // Precedes each reply that lets a page enter `pages`.
  void add_file(const CachedPages& pages);
  // Follows each CachedPages::remove_mappable_description.
  void remove_unmappable_file(const CachedPages& pages);
  bool may_have_mapped_pages() const;

 private:
  int device_ = -1;
  std::atomic<bool> has_files_ = false;
  std::mutex mutex_;  // Guards the next member, and the lock.
  absl::flat_hash_set<const CachedPages*> files_;
};

}  // namespace canopy::fuse
