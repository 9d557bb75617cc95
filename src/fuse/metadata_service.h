// How a mount's threads call the cluster.
#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <future>

#include "base/result.h"
#include "fuse/lock_wait.h"
#include "model/mount_messages.h"

namespace canopy::fuse {

inline constexpr std::chrono::milliseconds kInterruptPollInterval{50};
// Of each kind of background work: how many threads may wait for unavailable shards.
inline constexpr size_t kMaxBlockedThreadCount = 4096;

using PendingResponse = std::future<Response>;

template <typename T>
bool is_ready(const std::future<T>& future) {
  return future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

// On whose behalf a thread blocks.
class Caller {
 public:
  struct Subtask {
    uint64_t key = 0;  // Identifies the file on which it works.
    std::function<Status(Caller&)> run;
  };

  virtual ~Caller() = default;
  // Whether the current wait must end with EINTR. Unless `is_repeatable`, the awaited request may
  // still take effect afterwards.
  virtual bool is_interrupted(bool is_repeatable) = 0;
  // Receives the response of a mutation whose MetadataService::execute_request was interrupted.
  virtual void retain_response(PendingResponse /*pending*/) {}
  // Runs independent `subtasks`, and returns the last error. An override may instead run them
  // concurrently after it returns, and omit each whose key is that of an unfinished one.
  virtual Status run_subtasks(std::vector<Subtask> subtasks);
};

// Treats each wait of `caller` as not repeatable.
class NonRepeatableCaller : public Caller {
 public:
  explicit NonRepeatableCaller(Caller& caller) : caller_(caller) {}
  bool is_interrupted(bool /*is_repeatable*/) override {
    return caller_.is_interrupted(/*is_repeatable=*/false);
  }

 private:
  Caller& caller_;
};

// Thread-safe.
class MetadataService {
 public:
  virtual ~MetadataService() = default;
  // The request is retransmitted until it gets a response.
  virtual PendingResponse start_request(Request request) = 0;

  // Precedes a mutation that the calling thread starts for the thread `caller` of a program. The
  // servers recognize a burst by the writes of many distinct clients.
  virtual void record_caller(pid_t /*caller*/) {}

  // Leaves `pending` valid if the wait is interrupted. Reports kOutcomeUnknown as EIO.
  Result<Response> wait_for_response(Caller& caller, PendingResponse& pending, bool is_repeatable);
  Result<Response> execute_request(Caller& caller, Request request);
  Result<Response> execute_call(Caller& caller, Handle handle, const MountCall& call) {
    return execute_request(caller, make_mount_request(std::move(handle), call));
  }
  // Locks no record, and logs nothing while the session's partition has renewals.
  Result<bool> has_session_ended(Caller& caller, SessionId session);
  // Removes what `session` holds on `file`, if it has ended. Returns whether it has.
  Result<bool> evict_ended_session(Caller& caller, const Handle& file, SessionId session);

  // A thread that waits for another one, or for a notice, does so in these two, so that a
  // simulation can run meanwhile. Both may return early.
  virtual void wait_on_condition(std::condition_variable& condition,
                                 std::unique_lock<std::mutex>& lock, Nanoseconds timeout_ns) {
    condition.wait_for(lock, std::chrono::nanoseconds(timeout_ns));
  }
  virtual bool wait_for_mutex(std::unique_lock<std::timed_mutex>& lock) {
    // ThreadSanitizer does not intercept the wait on a steady clock that try_lock_for makes.
    return lock.try_lock_until(std::chrono::system_clock::now() + kInterruptPollInterval);
  }
  // Evaluates `is_done` at least every kInterruptPollInterval. Fails with EINTR, as for a wait that
  // is not repeatable.
  Status wait_until(Caller& caller, std::condition_variable& condition,
                    std::unique_lock<std::mutex>& lock, absl::FunctionRef<bool()> is_done);

  using NoticeHandler = std::function<void(const Registration& recipient, const MountNotice&)>;
  // `handler`, which may be empty, must neither block nor start a request.
  void set_notice_handler(NoticeHandler handler);
  // For each MessageType::kMountNotice.
  void handle_notice(const Registration& recipient, const MountNotice& notice);

  LockWaitTable lock_waits;

 protected:
  // Returns false after kInterruptPollInterval.
  virtual bool wait_until_ready(const PendingResponse& pending) {
    return pending.wait_for(kInterruptPollInterval) == std::future_status::ready;
  }

 private:
  std::mutex handler_mutex_;  // Guards the next member, also while it runs.
  NoticeHandler notice_handler_;
};

// Runs `remove`, an unlink, rmdir or rename of a name that had the inode `target` before. Its
// outcome is unknown after a partition that outlasts the retry records. Repeats it if `stat_name`
// then finds `target` unchanged, which proves that it had no effect.
Result<Response> execute_name_removal(const Attributes& target,
                                      absl::FunctionRef<Result<Response>()> remove,
                                      absl::FunctionRef<Result<Response>()> stat_name);

}  // namespace canopy::fuse
