// Decides when a thread that serves one sequential client should busy-poll instead of sleeping. A
// wakeup of an idle core takes longer than a request does. See journal/idle-latency.md.
#pragma once

#include <utility>

#include "base/ids.h"

namespace canopy {

// Polls for the completion of a request if the previous one completed within kMaxPollNs, and for
// the next request if the previous two were that close. So a slow network or disk, or a client that
// mostly computes, causes no polling that would time out.
class PollPolicy {
 public:
  static constexpr Nanoseconds kMaxPollNs = 2 * kMillisecond;

  void record_request(Nanoseconds now_ns) {
    is_frequent_ = now_ns < deadline_ns_;
    deadline_ns_ = now_ns + kMaxPollNs;
    is_pending_ = true;
  }
  // Has no effect without a pending request.
  void record_completion(Nanoseconds now_ns) {
    if (std::exchange(is_pending_, false)) is_fast_ = now_ns < deadline_ns_;
  }

  // The monotonic time at which polling ends; 0 for none.
  Nanoseconds get_deadline_ns() const {
    return is_frequent_ || (is_pending_ && is_fast_) ? deadline_ns_ : 0;
  }
  // The same for a thread that only waits for the next request.
  Nanoseconds get_next_request_deadline_ns() const { return is_frequent_ ? deadline_ns_ : 0; }

 private:
  Nanoseconds deadline_ns_ = 0;
  bool is_frequent_ = false;
  bool is_pending_ = false;
  bool is_fast_ = true;
};

}  // namespace canopy
