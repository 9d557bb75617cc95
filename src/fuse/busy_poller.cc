#include "fuse/busy_poller.h"

#include <algorithm>
#include <utility>

namespace canopy::fuse {
namespace {

// Every burst of requests ends with a timeout, so the first ones cause no backoff.
constexpr uint32_t kFirstSkippingExponent = 4;
constexpr uint32_t kMaxBackoffExponent = kFirstSkippingExponent + 6;
// A poll that takes this long has lost its core to another thread for a time slice.
constexpr Nanoseconds kMinPreemptionDurationNs = 2 * kMillisecond;
// Longer than a commit on a local network.
constexpr Nanoseconds kMaxFrequentIntervalNs = 2 * kMillisecond;
constexpr Nanoseconds kMaxCreditNs = 10 * kMillisecond;

}  // namespace

bool BusyPoller::poll_until(absl::FunctionRef<bool()> is_done,
                            absl::FunctionRef<void()> prepare_polling) {
  const bool is_frequent = timeout_ns_ > 0 && record_call(clock_.get_monotonic_ns());
  if (is_frequent && skip_count_ == 0) prepare_polling();
  if (is_done()) return true;
  if (!is_frequent) return false;
  if (skip_count_ > 0) {
    --skip_count_;
    return false;
  }
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  for (Nanoseconds now_ns = start_ns; now_ns - start_ns < timeout_ns_;) {
    const bool result = is_done();
    const Nanoseconds previous_ns = std::exchange(now_ns, clock_.get_monotonic_ns());
    if (now_ns - previous_ns >= kMinPreemptionDurationNs) {
      start_backoff(kMaxBackoffExponent);
      return result;
    }
    if (result) {
      backoff_exponent_ /= 2;
      return true;
    }
  }
  start_backoff(std::min(backoff_exponent_ + 1, kMaxBackoffExponent));
  return false;
}

bool BusyPoller::record_call(Nanoseconds now_ns) {
  const Nanoseconds interval_ns = now_ns - std::exchange(last_call_ns_, now_ns);
  credit_ns_ += interval_ns <= kMaxFrequentIntervalNs ? interval_ns : -interval_ns;
  credit_ns_ = std::clamp(credit_ns_, -kMaxCreditNs, kMaxCreditNs);
  return credit_ns_ >= 0;
}

void BusyPoller::start_backoff(uint32_t exponent) {
  backoff_exponent_ = exponent;
  skip_count_ = (1U << exponent) >> kFirstSkippingExponent;
}

}  // namespace canopy::fuse
