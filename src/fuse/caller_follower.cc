#include "fuse/caller_follower.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <future>

#include "io/system_clock.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kWatchdogIntervalNs = kMillisecond;
constexpr timespec kRequestTimeout{.tv_nsec = 300 * kMicrosecond};
constexpr Nanoseconds kMinBackoffNs = 125 * kMicrosecond;
constexpr Nanoseconds kMaxBackoffNs = 32 * kMillisecond;
// A follower then yields its slot to the backlog.
constexpr size_t kMaxTurnRequestCount = 64;
constexpr size_t kMinCongestedBacklogSize = 4;

// The steps of a path. They are small, and need no order.
constexpr auto kDeferrableOpcodes =
    std::to_array<uint32_t>({FUSE_GETATTR, FUSE_LOOKUP, FUSE_GETXATTR});
// Their handlers rarely wait, except for the cluster.
constexpr auto kShortOpcodes =
    std::to_array<uint32_t>({FUSE_GETATTR, FUSE_LOOKUP, FUSE_GETXATTR, FUSE_READLINK, FUSE_OPEN,
                             FUSE_READ, FUSE_WRITE, FUSE_FLUSH, FUSE_OPENDIR, FUSE_READDIR});
// No thread waits for these.
constexpr auto kAsynchronousOpcodes =
    std::to_array<uint32_t>({FUSE_RELEASE, FUSE_RELEASEDIR, FUSE_FORGET, FUSE_BATCH_FORGET});

struct WorkerState {
  CallerFollower* follower = nullptr;
  pid_t requester = 0;                   // That waits for the reply to the current request, or 0.
  CallerFollower::Slot* slot = nullptr;  // While the worker is a follower.
  pid_t caller = 0;                      // The last one that it has followed.
  int caller_core = -1;                  // -1 if unknown.
  bool is_pinned = false;
  std::string deferred_request;  // The last one from the backlog.
  size_t request_count = 0;      // Since it has got the slot.
};
thread_local WorkerState worker;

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

Nanoseconds get_time_ns() { return read_system_clock(CLOCK_MONOTONIC); }

bool set_policy(pid_t thread, int policy) {
  const sched_param parameters{};
  return sched_setscheduler(thread, policy, &parameters) == 0;
}

bool is_core_allowed(int core) {
  return core >= 0 && core < CPU_SETSIZE && CPU_ISSET(core, &worker.slot->normal_affinity);
}

void pin_to_caller_core() {
  const int core = worker.caller_core;
  if ((worker.is_pinned && core == sched_getcpu()) || !is_core_allowed(core)) return;
  cpu_set_t cores{};
  CPU_SET(core, &cores);
  worker.is_pinned |= sched_setaffinity(0, sizeof cores, &cores) == 0;
}

bool has_opcode(const fuse_in_header& request, const auto& opcodes) {
  return std::ranges::count(opcodes, request.opcode) > 0;
}

