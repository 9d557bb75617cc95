// The role of every replica but the primary.
#pragma once

#include <optional>

#include "replication/replica_role.h"
#include "replication/silence_detector.h"
#include "replication/state_transfer_receiver.h"

namespace canopy {

// Answers the fence, stores and acknowledges the primary's entries, and detects its failure.
class Backup : public ReplicaRole {
 public:
  // `unserved_epoch_count` counts the epochs, this one included, since a primary last served; this
  // role resets it. Each failed one doubles the timeout, so that a slow recovery can finish.
  Backup(ReplicaContext& context, ServerId primary, uint32_t& unserved_epoch_count);

  void handle_message(ServerId sender, const ReplicationMessage& message) override;
  void handle_disconnect(ServerId server) override;
  void handle_transfer_progress(ServerId server, Nanoseconds transfer_ns) override;
  void handle_waiting_requests(uint32_t request_count) override {
    waiting_request_count_ += request_count;
  }
  Nanoseconds finish_turn() override;
  void end_epoch() override { cancel_state_transfer(); }
  void fill_report(ReplicaReport& report) const override;
  void fill_status(ReplicaStatus& status) const override;

 private:
  void handle_fence_request(const FenceRequest& request);
  void handle_append(const Append& append);
  void handle_state_transfer_chunk(const StateTransferChunk& chunk);
  void record_heartbeat(bool is_stalled);
  void start_session();
  void cancel_state_transfer();
  // Each returns a deadline, as finish_turn does.
  Nanoseconds advance_state_transfer();
  Nanoseconds update_suspicion();
  Nanoseconds check_busy_primary();
  // The time until a primary for which requests are waiting is overdue, if that applies.
  std::optional<Nanoseconds> compute_awaited_remaining_ns();
  void send_replies();

  ReplicaContext& context_;
  ServerId primary_;
  uint32_t& unserved_epoch_count_;

  Nanoseconds last_message_ns_;  // On the DetectorClock.
  bool is_disconnected_ = false;
  bool suspects_primary_ = false;
  SilenceDetector silence_detector_{context_.process.settings, context_.process.clock};
  bool is_primary_overdue_ = false;
  uint64_t waiting_request_count_ = 0;           // Reported since the primary's last message.
  std::optional<Nanoseconds> serving_start_ns_;  // Of the primary, on the DetectorClock.

  ReplicationSessionId session_ = 0;
  uint64_t matched_index_ = 0;  // The log equals the primary's through this entry.
  uint64_t acknowledged_index_ = 0;
  uint64_t catch_up_index_ = 0;  // The first one received in a session of this epoch.
  uint64_t trim_index_ = 0;
  uint64_t round_ = 0;
  bool needs_session_start_ = false;
  bool has_answered_fence_ = false;
  bool needs_reply_ = false;
  Nanoseconds unreported_transfer_ns_ = 0;
  // The candidate's last position in the FenceRequest that was last answered with an excerpt.
  std::optional<LogPosition> excerpt_base_;
  std::optional<StateTransferReceiver> state_transfer_;
};

}  // namespace canopy
