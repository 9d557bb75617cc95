// File contents on shared storage: one object per file, in one or more generations.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/statvfs.h>

#include <filesystem>
#include <map>
#include <span>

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

// `has_whole_seconds` is that of the DataDirectory.
Status set_object_mtime(int descriptor, Nanoseconds mtime_ns, bool has_whole_seconds = false);

// Whether DataDirectory::mark_superseded may have been called for the object `descriptor`.
bool may_be_superseded(int descriptor, bool may_use_cache);
// For how long a reader on a network file system relies on the previous call.
inline constexpr Nanoseconds kSupersessionCheckIntervalNs = 100 * kMillisecond;

struct ObjectName {
  uint64_t inode_number = 0;
  ObjectId id;

  auto operator<=>(const ObjectName&) const = default;
};

// Distinguishes the copies of one generation that snapshots read. See
// journal/bug-stalled-write-changes-snapshot.md.
struct SnapshotCopyId {
  uint64_t content_version = 0;
  uint32_t snapshot = 0;  // The number, or 0 if all snapshots with `content_version` share it.
};

inline ObjectName get_object_name(const Attributes& attributes) {
  return {attributes.inode_number, get_object_id(attributes)};
}
// Otherwise the file has never had a writer, and so has no ObjectId yet.
inline bool may_have_object(const Attributes& attributes) {
  return attributes.content_version > 0 || attributes.writer_count > 0;
}

// For a file that has none yet.
ObjectId make_object_id(uint16_t directory);
// Reads the symlink `id` of a cluster's subdirectory. Throws ConfigurationError if it is missing,
// or std::system_error.
uint64_t read_directory_id(const std::filesystem::path& link);

// Thread-safe. Each ObjectName must have this directory's index; see DataDirectorySet.
class DataDirectory {
 public:
  // Uses the cluster's private subdirectory in the existing `path`. Detects the `storage_kind`
  // unless a test gives one. Throws std::system_error.
  DataDirectory(const std::filesystem::path& path, uint64_t cluster_id,
                bool creates_subdirectory = true, std::optional<StorageKind> storage_kind = {});
  // An added directory, whose id is that of `first` plus `index`.
  DataDirectory(const DataDirectory& first, uint16_t index, const std::filesystem::path& path,
                bool creates_subdirectory);

  // 0 for the first directory.
  uint16_t get_index() const { return index_; }
  dev_t get_device() const { return device_; }
  // The cluster's subdirectory.
  const std::filesystem::path& get_path() const { return path_; }
  // Random, and the same for all mounts that share the directory.
  uint64_t get_id() const { return id_; }
  StorageKind get_storage_kind() const { return storage_kind_; }
  // The storage executes the parts of a larger write in any order, and some may fail.
  size_t get_max_write_size() const { return max_write_size_; }
  // Whether the storage's timestamps lack fractions of a second.
  bool has_whole_seconds() const { return has_whole_seconds_; }
  // 0 if the mounts set an object's mtime after each write. That would double the requests to a
  // network file system, which instead takes it from a clock that ticks at least this often.
  uint32_t get_time_granularity_ns() const {
    return storage_kind_ == StorageKind::kLocal || has_whole_seconds_ ? 0 : kObjectClockTickNs;
  }

  // These two apply to the first directory, and throw std::system_error. A path omits the
  // cluster's subdirectory, whose name changes in a restore.
  std::map<uint16_t, std::filesystem::path> list_added_directories() const;
  void record_added_directory(uint16_t index, const std::filesystem::path& path,
                              bool replaces_path) const;

  // Fails with ENOENT for a file that was never written.
  Result<FileDescriptor> open_object(const ObjectName& name, bool is_writable = false) const;
  // Returns std::nullopt for such a file.
  Result<std::optional<ObjectState>> find_object(const ObjectName& name) const;
  // Returns the empty path for such a file.
  std::filesystem::path find_object_path(const ObjectName& name) const;
  // Opens the object for writing. Unless it exists, it starts atomically as `size` zero bytes,
  // which have the mtime 0. Requires that the file has no object in the first layout.
  Result<FileDescriptor> create_object(const ObjectName& name, uint64_t size) const;
  // For `canopy import`. An empty file beside the object's path; replaces an earlier one.
  Result<FileDescriptor> create_staged_object(const ObjectName& name) const;
  void remove_staged_object(const ObjectName& name) const;
  // Makes `file`, which has a name on this file system, the object. Fails with EEXIST.
  Status link_object(const ObjectName& name, const FileDescriptor& file) const;
  // Makes the object's name durable.
  Status sync_object_name(const ObjectName& name) const;