const fuse_in_header* keep_request(std::optional<std::string> bytes) {
  if (!bytes) return nullptr;
  worker.deferred_request = std::move(*bytes);
  return reinterpret_cast<const fuse_in_header*>(worker.deferred_request.data());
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

CallerFollower::CallerFollower(int device, InputWaiter& waiter, size_t slot_count,
                               std::function<bool()> has_idle_cores)
    : device_(device),
      waiter_(waiter),
      has_idle_cores_(std::move(has_idle_cores)),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      slots_(slot_count),
      watchdog_([this] { run_watchdog(); }) {}

CallerFollower::~CallerFollower() {
  std::unique_lock lock(slot_mutex_);
  is_closing_ = true;
  set_timer(kWatchdogIntervalNs);
  lock.unlock();
  watchdog_.join();
}

const fuse_in_header* CallerFollower::receive_request(RequestReader read_request) {
  if (worker.slot != nullptr) {
    if (const fuse_in_header* request = receive_from_caller(read_request)) return request;
    stop();
  }
  const fuse_in_header* request = receive_from_anyone(read_request);
  wake_worker_for_backlog();
  return request;
}

const fuse_in_header* CallerFollower::receive_from_caller(RequestReader read_request) {
  if (worker.slot->is_cancelled) return nullptr;
  const auto is_own = [](pid_t caller) { return caller == worker.caller; };
  if (++worker.request_count % kMaxTurnRequestCount == 0) {
    const std::lock_guard lock(backlog_mutex_);
    if (backlog_.has_request(std::not_fn(is_own))) return nullptr;
  }
  const auto try_receive = [&] {
    while (const fuse_in_header* request = read_request()) {
      if (is_own(static_cast<pid_t>(request->pid)) || !try_defer_request(*request)) return request;
      wake_worker_for_backlog();
    }
    const std::lock_guard lock(backlog_mutex_);
    return keep_request(backlog_.take_request(is_own));
  };
  if (const fuse_in_header* request = try_receive()) return request;
  // The caller has not preempted this thread if it is on another core, or in another cgroup.
  const ThreadState state = read_thread_state(worker.caller);
  worker.caller_core = state.core;
  if (const fuse_in_header* request = try_receive(); request != nullptr || !state.is_runnable)
    return request;
  pin_to_caller_core();
  pollfd input{device_, POLLIN};
  ppoll(&input, 1, &kRequestTimeout, nullptr);
  return try_receive();
}

const fuse_in_header* CallerFollower::receive_from_anyone(RequestReader read_request) {
  const auto take_from_backlog = [&] {
    const std::lock_guard lock(backlog_mutex_);
    is_wakeup_pending_ = false;
    return keep_request(
        backlog_.take_request([&](pid_t caller) { return may_any_worker_serve(caller); }));
  };
  // The backlog comes first, because the device of a busy mount is never empty.
  if (const fuse_in_header* request = take_from_backlog()) return request;
  while (const fuse_in_header* request = read_request()) {
    if (!try_defer_request(*request)) return request;
  }
  return take_from_backlog();
}

bool CallerFollower::try_defer_request(const fuse_in_header& request) {
  const Nanoseconds now_ns = get_time_ns();
  if (!has_opcode(request, kDeferrableOpcodes) || !pattern_.has_competing_users(now_ns))
    return false;
  const std::lock_guard lock(backlog_mutex_);
  if (backlog_.get_size() == 0 && count_followers() == 0) return false;
  backlog_.add_request(request.uid, static_cast<pid_t>(request.pid),
                       {reinterpret_cast<const char*>(&request), request.len});
  if (backlog_.get_size() >= kMinCongestedBacklogSize) pattern_.record_congestion(now_ns);
  return true;
}

bool CallerFollower::may_any_worker_serve(pid_t caller) const {
  return count_followers() < slots_.size() &&
         (caller == 0 || std::ranges::count(slots_, caller, &Slot::claimed_caller) == 0);
}

size_t CallerFollower::count_followers() const {
  return slots_.size() - std::ranges::count(slots_, 0, &Slot::claimed_caller);
}

void CallerFollower::wake_worker_for_backlog(std::unique_lock<std::mutex> lock) {
  if (is_wakeup_pending_ || count_followers() == slots_.size() ||
      !backlog_.has_request([&](pid_t caller) { return may_any_worker_serve(caller); })) {
    return;
  }
  is_wakeup_pending_ = true;
  lock.unlock();
  waiter_.wake_thread();
}

void CallerFollower::begin_request(const fuse_in_header& request) {
  const bool is_asynchronous = has_opcode(request, kAsynchronousOpcodes);
  worker.follower = this;
  worker.requester = is_asynchronous ? 0 : static_cast<pid_t>(request.pid);
  if (worker.requester != 0) pattern_.record_request(worker.requester, request.uid, get_time_ns());
  if (worker.slot == nullptr) return;
  worker.slot->has_progress = true;
  worker.slot->owes_reply = !is_asynchronous;
  if (!is_asynchronous && worker.requester != worker.caller) {
    stop_following();
    start_backoff();
  } else if (worker.slot->is_cancelled ||
             (!is_asynchronous && !has_opcode(request, kShortOpcodes))) {
    stop_following();
  }
}

bool CallerFollower::is_enabled() const {
  const Nanoseconds now_ns = get_time_ns();
  return now_ns >= backoff_end_ns_ &&
         (pattern_.has_single_caller() || pattern_.has_competing_users(now_ns));
}

void CallerFollower::start(pid_t caller) {
  if (!is_enabled() || !has_idle_cores_() || !try_acquire_slot()) return;
  set_claimed_caller(*worker.slot, caller);
  worker.request_count = 0;
  if (std::exchange(worker.caller, caller) != caller || worker.caller_core != sched_getcpu())
    worker.caller_core = read_thread_state(caller).core;
  if (!is_core_allowed(worker.caller_core)) {
    stop_following();
    start_backoff();
    return;
  }
  if (worker.caller_core != sched_getcpu()) pin_to_caller_core();
  if (!worker.slot->is_cancelled) set_policy(0, SCHED_IDLE);
}

bool CallerFollower::try_acquire_slot() {
  const std::lock_guard lock(slot_mutex_);
  const auto slot = std::ranges::find_if(slots_, [](const Slot& used) { return used.thread == 0; });
  if (slot == slots_.end() ||
      sched_getaffinity(0, sizeof slot->normal_affinity, &slot->normal_affinity) != 0) {
    return false;
  }
  slot->thread = gettid();
  slot->has_progress = slot->owes_reply = true;
  slot->is_cancelled = false;
  worker.slot = &*slot;
  waiter_.suspend_wakeups();
  if (used_slot_count_++ == 0) set_timer(kWatchdogIntervalNs);
  return true;
}

void CallerFollower::stop() {
  Slot& slot = *std::exchange(worker.slot, nullptr);
  set_policy(0, normal_policy_);
  if (std::exchange(worker.is_pinned, false))
    sched_setaffinity(0, sizeof slot.normal_affinity, &slot.normal_affinity);
  set_claimed_caller(slot, 0);
  if (!slot.is_cancelled) backoff_ns_ = backoff_ns_ * 3 / 4;
  const std::lock_guard lock(slot_mutex_);
  if (!slot.is_cancelled) waiter_.resume_wakeups();
  if (--used_slot_count_ == 0) set_timer(0);
  slot.thread = 0;
}

void CallerFollower::set_claimed_caller(Slot& slot, pid_t caller) {
  const std::lock_guard lock(backlog_mutex_);
  slot.claimed_caller = slot.is_cancelled ? 0 : caller;
}

void CallerFollower::start_backoff() {
  backoff_ns_ = std::clamp(2 * backoff_ns_, kMinBackoffNs, kMaxBackoffNs);
  backoff_end_ns_ = get_time_ns() + backoff_ns_;
}

void CallerFollower::set_timer(Nanoseconds interval_ns) const {
  const itimerspec period{{.tv_nsec = interval_ns}, {.tv_nsec = interval_ns}};
  check_system_call(timerfd_settime(timer_.get(), 0, &period, nullptr), "timerfd_settime");
}

void CallerFollower::run_watchdog() {
  while (true) {
    uint64_t expiry_count = 0;
    std::ignore = read(timer_.get(), &expiry_count, sizeof expiry_count);
    const std::lock_guard lock(slot_mutex_);
    if (is_closing_) return;
    for (Slot& slot : slots_) {
      if (slot.thread != 0 && !slot.has_progress.exchange(false)) cancel_follower(slot);
    }
    release_cancelled_callers();
  }
}

// Must not wait for a follower that holds `backlog_mutex_`, which may need the next check.
void CallerFollower::release_cancelled_callers() {
  std::unique_lock lock(backlog_mutex_, std::try_to_lock);
  if (!lock.owns_lock()) return;
  for (Slot& slot : slots_) {
    if (slot.is_cancelled) slot.claimed_caller = 0;
  }
  wake_worker_for_backlog(std::move(lock));
}

void CallerFollower::cancel_follower(Slot& slot) {
  // Repeated until the follower stops, because it may still be about to change either.
  set_policy(slot.thread, normal_policy_);
  sched_setaffinity(slot.thread, sizeof slot.normal_affinity, &slot.normal_affinity);
  if (slot.is_cancelled.exchange(true)) return;
  pollfd input{device_, POLLIN};
  if (slot.owes_reply || poll(&input, 1, 0) > 0) {
    // A request has waited, which costs more than an interruption.
    backoff_ns_ = std::max<Nanoseconds>(backoff_ns_, 2 * kWatchdogIntervalNs);
    start_backoff();
  }
  waiter_.resume_wakeups();
}

void follow_caller() {
  const pid_t requester = std::exchange(worker.requester, 0);
  if (worker.slot == nullptr && requester != 0) worker.follower->start(requester);
  if (worker.slot != nullptr) worker.slot->owes_reply = false;
}

void stop_following() {
  if (worker.slot == nullptr) return;
  worker.follower->stop();
  worker.follower->wake_worker_for_backlog();
}

}  // namespace canopy::fuse
