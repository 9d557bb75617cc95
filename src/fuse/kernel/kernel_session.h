// The connection to the kernel.
#pragma once

#include "fuse/mount.h"
#include "fuse/open_file_table.h"
#include "fuse/sealed_cache.h"

namespace canopy::fuse {

// What the request handlers share.
struct FileSystem : MountServices {
  OpenFileTable files;
  SealedCache& sealed;
  bool squashes_root = false;  // As the servers do for this mount's key.
};

// Mounts, calls `on_mounted`, serves requests on a pool of threads, and unmounts. Throws
// std::runtime_error.
void serve_kernel_requests(FileSystem& file_system, const MountOptions& options,
                           const std::function<void()>& on_mounted);

}  // namespace canopy::fuse
