// Decides from a server's recent requests whether it batches its work or polls for the next one.
// See journal/adaptive-batching.md.
#pragma once

#include "replication/replica_context.h"
#include "server/request_pattern.h"

namespace canopy {

// Maintains the fields of `process` that describe the load, and its `poll_policy`.
class BatchingPolicy {
 public:
  BatchingPolicy(Nanoseconds sync_interval_ns, ProcessContext& process, Disk& disk)
      : sync_interval_ns_(sync_interval_ns), process_(process), disk_(disk) {}

  // For a message to a shard, from a client or from another shard.
  void record_input(NodeId sender, MessageType type);
  // `held_reply_count` is that of the busiest shard.
  void finish_turn(Nanoseconds now_ns, size_t held_reply_count);

  // As in Process.
  Nanoseconds get_max_turn_interval_ns() const;
  Nanoseconds get_poll_deadline_ns() const {
    return process_.has_concurrent_load ? 0 : process_.poll_policy.get_deadline_ns();
  }

 private:
  const Nanoseconds sync_interval_ns_;
  ProcessContext& process_;
  Disk& disk_;
  RequestPattern request_pattern_;
  Nanoseconds concurrent_until_ns_ = 0;
  Nanoseconds overlapping_until_ns_ = 0;
  bool has_overlapping_requests_ = false;
  NodeId last_client_;
  Nanoseconds last_client_start_ns_ = 0;  // Of its first request after another client's.
};

}  // namespace canopy
