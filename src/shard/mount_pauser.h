// Takes the partitions of the session table through the phases of a pause.
#pragma once

#include "model/mount_messages.h"
#include "transaction/shard_client.h"

namespace canopy {

class MountPauser {
 public:
  MountPauser(const ShardContext& context, ShardClient& shard_client)
      : context_(context), shard_client_(shard_client) {}

  // PausePhase::kProbing begins a new attempt.
  void begin_phase(PausePhase phase);
  // Lets the mounts of an unfinished attempt resume.
  void cancel_attempt();
  // Sends the calls that are due, and returns the time of the next one.
  Nanoseconds poll_partitions(Nanoseconds now_ns);

  // Whether every mount that may write has acknowledged the phase. For PausePhase::kEnded, whether
  // all of them have been paused since then.
  bool is_phase_complete() const;
  bool has_failed() const { return has_failed_; }
  std::string describe_delay() const;

 private:
  struct PartitionState {
    bool is_complete = false;
    SessionId awaited_session = 0;
    Nanoseconds next_call_ns = 0;  // kNoDeadline during a call.
    Nanoseconds notice_ns = 0;
  };

  void submit_call(uint32_t partition, bool repeats_notices);
  void handle_response(uint32_t partition, const Response& response);

  const ShardContext& context_;
  ShardClient& shard_client_;
  uint64_t attempt_ = 0;
  PausePhase phase_ = PausePhase::kNone;
  Nanoseconds phase_start_ns_ = 0;
  bool has_failed_ = false;
  std::vector<PartitionState> partitions_;
};

}  // namespace canopy
