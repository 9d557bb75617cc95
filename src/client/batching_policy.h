// How long a client on an overloaded host may let requests and replies accumulate. A process with
// few requests otherwise wakes twice for each. See journal/adaptive-batching.md.
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace canopy {

class BatchingPolicy {
 public:
  static constexpr int64_t kBatchRequestCount = 8;
  // A shorter delay mostly ends before any input has arrived, and so only adds a wakeup.
  static constexpr Nanoseconds kMinIntervalNs = 2 * kMillisecond;
  static constexpr Nanoseconds kMaxIntervalNs = 20 * kMillisecond;

  void record_request(Nanoseconds now_ns) {
    const Nanoseconds gap_ns = now_ns - std::exchange(last_request_ns_, now_ns);
    mean_gap_ns_ += (std::min(gap_ns, kMaxIntervalNs) - mean_gap_ns_) / 16;
  }

  // For Process::get_max_turn_interval_ns, while a request is outstanding. `latency_ns` is that of
  // the last reply. It includes the delays, so these decay unless the servers are slow too.
  Nanoseconds get_max_interval_ns(Nanoseconds latency_ns) const {
    const Nanoseconds interval_ns =
        std::min({latency_ns / 2, kBatchRequestCount * mean_gap_ns_, kMaxIntervalNs});
    return interval_ns < kMinIntervalNs ? 0 : interval_ns;
  }

 private:
  Nanoseconds last_request_ns_ = 0;
  Nanoseconds mean_gap_ns_ = 0;
};

}  // namespace canopy
