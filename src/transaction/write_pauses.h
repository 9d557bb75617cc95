// Delays new writes to a directory for two round trips, so that a listing that spans shards can
// read the same entries twice. Only progress depends on a pause, so it is volatile and times out.
#pragma once

#include <map>
#include <string>

#include "runtime/trace_point.h"
#include "transaction/scheduler.h"

namespace canopy {

enum class PauseCommand : uint8_t { kNone, kPause, kResume };

class WritePauses {
 public:
  WritePauses(const ShardContext& context, Scheduler& scheduler)
      : context_(context), scheduler_(scheduler) {}

  void apply_command(const std::string& placement, PauseCommand command) {
    if (command == PauseCommand::kResume) end_pause(placement, kNoDeadline);
    if (command != PauseCommand::kPause || pauses_.contains(placement)) return;
    mark_trace_point("probe.paused_writes");
    const Nanoseconds deadline_ns =
        context_.clock.get_monotonic_ns() +
        kTimeoutIntervalCount * context_.settings.retransmit_interval_ns;
    pauses_[placement].deadline_ns = deadline_ns;
    scheduler_.wait_until(
        deadline_ns, {{}, [this, placement, deadline_ns] { end_pause(placement, deadline_ns); }});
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

  void end_pause(const std::string& placement, Nanoseconds max_deadline_ns) {
    const auto pause = pauses_.find(placement);
    if (pause == pauses_.end() || pause->second.deadline_ns > max_deadline_ns) return;
    scheduler_.notify_reply(pause->second.wait);
    pauses_.erase(pause);
  }

  const ShardContext& context_;
  Scheduler& scheduler_;
  std::map<std::string, Pause, std::less<>> pauses_;
};

}  // namespace canopy
