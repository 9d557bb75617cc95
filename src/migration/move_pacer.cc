#include "migration/move_pacer.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kTargetQueueDelayNs = 30 * kMillisecond;
constexpr Nanoseconds kStallTimeoutNs = 500 * kMillisecond;
constexpr size_t kMaxWindowBytes = 16 << 20;

}  // namespace

void MovePacer::update_window(Nanoseconds now_ns) {
  if (messages_.empty()) return measure_log_rate(now_ns);
  queued_bytes_ = 0;
  for (SentMessage& message : std::exchange(messages_, {})) {
    if (channels_.is_acknowledged(message.importer, message.sequence)) {
      record_delay(message, std::max<Nanoseconds>(now_ns - message.send_ns, 1));
      continue;
    }
    message.is_stalled = now_ns - message.send_ns >= kStallTimeoutNs;
    if (!message.is_stalled) queued_bytes_ += message.byte_count;
    messages_.push_back(message);
  }
}

bool MovePacer::may_send(ShardId importer, size_t max_window_bytes) const {
  return queued_bytes_ < std::min(window_bytes_, max_window_bytes) &&
         std::ranges::none_of(messages_, [&](const SentMessage& message) {
           return message.is_stalled && message.importer == importer;
         });
}

void MovePacer::record_message(ShardId importer, size_t byte_count) {
  queued_bytes_ += byte_count;
  messages_.push_back({importer, channels_.get_last_sequence(importer), byte_count, queued_bytes_,
                       context_.clock.get_monotonic_ns()});
}

// What the log of a busy shard commits without a queue spares a move its first round trips.
void MovePacer::measure_log_rate(Nanoseconds now_ns) {
  const Nanoseconds elapsed_ns = now_ns - interval_start_ns_;
  if (elapsed_ns >= kTargetQueueDelayNs) {
    if (context_.output.get_commit_latency_ns() < kTargetQueueDelayNs / 3 &&
        context_.commit_stall_ns < kTargetQueueDelayNs / 3) {
      window_bytes_ =
          std::max<size_t>(window_bytes_, logged_bytes_ * kTargetQueueDelayNs / elapsed_ns);
    }
    interval_start_ns_ = now_ns;
    logged_bytes_ = 0;
  }
  logged_bytes_ += context_.store.get_redo_size();
}

// The delay includes the latency of an idle channel, so the estimate is never too high.
void MovePacer::record_delay(const SentMessage& message, Nanoseconds delay_ns) {
  Nanoseconds& min_delay_ns = min_delays_ns_.try_emplace(message.importer, delay_ns).first->second;
  min_delay_ns = std::min(min_delay_ns, delay_ns);
  const Nanoseconds target_ns = min_delay_ns + kTargetQueueDelayNs;
  const size_t estimate =
      std::max(min_window_bytes_,
               std::min<size_t>(message.queued_bytes * target_ns / delay_ns, kMaxWindowBytes));
  window_bytes_ =
      delay_ns > target_ns ? std::min(window_bytes_, estimate) : std::max(window_bytes_, estimate);
}

}  // namespace canopy
