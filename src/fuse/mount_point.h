// Inspects and changes a Canopy mount through the mount table.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

namespace canopy::fuse {

// Every node of a mount returns MountOptions::settings as this xattr, and does not list it.
inline constexpr const char* kSettingsXattr = "system.canopy.settings";

// The canonical form of `path`, even if a crashed mount is on it. Throws ConfigurationError unless
// it is a directory.
std::filesystem::path resolve_mount_point(const std::filesystem::path& path);
// Throws ConfigurationError if a running mount is on `mount_point`, or a crashed one that this
// process may not detach.
void check_mount_point_is_free(const std::filesystem::path& mount_point);
// Throws as check_mount_point_is_free does. Descriptors of a detached mount keep failing.
void detach_crashed_mounts(const std::filesystem::path& mount_point);
// Throws ConfigurationError unless a running mount is on `mount_point`.
std::string read_mount_settings(const std::filesystem::path& mount_point);
// Whether the file system with the st_dev `device` is read-only, as after a remount.
bool is_mounted_read_only(dev_t device);
// The st_dev of each Canopy mount in this mount namespace.
std::vector<dev_t> list_canopy_devices();

}  // namespace canopy::fuse
