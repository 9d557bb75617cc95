#include "fuse/kernel/inner_path.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <linux/openat2.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/sysmacros.h>

#include <climits>

#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxSymlinkCount = 40;

int read_cached_attributes(int directory, const char* path, struct statx& attributes) {
  return statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &attributes);
}

dev_t get_device(const struct statx& attributes) {
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

std::string make_start_link(pid_t thread, const SystemCallPath& argument) {
  const std::string link = argument.path.starts_with('/') ? "root"
                           : argument.directory == AT_FDCWD
                               ? "cwd"
                               : fmt::format("fd/{}", argument.directory);
  return fmt::format("/proc/{}/{}", thread, link);
}

FileDescriptor open_start_directory(pid_t thread, const SystemCallPath& argument) {
  return FileDescriptor(open(make_start_link(thread, argument).c_str(), O_PATH | O_CLOEXEC));
}

// `name` may have several components, of which only the last can be a symlink.
FileDescriptor open_cached_name(const FileDescriptor& directory, const std::string& name) {
  const open_how how{.flags = O_PATH | O_NOFOLLOW | O_CLOEXEC,
                     .resolve = RESOLVE_CACHED | RESOLVE_NO_SYMLINKS};
  return FileDescriptor(
      static_cast<int>(syscall(SYS_openat2, directory.get(), name.c_str(), &how, sizeof how)));
}

// Returns "" for a symlink of procfs, whose target depends on who follows it.
std::string read_symlink_target(const FileDescriptor& symlink) {
  struct statfs file_system {};
  if (fstatfs(symlink.get(), &file_system) != 0 || file_system.f_type == PROC_SUPER_MAGIC ||
      file_system.f_type == FUSE_SUPER_MAGIC) {
    return {};
  }
  std::string target(PATH_MAX, '\0');
  target.resize(std::max<ssize_t>(readlinkat(symlink.get(), "", target.data(), target.size()), 0));
  return target;
}

}  // namespace

dev_t read_mount_device(const char* mount_point) {
  struct statx attributes {};
  check_system_call(read_cached_attributes(AT_FDCWD, mount_point, attributes), mount_point);
  return get_device(attributes);
}

std::optional<InnerPath> find_inner_path(pid_t thread, const SystemCallPath& argument,
                                         bool follows_final_symlink, dev_t device,
                                         std::string_view mount_point) {
  std::string path = argument.path;
  if (path.empty()) return std::nullopt;
  struct statx attributes {};
  // Most relative paths start in the mount, which one call shows.
  if (!path.starts_with('/') &&
      read_cached_attributes(AT_FDCWD, make_start_link(thread, argument).c_str(), attributes) ==
          0 &&
      get_device(attributes) == device) {
    return InnerPath{attributes.stx_ino, std::move(path)};
  }
  FileDescriptor parent;
  FileDescriptor current = open_start_directory(thread, argument);
  // Most absolute paths start with the mount point, which one call resolves.
  if (mount_point.size() > 1 && path.starts_with(mount_point) && path[mount_point.size()] == '/' &&
      path.find_first_not_of('/', mount_point.size()) != std::string::npos) {
    const FileDescriptor root = open_cached_name(current, std::string(mount_point.substr(1)));
    if (root.is_open() && read_cached_attributes(root.get(), "", attributes) == 0 &&
        get_device(attributes) == device) {
      return InnerPath{attributes.stx_ino, path.substr(mount_point.size())};
    }
  }
  int symlink_count = 0;
  while (current.is_open() && read_cached_attributes(current.get(), "", attributes) == 0) {
    const bool is_final = path.find_first_not_of('/') == std::string::npos;
    if (get_device(attributes) == device) {
      if (is_final) break;
      return InnerPath{attributes.stx_ino, std::move(path)};
    }
    if (S_ISLNK(attributes.stx_mode)) {
      if ((is_final && !follows_final_symlink) || ++symlink_count > kMaxSymlinkCount) break;
      const std::string target = read_symlink_target(current);
      if (target.empty()) break;
      path.insert(0, target);
      current = target.starts_with('/') ? open_start_directory(thread, {AT_FDCWD, target})
                                        : std::exchange(parent, {});
      continue;
    }
    const std::string name = take_component(path);
    // The result of ".." depends on the root directory of the thread.
    if (name.empty() || name == "..") break;
    parent = std::exchange(current, open_cached_name(current, name));
  }
  return std::nullopt;
}

std::string take_component(std::string& path) {
  path.erase(0, path.find_first_not_of('/'));
  std::string name = path.substr(0, path.find('/'));
  path.erase(0, name.size());
  return name;
}

}  // namespace canopy::fuse
