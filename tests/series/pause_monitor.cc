#include "series/pause_monitor.h"

#include <fmt/core.h>
#include <sched.h>

#include <thread>
#include <vector>

#include "io/file_descriptor.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

constexpr Nanoseconds kSleepNs = 4 * kMillisecond;
constexpr Nanoseconds kMinPauseNs = 3 * kMillisecond;

[[noreturn]] void monitor_cpu(int cpu) {
  cpu_set_t cpus{};
  CPU_SET(cpu, &cpus);
  check_system_call(sched_setaffinity(0, sizeof cpus, &cpus), "sched_setaffinity");
  const SystemClock clock;
  for (Nanoseconds now_ns = clock.get_monotonic_ns();;) {
    const Nanoseconds due_ns = now_ns + kSleepNs;
    std::this_thread::sleep_for(std::chrono::nanoseconds(kSleepNs));
    now_ns = clock.get_monotonic_ns();
    if (now_ns - due_ns < kMinPauseNs) continue;
    const Nanoseconds end_ns = clock.get_wall_ns();
    fmt::print("{} {} {}\n", cpu, (end_ns - (now_ns - due_ns)) / kMicrosecond,
               end_ns / kMicrosecond);
    std::fflush(stdout);
    now_ns = clock.get_monotonic_ns();  // A slow write is no pause.
  }
}

}  // namespace

void monitor_pauses() {
  const sched_param parameters{.sched_priority = 1};
  check_system_call(sched_setscheduler(0, SCHED_FIFO, &parameters), "sched_setscheduler");
  cpu_set_t cpus{};
  check_system_call(sched_getaffinity(0, sizeof cpus, &cpus), "sched_getaffinity");
  std::vector<std::jthread> threads;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpus)) threads.emplace_back(monitor_cpu, cpu);
  }
}

}  // namespace canopy
