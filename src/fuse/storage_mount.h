// The entry of the mount table that a data directory lies on.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <string>
#include <vector>

namespace canopy::fuse {

struct StorageMount {
  // The size above which NFS divides a write into parallel requests, or SIZE_MAX if it has none.
  size_t get_max_write_size() const;

  std::string type;
  std::vector<std::string> options;  // Those of the file system.
};

// These two throw std::runtime_error if there is no such entry.
StorageMount read_storage_mount(const std::filesystem::path& path);
// `mount_table` has the format of /proc/self/mountinfo.
StorageMount parse_storage_mount(std::istream& mount_table, uint64_t mount_id);

}  // namespace canopy::fuse
