#include "replication/state_applier.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Bounds the wait of a failover or a status request.
constexpr size_t kMaxPendingTaskCount = 8;

}  // namespace

StateApplier::~StateApplier() {
  for (const std::future<void>& task : tasks_) task.wait();
}

void StateApplier::apply_batch(std::string batch) {
  wait_for_tasks(has_load_task_ ? 0 : kMaxPendingTaskCount - 1);
  is_using_thread_ = start_task_ && (!tasks_.empty() || batch.size() >= min_task_bytes_);
  if (!is_using_thread_) return state_.apply_batch(batch);
  mark_trace_point("replication.start_apply_task");
  if (tasks_.empty()) publish_sizes();
  tasks_.push_back(start_task_([this, batch = std::move(batch)] {
    state_.apply_batch(batch);
    publish_sizes();
  }));
}

void StateApplier::start_read(std::function<void(const StateStore&)> read) {
  if (tasks_.empty()) publish_sizes();
  tasks_.push_back(start_task_([this, read = std::move(read)] { read(state_); }));
}

void StateApplier::load_state(std::function<StateStore()> load) {
  wait_for_tasks(0);
  is_using_thread_ = false;
  const auto task = [this, load = std::move(load)] {
    state_ = StateStore();
    state_ = load();
  };
  if (!start_load_task_) return task();
  entry_count_ = namespace_bytes_ = 0;
  tasks_.push_back(start_load_task_(task));
  has_load_task_ = true;
}

bool StateApplier::is_loading() {
  if (has_load_task_) wait_for_tasks(1);
  return has_load_task_;
}

void StateApplier::publish_sizes() {
  entry_count_ = state_.get_record_count(Table::kEntry);
  namespace_bytes_ = state_.get_namespace_bytes();
}

void StateApplier::wait_for_tasks(size_t max_pending_count) {
  while (!tasks_.empty() &&
         (tasks_.size() > max_pending_count ||
          tasks_.front().wait_for(std::chrono::seconds(0)) == std::future_status::ready)) {
    std::future<void> task = std::move(tasks_.front());
    tasks_.pop_front();
    has_load_task_ = false;
    task.get();
  }
}

}  // namespace canopy
