// Tells from the senders of recent FUSE requests whether following a caller pays.
// See journal/mount-core-locality.md.
#pragma once

#include <sys/types.h>

#include <algorithm>
#include <atomic>

#include "base/ids.h"

namespace canopy::fuse {

// Thread-safe. Concurrent updates can be lost, which only delays a change of the results.
class CallerPattern {
 public:
  void record_request(pid_t caller, uid_t uid, Nanoseconds now_ns) {
    const int length = run_length_;
    run_length_ = last_caller_.exchange(caller) == caller
                      ? std::clamp(length + 1, 1, kMinRunLength)
                      : std::clamp(length - 1, -kMinRunLength, -1);
    if (last_uid_.exchange(uid) != uid && length != 0) sharing_end_ns_ = now_ns + kLifetimeNs;
    if (run_length_ == -kMinRunLength) record_congestion(now_ns);
  }
  void record_congestion(Nanoseconds now_ns) {
    if (now_ns < sharing_end_ns_) competition_end_ns_ = now_ns + kLifetimeNs;
  }

  // Whether one thread has sent the requests of more than one typical system call in a row.
  bool has_single_caller() const { return run_length_ == kMinRunLength; }
  // Whether requests have recently queued while several users were active.
  bool has_competing_users(Nanoseconds now_ns) const { return now_ns < competition_end_ns_; }

 private:
  static constexpr int kMinRunLength = 32;
  static constexpr Nanoseconds kLifetimeNs = 100 * kMillisecond;

  std::atomic<pid_t> last_caller_ = 0;
  std::atomic<uid_t> last_uid_ = 0;
  // Of the last requests with one sender. If negative, of those that each had another than the one
  // before.
  std::atomic<int> run_length_ = 0;
  std::atomic<Nanoseconds> sharing_end_ns_ = 0;
  std::atomic<Nanoseconds> competition_end_ns_ = 0;
};

}  // namespace canopy::fuse
