#include "fuse/input_waiter.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <utility>

namespace canopy::fuse {

InputWaiter::InputWaiter(int descriptor)
    : descriptor_(descriptor),
      epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      timer_(check_system_call(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC), "timerfd_create")) {
  enable_wakeups();
  set_events(EPOLL_CTL_ADD, timer_.get(), EPOLLIN);
}

bool InputWaiter::wait_for_input(int timeout_ms) const {
  epoll_event event{};
  const int result = epoll_wait(epoll_.get(), &event, 1, timeout_ms);
  if (errno != EINTR) check_system_call(result, "epoll_wait");
  return result != 0;
}

void InputWaiter::enable_wakeups() {
  const std::lock_guard lock(mutex_);
  set_events(std::exchange(is_registered_, true) ? EPOLL_CTL_MOD : EPOLL_CTL_ADD, descriptor_,
             EPOLLIN | EPOLLONESHOT);
}

// An empty event mask would not suffice: /dev/fuse wakes its pollers without naming an event.
void InputWaiter::disable_wakeups() {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_registered_, false)) set_events(EPOLL_CTL_DEL, descriptor_, 0);
}

void InputWaiter::set_deadline(Nanoseconds deadline_ns) const {
  const Nanoseconds expiry_ns = std::max<Nanoseconds>(deadline_ns, 1);  // 0 would disarm the timer.
  const itimerspec expiry{.it_value = {expiry_ns / kSecond, expiry_ns % kSecond}};
  check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &expiry, nullptr),
                    "timerfd_settime");
}

void InputWaiter::set_events(int operation, int descriptor, uint32_t events) const {
  epoll_event event{.events = events};
  check_system_call(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
}

}  // namespace canopy::fuse
