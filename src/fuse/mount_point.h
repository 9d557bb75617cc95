// Inspects and changes the Canopy mount on a path, from outside that mount's process.
#pragma once

#include <filesystem>
#include <string>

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

}  // namespace canopy::fuse
