// What a shard stores about its channels with one other shard.
#pragma once

#include <string>
#include <vector>

#include "model/key.h"
#include "storage/log_store.h"

namespace canopy {

// The batches from `first_sequence` until that of the next run were closed in `epoch`.
struct BatchRun {
  uint64_t first_sequence = 0;
  Epoch epoch = 0;
};
CANOPY_FIELDS(BatchRun, first_sequence, epoch)

// The value of Table::kChannel. A shard that starts on old disks reuses sequence numbers, but no
// epoch, so the two together identify a batch. Those from before release 0.4 or a repair have
// epoch 0.
struct ChannelSequences {
  uint64_t sent = 0;
  uint64_t received = 0;
  std::vector<BatchRun> sent_runs;  // Ascending. They cover the last acknowledged batch.
  Epoch received_epoch = 0;         // Of the batch `received`.
  LogPosition peer_commit;          // The peer has committed its log through this position.

  // `sequence` is that of the last acknowledged batch or a later one.
  Epoch get_sent_epoch(uint64_t sequence) const {
    Epoch epoch = 0;
    for (const BatchRun& run : sent_runs) {
      if (run.first_sequence <= sequence) epoch = run.epoch;
    }
    return epoch;
  }

  // Whether the peer, whose record this is, has received the batch `sequence` of `epoch`.
  bool has_received(uint64_t sequence, Epoch epoch) const {
    return sequence <= received && epoch <= received_epoch;
  }
};
CANOPY_RECORD_FIELDS(ChannelSequences, sent, received, sent_runs, received_epoch, peer_commit)

// The key in Table::kChannel.
inline std::string make_channel_key(ShardId peer) {
  std::string key;
  append_big_endian32(key, peer);
  return key;
}

}  // namespace canopy
