// The primary's stream to one backup.
#pragma once

#include <optional>

#include "replication/append_pacer.h"
#include "replication/latency_meter.h"
#include "replication/replica_context.h"
#include "replication/state_transfer_sender.h"

namespace canopy {

// Sends entries within a window of unsynced bytes, or a state transfer if the log no longer has the
// entries that the backup needs.
class BackupLink {
 public:
  BackupLink(ReplicaContext& context, ServerId backup);

  uint64_t get_durable_index() const { return durable_index_; }
  // The highest round in which the backup has confirmed the epoch.
  uint64_t get_confirmed_round() const { return confirmed_round_; }
  bool is_silent() const { return context_.process.has_timed_out(last_message_ns_); }
  CapacityLevel get_capacity_level() const { return capacity_level_; }
  // Whether an answer of the backup would confirm the epoch.
  bool can_confirm() const { return is_streaming() && is_connected_ && is_eligible_; }
  // Whether the backup has been eligible and has kept up for `handover_delay_ns`. Ends after half
  // of `failure_timeout_ns` without a reply: once its own shards have failed over, a silent server
  // has the fewest, and would be the first choice for a handover.
  bool is_ready() const;
  // Whether the backup lacks committed entries, and needs a state transfer or over a second for
  // them.
  bool is_lagging() const;
  // Whether it has been eligible and not lagging for half of the stall timeout. That suffices for a
  // member change, although under load a slow backup is never ready.
  bool has_bounded_lag() const;
  // A joining server then gets no vote because no controller hears it, or none works.
  bool has_been_ready_for_stall_timeout() const;
  // Whether the backup is behind, and has neither synced an entry nor accepted more of a state
  // transfer for the stall timeout, plus the time that it may need to write that state to its disk.
  bool is_stalled() const;
  // Log that is worth retaining beyond `retained_log_bytes`, because the alternative is to repeat
  // a state transfer of this size.
  uint64_t get_state_transfer_bytes() const { return state_transfer_bytes_; }
  const LatencyMeter& get_latency_meter() const { return latency_; }

  void handle_session_start(const SessionStart& start);
  void handle_append_reply(const AppendReply& reply);
  void handle_state_transfer_reply(const StateTransferReply& reply);
  void handle_disconnect();
  // The backup's replies wait behind its server's large messages, which is no silence.
  void handle_transfer_progress(Nanoseconds transfer_ns);

  // Makes this turn send a message that the backup answers without waiting for its disk.
  void request_reply() { needs_reply_ = true; }
  // The monotonic time of the last such message.
  Nanoseconds get_reply_request_ns() const { return reply_request_ns_; }
  // Whether this turn sends an Append.
  bool has_append() const {
    return (get_send_budget() > 0 && !is_paced()) ||
           (needs_reply_ && !context_.is_congested(backup_));
  }
  // `header` lacks the fields of the stream. Returns the time of the next call.
  Nanoseconds finish_turn(const Append& header);

 private:
  bool is_streaming() const { return session_ != 0 && !state_transfer_; }
  // How many bytes of entries the next message may start; 0 if there is nothing to send.
  uint64_t get_send_budget() const;
  // Whether the unsent entries wait for `pacer_`.
  bool is_paced() const;
  Nanoseconds get_busy_heartbeat_ns(const Append& header) const {
    return header.is_busy && is_connected_ ? busy_heartbeat_ns_ : kNoDeadline;
  }
  void record_reply();
  void end_session();
  void run_heartbeat();
  void measure_lag();
  bool is_lag_target_overdue() const;
  void send_append(Append append);

  ReplicaContext& context_;
  ServerId backup_;
  Nanoseconds last_message_ns_;  // On the DetectorClock.
  bool is_connected_ = false;
  bool needs_reply_ = true;
  Nanoseconds reply_request_ns_ = 0;
  Nanoseconds busy_heartbeat_ns_ = 0;  // Monotonic. When a busy primary must send again.
  LatencyMeter latency_;

  ReplicationSessionId session_ = 0;
  uint64_t sent_index_ = 0;
  uint64_t window_index_ = 0;  // The window begins after this entry.
  uint64_t durable_index_ = 0;
  uint64_t confirmed_round_ = 0;
  AppendPacer pacer_;
  bool is_eligible_ = false;
  CapacityLevel capacity_level_ = CapacityLevel::kNormal;

  uint64_t transfer_count_ = 0;
  std::optional<StateTransferSender> state_transfer_;
  uint64_t state_transfer_bytes_ = 0;
  uint64_t max_acknowledged_scan_bytes_ = 0;  // Over all transfers since the last synced entry.
  // The backup has received a whole state transfer, and synced nothing since. A repetition of that
  // state transfer, which new entries make necessary, is no progress.
  bool has_unsynced_state_transfer_ = false;

  uint64_t expected_index_ = 0;                  // The committed index at the previous heartbeat.
  std::optional<Nanoseconds> current_since_ns_;  // On the DetectorClock.
  uint64_t max_durable_index_ = 0;               // Over all sessions, at the previous heartbeat.
  Nanoseconds progress_ns_ = last_message_ns_;   // On the DetectorClock.

  // The committed index at `lag_target_ns_`, on the DetectorClock. Renewed once the backup has it.
  uint64_t lag_target_index_ = 0;
  Nanoseconds lag_target_ns_ = last_message_ns_;
  bool was_lag_target_overdue_ = false;  // The previous one.
  Nanoseconds bounded_lag_start_ns_ = last_message_ns_;
};

}  // namespace canopy
