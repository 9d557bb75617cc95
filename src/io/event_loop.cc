#include "io/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <thread>

#include "io/slow_step_log.h"

namespace canopy {
namespace {

constexpr size_t kInitialEventCapacity = 256;
constexpr Nanoseconds kMinSleepNs = 50 * kMicrosecond;  // The kernel's default timer slack.

}  // namespace

EventLoop::EventLoop(std::filesystem::path system_root)
    : cpu_pressure_(system_root),
      idle_cores_(std::move(system_root)),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      wakeup_(check_system_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      events_(kInitialEventCapacity) {
  // Each write triggers an edge, so the counter is never read.
  watch_descriptor(wakeup_.get(), EPOLLIN | EPOLLET, nullptr);
}

void EventLoop::run(Process& process) {
  Nanoseconds deadline_ns = 0;
  do {
    deadline_ns = run_turn(process, deadline_ns);
    if (deadline_ns > turn_start_ns_) delay_next_turn(choose_turn_interval_ns(process));
  } while (!is_stop_requested_.exchange(false));
}

Nanoseconds EventLoop::poll_once(Process& process) {
  const Nanoseconds deadline_ns = run_turn(process, 0);
  return arm_wakeup() ? deadline_ns : 0;
}

void EventLoop::stop() {
  is_stop_requested_ = true;
  post([] {});
}

void EventLoop::post(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  posted_tasks_.push_back(std::move(task));
  has_posted_tasks_.store(true, std::memory_order_relaxed);
  const bool needs_wakeup = std::exchange(needs_wakeup_, false);
  lock.unlock();
  if (needs_wakeup) check_system_call(eventfd_write(wakeup_.get(), 1), "eventfd_write");
}

void EventLoop::watch_descriptor(int descriptor, uint32_t events, void* tag) {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
}

void EventLoop::unwatch_descriptor(int descriptor) {
  epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr);
}

Nanoseconds EventLoop::run_turn(Process& process, Nanoseconds deadline_ns) {
  const auto events = wait_for_events(deadline_ns, process.get_poll_deadline_ns());
  const SlowStepLog log("turn");
  turn_start_ns_ = clock_.get_monotonic_ns();
  run_posted_tasks();
  if (source_ == nullptr) return process.finish_turn();
  source_->deliver_input(events, process);
  const Nanoseconds next_deadline_ns = process.finish_turn();
  return std::min(next_deadline_ns, source_->flush_output());
}

Nanoseconds EventLoop::choose_turn_interval_ns(const Process& process) {
  const Nanoseconds min_interval_ns = process.has_concurrent_load() ? coalescing_interval_ns_ : 0;
  const Nanoseconds range_ns = process.get_max_turn_interval_ns() - min_interval_ns;
  if (range_ns <= 0) return min_interval_ns;
  const double pressure = cpu_pressure_.measure_pressure(turn_start_ns_);
  return min_interval_ns + static_cast<Nanoseconds>(pressure * static_cast<double>(range_ns));
}

// Sleeps outside epoll, so that senders do not pay for a wake-up.
void EventLoop::delay_next_turn(Nanoseconds interval_ns) {
  if (interval_ns <= kMinSleepNs) return;
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  const Nanoseconds delay_ns = turn_start_ns_ + interval_ns - start_ns - kMinSleepNs;
  if (delay_ns <= 0) return;
  std::this_thread::sleep_for(std::chrono::nanoseconds(delay_ns));
  clock_.add_idle_time(clock_.get_monotonic_ns() - start_ns);
}

// Makes the next `post` trigger an event. Returns false if a task is already pending.
bool EventLoop::arm_wakeup() {
  const std::lock_guard lock(mutex_);
  needs_wakeup_ = posted_tasks_.empty();
  return needs_wakeup_;
}

std::span<const epoll_event> EventLoop::wait_for_events(Nanoseconds deadline_ns,
                                                        Nanoseconds poll_deadline_ns) {
  const Nanoseconds start_ns = clock_.get_monotonic_ns();
  size_t event_count = 0;
  const auto has_input = [&] {
    event_count = collect_events(0);
    return event_count > 0 || has_posted_tasks_.load(std::memory_order_relaxed);
  };
  poll_deadline_ns = std::min(poll_deadline_ns, deadline_ns);
  const bool may_poll = poll_deadline_ns > start_ns;
  bool has_waited = may_poll;
  if (!may_poll || !idle_cores_.poll_until(has_input, poll_deadline_ns)) {
    const Nanoseconds now_ns = may_poll ? clock_.get_monotonic_ns() : start_ns;
    const Nanoseconds timeout_ns = deadline_ns > now_ns && arm_wakeup() ? deadline_ns - now_ns : 0;
    event_count = collect_events(timeout_ns);
    has_waited |= timeout_ns > 0;
  }
  if (has_waited) clock_.add_idle_time(clock_.get_monotonic_ns() - start_ns);
  const auto is_wakeup = [](const epoll_event& event) { return event.data.ptr == nullptr; };
  return {events_.data(), std::remove_if(events_.data(), events_.data() + event_count, is_wakeup)};
}

// Collects every pending event, so that a server's event never queues behind those of clients.
size_t EventLoop::collect_events(Nanoseconds timeout_ns) {
  timespec timeout{.tv_sec = timeout_ns / kSecond, .tv_nsec = timeout_ns % kSecond};
  size_t event_count = 0;
  while (true) {
    const int result =
        epoll_pwait2(epoll_.get(), &events_[event_count],
                     static_cast<int>(events_.size() - event_count), &timeout, nullptr);
    if (result < 0 && errno == EINTR) return event_count;
    event_count += check_system_call(result, "epoll_pwait2 (requires Linux 5.11)");
    if (event_count < events_.size()) return event_count;
    events_.resize(2 * events_.size());
    timeout = {};
  }
}

void EventLoop::run_posted_tasks() {
  running_tasks_.clear();
  {
    const std::lock_guard lock(mutex_);
    needs_wakeup_ = false;
    has_posted_tasks_.store(false, std::memory_order_relaxed);
    running_tasks_.swap(posted_tasks_);
  }
  for (auto& task : running_tasks_) std::exchange(task, nullptr)();
}

}  // namespace canopy
