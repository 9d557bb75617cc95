// When a client transmits a request again.
#pragma once

#include <algorithm>
#include <limits>

#include "base/ids.h"

namespace canopy {

// Timeouts are long, so that overload causes no retransmissions. A failover does not shorten them:
// the client repeats what it sent to the replaced primary, and what MessageType::kRequestsLost
// names. `start_ns` is when the request was submitted.
class RetryPolicy {
 public:
  // Within this time, the other servers have normally learned of a failover too.
  static constexpr Nanoseconds kFailoverTimeoutNs = 25 * kMillisecond;

  void record_failover(Nanoseconds now_ns) { failover_ns_ = now_ns; }
  bool has_recent_failover(Nanoseconds now_ns) const { return now_ns - failover_ns_ < kSecond; }
  // Only the last one counts: a slow link delays every reply, and a lock or an outage only some.
  void record_first_attempt_latency(Nanoseconds latency_ns) { last_latency_ns_ = latency_ns; }
  Nanoseconds get_last_latency_ns() const { return last_latency_ns_; }

  // When to repeat an attempt that is sent at `now_ns` and gets no reply.
  Nanoseconds get_reply_deadline(Nanoseconds start_ns, Nanoseconds now_ns) const {
    return now_ns +
           std::clamp(std::max(now_ns - start_ns, 2 * last_latency_ns_), kSecond, 4 * kSecond);
  }

  // When to repeat an attempt that was refused, or whose connection failed, at `now_ns`.
  Nanoseconds get_backoff_deadline(Nanoseconds start_ns, Nanoseconds now_ns) const {
    const Nanoseconds elapsed_ns = now_ns - std::max(start_ns, failover_ns_);
    return now_ns + std::clamp(elapsed_ns / 3, 4 * kMillisecond, 250 * kMillisecond);
  }

  // The earliest repetition that keeps a process below 100,000 timer-driven retransmissions per
  // second. Without it, the backlog after an outage delays replies and so multiplies itself.
  static Nanoseconds get_paced_deadline(size_t outstanding_count, Nanoseconds now_ns) {
    return now_ns + static_cast<Nanoseconds>(outstanding_count) * 10 * kMicrosecond;
  }

 private:
  Nanoseconds failover_ns_ = std::numeric_limits<Nanoseconds>::min() / 2;
  Nanoseconds last_latency_ns_ = 0;
};

}  // namespace canopy
