// File contents on shared storage: one object per inode number.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/statvfs.h>

#include <filesystem>

#include "base/result.h"
#include "io/file_descriptor.h"
#include "model/file_state.h"

namespace canopy::fuse {

// The status of a system call on the data directory that returned `result`. ESTALE of a network
// file system becomes EIO, because the kernel would attribute it to the mount's inode.
inline Status get_call_status(ssize_t result) {
  return {result >= 0 ? 0 : errno == ESTALE ? EIO : errno};
}

// A file in the cluster's subdirectory. A running import locks one byte of it.
inline constexpr const char* kImportLockName = "import.lock";

enum class StorageKind : uint8_t {
  kLocal,  // All mounts share one page cache.
  kNfs,    // Objects bypass the host's page cache, which NFS does not keep coherent.
  kOther,  // Assumed to show a write to other hosts once any descriptor has been closed.
};

// The state of `path` relative to `descriptor`, or of `descriptor` itself, bypassing any cache of a
// network file system.
Result<ObjectState> read_object_state(int descriptor, const char* path = "");

// Whether any process on this host has the file of the read-only `descriptor` open for writing,
// which includes the kernel for a passthrough mapping.
bool has_writable_description(int descriptor);
// Records for good, in the mode of the object `descriptor`, that the kernel may map it for writing.
void mark_mappable_object(int descriptor);

// Thread-safe.
class DataDirectory {
 public:
  // Uses the cluster's private subdirectory in the existing `path`. Throws std::system_error.
  DataDirectory(const std::filesystem::path& path, uint64_t cluster_id,
                bool creates_subdirectory = true);

  // The cluster's subdirectory.
  const std::filesystem::path& get_path() const { return path_; }
  // Random, and the same for all mounts that share the directory.
  uint64_t get_id() const { return id_; }
  StorageKind get_storage_kind() const { return storage_kind_; }
  // 0 if the mounts set an object's mtime after each write. That would double the requests to a
  // network file system, which instead takes it from a clock that ticks at least this often.
  uint32_t get_time_granularity_ns() const {
    return storage_kind_ == StorageKind::kLocal ? 0 : kObjectClockTickNs;
  }

  // Fails with ENOENT for a file that was never written.
  Result<FileDescriptor> open_object(uint64_t inode_number, bool is_writable = false) const;
  // Returns std::nullopt for such a file.
  Result<std::optional<ObjectState>> find_object(uint64_t inode_number) const;
  // Returns the empty path for such a file.
  std::filesystem::path find_object_path(uint64_t inode_number) const;
  // Whether a passthrough mapping may still change the object, even one of a mount that has ended.
  bool may_be_mapped(uint64_t inode_number) const;
  // Opens the object for writing. Unless it exists, it starts atomically as `size` zero bytes,
  // which have the mtime 0. Requires that the file has no object in the first layout.
  Result<FileDescriptor> create_object(uint64_t inode_number, uint64_t size) const;
  // For `canopy import`. An empty file beside the object's path; replaces an earlier one.
  Result<FileDescriptor> create_staged_object(uint64_t inode_number) const;
  void remove_staged_object(uint64_t inode_number) const;
  // Makes `file`, which has a name on this file system, the object. Fails with EEXIST.
  Status link_object(uint64_t inode_number, const FileDescriptor& file) const;
  // Makes the object's name durable.
  Status sync_object_name(uint64_t inode_number) const;
  // Fails if this host cannot remove objects, as on read-only storage.
  Status check_writable() const;
  // Succeeds if the object does not exist.
  Status remove_object(uint64_t inode_number) const;
  // Calls `visit` for each file but `id` and kImportLockName, with the inode number 0 if it is no
  // object. Throws std::system_error.
  void list_objects(absl::FunctionRef<void(uint64_t, const std::filesystem::path&)> visit) const;
  // For SessionStatus::requires_objects. Throws ConfigurationError if there is no object.
  void check_has_objects() const;
  Result<struct statvfs> read_usage() const;

 private:
  Result<FileDescriptor> open_path(const std::filesystem::path& path, int flags) const;
  Result<FileDescriptor> open_object_path(const std::filesystem::path& path, int flags) const;
  Status create_parent_directories(const std::filesystem::path& path) const;
  Result<FileDescriptor> create_path(const std::filesystem::path& path) const;
  Result<std::filesystem::path> find_relative_path(uint64_t inode_number) const;
  // Calls `access` with each path that the object can have, until it does not fail with ENOENT.
  template <typename T>
  Result<T> access_object(uint64_t inode_number,
                          absl::FunctionRef<Result<T>(const std::filesystem::path&)> access) const;

  std::filesystem::path path_;
  FileDescriptor root_;
  uint64_t id_ = 0;
  StorageKind storage_kind_ = StorageKind::kOther;
  bool has_first_layout_ = false;
};

}  // namespace canopy::fuse