  // Durably tells the readers of `name`, which is open as `object`, to look for a successor.
  Status mark_superseded(const ObjectName& name, const FileDescriptor& object) const;
  // Confirms may_be_superseded. False unless mark_superseded has been called for this file.
  bool may_have_generations(const ObjectName& name) const;
  // Gives `name` to a file once `fill` has written it and it is durable. Fails with EEXIST. First
  // removes the unfinished copies of the same file that crashed mounts have left.
  Status create_generation(const ObjectName& name,
                           absl::FunctionRef<Status(int descriptor)> fill) const;
  // The highest complete generation after `name`, or `name` if there is none.
  Result<ObjectName> find_latest_generation(const ObjectName& name) const;

  // Like open_object and create_generation. Such a copy is removed together with `name`.
  Result<FileDescriptor> open_snapshot_copy(const ObjectName& name, const SnapshotCopyId& id) const;
  Status create_snapshot_copy(const ObjectName& name, const SnapshotCopyId& id,
                              absl::FunctionRef<Status(int descriptor)> fill) const;

  // Fails if this host cannot remove objects, as on read-only storage.
  Status check_writable() const;
  // Removes all generations. Succeeds if none exists.
  Status remove_object(const ObjectName& name) const;
  // Removes the generations before `name`, and the unfinished copies up to it. Fails with ENOENT
  // unless `name` exists. Keeps each generation for `retention_seconds` after mark_superseded, and
  // returns EAGAIN if it has kept any. Skips `frozen_generations`.
  Status remove_superseded_objects(const ObjectName& name, uint32_t retention_seconds,
                                   std::span<const uint32_t> frozen_generations) const;
  // Calls `visit` for each file but `id`, kImportLockName and the copies for snapshots, with the
  // inode number 0 if it is no object. Appends those copies to `snapshot_copies`, unless that is
  // null. Throws std::system_error.
  void list_objects(absl::FunctionRef<void(const ObjectName&, const std::filesystem::path&)> visit,
                    std::vector<std::filesystem::path>* snapshot_copies = nullptr) const;
  // For SessionStatus::requires_objects. Throws ConfigurationError if there is neither an object
  // nor an added directory.
  void check_has_objects() const;
  Result<struct statvfs> read_usage() const;
  // The mtime that a write would get now. Fails on read-only storage.
  Result<Nanoseconds> read_storage_time() const;

 private:
  void open_root(bool creates_subdirectory, std::optional<StorageKind> storage_kind);
  void sync_root() const;
  bool has_time_passed(Nanoseconds storage_time_ns) const;
  Result<FileDescriptor> open_path(const std::filesystem::path& path, int flags) const;
  // Opens every regular file. On NFS, O_DIRECT bypasses the page cache and declines a delegation,
  // which a write through another superblock of this host would not recall.
  Result<FileDescriptor> open_object_path(const std::filesystem::path& path, int flags) const;
  Status create_parent_directories(const std::filesystem::path& path) const;
  Status sync_parent_directories(const std::filesystem::path& path) const;
  Result<FileDescriptor> create_path(const std::filesystem::path& path, int flags) const;
  // Fails with EEXIST. The writes are buffered, so the file must be synced before it is an object.
  Result<FileDescriptor> create_temporary_file(const std::filesystem::path& path) const;
  Result<std::filesystem::path> find_relative_path(const ObjectName& name) const;
  // NFS remembers that a name is absent until it sees a change of the directory.
  Status revalidate_parent_directories(const std::filesystem::path& path) const;
  // Calls `access` with each path that the object can have, until it does not fail with ENOENT.
  template <typename T>
  Result<T> access_object(const ObjectName& name,
                          absl::FunctionRef<Result<T>(const std::filesystem::path&)> access) const;
  // Links a temporary file that `fill` has written to `path`.
  Status create_complete_file(const std::filesystem::path& path,
                              absl::FunctionRef<Status(int descriptor)> fill) const;
  // Removes the temporary files in the directory `path` that no process is writing.
  Status remove_abandoned_copies(const std::filesystem::path& path) const;
  // Empty if the directory `path` does not exist.
  Result<std::vector<std::string>> list_names(const std::filesystem::path& path) const;
  // Removes the generations before `end_generation`, and the unfinished copies up to it.
  Status remove_generations(const ObjectName& name, uint64_t end_generation,
                            uint32_t retention_seconds,
                            std::span<const uint32_t> frozen_generations = {}) const;

  std::filesystem::path path_;
  FileDescriptor root_;
  uint16_t index_ = 0;
  uint64_t id_ = 0;
  dev_t device_ = 0;
  StorageKind storage_kind_ = StorageKind::kOther;
  size_t max_write_size_ = SIZE_MAX;
  bool has_whole_seconds_ = false;
  bool has_first_layout_ = false;
};

}  // namespace canopy::fuse
