#include "fuse/kernel/mapping_registry.h"

#include <fcntl.h>

namespace canopy::fuse {
namespace {

constexpr off_t kLockOffset = 0x43616e6f7079;  // "Canopy"

struct flock make_lock(int16_t type) {
  struct flock lock {};
  lock.l_type = type;
  lock.l_start = kLockOffset;
  lock.l_len = 1;
  return lock;
}

// A conflicting lock makes this fail, but has the same effect on the other mounts.
void set_lock(int device, int16_t type) {
  const struct flock lock = make_lock(type);
  fcntl(device, F_OFD_SETLK, &lock);
}

}  // namespace

void MappingRegistry::add_file(const CachedPages& pages) {
  if (!pages.is_mappable()) return;
  const std::lock_guard lock(mutex_);
  if (!pages.is_mappable()) return;
  if (files_.empty()) set_lock(device_, F_RDLCK);
  files_.insert(&pages);
  has_files_ = true;
}

void MappingRegistry::remove_unmappable_file(const CachedPages& pages) {
  const std::lock_guard lock(mutex_);
  if (pages.is_mappable() || files_.erase(&pages) == 0 || !files_.empty()) return;
  has_files_ = false;
  set_lock(device_, F_UNLCK);
}

bool MappingRegistry::may_have_mapped_pages() const {
  struct flock lock = make_lock(F_WRLCK);
  return has_files_ || fcntl(device_, F_OFD_GETLK, &lock) < 0 || lock.l_type != F_UNLCK;
}

}  // namespace canopy::fuse
