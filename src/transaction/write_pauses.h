// Delays new writes to a directory for two round trips, so that a listing that spans shards can
// read the same entries twice. Only progress depends on a pause, so it is volatile and times out.
#pragma once

#include <map>
#include <string>

#include "runtime/trace_point.h"
#include "transaction/scheduler.h"

namespace canopy {

enum class PauseCommand : uint8_t { kNone = 0, kPause = 1, kResume = 2 };

class WritePauses {
 public:
  WritePauses(const ShardContext& context, Scheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  void apply_command(const std::string& placement, PauseCommand command) {
    const auto pause = pauses_.find(placement);
    if (command == PauseCommand::kResume && pause != pauses_.end()) end_pause(pause);
    if (command != PauseCommand::kPause || pause != pauses_.end()) return;
    mark_trace_point("probe.paused_writes");
    pauses_[placement].deadline_ns =
        context_.clock.get_monotonic_ns() + kTimeoutIntervalCount * context_.retransmit_interval_ns;
  }

  // Ends the pauses that have timed out. Returns the time of the next timeout.
  Nanoseconds expire_pauses(Nanoseconds now_ns) {
    Nanoseconds deadline_ns = kNoDeadline;
    for (auto next = pauses_.begin(); next != pauses_.end();) {
      const auto pause = next++;
      if (pause->second.deadline_ns <= now_ns) {
        end_pause(pause);
      } else {
        deadline_ns = std::min(deadline_ns, pause->second.deadline_ns);
      }
    }
    return deadline_ns;
  }

  // Returns null unless the directory of `record_key` is paused.
  RemoteWait* find_pause(std::string_view record_key) {
    if (pauses_.empty()) return nullptr;
    const auto pause = pauses_.find(get_placement(record_key));
    return pause == pauses_.end() ? nullptr : &pause->second.wait;
  }

 private:
  // Covers two round trips through overloaded servers, and stays within the bound on write latency.
  static constexpr int kTimeoutIntervalCount = 6;

  struct Pause {
    Nanoseconds deadline_ns = 0;
    RemoteWait wait;
  };

  using Pauses = std::map<std::string, Pause, std::less<>>;  // By placement.

  void end_pause(Pauses::iterator pause) {
    scheduler_.notify_reply(pause->second.wait);
    pauses_.erase(pause);
  }

  const ShardContext& context_;
  Scheduler& scheduler_;
  Pauses pauses_;
};

}  // namespace canopy
