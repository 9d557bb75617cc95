// All data directories of a cluster. The first one records the others. See
// journal/data-directories.md.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "fuse/data_directory.h"

namespace canopy::fuse {

// Thread-safe. Opens an added directory on its first use, and never closes it.
class DataDirectorySet {
 public:
  // Throws to refuse the storage of a directory.
  using StorageCheck = std::function<void(const DataDirectory&)>;

  explicit DataDirectorySet(const DataDirectory& first, StorageCheck check_storage = nullptr)
      : first_(first), check_storage_(std::move(check_storage)) {}

  // Records the existing `path`, or the new path of a directory that has moved. Returns its index.
  // Throws ConfigurationError or std::system_error.
  uint16_t add_directory(const std::filesystem::path& path);

  // Fails with EIO if this host cannot use it.
  Result<const DataDirectory*> find_directory(uint16_t index);
  // These two throw std::runtime_error, which names the cause, instead.
  const DataDirectory& open_directory(uint16_t index);
  std::vector<const DataDirectory*> open_directories();

  // Periodic. Finds added directories, and decides which of them get new files.
  void probe_directories();
  // A random one of those, for a file that has no ObjectId yet.
  uint16_t select_directory() const;
  // Whether a new file of `size` bytes can get directory `index`, and fits there at least as well
  // as elsewhere.
  bool is_suitable(uint16_t index, uint64_t size) const;
  ObjectId make_object_id() const { return fuse::make_object_id(select_directory()); }
  // Whether the last probe could write every added directory.
  bool are_added_directories_writable() const;
  // The sum over the file systems that this host has opened.
  Result<struct statvfs> read_usage() const;
  // Whether `data` is on an NFS server whose clock differs measurably from the cluster's. Measures
  // that about once a minute.
  bool has_other_clock(const DataDirectory& data,
                       absl::FunctionRef<Nanoseconds()> read_cluster_time);

 private:
  struct ClockComparison {
    bool is_different = false;
    Nanoseconds time_ns = 0;
  };

  // Returns std::nullopt if this host cannot write the directory.
  std::optional<struct statvfs> probe_directory(uint16_t index);
  void log_failure(uint16_t index, const std::exception& error);

  const DataDirectory& first_;
  const StorageCheck check_storage_;

  mutable std::mutex mutex_;  // Guards the members below. Never held during a system call.
  std::map<uint16_t, std::unique_ptr<const DataDirectory>> added_;
  std::map<uint16_t, ClockComparison> clock_comparisons_;
  std::set<uint16_t> logged_indexes_;
  std::vector<uint16_t> selectable_indexes_{0};
  std::map<uint16_t, uint64_t> free_bytes_;  // Empty without added directories.
  std::optional<uint16_t> probed_index_;     // Its storage may hang.
  bool are_added_writable_ = true;
};

}  // namespace canopy::fuse
