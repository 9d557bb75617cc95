// Bounds the memory and time that one client process takes from a shard. See docs/security.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "transaction/task.h"
#include "transaction/transaction_settings.h"

namespace canopy {

// All of its state is volatile. While no client is near a limit, no request causes a lookup.
class ClientLimiter {
 public:
  static constexpr uint64_t kMaxPageGatherCount = 64;

  ClientLimiter(const ShardContext& context, const TransactionSettings& settings)
      : context_(context), settings_(settings) {}

  // Whether a transaction that is not durable may run; otherwise it is refused.
  bool may_run(const Transaction& transaction) const;

  // Whether a further task of `client` may wait for a later turn.
  bool may_wait(NodeId client) const;

  uint64_t get_page_gather_count(NodeId client) const;

  // `task` must not change between the two calls.
  void add_waiting_task(Task& task);
  void remove_waiting_task(const Task& task);

  // Call after each run of an operation, with the number of records that it read.
  void record_run(NodeId client, uint32_t read_count) {
    if (read_count > kMaxOrdinaryReadCount) long_walk_read_counts_[client] += read_count;
  }

  // Whether a mutation of `client` may use a request stream that has no retry record.
  bool may_add_request_stream(NodeId client) const;
  void record_added_request_stream(NodeId client, std::string request_stream_key);
  // Refunds the request stream's token: its next mutation on this shard adds a record again.
  void record_exported_request_stream(std::string_view request_stream_key);
  // Refunds nothing, because the bucket has refilled meanwhile.
  void record_expired_request_stream(std::string_view request_stream_key);

  void finish_turn(Nanoseconds now_ns);

 private:
  static constexpr uint32_t kMaxOrdinaryReadCount = 128;

  // A client without an entry has the value 0.
  using Usage = absl::flat_hash_map<NodeId, uint64_t>;

  struct StreamCharge {
    NodeId client;
    Nanoseconds refill_duration_ns = 0;
  };

  bool has_waiting_capacity(NodeId client) const;
  Nanoseconds compute_refill_duration() const;  // Of one token.
  // The refill time that `client` would have after adding one request stream.
  Nanoseconds compute_next_refill_time(NodeId client) const;

  const ShardContext& context_;
  const TransactionSettings& settings_;
  Usage waiting_bytes_;
  uint64_t total_waiting_bytes_ = 0;
  Usage page_gather_counts_;
  Usage deferred_large_read_counts_;
  Usage long_walk_read_counts_;  // In this turn.
  // A token bucket of new request streams per client, stored as the time at which it is full again.
  absl::flat_hash_map<NodeId, Nanoseconds> stream_refill_times_ns_;
  absl::flat_hash_map<std::string, StreamCharge>
      stream_charges_;  // By the key of the retry record.
  Nanoseconds turn_time_ns_ = 0;
  Nanoseconds next_cleanup_ns_ = 0;
};

}  // namespace canopy
