#include "fuse/kernel/backing_table.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/ioctl.h>

#include <cstring>

#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

// As in linux/fuse.h of Linux 6.9.
struct BackingMap {
  int32_t descriptor = -1;
  uint32_t flags = 0;
  uint64_t padding = 0;
};
constexpr auto kOpenBacking = _IOW(229, 1, BackingMap);
constexpr auto kCloseBacking = _IOW(229, 2, uint32_t);

}  // namespace

int BackingTable::add_open(int device, KernelNodeId node, int object_descriptor) {
  const std::lock_guard lock(mutex_);
  Entry& entry = entries_[node];
  if (entry.open_count++ > 0 || object_descriptor < 0) return entry.backing_id;
  // The kernel keeps this description after a crash of the mount, so it must not hold the
  // AppendLock.
  const FileDescriptor backing(
      open(fmt::format("/proc/self/fd/{}", object_descriptor).c_str(), O_RDONLY | O_CLOEXEC));
  if (!backing.is_open()) return 0;
  const BackingMap map{backing.get()};
  entry.backing_id = std::max(ioctl(device, kOpenBacking, &map), 0);
  if (entry.backing_id == 0 && errno != ENOMEM && is_usable_.exchange(false))
    spdlog::info("not using FUSE passthrough: {}", std::strerror(errno));
  return entry.backing_id;
}

void BackingTable::remove_open(int device, KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(node);
  if (--entry->second.open_count > 0) return;
  if (entry->second.backing_id > 0) ioctl(device, kCloseBacking, &entry->second.backing_id);
  entries_.erase(entry);
}

}  // namespace canopy::fuse
