// The objects of all data directories, for `canopy fsck`.
#pragma once

#include <span>

#include "fuse/data_directory_set.h"

namespace canopy::fuse {

struct ListedObject {
  ObjectName name;
  uint64_t size = 0;
  Nanoseconds mtime_ns = 0;
  Nanoseconds birth_time_ns = 0;  // 0 if it is unknown.
  bool has_inode = false;
};

// Throws std::system_error, which names `subject`, for a failure.
void check_status(Status status, const std::string& subject);
template <typename T>
T get_or_throw(Result<T> result, const std::string& subject) {
  check_status(result.get_status(), subject);
  return std::move(result.get_value());
}

// Keeps 56 bytes per object.
class ListedObjects {
 public:
  // Throws std::runtime_error.
  ListedObjects(DataDirectorySet& directories, bool reads_birth_times);

  // Both are sorted by name.
  std::span<ListedObject> get_all() { return objects_; }
  std::span<ListedObject> find_objects(uint64_t inode_number);
  // Null if it was not listed.
  const ListedObject* find_object(const ObjectName& name);
  const std::vector<std::filesystem::path>& get_unknown_paths() const { return unknown_paths_; }
  // Of the symlink `id` of a data directory, which precedes all objects unless a copy has replaced
  // it.
  Nanoseconds get_id_mtime_ns(uint16_t directory) const { return id_mtimes_ns_.at(directory); }
  // Durably removes those copies for snapshots that were listed. Throws std::system_error.
  void remove_snapshot_copies() const;

 private:
  std::vector<ListedObject> objects_;
  std::map<uint16_t, Nanoseconds> id_mtimes_ns_;
  std::vector<std::filesystem::path> unknown_paths_;
  std::vector<std::filesystem::path> snapshot_copies_;
};

}  // namespace canopy::fuse
