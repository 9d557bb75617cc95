#include "migration/move_pacer.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kTargetQueueDelayNs = 30 * kMillisecond;
constexpr Nanoseconds kStallTimeoutNs = 500 * kMillisecond;
constexpr size_t kMaxWindowBytes = 16 << 20;

}  // namespace

void MovePacer::collect_acknowledgements() {
  if (messages_.empty()) return;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  queued_bytes_ = 0;
  for (SentMessage& message : std::exchange(messages_, {})) {
    if (channels_.is_acknowledged(message.importer, message.sequence)) {
      update_window(message, std::max<Nanoseconds>(now_ns - message.send_ns, 1));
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
                       clock_.get_monotonic_ns()});
}

// The delay includes the latency of an idle channel, so the estimate is never too high.
void MovePacer::update_window(const SentMessage& message, Nanoseconds delay_ns) {
  Nanoseconds& min_delay_ns = min_delays_ns_.try_emplace(message.importer, delay_ns).first->second;
  min_delay_ns = std::min(min_delay_ns, delay_ns);
  const Nanoseconds target_ns = min_delay_ns + kTargetQueueDelayNs;
  const size_t estimate = std::clamp<size_t>(message.queued_bytes * target_ns / delay_ns,
                                             kMinWindowBytes, kMaxWindowBytes);
  window_bytes_ =
      delay_ns > target_ns ? std::min(window_bytes_, estimate) : std::max(window_bytes_, estimate);
}

}  // namespace canopy
