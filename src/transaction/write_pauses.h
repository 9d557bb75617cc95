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
    pauses_[placement].deadline_ns = context_.clock.get_monotonic_ns() + get_timeout_ns();
  }

  void expire_pauses(Nanoseconds now_ns) {
    for (auto next = pauses_.begin(); next != pauses_.end();) {
      if (const auto pause = next++; pause->second.deadline_ns <= now_ns) end_pause(pause);
    }
  }

  Nanoseconds find_next_deadline_ns() const {
    Nanoseconds deadline_ns = kNoDeadline;
    for (const auto& [placement, pause] : pauses_)
      deadline_ns = std::min(deadline_ns, pause.deadline_ns);
    return deadline_ns;
  }

  bool has_pauses() const { return !pauses_.empty(); }

  // Returns null unless a write to `record_key` must wait. All pauses of one write end within one
  // timeout of its `start_time_ns`, which is a hybrid time.
  RemoteWait* pause_write(std::string_view record_key, Nanoseconds start_time_ns) {
    const auto entry = pauses_.find(get_placement(record_key));
    if (entry == pauses_.end()) return nullptr;
    const Nanoseconds age_ns =
        std::max<Nanoseconds>(context_.clock.get_wall_ns() - start_time_ns, 0);
    if (age_ns >= get_timeout_ns()) return nullptr;
    Pause& pause = entry->second;
    const Nanoseconds start_ns = context_.clock.get_monotonic_ns() - age_ns;
    pause.first_write_ns = std::min(pause.first_write_ns, start_ns);
    pause.deadline_ns = std::min(pause.deadline_ns, start_ns + get_timeout_ns());
    return &pause.wait;
  }

  // The monotonic start of the oldest write that is paused, or whose pause has just ended so that
  // its reply may be pending. kNoDeadline if there is none.
  Nanoseconds find_first_write_ns(Nanoseconds now_ns) const {
    Nanoseconds start_ns = now_ns < resumed_expiry_ns_ ? first_resumed_write_ns_ : kNoDeadline;
    for (const auto& [placement, pause] : pauses_)
      start_ns = std::min(start_ns, pause.first_write_ns);
    return start_ns;
  }

 private:
  // Covers two round trips through overloaded servers, and stays within the bound on write latency.
  static constexpr int kTimeoutIntervalCount = 6;

  struct Pause {
    Nanoseconds deadline_ns = 0;
    Nanoseconds first_write_ns = kNoDeadline;
    RemoteWait wait;
  };

  using Pauses = std::map<std::string, Pause, std::less<>>;  // By placement.

  Nanoseconds get_timeout_ns() const {
    return kTimeoutIntervalCount * context_.retransmit_interval_ns;
  }

  void end_pause(Pauses::iterator pause) {
    const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
    if (now_ns >= resumed_expiry_ns_ || pause->second.first_write_ns < first_resumed_write_ns_) {
      first_resumed_write_ns_ = pause->second.first_write_ns;
      resumed_expiry_ns_ = now_ns + context_.retransmit_interval_ns;
    }
    scheduler_.notify_reply(pause->second.wait);
    pauses_.erase(pause);
  }

  const ShardContext& context_;
  Scheduler& scheduler_;
  Pauses pauses_;
  Nanoseconds first_resumed_write_ns_ = kNoDeadline;
  Nanoseconds resumed_expiry_ns_ = 0;
};

}  // namespace canopy
