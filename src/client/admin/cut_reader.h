// Reads a consistent cut of the namespace of a running cluster. See docs/backup.md.
#pragma once

#include "client/admin/protocol_state.h"
#include "client/blocking_client.h"

namespace canopy {

struct CutResult {
  Nanoseconds hybrid_time_ns = 0;        // Above every time that a shard had issued.
  uint64_t allocated_inode_count = 0;    // The maximum over the shards.
  Nanoseconds trash_delay_ns = 0;        // Likewise.
  uint32_t retention_bound_seconds = 0;  // Likewise.
  std::vector<FsckProblem> problems;     // Of the ownership, the locks and the transactions.
  std::optional<std::string> wait_warning;
};

enum class CutOrder : uint8_t {
  // With an operation, the cut has those whose records it read. Delays no client.
  kDependencies,
  // It also has each one that returned before that operation was called. Delays replies by about
  // one round trip between the reader and the shards.
  kRealTime,
};

// Visits, in no particular order, each entry and inode once, and the parts of each directory's
// time. They reflect every operation that returned before the call, and each other one fully or not
// at all. Calls `begin_attempt` first, and again whenever a failover voids the records visited so
// far. Leaves out what only `skipped_shards` hold. Throws UnavailableError.
CutResult read_cut(BlockingClient& client, CutOrder order, absl::FunctionRef<void()> begin_attempt,
                   NamespaceVisitor visit, const std::set<ShardId>& skipped_shards = {});

}  // namespace canopy
