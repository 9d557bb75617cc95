// The messages with which the owner of the snapshot catalog takes a snapshot. See
// spec/snapshot.pml.
#pragma once

#include "channel/peer_messenger.h"
#include "transaction/transaction.h"

namespace canopy {

// Each step follows the answers of all shards to the previous one.
enum class SnapshotStep : uint8_t {
  kPrepare = 0,
  kCut = 1,      // Raises the era, and holds the replies to clients.
  kRelease = 2,  // Its answer waits for a commit.
};

struct SnapshotCommand {
  static constexpr PeerMessageType kType = PeerMessageType::kSnapshotCommand;
  Ticket attempt;
  SnapshotStep step = SnapshotStep::kPrepare;
  Era number = 0;
  Epoch epoch = 0;  // For kRelease: that of the receiver's answer to kCut.
};
CANOPY_EXTENSIBLE_FIELDS(SnapshotCommand, attempt, step, number, epoch)

struct SnapshotAnswer {
  static constexpr PeerMessageType kType = PeerMessageType::kSnapshotAnswer;
  Ticket attempt;
  SnapshotStep step = SnapshotStep::kPrepare;
  Epoch epoch = 0;
  Era era = 0;
  uint32_t shard_count = 0;
  // kPrepare: the shard has the capacity. Otherwise: this primary has raised the era, and has held
  // its replies from then until now, or until this attempt has released them.
  bool is_accepted = false;
};
CANOPY_EXTENSIBLE_FIELDS(SnapshotAnswer, attempt, step, epoch, era, shard_count, is_accepted)

}  // namespace canopy
