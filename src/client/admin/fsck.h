// The consistency check of a running cluster.
#pragma once

#include <string>
#include <vector>

#include "client/admin/tree_checker.h"
#include "client/blocking_client.h"

namespace canopy {

struct FsckReport {
  std::vector<FsckProblem> problems;  // Empty if the cluster is consistent.
  std::vector<std::string> warnings;  // Such as the replicas that were not compared.
  TreeCounts counts;
  size_t shard_count = 0;
  size_t matching_replica_count = 0;  // Primaries included.
  size_t snapshot_count = 0;
  std::map<uint16_t, std::string> data_directories;  // The checked paths, by index.
};

// A further check of the cut's inodes.
class InodeChecker {
 public:
  virtual ~InodeChecker() = default;
  // Voids the inodes added so far.
  virtual void begin_attempt() = 0;
  virtual void add_inode(std::string_view key, const Inode& inode) = 0;
  // Each record of Table::kInode, which includes the session table.
  virtual void add_record(std::string_view key, std::string_view value) = 0;
  virtual void finish_report(TreeChecker& tree, FsckReport& report) = 0;
};

// Checks a consistent cut, so clients may write and ranges may move meanwhile. Then compares
// the replicas, and waits for those that lag.
// Throws UnavailableError if a shard is unavailable.
FsckReport run_fsck(BlockingClient& client, InodeChecker* inode_checker = nullptr);

}  // namespace canopy
