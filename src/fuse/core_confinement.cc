#include "fuse/core_confinement.h"

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <filesystem>
#include <set>
#include <utility>

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kWindowNs = 30 * kMillisecond;
// Longer, so that a short queue of calls does not count as the mount's load.
constexpr Nanoseconds kConfinedWindowNs = 200 * kMillisecond;
constexpr Nanoseconds kMaxHandoverIntervalNs = 4 * kMillisecond;
// Percentages of one core. The same calls take less CPU time there.
constexpr Nanoseconds kMaxStartCpuPercent = 120;
constexpr Nanoseconds kMaxConfinedCpuPercent = 85;
constexpr Nanoseconds kMinBackoffNs = 100 * kMillisecond;
constexpr Nanoseconds kMaxBackoffNs = 30 * kSecond;

std::atomic<bool> confinement_flag = false;

void keep_one_core(cpu_set_t& cores, uint32_t seed) {
  int remaining_count = static_cast<int>(seed % CPU_COUNT(&cores));
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &cores) && remaining_count-- != 0) CPU_CLR(core, &cores);
  }
}

}  // namespace

bool ConfinementPolicy::add_sample(const LoadSample& sample) {
  ++sample_count_;
  handover_count_ += sample.handover_count;
  busy_count_ += sample.is_host_busy;
  stall_count_ += sample.has_stalled;
  if (sample.end_ns - start_.end_ns >= (is_confined_ ? kConfinedWindowNs : kWindowNs))
    end_window(sample);
  return is_confined_;
}

void ConfinementPolicy::end_window(const LoadSample& last) {
  const Nanoseconds duration_ns = last.end_ns - start_.end_ns;
  const Nanoseconds cpu_percent = 100 * (last.cpu_ns - start_.cpu_ns) / duration_ns;
  const bool is_concurrent =
      static_cast<Nanoseconds>(handover_count_) * kMaxHandoverIntervalNs >= duration_ns;
  if (!is_confined_) {
    is_confined_ = is_concurrent && 2 * busy_count_ >= sample_count_ &&
                   cpu_percent <= kMaxStartCpuPercent && last.end_ns >= backoff_end_ns_;
  } else if (cpu_percent > kMaxConfinedCpuPercent || 4 * stall_count_ > sample_count_) {
    is_confined_ = false;
    backoff_ns_ = std::clamp(2 * backoff_ns_, kMinBackoffNs, kMaxBackoffNs);
    backoff_end_ns_ = last.end_ns + backoff_ns_;
  } else {
    is_confined_ = is_concurrent && busy_count_ > 0;
    backoff_ns_ /= 2;
  }
  start_ = last;
  handover_count_ = sample_count_ = busy_count_ = stall_count_ = 0;
}

bool is_process_confined() { return confinement_flag; }

void set_thread_affinities(bool is_confined, uint32_t seed) {
  confinement_flag = is_confined;
  cpu_set_t cores{};
  if (sched_getaffinity(getpid(), sizeof cores, &cores) != 0) return;
  if (is_confined) keep_one_core(cores, seed);
  std::set<pid_t> threads{getpid(), gettid()};
  // A thread may start another one before its own change.
  for (size_t previous_count = 0; std::exchange(previous_count, threads.size()) < threads.size();) {
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
         entry.increment(error)) {
      const auto thread =
          static_cast<pid_t>(std::strtol(entry->path().filename().c_str(), nullptr, 10));
      if (threads.insert(thread).second) sched_setaffinity(thread, sizeof cores, &cores);
    }
  }
}

}  // namespace canopy::fuse
