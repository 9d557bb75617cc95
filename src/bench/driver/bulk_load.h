// Builds large trees without a trace file.
#pragma once

#include "bench/driver/bench_client.h"
#include "bench/report/report.h"
#include "bench/workload/burst_patterns.h"

namespace canopy {

struct BulkTree {
  BurstTree tree;
  bool is_flat = false;  // All files are in the root, instead of in its leaf directories.

  // The directories that hold the files.
  uint64_t count_directories() const { return is_flat ? 1 : count_leaf_directories(tree); }
  std::string get_directory(uint64_t index) const {
    return is_flat ? tree.root : get_leaf_directory(tree, index);
  }
  std::string get_file(uint64_t index) const {
    return is_flat ? make_input_path(tree.root, index) : get_input_file(tree, index);
  }
};

// "/<prefix>-<a number that differs between calls>".
std::string make_unique_root(std::string_view prefix);

// Creates everything below the root, which must exist.
void populate_tree(const ClusterAccess& access, const BulkTree& layout, uint32_t process_count);

// Lists `directory_count` directories. Throws WrongResultError unless they hold `expected_count`
// entries in all.
void require_entry_count(const ClusterAccess& access, uint64_t directory_count,
                         const std::function<std::string(uint64_t index)>& get_directory,
                         uint64_t expected_count, uint32_t process_count);

// Creates the tree with its root, checks it, and reports the rate and the servers' memory.
Report run_load_benchmark(const ClusterAccess& access, const BulkTree& layout,
                          uint32_t process_count);

}  // namespace canopy
