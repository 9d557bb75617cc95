// Tells whether another shard has recently shown that it can commit, and whether its connection has
// failed. Volatile, and only a hint.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "channel/peer_messenger.h"
#include "channel/retransmit_timer.h"

namespace canopy {

// Channel messages count as evidence, because output commit holds them.
class PeerMonitor {
 public:
  PeerMonitor(const ShardContext& context, PeerMessenger& messenger)
      : context_(context), messenger_(messenger), start_ns_(context.clock.get_monotonic_ns()) {}

  // `callback` gets each queried shard that answers.
  void set_answer_callback(std::function<void(ShardId)> callback) {
    answer_callback_ = std::move(callback);
  }
  // The time since the last message of `shard`, or since this primary started. Unbounded if a
  // connection to its primary has failed since.
  Nanoseconds get_silence_ns(ShardId shard) const;
  // Whether the connection to the primary of `shard` failed by `time_ns`, and neither a message nor
  // a new epoch has followed.
  bool is_disconnected_since(ShardId shard, Nanoseconds time_ns) const;
  // Sends ChannelQuery messages to `shard` until any message from it arrives.
  void query_shard(ShardId shard) { queries_.try_emplace(shard); }

  // Of a channel.
  void record_message(ShardId sender);
  // Any payload. Returns whether it ends a disconnect, but not twice within seconds.
  bool record_payload(ShardId sender);
  void handle_epoch_change(ShardId shard);
  void handle_disconnect(ShardId shard);
  // Returns the time of the next timer.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  const ShardContext& context_;
  PeerMessenger& messenger_;
  const Nanoseconds start_ns_;
  std::function<void(ShardId)> answer_callback_;
  absl::flat_hash_map<ShardId, Nanoseconds> last_message_times_ns_;
  std::map<ShardId, RetransmitTimer> queries_;
  // The start of each disconnect, or kNoDeadline if a new epoch has followed it.
  absl::flat_hash_map<ShardId, Nanoseconds> disconnect_times_ns_;
  absl::flat_hash_map<ShardId, Nanoseconds> next_reconnect_times_ns_;
};

}  // namespace canopy
