#include "fuse/object_blocks.h"

#include <fcntl.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/vfs.h>

#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

constexpr uint64_t kBlockSize = 4096;
// A smaller excess may be an index or rounding, and is not worth a request to the storage.
constexpr uint64_t kMinSpeculativeSize = 64 << 10;

}  // namespace

bool may_reserve_past_end(int descriptor, const char* path) {
  FileDescriptor file;
  const auto open_path = [&](int flags) {
    if (*path == '\0') return descriptor;
    file = FileDescriptor(openat(descriptor, path, flags | O_NOFOLLOW | O_CLOEXEC));
    return file.get();
  };
  struct statfs usage {};
  if (fstatfs(open_path(O_PATH), &usage) < 0) return true;
  // NFS refuses FALLOC_FL_KEEP_SIZE.
  if (usage.f_type != XFS_SUPER_MAGIC) return usage.f_type != NFS_SUPER_MAGIC;
  fsxattr attributes{};
  return ioctl(open_path(O_RDONLY | O_NONBLOCK), FS_IOC_FSGETXATTR, &attributes) < 0 ||
         (attributes.fsx_xflags & FS_XFLAG_PREALLOC) != 0;
}

uint64_t count_lasting_blocks(int descriptor, const char* path, uint64_t size,
                              uint64_t block_count) {
  const uint64_t dense_count = (size + kBlockSize - 1) / kBlockSize * (kBlockSize / 512);
  const bool has_excess = block_count >= dense_count + kMinSpeculativeSize / 512;
  return has_excess && !may_reserve_past_end(descriptor, path) ? dense_count : block_count;
}

}  // namespace canopy::fuse
