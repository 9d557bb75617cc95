// Simulated time.
#pragma once

#include <functional>
#include <vector>

#include "base/ids.h"

namespace canopy::simulation {

// Runs events in order of time, and those of equal time in the order in which they were scheduled.
class Scheduler {
 public:
  Nanoseconds get_now_ns() const { return now_ns_; }
  uint64_t get_executed_count() const { return executed_count_; }

  void schedule_after(Nanoseconds delay_ns, std::function<void()> action);
  // Runs the next event. If none is due by `limit_ns`, advances to `limit_ns` and returns false.
  bool run_next_event(Nanoseconds limit_ns);

 private:
  struct Event {
    Nanoseconds time_ns = 0;
    uint64_t sequence = 0;
    size_t action_index = 0;

    bool operator>(const Event& other) const {
      return time_ns != other.time_ns ? time_ns > other.time_ns : sequence > other.sequence;
    }
  };

  std::vector<Event> heap_;
  std::vector<std::function<void()>> actions_;  // Outside the heap, which moves its elements often.
  std::vector<size_t> free_action_indexes_;
  Nanoseconds now_ns_ = 0;
  uint64_t scheduled_count_ = 0;
  uint64_t executed_count_ = 0;
};

}  // namespace canopy::simulation
