// Takes the pending snapshot, and starts the scheduled ones, while the shard owns the catalog.
#pragma once

#include "model/mount_messages.h"
#include "shard/mount_pauser.h"
#include "shard/shard_settings.h"
#include "shard/snapshot_protocol.h"
#include "transaction/shard_client.h"

namespace canopy {

// An attempt prepares the shards, probes and pauses the mounts, cuts and releases the shards, and
// ends the pause.
//
// Volatile. A shard abandons its attempt when it loses the catalog. After a failover or a move, two
// may still run at once: an attempt succeeds only if it has released every shard itself.
class SnapshotCoordinator {
 public:
  SnapshotCoordinator(ShardTransport& transport, const CutSettings& settings,
                      ShardClient& shard_client)
      : transport_(transport),
        context_(transport.context),
        settings_(settings),
        shard_client_(shard_client) {}

  // The catalog may have changed, or arrived.
  void request_check() { next_check_ns_ = 0; }
  void handle_answer(ShardId shard, const SnapshotAnswer& answer);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct Attempt {
    SnapshotCommand command;
    std::vector<std::optional<SnapshotAnswer>> answers;  // The last one of each shard.
    Nanoseconds expiry_ns = 0;                           // Of the step.
    Nanoseconds next_send_ns = 0;
    std::optional<PausePhase> pause_phase;  // Set between two steps.

    bool has_answer(ShardId shard) const {
      return answers[shard] && answers[shard]->step == command.step;
    }
  };

  void check_catalog(Nanoseconds now_ns);
  void begin_step(SnapshotStep step);
  void finish_step();
  void begin_pause_phase(PausePhase phase);
  void advance_pause(Nanoseconds now_ns);
  void send_commands();
  // Releases the shards and the mounts.
  void end_attempt(bool has_succeeded);
  void finish_attempt(FinishSnapshot result);
  void submit_call(const MountCall& call);

  ShardTransport& transport_;
  ShardContext& context_;
  const CutSettings& settings_;
  ShardClient& shard_client_;
  MountPauser pauser_{context_, shard_client_};
  std::optional<Attempt> attempt_;
  uint64_t attempt_count_ = 0;
  bool has_pending_call_ = false;
  Nanoseconds next_check_ns_ = 0;
};

}  // namespace canopy
