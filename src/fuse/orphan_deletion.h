// Deletes the objects and inodes of orphans that no mount can have open.
#pragma once

#include <span>

#include "fuse/data_directory_set.h"
#include "fuse/metadata_service.h"

namespace canopy::fuse {

// `orphans` are of one OrphanPage. Skips those that a mount has registered since. Fails only with
// EINTR: any other failure, or a crash, leaves an orphan that a later scan finds.
Status delete_orphans(Caller& caller, MetadataService& metadata, DataDirectorySet& directories,
                      std::span<const Orphan* const> orphans);

}  // namespace canopy::fuse
