// The objects that the kernel reads and maps directly (FUSE passthrough).
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <mutex>

#include "fuse/node_table.h"

namespace canopy::fuse {

// The kernel requires that all opens of a node use one backing id, or all none. Thread-safe.
class BackingTable {
 public:
  // False once the kernel has refused an object for a reason that applies to all.
  bool is_usable() const { return is_usable_; }
  // Returns the node's backing id, or 0 without passthrough. The first open of a node decides:
  // `object_descriptor` is -1 for none. `device` is the connection's descriptor.
  int add_open(int device, KernelNodeId node, int object_descriptor);
  void remove_open(int device, KernelNodeId node);

 private:
  struct Entry {
    int backing_id = 0;
    uint64_t open_count = 0;
  };

  std::atomic<bool> is_usable_ = true;
  std::mutex mutex_;
  absl::flat_hash_map<KernelNodeId, Entry> entries_;
};

}  // namespace canopy::fuse
