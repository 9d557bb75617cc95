// Builds and checks trees with parallel, pipelined requests.
#pragma once

#include "bench/driver/bench_client.h"
#include "bench/driver/worker_pool.h"

namespace canopy {

// Creates the share `part` of `entries` and its ancestors; parts can run at the same time.
// Returns the number of files that already existed.
uint64_t create_entries(const ClusterAccess& access, std::span<const TreeEntry> entries,
                        Partition part, uint32_t process_count);

struct TreeDifferences {
  uint64_t count = 0;
  std::vector<std::string> examples;

  void add_difference(std::string_view path, std::string_view problem);
};
CANOPY_FIELDS(TreeDifferences, count, examples)

// Compares the cluster's tree with `expected`. Ignores a child of "/" that neither `expected`,
// `setup` nor a write of `trace` names, so that a workload can run beside other data.
TreeDifferences compare_tree(const ClusterAccess& access, std::span<const TreeEntry> expected,
                             std::span<const TreeEntry> setup, const OperationTrace& trace,
                             uint32_t process_count);

}  // namespace canopy
