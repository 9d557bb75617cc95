#include "fuse/caller_follower.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>

#include <array>
#include <cstring>
#include <future>
#include <utility>

#include "base/ids.h"
#include "io/file_descriptor.h"

namespace canopy::fuse {
namespace {

constexpr timespec kRequestTimeout{.tv_nsec = 300 * kMicrosecond};

struct ThreadState {
  bool is_runnable = false;
  int core = -1;  // On which it has run last; -1 if unknown.
};

ThreadState read_thread_state(pid_t thread) {
  constexpr size_t kCoreIndex = 36;  // Of the fields after the name.
  // /proc/TID/stat would add up the times of all threads of the process.
  const FileDescriptor file(
      open(fmt::format("/proc/{0}/task/{0}/stat", thread).c_str(), O_RDONLY | O_CLOEXEC));
  std::array<char, 1280> text{};
  const char* field =
      read(file.get(), text.data(), text.size() - 1) > 0 ? std::strrchr(text.data(), ')') : nullptr;
  const bool is_runnable = field != nullptr && std::string_view(field).starts_with(") R");
  for (size_t index = 0; index <= kCoreIndex && field != nullptr; ++index)
    field = std::strchr(field + 1, ' ');
  return {is_runnable, field == nullptr ? -1 : static_cast<int>(std::strtol(field, nullptr, 10))};
}

bool set_policy(pid_t thread, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread, policy, &parameters) == 0;
}

}  // namespace

bool CallerFollower::is_permitted() {
  const auto try_policies = [] {
    const int policy = sched_getscheduler(0);
    return (policy == SCHED_OTHER || policy == SCHED_BATCH) && set_policy(0, SCHED_IDLE) &&
           set_policy(0, policy);
  };
  return std::async(std::launch::async, try_policies).get();
}

bool CallerFollower::try_start(pid_t caller) {
  std::unique_lock lock(mutex_);
  if (thread_ != 0 || sched_getaffinity(getpid(), sizeof normal_affinity_, &normal_affinity_) != 0)
    return false;
  if (std::exchange(caller_, caller) != caller || caller_core_ != sched_getcpu())
    caller_core_ = read_thread_state(caller).core;
  if (!is_core_allowed()) return false;
  thread_ = gettid();
  lock.unlock();
  if (caller_core_ != sched_getcpu()) pin_to_caller_core();
  set_policy(0, SCHED_IDLE);
  return true;
}

// The caller has not preempted this thread if it is on another core, or in another cgroup.
bool CallerFollower::wait_for_request(absl::FunctionRef<bool()> try_receive) {
  const ThreadState state = read_thread_state(caller_);
  caller_core_ = state.core;
  if (try_receive()) return true;
  if (!state.is_runnable) return false;
  pin_to_caller_core();
  pollfd input{device_, POLLIN};
  ppoll(&input, 1, &kRequestTimeout, nullptr);
  return try_receive();
}

void CallerFollower::stop() {
  set_policy(0, normal_policy_);
  if (std::exchange(is_pinned_, false))
    sched_setaffinity(0, sizeof normal_affinity_, &normal_affinity_);
  const std::lock_guard lock(mutex_);
  thread_ = 0;
}

void CallerFollower::cancel_follower() {
  const std::lock_guard lock(mutex_);
  if (thread_ == 0) return;
  set_policy(thread_, normal_policy_);
  sched_setaffinity(thread_, sizeof normal_affinity_, &normal_affinity_);
}

bool CallerFollower::is_core_allowed() const {
  return caller_core_ >= 0 && caller_core_ < CPU_SETSIZE &&
         CPU_ISSET(caller_core_, &normal_affinity_);
}

void CallerFollower::pin_to_caller_core() {
  if ((is_pinned_ && caller_core_ == sched_getcpu()) || !is_core_allowed()) return;
  cpu_set_t cores{};
  CPU_SET(caller_core_, &cores);
  is_pinned_ |= sched_setaffinity(0, sizeof cores, &cores) == 0;
}

}  // namespace canopy::fuse
