// The -o options of `canopy mount` that are those of mount(8) and FUSE.
#pragma once

#include <sys/mount.h>

#include <optional>
#include <string>
#include <vector>

namespace canopy {

struct MountFlags {
  bool is_remount = false;
  std::optional<bool> records_accesses;               // By "relatime" or "noatime".
  unsigned long kernel_flags = MS_NOSUID | MS_NODEV;  // For mount(2), in a remount.
  std::vector<std::string> fuse_options;              // For libfuse, otherwise.
};

// Throws ConfigurationError for an option that is unknown or would have no effect.
MountFlags parse_mount_flags(const std::vector<std::string>& options);

}  // namespace canopy
