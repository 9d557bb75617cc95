// A backup's side of one state transfer.
#pragma once

#include <optional>

#include "replication/replica_context.h"

namespace canopy {

// Builds the received state in a second StateStore, writes that as a checkpoint, and installs it.
// Until then the replica keeps and reports its old state. If the two did not fit in memory, the
// next transfer goes to a spill file, which the installation loads in place of the old state.
class StateTransferReceiver {
 public:
  StateTransferReceiver(ReplicaContext& context, ServerId primary, uint64_t transfer);

  uint64_t get_transfer() const { return transfer_; }
  // Whether the log has reached the received state, whose installation could then discard entries
  // that were acknowledged, or has diverged; or whether the spill file is too large for the memory
  // or the disk.
  bool is_obsolete() const {
    return is_spill_too_large_ ||
           (position_ && (context_.store.has_entry(*position_) || context_.store.has_diverged()));
  }

  // Ignores all but the next chunk of this transfer.
  void handle_chunk(const StateTransferChunk& chunk);
  // Acknowledges chunks and writes a slice of the checkpoint. kFinished means that the state is
  // installed; after that, or after cancel_transfer, make no further call.
  LogStore::CheckpointProgress finish_turn();
  void cancel_transfer();

 private:
  void add_batch(std::string_view batch);

  ReplicaContext& context_;
  ServerId primary_;
  uint64_t transfer_;
  uint64_t chunk_count_ = 0;
  bool needs_reply_ = false;
  bool is_spilled_;
  uint64_t spilled_bytes_ = 0;  // Of the keys and values that were put.
  uint64_t sender_bytes_ = 0;   // StateTransferChunk::namespace_bytes of the last chunk.
  bool is_spill_too_large_ = false;
  StateStore state_;                     // Empty if `is_spilled_`.
  std::optional<LogPosition> position_;  // Set by the last chunk.
};

}  // namespace canopy
