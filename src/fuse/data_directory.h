// File contents on shared storage: one object per inode number.
#pragma once

#include <sys/statvfs.h>

#include <filesystem>

#include "base/result.h"
#include "io/file_descriptor.h"

namespace canopy::fuse {

// The status of a system call that returned `result`.
inline Status get_call_status(ssize_t result) { return {result < 0 ? errno : 0}; }

// Thread-safe.
class DataDirectory {
 public:
  // Creates the cluster's private subdirectory in the existing `path`. Throws std::system_error.
  DataDirectory(const std::filesystem::path& path, uint64_t cluster_id);

  // The cluster's subdirectory.
  const std::filesystem::path& get_path() const { return path_; }
  // Random, and the same for all mounts that share the directory.
  uint64_t get_id() const { return id_; }

  // Fails with ENOENT for a file that was never written.
  Result<FileDescriptor> open_object(uint64_t inode_number) const;
  // Opens the object if it exists; otherwise it starts as `size` zero bytes.
  Result<FileDescriptor> create_object(uint64_t inode_number, uint64_t size) const;
  // Makes the object's name durable.
  Status sync_object_name(uint64_t inode_number) const;
  // Succeeds if the object does not exist.
  Status remove_object(uint64_t inode_number) const;
  Result<struct statvfs> read_usage() const;

 private:
  Result<FileDescriptor> open_path(const std::filesystem::path& path, int flags) const;

  std::filesystem::path path_;
  FileDescriptor root_;
  uint64_t id_ = 0;
};

}  // namespace canopy::fuse
