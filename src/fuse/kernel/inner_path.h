// Finds where a path of another thread enters the mount.
#pragma once

#include "fuse/kernel/calling_thread.h"

namespace canopy::fuse {

// The part of a path that the kernel resolves in this mount.
struct InnerPath {
  uint64_t directory = 0;  // The st_ino of the directory at which that part starts.
  std::string path;        // Relative to `directory`.

  bool operator==(const InnerPath&) const = default;
};

// The st_dev of the file system on `mount_point`. Sends no FUSE request. Throws std::system_error.
dev_t read_mount_device(const char* mount_point);

// Resolves `argument` as `thread` does, up to the first directory on `device`. Uses only the
// kernel's caches, so it waits for no file system. Returns std::nullopt if the path has no
// component below such a directory, or if that is unknown. `mount_point` is only a hint.
std::optional<InnerPath> find_inner_path(pid_t thread, const SystemCallPath& argument,
                                         bool follows_final_symlink, dev_t device,
                                         std::string_view mount_point);

// Whether `argument` starts with `mount_point`, and that still leads to the directory of `inner`,
// which find_inner_path has just returned for it. One system call instead of five, but it can wait
// for a file system above the mount point whose dentries have expired since.
bool is_mount_point_unchanged(pid_t thread, const SystemCallPath& argument, const InnerPath& inner,
                              dev_t device, std::string_view mount_point);

// The st_ino of the inode on `device` at which `argument` ends without a component below another
// one: a mount point, the target of a link in /proc, or the descriptor of an empty path.
std::optional<uint64_t> find_direct_target(pid_t thread, const SystemCallPath& argument,
                                           bool follows_final_symlink, dev_t device);

// Removes the first component from `path`, and the slashes before it. Returns "" at the end.
std::string take_component(std::string& path);

}  // namespace canopy::fuse
