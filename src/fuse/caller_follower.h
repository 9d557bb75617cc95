// Serves consecutive requests of one caller on that caller's core.
//
// The scheduler wakes a thread on an idle core, which costs several times as much as a request. But
// it counts a core that runs only SCHED_IDLE threads as idle. So the *follower* is a worker that
// has moved to its caller's core, and has taken that policy. Its reply switches to the caller, and
// the caller's next request switches back. Neither thread polls. See
// journal/mount-core-locality.md.
//
// The follower can be starved while it holds a lock, so a watchdog must call cancel_follower.
#pragma once

#include <absl/functional/function_ref.h>
#include <sched.h>

#include <mutex>

namespace canopy::fuse {

// Thread-safe. At most one thread is the follower.
class CallerFollower {
 public:
  // Whether threads have a normal policy, and may return to it from SCHED_IDLE. That needs
  // CAP_SYS_NICE or a raised RLIMIT_NICE.
  static bool is_permitted();

  explicit CallerFollower(int device) : device_(device) {}

  // Makes the calling thread the follower. Fails if there is one, or if it may not use that core.
  bool try_start(pid_t caller);
  // For the follower, after `try_receive` has failed. Repeats that once the caller has run.
  bool wait_for_request(absl::FunctionRef<bool()> try_receive);
  // For the follower, also if it has been cancelled.
  void stop();
  // Restores the policy and the affinity of the follower, if any. It may be about to change either
  // again, so this must be repeated until it stops.
  void cancel_follower();

 private:
  bool is_core_allowed() const;
  void pin_to_caller_core();

  const int device_;
  const int normal_policy_ = sched_getscheduler(0);

  std::mutex mutex_;  // Guards changes of the next two members. Never held under SCHED_IDLE.
  pid_t thread_ = 0;  // Of the follower, or 0.
  cpu_set_t normal_affinity_{};

  // Only the follower uses these.
  pid_t caller_ = 0;
  int caller_core_ = -1;  // -1 if unknown.
  bool is_pinned_ = false;
};

}  // namespace canopy::fuse
