#include "fuse/storage_mount.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>

#include "io/file_descriptor.h"

namespace canopy::fuse {

size_t StorageMount::get_max_write_size() const {
  const std::string prefix = "wsize=";
  for (const std::string& option : options) {
    if (size_t size = 0; option.starts_with(prefix) &&
                         absl::SimpleAtoi(option.substr(prefix.size()), &size) && size > 0)
      return size;
  }
  return SIZE_MAX;
}

StorageMount read_storage_mount(const std::filesystem::path& path) {
  struct statx attributes {};
  check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID, &attributes), path.native());
  std::ifstream mount_table("/proc/self/mountinfo");
  return parse_storage_mount(mount_table, attributes.stx_mnt_id);
}

StorageMount parse_storage_mount(std::istream& mount_table, uint64_t mount_id) {
  for (std::string line; std::getline(mount_table, line);) {
    // The last three fields are the type, the source and the file system's options.
    const std::vector<std::string> fields = absl::StrSplit(line, ' ');
    const auto separator = std::ranges::find(fields, "-");
    if (fields[0] == std::to_string(mount_id) && fields.end() - separator >= 4)
      return {separator[1], absl::StrSplit(separator[3], ',')};
  }
  throw std::runtime_error(
      fmt::format("cannot check the options of the data directory's file system: "
                  "/proc/self/mountinfo has no mount id {}",
                  mount_id));
}

}  // namespace canopy::fuse
