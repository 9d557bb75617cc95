// The background work of a mount.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <thread>

#include "fuse/metadata_service.h"

namespace canopy::fuse {

// A thread that calls `step` after each `interval_ns`, until it is destroyed. Logs its errors.
//
// The step's Caller::run_subtasks does not wait. One worker thread runs the subtasks in order, and
// each subtask that blocks adds two workers. So those of an unavailable shard delay the others only
// by kInterruptPollInterval times the logarithm of their number, up to kMaxBlockedThreadCount.
class PeriodicTask : private Caller {
 public:
  PeriodicTask(const char* name, Nanoseconds interval_ns, std::function<Status(Caller&)> step);
  // Interrupts the step and the running subtasks, and discards the queued ones.
  ~PeriodicTask() override;

 private:
  class SubtaskCaller;

  bool is_interrupted(bool /*is_repeatable*/) override { return wait_for_stop(0); }
  Status run_subtasks(std::vector<Subtask> subtasks) override;
  bool wait_for_stop(Nanoseconds timeout_ns) const;
  void log_error(Status status) const;
  void start_worker();
  void run_queued_subtasks();

  const char* const name_;
  std::promise<void> stop_;
  const std::shared_future<void> stopped_ = stop_.get_future();

  std::mutex mutex_;  // Guards the next three members.
  std::deque<Subtask> queue_;
  absl::flat_hash_set<uint64_t> unfinished_keys_;
  std::vector<std::future<void>> workers_;

  std::thread thread_;
};

}  // namespace canopy::fuse
