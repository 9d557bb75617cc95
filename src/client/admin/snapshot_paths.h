// Finds the paths that entries and inodes have in a snapshot, from the bottom up.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <set>

#include "client/blocking_client.h"
#include "model/record.h"

namespace canopy {

// The methods throw as scan_snapshot does, or std::runtime_error for a damaged snapshot.
class SnapshotPaths {
 public:
  struct LinkedInode {
    uint64_t inode_number = 0;
    uint32_t link_count = 0;
    std::string first_link_key;
  };

  SnapshotPaths(BlockingClient& client, Era number) : client_(client), number_(number) {}

  // Saves the read of a record of the snapshot, if it describes a directory.
  void add_record(std::string_view key, const Record& record);
  // The entry keys of each of the `inodes`, which are by their record keys.
  std::map<uint64_t, std::set<std::string>> fetch_entry_keys(
      const std::map<std::string, LinkedInode>& inodes);
  // Reads these directories and their ancestors.
  void fetch_directories(std::set<std::string> placements);

  // These two require fetch_directories of the entry's placement.
  std::string build_path(std::string_view entry_key) const;
  uint64_t get_parent_inode_number(std::string_view entry_key) const;

 private:
  BlockingClient& client_;
  const Era number_;
  absl::flat_hash_map<std::string, uint64_t> directories_ = {
      {"", kRootInodeNumber}};                             // By placement.
  absl::flat_hash_map<uint64_t, std::string> entry_keys_;  // Of directories, by inode number.
  bool has_read_everything_ = false;
};

}  // namespace canopy
