#include "replication/silence_detector.h"

namespace canopy {
namespace {

constexpr int64_t kTimeoutPerGap = 3;
// The primary's backlog lengthens the gaps, and the backlog of an outage grows fastest.
constexpr int64_t kBurstTimeoutPerGap = 2;
constexpr Nanoseconds kGapHalfLifeNs = 10 * kSecond;

}  // namespace

void SilenceDetector::record_message(bool is_busy) {
  if (!is_busy && !last_message_ns_) return;
  const Nanoseconds now_ns = clock_.read_ns();
  const Nanoseconds gap_ns = now_ns - last_message_ns_.value_or(now_ns);
  if ((gap_sum_ns_ + gap_ns) / kGapHalfLifeNs > gap_sum_ns_ / kGapHalfLifeNs) max_gap_ns_ /= 2;
  gap_sum_ns_ += gap_ns;
  max_gap_ns_ = std::max(max_gap_ns_, gap_ns);
  last_message_ns_ = is_busy ? std::optional(now_ns) : std::nullopt;
}

Nanoseconds SilenceDetector::compute_awaited_timeout_ns() const {
  return std::max(settings_.heartbeat_interval_ns + settings_.get_min_busy_timeout_ns() / 2,
                  kTimeoutPerGap * max_gap_ns_);
}

std::optional<Nanoseconds> SilenceDetector::compute_remaining_ns() {
  if (!last_message_ns_) return std::nullopt;
  // A new primary has the backlog of the outage, and has shown nothing yet.
  const Nanoseconds timeout_ns =
      gap_sum_ns_ < settings_.failure_timeout_ns && !is_in_burst_
          ? settings_.failure_timeout_ns
          : std::max(settings_.get_min_busy_timeout_ns(),
                     (is_in_burst_ ? kBurstTimeoutPerGap : kTimeoutPerGap) * max_gap_ns_);
  return *last_message_ns_ + timeout_ns - clock_.read_ns();
}

}  // namespace canopy
