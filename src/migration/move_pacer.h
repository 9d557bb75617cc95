// Sizes the moves that are not urgent by the delay that they cause. See journal/move-pacing.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "channel/redo_channels.h"

namespace canopy {

// A moved record passes the exporter's log, the link and the importer's log, and writes queue
// behind it at each. So the bytes in flight are limited to what those three absorb in 30 ms.
class MovePacer {
 public:
  MovePacer(const ShardContext& context, const RedoChannels& channels, size_t min_window_bytes)
      : context_(context), channels_(channels), min_window_bytes_(min_window_bytes) {}

  // Call in each turn, after its requests and before its first message.
  void update_window(Nanoseconds now_ns);
  // Whether the bytes in flight are below both the measured window and `max_window_bytes`.
  bool may_send(ShardId importer, size_t max_window_bytes = SIZE_MAX) const;
  size_t get_message_bytes() const { return window_bytes_ / 2; }
  // Call directly after RedoChannels::send_message.
  void record_message(ShardId importer, size_t byte_count);

 private:
  struct SentMessage {
    ShardId importer = 0;
    uint64_t sequence = 0;
    size_t byte_count = 0;
    size_t queued_bytes = 0;  // In flight when it was sent, itself included.
    Nanoseconds send_ns = 0;
    // Its importer is probably unavailable. It gets no more, and does not use up the window.
    bool is_stalled = false;
  };

  void measure_log_rate(Nanoseconds now_ns);
  void record_delay(const SentMessage& message, Nanoseconds delay_ns);

  const ShardContext& context_;
  const RedoChannels& channels_;
  const size_t min_window_bytes_;
  std::vector<SentMessage> messages_;  // Unacknowledged.
  size_t queued_bytes_ = 0;            // Of those that are not stalled.
  size_t window_bytes_ = min_window_bytes_;
  Nanoseconds interval_start_ns_ = 0;
  size_t logged_bytes_ = 0;  // In the current interval.
  absl::flat_hash_map<ShardId, Nanoseconds> min_delays_ns_;
};

}  // namespace canopy
