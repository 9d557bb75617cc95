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

// A library call must not become a cancellation point.
class DisabledCancellation {
 public:
  DisabledCancellation() { pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &state_); }
  ~DisabledCancellation() { pthread_setcancelstate(state_, &state_); }

 private:
  int state_ = 0;
};

}  // namespace

uint32_t read_runnable_count(const std::filesystem::path& path) {
  const DisabledCancellation disabled_cancellation;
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

bool IdleCoreMonitor::is_load_within(uint32_t percent) {
  if (core_count_ == 0) {
    const DisabledCancellation disabled_cancellation;
    core_count_ = read_available_core_count(root_);
  }
  const uint32_t runnable_count = read_runnable_count(root_ / "proc/loadavg");
  return runnable_count > 0 && runnable_count <= core_count_ * percent / 100;
}

bool IdleCoreMonitor::has_idle_cores(Nanoseconds now_ns) {
  if (now_ns >= expiry_ns_) {
    has_idle_cores_ = is_load_within(50);
    expiry_ns_ = now_ns + (has_idle_cores_ ? kIdleLifetimeNs : kBusyLifetimeNs);
  }
  return has_idle_cores_;
}

bool IdleCoreMonitor::has_spare_cores(Nanoseconds now_ns) {
  if (now_ns >= spare_expiry_ns_) {
    has_spare_cores_ = is_load_within(90);
    spare_expiry_ns_ = now_ns + kBusyLifetimeNs;
  }
  return has_spare_cores_;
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
