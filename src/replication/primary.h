// The role of an epoch's primary after the fence.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "replication/backup_link.h"
#include "replication/held_reads.h"
#include "replication/replica_role.h"

namespace canopy {

// What the output of one turn waits for.
struct OutputBarrier {
  uint64_t index = 0;  // This entry must be committed.
  uint64_t round = 0;  // A majority must have confirmed the epoch in this round or a later one.
};

// Commits the epoch's marker, and then one entry per turn. Entries are pipelined: none waits for
// the commit of an earlier one, or for the local disk.
class Primary : public ReplicaRole {
 public:
  Primary(ReplicaContext& context, const ShardEntry& entry);

  // `entry` is a later version of the same epoch.
  void set_members(const ShardEntry& entry);

  // See ReplicaReport::is_in_burst.
  void set_in_burst(bool is_in_burst) {
    context_.process.is_report_stale |= std::exchange(is_in_burst_, is_in_burst) != is_in_burst;
  }

  // Whether the marker is committed and applied, so that the caller may change the state.
  bool is_serving() const { return is_serving_; }
  // False while too few voters answer.
  bool has_majority() const { return has_majority_; }
  uint64_t get_uncommitted_bytes() const;
  uint64_t get_uncommitted_entry_count() const {
    return context_.store.get_log().get_last_index() - context_.store.get_committed_index();
  }
  // How long entries had waited without any commit, as of the last heartbeat.
  Nanoseconds get_commit_stall_ns() const { return commit_stall_ns_; }
  const HeldReads& get_held_reads() const { return held_reads_; }
  LogPosition get_committed_position() const { return context_.store.get_committed_position(); }
  // The highest level of the voters that are not silent, but kExhausted only if no majority of them
  // can write to its log.
  CapacityLevel get_capacity_level() const;
  void append_replica_latencies(std::vector<ReplicaLatency>& latencies) const;

  // Logs the changes that one turn made to the state, if any. Sends `read_replies` once the epoch
  // is confirmed. Requires is_serving().
  OutputBarrier append_turn(Changes changes, bool has_output, ReadReplies read_replies);
  bool has_passed(const OutputBarrier& barrier) const {
    return barrier.index <= context_.store.get_committed_index() &&
           barrier.round <= confirmed_round_;
  }

  void handle_message(ServerId sender, const ReplicationMessage& message) override;
  void handle_disconnect(ServerId server) override;
  void handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) override;
  Nanoseconds finish_turn() override;
  void end_epoch() override { context_.store.revert_uncommitted(); }
  void fill_report(ReplicaReport& report) const override;
  void fill_status(ReplicaStatus& status) const override;

 private:
  // The highest value that a majority of `servers` has reached.
  template <typename GetValue>
  uint64_t find_majority_value(const std::vector<ServerId>& servers, uint64_t own_value,
                               GetValue get_backup_value) const;
  // The same for a majority of the voters and, during a member change, one of the old members.
  template <typename GetValue>
  uint64_t find_quorum_value(uint64_t own_value, GetValue get_backup_value) const;
  void advance_commit();
  void begin_serving();
  void check_health();
  void update_stalled_servers();
  void measure_disk_latency();
  void request_all_replies();
  void confirm_round(uint64_t round, ServerId backup);
  Nanoseconds get_confirmation_timeout_ns() const;
  // The link whose Append in this turn can carry the held reads, or null.
  BackupLink* find_relay_link();
  void add_confirmation_requests(Nanoseconds now_ns);
  // Returns a deadline, as finish_turn does.
  Nanoseconds request_confirmation();
  // Returns the index through which every replica is durable.
  uint64_t trim_log();

  ReplicaContext& context_;
  std::vector<ServerId> voters_;
  std::vector<ServerId> old_members_;     // Empty unless a joining replica is a voter.
  std::map<ServerId, BackupLink> links_;  // To all other hosts.
  bool is_new_shard_ = false;

  uint64_t marker_index_ = 0;
  Nanoseconds marker_ns_;                         // On the DetectorClock.
  Nanoseconds marker_deadline_ns_ = kNoDeadline;  // For the slower voters, on the DetectorClock.
  bool is_marker_durable_ = false;
  bool is_serving_ = false;

  uint64_t round_ = 0;
  uint64_t read_round_ = 0;  // The last round whose confirmation must not wait for a sync.
  uint64_t requested_round_ = 0;
  uint64_t confirmed_round_ = 0;
  ServerId fastest_backup_ = 0;                         // It confirmed `confirmed_round_` first.
  Nanoseconds confirmation_deadline_ns_ = kNoDeadline;  // Monotonic.

  Nanoseconds requested_ns_ = 0;   // Monotonic; of `requested_round_`.
  Nanoseconds round_trip_ns_ = 0;  // Smoothed.
  HeldReads held_reads_{context_.process};

  bool is_busy_ = false;
  bool is_in_burst_ = false;
  uint64_t heartbeat_round_ = 0;  // `round_` at the last heartbeat.

  bool has_majority_ = true;
  bool is_disk_stalled_ = false;
  LatencyMeter disk_latency_;
  uint64_t checked_durable_index_ = 0;
  uint64_t checked_committed_index_ = 0;
  Nanoseconds commit_stall_ns_ = 0;
  // On the DetectorClock.
  Nanoseconds disk_progress_ns_;
  Nanoseconds commit_progress_ns_ = marker_ns_;
  std::map<ServerId, Nanoseconds> stall_expiry_ns_;  // For ReplicaReport::stalled_servers.
};

}  // namespace canopy
