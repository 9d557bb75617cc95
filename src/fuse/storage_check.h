// Refuses shared storage on which the mounts of different hosts could overwrite each other's data.
#pragma once

#include <istream>

#include "fuse/data_directory.h"

namespace canopy::fuse {

// Throws std::runtime_error, whose text names the cause.
void check_storage(const DataDirectory& data, bool trusts_unknown_type);
// The same for the entry `mount_id` of `mount_table`, which has the format of /proc/self/mountinfo.
void check_shared_mount(std::istream& mount_table, uint64_t mount_id, bool trusts_unknown_type);

}  // namespace canopy::fuse
