// A shard's two logical clocks, the retry watermark, inode numbers and the retention bound.
#pragma once

#include "channel/shard_context.h"

namespace canopy {

// The values are logged with every turn that writes, so none that a record depends on can regress
// in a failover. Only the hybrid time can go back: when it is found to be far in the future.
class ShardClocks {
 public:
  explicit ShardClocks(ShardContext& context);

  // A wall-like time above every plausible time that this shard has issued or observed.
  Nanoseconds issue_hybrid_time();
  // Makes the next hybrid time at least the wall time, and at most kWrongHybridLeadNs ahead of it.
  void observe_wall_time();
  // issue_hybrid_time without reading the clock, for a step that follows observe_wall_time closely.
  Nanoseconds issue_next_hybrid_time() { return ++values_.hybrid_time_ns; }
  Nanoseconds get_hybrid_time() const { return values_.hybrid_time_ns; }
  // Distinguishes equal hybrid times: the shard, and how often its time went back in this epoch.
  uint32_t get_issuer_id() const;
  static ShardId get_issuer_shard(uint32_t issuer_id);
  // Cluster uptime: advances with the monotonic clock and follows the fastest peer.
  uint64_t get_logical_time_ms() const { return values_.logical_time_ms; }
  // The same, or later: the highest that any shard is known to have, even uncommitted. It must only
  // postpone an expiry.
  uint64_t get_latest_logical_time_ms() const { return values_.logical_time_ms + peer_lead_ms_; }
  // False while that may be outdated, because a new primary starts from the last logged value.
  bool is_logical_time_current() const { return !awaits_peer_time_ || context_.shard_count <= 1; }
  // Retry records of requests with an earlier logical time may have been dropped.
  uint64_t get_retry_watermark_ms() const { return values_.retry_watermark_ms; }
  uint64_t allocate_inode_number();
  uint64_t get_allocated_inode_count() const { return values_.allocated_inode_count; }
  // The longest retention period that any trash is known to have had. Every message to a peer
  // carries it, so it outlasts the loss of a top directory. See journal/trash-links.md.
  uint32_t get_retention_bound_seconds() const { return retention_bound_seconds_; }

  // Returns whether the bound has risen.
  bool raise_retention_bound(uint32_t retention_seconds);
  void observe_peer_times(Nanoseconds hybrid_time_ns, uint64_t logical_time_ms);
  // Takes a peer's get_latest_logical_time_ms and is_logical_time_current.
  void observe_latest_logical_time(uint64_t time_ms, bool is_current);
  // Ignores a time that is over kMaxHybridLeadNs ahead of the wall clock.
  void observe_hybrid_time(Nanoseconds hybrid_time_ns);
  void raise_retry_watermark(uint64_t watermark_ms);
  void raise_allocated_inode_count(uint64_t count);
  // For a restore or a repair. See compute_recovered_inode_count.
  void skip_lost_inode_numbers(uint64_t min_count);

  void advance_logical_time(Nanoseconds now_ns);
  // Call after the turn's last mutation.
  void log_values(Nanoseconds now_ns);
  // Logs the values even if the turn has no other mutation.
  void store_values();

  struct Values {
    Nanoseconds hybrid_time_ns = 0;
    uint64_t logical_time_ms = 1;
    uint64_t retry_watermark_ms = 0;
    uint64_t allocated_inode_count = 0;
  };

 private:
  ShardContext& context_;
  Values values_;
  uint32_t retention_bound_seconds_ = 0;
  bool is_retention_bound_dirty_ = false;
  uint32_t step_back_count_ = 0;
  bool awaits_peer_time_ = false;
  bool has_heard_peer_time_ = false;
  uint64_t peer_lead_ms_ = 0;
  uint64_t initial_logical_time_ms_ = 0;
  Nanoseconds advanced_at_ns_;
  Nanoseconds logged_at_ns_;
  const Nanoseconds started_at_ns_ = advanced_at_ns_;
};
CANOPY_RECORD_FIELDS(ShardClocks::Values, hybrid_time_ns, logical_time_ms, retry_watermark_ms,
                     allocated_inode_count)

}  // namespace canopy
