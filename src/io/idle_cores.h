// Lets threads spend CPU time on latency only while no other thread needs that time.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <filesystem>

#include "base/ids.h"

namespace canopy {

// Returns the number of runnable threads of the host, including the calling one, or 0 if `path` is
// not in the format of /proc/loadavg.
uint32_t read_runnable_count(const std::filesystem::path& path);

// Compares the runnable threads of the whole host with the cores that the process's affinity and
// cgroup allow. Thread-safe, and keeps no descriptor open.
class IdleCoreMonitor {
 public:
  // Reads /proc and /sys below `root`.
  explicit IdleCoreMonitor(std::filesystem::path root = "/") : root_(std::move(root)) {}

  // Whether at most half of the cores are in use, so that a further thread shares no physical core.
  // False if that is unknown. The result is at most 0.5 ms old if it is true, and 5 ms otherwise.
  bool has_idle_cores(Nanoseconds now_ns);
  // Whether at most nine tenths of them are in use, so that a woken thread finds a core. False if
  // that is unknown. The result is at most 5 ms old.
  bool has_spare_cores(Nanoseconds now_ns);
  // Calls `is_done` until it returns true, CLOCK_MONOTONIC reaches `deadline_ns`, or no cores are
  // idle. Returns whether it has returned true.
  bool poll_until(absl::FunctionRef<bool()> is_done, Nanoseconds deadline_ns);

 private:
  // Whether the runnable threads are at most `percent` of the cores.
  bool is_load_within(uint32_t percent);

  const std::filesystem::path root_;
  std::atomic<uint32_t> core_count_ = 0;  // 0 until the first measurement.
  std::atomic<Nanoseconds> expiry_ns_ = 0;
  std::atomic<bool> has_idle_cores_ = false;
  std::atomic<Nanoseconds> spare_expiry_ns_ = 0;
  std::atomic<bool> has_spare_cores_ = false;
};

}  // namespace canopy
