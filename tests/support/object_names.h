// Finds an object without the cluster's help.
#pragma once

#include "fuse/data_directory.h"

namespace canopy {

// The highest generation in `data` with `inode_number`, or a name that no object has.
inline fuse::ObjectName find_object_name(const fuse::DataDirectory& data, uint64_t inode_number) {
  fuse::ObjectName latest{inode_number};
  data.list_objects([&](const fuse::ObjectName& name, const std::filesystem::path& /*path*/) {
    if (name.inode_number == inode_number) latest = std::max(latest, name);
  });
  return latest;
}

}  // namespace canopy
