// The lock that a running import holds on kImportLockName, and the mark of an unfinished one.
#pragma once

#include <fcntl.h>

#include <cstdint>

namespace canopy::fuse {

// On the destination of an unfinished import. See make_import_mark.
inline constexpr const char* kImportXattrName = "trusted.canopy.import";

// `inode_number` is that of the import's destination.
inline struct flock make_import_lock(uint64_t inode_number) {
  return {.l_type = F_WRLCK,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(inode_number % INT64_MAX),
          .l_len = 1};
}

}  // namespace canopy::fuse
