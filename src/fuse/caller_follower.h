// Serves consecutive requests of one caller on that caller's core.
//
// The scheduler wakes a thread on an idle core, which costs several times as much as a request. But
// it counts a core that runs only SCHED_IDLE threads as idle. So a *follower* is a worker that has
// moved to its caller's core, has taken that policy, and suspends the wakeups of the other workers.
// Its reply switches to the caller, and the caller's next request switches back. Neither thread
// polls. See journal/mount-core-locality.md.
//
// That pays for a single caller. It also lets competing users take turns, although the device has
// one queue: a follower then puts a step of another caller's path into a backlog. That caller's
// follower takes it from there, or else any worker while a follower's slot is free.
//
// A follower can be starved while it holds a lock, or block while requests are queued. A watchdog
// thread therefore *cancels* it after 1 to 2 ms without a request: it restores the policy, the
// affinity and the wakeups.
#pragma once

#include <absl/functional/function_ref.h>
#include <sched.h>

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "fuse/caller_pattern.h"
#include "fuse/input_waiter.h"
#include "fuse/request_backlog.h"

struct fuse_in_header;

namespace canopy::fuse {

// Thread-safe. Each function acts on the calling worker.
class CallerFollower {
 public:
  // Reads a request from the device without waiting. Returns null if there is none.
  using RequestReader = absl::FunctionRef<const fuse_in_header*()>;

  // Whether threads have a normal policy, and may return to it from SCHED_IDLE. That needs
  // CAP_SYS_NICE or a raised RLIMIT_NICE.
  static bool is_permitted();

  // The workers wait in `waiter` for `device`. Following starts only while `has_idle_cores`.
  CallerFollower(int device, InputWaiter& waiter, size_t slot_count,
                 std::function<bool()> has_idle_cores);
  ~CallerFollower();

  // The result is valid until the next call. After null, the worker is no follower.
  const fuse_in_header* receive_request(RequestReader read_request);
  // Precedes the handler of each request.
  void begin_request(const fuse_in_header& request);
  // Whether following suits the recent requests, and has not just failed.
  bool is_enabled() const;

  struct Slot {
    // Changed under `slot_mutex_`.
    std::atomic<pid_t> thread = 0;  // 0 if the slot is free.
    std::atomic<bool> is_cancelled = false;
    cpu_set_t normal_affinity{};

    pid_t claimed_caller = 0;                // 0 if free or cancelled. Guarded by `backlog_mutex_`.
    std::atomic<bool> has_progress = false;  // Since the watchdog's last check.
    std::atomic<bool> owes_reply = false;
  };

 private:
  friend void follow_caller();
  friend void stop_following();

  const fuse_in_header* receive_from_caller(RequestReader read_request);
  const fuse_in_header* receive_from_anyone(RequestReader read_request);
  // Returns false unless the backlog has taken `request`.
  bool try_defer_request(const fuse_in_header& request);
  // These two require `backlog_mutex_`.
  bool may_any_worker_serve(pid_t caller) const;
  size_t count_followers() const;
  // Follows each change that can let any worker serve a request of the backlog.
  void wake_worker_for_backlog() { wake_worker_for_backlog(std::unique_lock(backlog_mutex_)); }
  void wake_worker_for_backlog(std::unique_lock<std::mutex> lock);

  void start(pid_t caller);
  bool try_acquire_slot();
  void stop();
  void set_claimed_caller(Slot& slot, pid_t caller);
  void start_backoff();
  void set_timer(Nanoseconds interval_ns) const;
  void run_watchdog();
  void cancel_follower(Slot& slot);  // Requires `slot_mutex_`.
  void release_cancelled_callers();

  const int device_;
  InputWaiter& waiter_;
  const std::function<bool()> has_idle_cores_;
  const int normal_policy_ = sched_getscheduler(0);
  const FileDescriptor timer_;
  std::vector<Slot> slots_;
  CallerPattern pattern_;
  std::atomic<Nanoseconds> backoff_ns_ = 0;
  std::atomic<Nanoseconds> backoff_end_ns_ = 0;

  std::mutex backlog_mutex_;  // Guards the next two members.
  RequestBacklog backlog_;
  bool is_wakeup_pending_ = false;

  std::mutex slot_mutex_;  // Guards the next two members. Never held under SCHED_IDLE.
  size_t used_slot_count_ = 0;
  bool is_closing_ = false;
  std::thread watchdog_;
};

// Precedes a reply. Makes the calling worker follow the sender of its request, if that pays.
void follow_caller();
// Must precede the start of a thread, which would inherit the policy and the affinity. Should
// precede any wait. Does nothing unless the calling thread is a follower.
void stop_following();

}  // namespace canopy::fuse
