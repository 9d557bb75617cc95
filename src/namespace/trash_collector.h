// Expires the trash of one shard, and keeps it within a byte limit. See journal/trash-links.md.
#pragma once

#include <map>

#include "model/record.h"
#include "namespace/trash_clock.h"
#include "namespace/trash_purger.h"

namespace canopy {

// Takes part in the sweep of Table::kInode. Each pass samples the trash, and the next one evicts
// the excess: the oldest removals of the users who hold the most, in their largest trees. Only the
// state of its clock is stored.
class TrashCollector {
 public:
  TrashCollector(ShardTransport& transport, ShardClient& client, uint64_t limit_bytes);

  // An operation on this shard has added about `byte_count` bytes.
  void record_removal(uint64_t byte_count);
  // Raises ShardClocks::get_retention_bound_seconds on all reachable shards.
  void record_policy(uint32_t retention_seconds);
  // Whether the removals need a slice before the sweeper's timer.
  bool is_slice_due() const;
  // Until when the next slice must wait, unless a reply arrives.
  Nanoseconds get_backlog_deadline_ns(Nanoseconds now_ns) {
    return purger_.get_backlog_deadline_ns(now_ns);
  }

  TrashClock& get_clock() { return clock_; }
  // Precedes the slices of each turn.
  void begin_turn() { clock_.observe_clocks(); }
  void begin_pass();
  // Visits the records in key order.
  void visit_record(std::string_view key, std::string_view value, Record& record);
  void finish_slice(bool is_pass_complete);

 private:
  using TimesByTree = std::map<uint64_t, std::vector<Nanoseconds>>;

  void visit_link(const Link& link, uint64_t byte_count);
  bool is_evicted(const Removal& removal) const;
  void sample_removal(const Removal& removal, uint64_t byte_count);
  void choose_eviction_times();

  ShardTransport& transport_;
  TrashClock clock_;
  TrashPurger purger_;
  const uint64_t limit_bytes_;
  const uint64_t bytes_per_sample_;

  bool is_pass_running_ = false;
  uint64_t added_bytes_ = 0;    // Since the start of the last pass.
  uint64_t unswept_bytes_ = 0;  // Added, and not yet matched by slices.
  uint64_t unsampled_bytes_ = 0;
  // Of the last inode, if only the trash keeps it. They count toward its first removal.
  uint64_t inode_bytes_ = 0;
  std::map<uint32_t, TimesByTree> sampled_times_;  // By uid.
  // Of the last removal to evict, by uid and tree.
  std::map<std::pair<uint32_t, uint64_t>, Nanoseconds> eviction_times_;
};

}  // namespace canopy
