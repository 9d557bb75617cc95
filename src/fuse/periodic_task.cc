#include "fuse/periodic_task.h"

#include <spdlog/spdlog.h>

#include <cstring>

namespace canopy::fuse {

class PeriodicTask::SubtaskCaller : public Caller {
 public:
  explicit SubtaskCaller(PeriodicTask& task) : task_(task) {}

  bool is_interrupted(bool is_repeatable) override {
    if (!std::exchange(has_blocked_, true)) {
      task_.start_worker();
      task_.start_worker();
    }
    return task_.is_interrupted(is_repeatable);
  }

 private:
  PeriodicTask& task_;
  bool has_blocked_ = false;
};

PeriodicTask::PeriodicTask(const char* name, Nanoseconds interval_ns,
                           std::function<Status(Caller&)> step)
    : name_(name), thread_([=, this, step = std::move(step)] {
        while (!wait_for_stop(interval_ns)) log_error(step(*this));
      }) {}

PeriodicTask::~PeriodicTask() {
  stop_.set_value();
  thread_.join();
  std::unique_lock lock(mutex_);
  queue_.clear();  // start_worker then leaves `workers_` unchanged.
  lock.unlock();
  workers_.clear();
}

bool PeriodicTask::wait_for_stop(Nanoseconds timeout_ns) const {
  return stopped_.wait_for(std::chrono::nanoseconds(timeout_ns)) == std::future_status::ready;
}

void PeriodicTask::log_error(Status status) const {
  if (!status.is_ok() && status.error != EINTR)
    spdlog::warn("{}: {}", name_, std::strerror(status.error));
}

Status PeriodicTask::run_subtasks(std::vector<Subtask> subtasks) {
  std::unique_lock lock(mutex_);
  for (Subtask& subtask : subtasks) {
    if (unfinished_keys_.insert(subtask.key).second) queue_.push_back(std::move(subtask));
  }
  lock.unlock();
  start_worker();
  return {};
}

void PeriodicTask::start_worker() {
  const std::lock_guard lock(mutex_);
  if (queue_.empty()) return;
  std::erase_if(workers_, [](const std::future<void>& worker) { return is_ready(worker); });
  if (workers_.size() > kMaxBlockedThreadCount) return;
  try {
    workers_.push_back(std::async(std::launch::async, [this] { run_queued_subtasks(); }));
  } catch (const std::system_error& error) {
    spdlog::warn("{}: cannot start thread {}: {}", name_, workers_.size() + 1, error.what());
  }
}

void PeriodicTask::run_queued_subtasks() {
  std::unique_lock lock(mutex_);
  while (!queue_.empty()) {
    Subtask subtask = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    SubtaskCaller caller(*this);
    log_error(std::exchange(subtask.run, {})(caller));
    lock.lock();
    unfinished_keys_.erase(subtask.key);
  }
}

}  // namespace canopy::fuse
