#include "simulation/scheduler.h"

#include <algorithm>

#include "base/check.h"

namespace canopy::simulation {

void Scheduler::schedule_after(Nanoseconds delay_ns, std::function<void()> action) {
  CHECK_INVARIANT(delay_ns >= 0, "delay_ns={}", delay_ns);
  heap_.push_back({now_ns_ + delay_ns, scheduled_count_++, std::move(action)});
  std::push_heap(heap_.begin(), heap_.end(), std::greater<>());
}

bool Scheduler::run_next_event(Nanoseconds limit_ns) {
  if (heap_.empty() || heap_.front().time_ns > limit_ns) {
    now_ns_ = std::max(now_ns_, limit_ns);
    return false;
  }
  std::pop_heap(heap_.begin(), heap_.end(), std::greater<>());
  const Event event = std::move(heap_.back());
  heap_.pop_back();
  now_ns_ = event.time_ns;
  ++executed_count_;
  event.action();
  return true;
}

}  // namespace canopy::simulation
