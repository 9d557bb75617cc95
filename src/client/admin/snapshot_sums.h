// Checks that the records of a snapshot form one tree.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "model/snapshot_scan.h"

namespace canopy {

// Every field is a sum over the records, so the differences of two snapshots turn the state of one
// into that of the other, in any order.
class SnapshotSums {
 public:
  // Subtracts a record of the base. Throws DecodeError.
  void add_record(const SnapshotRecord& stored);

  // Describes the first defect.
  std::optional<std::string> find_defect();

 private:
  struct InodeSums {
    int32_t record_count = 0;
    int32_t missing_name_count = 0;
  };
  struct PlacementSums {
    int64_t entry_count = 0;
    int64_t directory_count = 0;
    uint64_t inode_number_bits = 0;  // The exclusive or over its directories.
  };

  void add_name(const KeyParts& parts, uint64_t inode_number, uint32_t mode, int sign);

  void add_to_inode(uint64_t inode_number, int record_count, int missing_name_count);

  bool reaches_root(uint64_t hash, absl::flat_hash_set<uint64_t>& reachable) const;

  absl::flat_hash_map<uint64_t, InodeSums> inodes_;
  absl::flat_hash_set<uint64_t> invalid_inodes_;
  absl::flat_hash_map<uint64_t, PlacementSums> placements_;  // By hash.
  // By a directory's inode number: the exclusive or of the placement hashes of its entries.
  absl::flat_hash_map<uint64_t, uint64_t> parent_bits_;
};

}  // namespace canopy
