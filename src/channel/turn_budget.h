// Bounds the work of one turn, and the work that waits for its commit. See journal/bounded-work.md.
#pragma once

#include <cstdint>
#include <utility>

namespace canopy {

// Work is measured in the bytes of the requests that run and of the records that they read. Its
// time, its log entry and its output are each within a small multiple of that.
struct WorkLimits {
  uint64_t turn_bytes = 1 << 20;
  // Of the turns that have not committed. A new request waits for about twice this much.
  uint64_t uncommitted_bytes = 4 << 20;
};

// A step may start while the budget lasts, so a limit is exceeded by at most one step.
class TurnBudget {
 public:
  TurnBudget() = default;
  explicit TurnBudget(const WorkLimits& limits) : limits_(limits) {}

  uint64_t get_turn_limit() const { return limits_.turn_bytes; }
  bool is_spent() const {
    return turn_bytes_ >= limits_.turn_bytes ||
           turn_bytes_ + uncommitted_bytes_ >= limits_.uncommitted_bytes;
  }
  void add_work(uint64_t byte_count) { turn_bytes_ += byte_count; }

  void finish_turn() { finished_turn_bytes_ = std::exchange(turn_bytes_, 0); }
  uint64_t get_finished_turn_bytes() const { return finished_turn_bytes_; }
  // Call between turns, with the sum over the finished turns that have not committed.
  void set_uncommitted_bytes(uint64_t byte_count) { uncommitted_bytes_ = byte_count; }

 private:
  WorkLimits limits_;
  uint64_t turn_bytes_ = 0;
  uint64_t finished_turn_bytes_ = 0;
  uint64_t uncommitted_bytes_ = 0;
};

}  // namespace canopy
