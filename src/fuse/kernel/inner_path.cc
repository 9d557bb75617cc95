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
#include <fstream>

#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

constexpr int kMaxSymlinkCount = 40;
constexpr uint64_t kProcRootInodeNumber = 1;
constexpr uint32_t kProcBlockSize = 1024;

int read_cached_attributes(int directory, const char* path, struct statx& attributes) {
  return statx(directory, path, AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &attributes);
}

dev_t get_device(const struct statx& attributes) {
  return makedev(attributes.stx_dev_major, attributes.stx_dev_minor);
}

bool has_component(std::string_view path) {
  return path.find_first_not_of('/') != std::string_view::npos;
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

// A ".." stays in the root directory of `thread`, which need not be that of this process.
bool may_be_root_directory(pid_t thread, const struct statx& directory) {
  struct statx root {};
  return read_cached_attributes(AT_FDCWD, make_start_link(thread, {AT_FDCWD, "/"}).c_str(), root) !=
             0 ||
         (get_device(root) == get_device(directory) && root.stx_ino == directory.stx_ino);
}

bool is_proc_root(const FileDescriptor& directory, const struct statx& attributes) {
  struct statfs file_system {};
  // The attributes come first, because the fstatfs of a remote file system waits for its server.
  return attributes.stx_ino == kProcRootInodeNumber && attributes.stx_dev_major == 0 &&
         attributes.stx_blksize == kProcBlockSize && fstatfs(directory.get(), &file_system) == 0 &&
         file_system.f_type == PROC_SUPER_MAGIC;
}

// Returns 0 if `thread` cannot be read.
pid_t read_process_id(pid_t thread) {
  constexpr std::string_view kField = "Tgid:";
  std::ifstream status(fmt::format("/proc/{}/status", thread));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField))
      return static_cast<pid_t>(std::strtol(&line[kField.size()], nullptr, 10));
  }
  return 0;
}

bool is_number(std::string_view name) {
  return !name.empty() && name.find_first_not_of("0123456789") == std::string_view::npos;
}

// Removes the components of a link such as "self/fd/3" or "12/cwd" from `path`, and opens the
// target that it has for `thread`. The result is not open for any other path below `proc_root`.
FileDescriptor open_process_link(pid_t thread, const FileDescriptor& proc_root, std::string& path) {
  // `proc_root` may belong to another PID namespace than the /proc of this process.
  std::string link = take_component(path);
  if (link == "self" || link == "thread-self") {
    link = fmt::format("/proc/{}", link == "self" ? read_process_id(thread) : thread);
  } else if (!is_number(link)) {
    return {};
  }
  std::string name = take_component(path);
  if (name == "fd") {
    const std::string descriptor = take_component(path);
    if (!is_number(descriptor)) return {};
    name += "/" + descriptor;
  } else if (name != "cwd" && name != "root") {
    return {};
  }
  link += "/" + name;
  return FileDescriptor(openat(proc_root.get(), link.c_str(), O_PATH | O_CLOEXEC));
}

// As find_inner_path, but the result has no component if `argument` ends at its first inode on
// `device`.
std::optional<InnerPath> walk_to_device(pid_t thread, const SystemCallPath& argument,
                                        bool follows_final_symlink, dev_t device,
                                        std::string_view mount_point) {
  std::string path = argument.path;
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
    const bool is_final = !has_component(path);
    if (get_device(attributes) == device) return InnerPath{attributes.stx_ino, std::move(path)};
    if (is_proc_root(current, attributes)) {
      current = open_process_link(thread, current, path);
      parent = {};
      if ((path.empty() && !follows_final_symlink) || ++symlink_count > kMaxSymlinkCount) break;
      continue;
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
    if (name.empty() || (name == ".." && may_be_root_directory(thread, attributes))) break;
    parent = std::exchange(current, open_cached_name(current, name));
  }
  return std::nullopt;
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
  if (argument.path.empty()) return std::nullopt;
  std::optional<InnerPath> inner =
      walk_to_device(thread, argument, follows_final_symlink, device, mount_point);
  return inner && has_component(inner->path) ? std::move(inner) : std::nullopt;
}

bool is_mount_point_unchanged(pid_t thread, const SystemCallPath& argument, const InnerPath& inner,
                              dev_t device, std::string_view mount_point) {
  if (!argument.path.starts_with(mount_point) ||
      argument.path.size() != mount_point.size() + inner.path.size()) {
    return false;
  }
  const std::string path = make_start_link(thread, argument).append(mount_point);
  struct statx attributes {};
  return statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT,
               0, &attributes) == 0 &&
         get_device(attributes) == device && attributes.stx_ino == inner.directory;
}

std::optional<uint64_t> find_direct_target(pid_t thread, const SystemCallPath& argument,
                                           bool follows_final_symlink, dev_t device) {
  const std::optional<InnerPath> inner =
      walk_to_device(thread, argument, follows_final_symlink, device, /*mount_point=*/{});
  return inner && !has_component(inner->path) ? std::optional(inner->directory) : std::nullopt;
}

std::string take_component(std::string& path) {
  path.erase(0, path.find_first_not_of('/'));
  std::string name = path.substr(0, path.find('/'));
  path.erase(0, name.size());
  return name;
}

}  // namespace canopy::fuse
