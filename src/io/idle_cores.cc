#include "io/idle_cores.h"

#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <unistd.h>

#include <array>
#include <charconv>

#include "io/resource_limits.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

constexpr Nanoseconds kIdleLifetimeNs = 500 * kMicrosecond;
constexpr Nanoseconds kBusyLifetimeNs = 5 * kMillisecond;

// Includes the calling thread. Returns 0 if `path` is not in the format of /proc/loadavg.
uint32_t read_runnable_count(const std::filesystem::path& path) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return 0;
  std::array<char, 128> buffer{};
  const ssize_t size = read(descriptor, buffer.data(), buffer.size());
  close(descriptor);
  std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  text = text.substr(0, text.find('/'));
  text.remove_prefix(text.rfind(' ') + 1);
  uint32_t count = 0;
  std::from_chars(text.data(), text.data() + text.size(), count);
  return count;
}

}  // namespace

bool IdleCoreMonitor::measure_load() {
  // A library call must not become a cancellation point.
  int cancel_state = 0;
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
  if (core_count_ == 0) core_count_ = read_available_core_count(root_);
  const uint32_t runnable_count = read_runnable_count(root_ / "proc/loadavg");
  pthread_setcancelstate(cancel_state, &cancel_state);
  return runnable_count > 0 && runnable_count <= core_count_ / 2;
}

bool IdleCoreMonitor::has_idle_cores(Nanoseconds now_ns) {
  if (now_ns >= expiry_ns_) {
    has_idle_cores_ = measure_load();
    expiry_ns_ = now_ns + (has_idle_cores_ ? kIdleLifetimeNs : kBusyLifetimeNs);
  }
  return has_idle_cores_;
}

bool IdleCoreMonitor::poll_until(absl::FunctionRef<bool()> is_done, Nanoseconds deadline_ns) {
  while (true) {
    const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC);
    if (now_ns >= deadline_ns || !has_idle_cores(now_ns)) return false;
    if (is_done()) return true;
    sched_yield();  // The scheduler may have queued a woken thread on this core.
  }
}

}  // namespace canopy
