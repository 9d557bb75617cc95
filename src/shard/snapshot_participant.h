// One shard's part in snapshots: its era, the cut, and the set of snapshots that it retains.
#pragma once

#include "shard/shard_settings.h"
#include "shard/snapshot_protocol.h"
#include "shard/version_sweeper.h"
#include "transaction/shard_client.h"
#include "transaction/write_pauses.h"

namespace canopy {

// Every message to another shard carries the era, and the receiver raises its own first. So no
// operation depends on one of a later era. Until all shards have raised it, no client gets a reply
// from one that has, so the eras also respect the real-time order of operations.
class SnapshotParticipant {
 public:
  SnapshotParticipant(ShardTransport& transport, const CutSettings& settings,
                      ShardClient& shard_client, const WritePauses& write_pauses);

  // Call before handling the messages that carry `era`.
  void observe_era(Era era, bool holds_replies) {
    if (era > context_.snapshots.era) raise_era(era, holds_replies);
  }
  void handle_command(ShardId coordinator, const SnapshotCommand& command);
  void end_hold() { set_holding(false); }
  VersionSweeper& get_sweeper() { return sweeper_; }
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  void raise_era(Era era, bool holds_replies);
  void set_holding(bool is_holding);
  Nanoseconds expire_hold(Nanoseconds now_ns);
  Nanoseconds poll_catalog(Nanoseconds now_ns);
  void store_snapshots();

  ShardTransport& transport_;
  ShardContext& context_;
  const CutSettings& settings_;
  ShardClient& shard_client_;
  const WritePauses& write_pauses_;
  VersionSweeper sweeper_{context_};
  bool is_holding_ = false;  // Since this primary has raised the era.
  std::optional<std::pair<ShardId, Ticket>> releasing_attempt_;
  Nanoseconds next_poll_ns_ = 0;  // kNoDeadline during a poll.
};

}  // namespace canopy
