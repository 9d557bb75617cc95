// Decides which worker reads and serves the next FUSE request, with as few wakeups as possible.
//
// Most requests are steps of a path, which take less time than the wakeup of a thread. So a worker
// is *active* while it is about to read the device, and input wakes no other worker meanwhile. It
// becomes inactive before it waits, or when it finds no request. Further workers are woken only
// while requests queue. If those are of several users, their steps take turns in a backlog.
//
// An active worker can block unexpectedly, even for a request that is still in the device. A
// watchdog thread therefore makes it inactive after a few milliseconds without a request.
//
// See journal/mount-requests.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "fuse/busy_poller.h"
#include "fuse/caller_follower.h"
#include "fuse/input_waiter.h"
#include "fuse/request_backlog.h"
#include "fuse/spinning_mutex.h"
#include "io/system_clock.h"

struct fuse_in_header;

namespace canopy::fuse {

// Thread-safe. Each function acts on the calling worker.
class RequestScheduler {
 public:
  // Reads a request from the device without waiting. Returns null if there is none.
  using RequestReader = absl::FunctionRef<const fuse_in_header*()>;

  struct Options {
    size_t max_active_count = 1;
    // Whether, on a host with idle cores, a worker that has replied follows its caller (see
    // CallerFollower), or else polls for the next request.
    bool allows_polling = false;
    std::function<bool()> has_idle_cores;
    std::optional<uint32_t> core_seed;  // See set_thread_affinities. Absent: no confinement.
  };

  // Inactive workers wait in `waiter` for `device`.
  RequestScheduler(int device, InputWaiter& waiter, Options options);
  ~RequestScheduler();

  // The result is valid until the next call. After null, the worker must wait in `waiter`.
  const fuse_in_header* receive_request(RequestReader read_request);

  struct Worker;

 private:
  friend void prepare_reply();
  friend void prepare_wait();
  friend void prepare_storage_call();

  struct Poller {
    explicit Poller(const Clock& clock);
    std::mutex mutex;
    BusyPoller poller;
  };

  const fuse_in_header* select_request(RequestReader read_request);
  const fuse_in_header* poll_for_request(RequestReader read_request);
  void begin_request(const fuse_in_header& request, bool was_queued);
  void begin_reply();
  void stop_following();
  bool may_spend_cpu_time() const;
  void run_watchdog();

  // These require `mutex_`.
  const fuse_in_header* take_from_backlog();
  void activate_worker(Worker& worker);
  void deactivate_worker(Worker& worker);
  void request_worker();
  bool should_follow_caller() const;
  // Returns whether there were any.
  bool deactivate_stalled_workers();

  const int device_;
  InputWaiter& waiter_;
  const Options options_;
  const SystemClock clock_;
  std::optional<CallerFollower> follower_;
  std::deque<Poller> pollers_;
  std::atomic<bool> has_follower_progress_ = false;  // Since the watchdog's last check.
  std::atomic<bool> uses_backlog_ = false;

  SpinningMutex mutex_;  // Guards the members below.
  std::vector<Worker*> active_workers_;
  const Worker* last_activated_worker_ = nullptr;  // Only compared.
  uint64_t handover_count_ = 0;
  bool is_worker_requested_ = false;
  RequestBacklog backlog_;
  bool is_backlog_next_ = false;  // Whether the last request has overtaken the backlog.
  uid_t last_uid_ = 0;
  Nanoseconds sharing_end_ns_ = 0;  // Until which the mount counts as used by several users.
  pid_t last_caller_ = 0;
  size_t run_length_ = 0;  // Of the requests of `last_caller_` since another one, or a wait.
  bool has_follower_ = false;
  Nanoseconds backoff_ns_ = 0;
  Nanoseconds backoff_end_ns_ = 0;
  bool needs_watchdog_ = false;  // Whether a worker has been active since its last check.
  bool is_closing_ = false;
  std::condition_variable_any watchdog_condition_;
  std::thread watchdog_;
};

// These do nothing unless the calling thread is a worker.

// Precedes a reply.
void prepare_reply();
// Should precede any wait. Must precede the start of a thread, which would inherit the follower's
// policy and affinity, and the end of a worker.
void prepare_wait();
// Should precede a call on a data directory, which may or may not wait.
void prepare_storage_call();

}  // namespace canopy::fuse
