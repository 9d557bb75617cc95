// Sizes the moves that are not urgent by the delay that they cause. See journal/move-pacing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "channel/redo_channels.h"

namespace canopy {

// A moved record passes the exporter's log, the link and the importer's log, and writes queue
// behind it at each. So the bytes in flight are limited to what those three absorb in 30 ms.
class MovePacer {
 public:
  MovePacer(const Clock& clock, const RedoChannels& channels)
      : clock_(clock), channels_(channels) {}

  // Call in each turn, before the first message.
  void collect_acknowledgements();
  // Whether the bytes in flight are below both the measured window and `max_window_bytes`.
  bool may_send(ShardId importer, size_t max_window_bytes = SIZE_MAX) const;
  size_t get_message_bytes() const { return window_bytes_ / 2; }
  // Call directly after RedoChannels::send_message.
  void record_message(ShardId importer, size_t byte_count);

 private:
  static constexpr size_t kMinWindowBytes = 32 << 10;  // Also the first window.

  struct SentMessage {
    ShardId importer = 0;
    uint64_t sequence = 0;
    size_t byte_count = 0;
    size_t queued_bytes = 0;  // In flight when it was sent, itself included.
    Nanoseconds send_ns = 0;
    // Its importer is probably unavailable. It gets no more, and does not use up the window.
    bool is_stalled = false;
  };

  void update_window(const SentMessage& message, Nanoseconds delay_ns);

  const Clock& clock_;
  const RedoChannels& channels_;
  std::vector<SentMessage> messages_;  // Unacknowledged.
  size_t queued_bytes_ = 0;            // Of those that are not stalled.
  size_t window_bytes_ = kMinWindowBytes;
  absl::flat_hash_map<ShardId, Nanoseconds> min_delays_ns_;
};

}  // namespace canopy
