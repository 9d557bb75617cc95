#include "fuse/data_directory.h"

#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "io/files.h"
#include "io/random.h"

namespace canopy::fuse {
namespace {

// An inode number is a counter and a 16-bit shard, so a directory holds at most 16,384 objects.
std::filesystem::path make_object_path(uint64_t inode_number) {
  return fmt::format("./{:x}/{:x}/{}", inode_number & 0xffff, inode_number >> 30, inode_number);
}

// The target of a symlink is created atomically, so concurrent first mounts agree on it.
uint64_t read_or_create_id(const std::filesystem::path& link) {
  if (symlink(std::to_string(generate_random_id()).c_str(), link.c_str()) < 0 && errno != EEXIST)
    check_system_call(-1, link.native());
  uint64_t id = 0;
  if (absl::SimpleAtoi(std::filesystem::read_symlink(link).native(), &id)) return id;
  throw std::system_error(EINVAL, std::generic_category(), link.native() + " is not a number");
}

}  // namespace

DataDirectory::DataDirectory(const std::filesystem::path& path, uint64_t cluster_id)
    : path_(path / fmt::format("canopy-{:016x}", cluster_id)) {
  if (mkdir(path_.c_str(), S_IRWXU) < 0 && errno != EEXIST)
    check_system_call(-1, "data directory " + path.native());
  root_ = open_file(path_, O_RDONLY | O_DIRECTORY | O_NOFOLLOW);
  struct stat attributes {};
  check_system_call(fstat(root_.get(), &attributes), path_.native());
  if (attributes.st_uid != geteuid() || (attributes.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw std::system_error(
        EPERM, std::generic_category(),
        fmt::format("{} must have mode 0700 and belong to uid {}", path_.native(), geteuid()));
  }
  id_ = read_or_create_id(path_ / "id");
  check_system_call(fsync(root_.get()), path_.native());
  check_system_call(fsync(open_file(path, O_RDONLY).get()), path.native());
}

Result<FileDescriptor> DataDirectory::open_path(const std::filesystem::path& path,
                                                int flags) const {
  const int descriptor = openat(root_.get(), path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR);
  RETURN_IF_ERROR(get_call_status(descriptor));
  return FileDescriptor(descriptor);
}

Result<FileDescriptor> DataDirectory::open_object(uint64_t inode_number) const {
  return open_path(make_object_path(inode_number), O_RDWR);
}

Result<FileDescriptor> DataDirectory::create_object(uint64_t inode_number, uint64_t size) const {
  const std::filesystem::path path = make_object_path(inode_number);
  Result<FileDescriptor> object = open_path(path, O_RDWR | O_CREAT | O_EXCL);
  if (object.get_status().error == ENOENT) {
    for (const auto& directory : {path.parent_path().parent_path(), path.parent_path()}) {
      if (mkdirat(root_.get(), directory.c_str(), S_IRWXU) < 0 && errno != EEXIST)
        return Status{errno};
    }
    object = open_path(path, O_RDWR | O_CREAT | O_EXCL);
  }
  if (object.get_status().error == EEXIST) return open_object(inode_number);
  if (object.get_status().is_ok() && size > 0)
    RETURN_IF_ERROR(get_call_status(ftruncate(object.get_value().get(), size)));
  return object;
}

Status DataDirectory::sync_object_name(uint64_t inode_number) const {
  for (auto path = make_object_path(inode_number).parent_path(); !path.empty();
       path = path.parent_path()) {
    ASSIGN_OR_RETURN(directory, open_path(path, O_RDONLY));
    RETURN_IF_ERROR(get_call_status(fsync(directory.get())));
  }
  return {};
}

Status DataDirectory::remove_object(uint64_t inode_number) const {
  const std::filesystem::path path = make_object_path(inode_number);
  return {unlinkat(root_.get(), path.c_str(), 0) < 0 && errno != ENOENT ? errno : 0};
}

Result<struct statvfs> DataDirectory::read_usage() const {
  struct statvfs usage {};
  RETURN_IF_ERROR(get_call_status(fstatvfs(root_.get(), &usage)));
  return usage;
}

}  // namespace canopy::fuse
