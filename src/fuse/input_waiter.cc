#include "fuse/input_waiter.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <utility>

namespace canopy::fuse {
namespace {

constexpr uint32_t kInputEvents = EPOLLIN | EPOLLONESHOT;

}  // namespace

InputWaiter::InputWaiter(int descriptor)
    : descriptor_(descriptor),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")),
      event_(check_system_call(eventfd(0, EFD_CLOEXEC), "eventfd")) {
  set_events(EPOLL_CTL_ADD, event_.get(), EPOLLIN | EPOLLET);  // Each write triggers an edge.
  set_events(EPOLL_CTL_ADD, descriptor_, kInputEvents);
  set_events(EPOLL_CTL_ADD, timer_.get(), EPOLLIN);
}

bool InputWaiter::wait_for_input(int timeout_ms) {
  epoll_event event{};
  const int result = epoll_wait(epoll_.get(), &event, 1, timeout_ms);
  if (errno != EINTR) check_system_call(result, "epoll_wait");
  if (result > 0 && event.data.fd == descriptor_) is_armed_ = false;
  return result != 0;
}

void InputWaiter::rearm_wakeups() {
  const std::lock_guard lock(mutex_);
  if (!is_suspended_) arm_wakeups();
}

// An empty event mask would not suffice: /dev/fuse wakes its pollers without naming an event.
void InputWaiter::suspend_wakeups() {
  const std::lock_guard lock(mutex_);
  is_suspended_ = true;
  if (is_armed_ && std::exchange(is_registered_, false)) set_events(EPOLL_CTL_DEL, descriptor_, 0);
}

void InputWaiter::resume_wakeups() {
  const std::lock_guard lock(mutex_);
  is_suspended_ = false;
  arm_wakeups();
}

void InputWaiter::arm_wakeups() {
  is_armed_ = true;
  set_events(std::exchange(is_registered_, true) ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor_,
             kInputEvents);
}

void InputWaiter::wake_thread() const {
  check_system_call(eventfd_write(event_.get(), 1), "eventfd_write");
}

void InputWaiter::set_deadline(Nanoseconds deadline_ns) const {
  const Nanoseconds expiry_ns = std::max<Nanoseconds>(deadline_ns, 1);  // 0 would disarm the timer.
  const itimerspec expiry{.it_value = {expiry_ns / kSecond, expiry_ns % kSecond}};
  check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &expiry, nullptr),
                    "timerfd_settime");
}

void InputWaiter::set_events(int operation, int descriptor, uint32_t events) const {
  epoll_event event{.events = events, .data = {.fd = descriptor}};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

}  // namespace canopy::fuse
