#include "simulation/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace canopy::simulation {

void Scheduler::schedule_after(Nanoseconds delay_ns, std::function<void()> action) {
  CHECK_INVARIANT(delay_ns >= 0, "delay_ns={}", delay_ns);
  if (free_action_indexes_.empty()) {
    free_action_indexes_.push_back(actions_.size());
    actions_.emplace_back();
  }
  actions_[free_action_indexes_.back()] = std::move(action);
  heap_.push_back({now_ns_ + delay_ns, scheduled_count_++, free_action_indexes_.back()});
  free_action_indexes_.pop_back();
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

bool Scheduler::run_next_event(Nanoseconds limit_ns) {
  if (heap_.empty() || heap_.front().time_ns > limit_ns) {
    now_ns_ = std::max(now_ns_, limit_ns);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = heap_.back();
  heap_.pop_back();
  now_ns_ = event.time_ns;
  ++executed_count_;
  free_action_indexes_.push_back(event.action_index);
  std::exchange(actions_[event.action_index], nullptr)();
  return true;
}

}  // namespace canopy::simulation
