#include "fuse/mount_point.h"

#include <absl/strings/match.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <linux/limits.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/xattr.h>

#include <fstream>
#include <sstream>

#include "io/configuration.h"
#include "io/files.h"

namespace canopy::fuse {
namespace {

// Sends no request to a FUSE mount on `path`.
int read_mount_attributes(const std::filesystem::path& path, struct statx& attributes) {
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC, STATX_TYPE | STATX_MNT_ID, &attributes);
}

bool has_canopy_mount(const std::filesystem::path& mount_point) {
  struct statx attributes {};
  if (read_mount_attributes(mount_point, attributes) < 0 ||
      (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) == 0) {
    return false;
  }
  const std::string prefix = fmt::format("{} ", attributes.stx_mnt_id);
  std::ifstream mount_table("/proc/self/mountinfo");
  for (std::string line; std::getline(mount_table, line);) {
    if (line.starts_with(prefix)) return absl::StrContains(line, " - fuse.canopy ");
  }
  return false;
}

// Throws ConfigurationError if a running mount is on `mount_point`.
bool has_crashed_mount(const std::filesystem::path& mount_point) {
  if (!has_canopy_mount(mount_point)) return false;
  if (getxattr(mount_point.c_str(), kSettingsXattr, nullptr, 0) < 0 &&
      (errno == ENOTCONN || errno == ECONNABORTED)) {
    return true;
  }
  throw ConfigurationError(fmt::format("Canopy is already mounted on {}", mount_point.native()));
}

[[noreturn]] void throw_crashed_mount_error(const std::filesystem::path& mount_point) {
  throw ConfigurationError(fmt::format(
      "the mount on {0} has crashed and is not connected; remove it with `fusermount3 -uz {0}`",
      mount_point.native()));
}

}  // namespace

std::filesystem::path resolve_mount_point(const std::filesystem::path& path) {
  struct statx attributes {};
  const int error = read_mount_attributes(path, attributes) < 0 ? errno
                    : S_ISDIR(attributes.stx_mode)              ? 0
                                                                : ENOTDIR;
  if (error != 0) {
    throw ConfigurationError(fmt::format("invalid mount point {}: {}", path.native(),
                                         std::generic_category().message(error)));
  }
  // Unlike std::filesystem::canonical, realpath(3) needs no stat without a trailing slash.
  std::array<char, PATH_MAX> resolved{};
  const std::filesystem::path trimmed = path.has_filename() ? path : path.parent_path();
  check_system_call(realpath(trimmed.c_str(), resolved.data()) == nullptr ? -1 : 0, path.native());
  return resolved.data();
}

void check_mount_point_is_free(const std::filesystem::path& mount_point) {
  if (has_crashed_mount(mount_point) && geteuid() != 0) throw_crashed_mount_error(mount_point);
}

void detach_crashed_mounts(const std::filesystem::path& mount_point) {
  while (has_crashed_mount(mount_point)) {
    if (umount2(mount_point.c_str(), MNT_DETACH) < 0) throw_crashed_mount_error(mount_point);
  }
}

std::string read_mount_settings(const std::filesystem::path& mount_point) {
  if (!has_canopy_mount(mount_point))
    throw ConfigurationError(fmt::format("Canopy is not mounted on {}", mount_point.native()));
  std::string settings(XATTR_SIZE_MAX, '\0');
  const ssize_t size =
      getxattr(mount_point.c_str(), kSettingsXattr, settings.data(), settings.size());
  if (size < 0 && errno == ENOTCONN) throw_crashed_mount_error(mount_point);
  settings.resize(check_system_call(size, "cannot read the settings of " + mount_point.native()));
  return settings;
}

bool is_mounted_read_only(dev_t device) {
  const std::string field = fmt::format(" {}:{} ", major(device), minor(device));
  std::ifstream mount_table("/proc/self/mountinfo");
  for (std::string line; std::getline(mount_table, line);) {
    if (absl::StrContains(line, field)) return absl::StrContains(line, " - fuse.canopy mount ro,");
  }
  return false;
}

std::vector<dev_t> list_canopy_devices() {
  std::vector<dev_t> devices;
  std::ifstream mount_table("/proc/self/mountinfo");
  for (std::string line; std::getline(mount_table, line);) {
    if (!absl::StrContains(line, " - fuse.canopy ")) continue;
    std::istringstream fields(line);
    uint64_t mount_id = 0;
    uint32_t major_number = 0;
    uint32_t minor_number = 0;
    char separator = 0;
    if (fields >> mount_id >> mount_id >> major_number >> separator >> minor_number)
      devices.push_back(makedev(major_number, minor_number));
  }
  return devices;
}

}  // namespace canopy::fuse
