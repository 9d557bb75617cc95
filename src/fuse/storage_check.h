// Refuses shared storage on which the mounts of different hosts could overwrite each other's data.
#pragma once

#include "fuse/data_directory.h"
#include "fuse/storage_mount.h"

namespace canopy::fuse {

// Throws std::runtime_error, whose text names the cause.
void check_storage(const DataDirectory& data, bool trusts_unknown_type);
// The same for storage that is not local.
void check_shared_mount(const StorageMount& mount, bool trusts_unknown_type);

}  // namespace canopy::fuse
