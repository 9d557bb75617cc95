// A timer signals the thread itself, so the handler runs before the thread's next instruction.
#include "fuse/descriptor_expiry.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

#include "fuse/mapped_store.h"

namespace canopy::fuse {
namespace {

thread_local std::atomic<int> expiring_descriptor = -1;
// Replaces an expired descriptor, whose number must not become free for another file.
std::atomic<int> path_descriptor = -1;

void expire_descriptor(int /*signal*/) {
  const int saved_errno = errno;
  if (const int descriptor = expiring_descriptor.exchange(-1); descriptor >= 0) {
    syscall(SYS_dup3, path_descriptor.load(), descriptor, O_CLOEXEC);
    revoke_mapped_stores();
  }
  errno = saved_errno;
}

bool install_handler() {
  if (path_descriptor >= 0) return true;
  struct sigaction action {};
  action.sa_handler = expire_descriptor;
  action.sa_flags = SA_RESTART;
  if (sigaction(SIGRTMIN, &action, nullptr) < 0) return false;
  const int descriptor = open("/", O_PATH | O_CLOEXEC);
  if (descriptor < 0) return false;
  if (int absent = -1; !path_descriptor.compare_exchange_strong(absent, descriptor))
    close(descriptor);
  return true;
}

}  // namespace

DescriptorExpiry::~DescriptorExpiry() {
  expiring_descriptor = -1;
  if (timer_) timer_delete(*timer_);
}

bool DescriptorExpiry::start_timer(int descriptor, Nanoseconds timeout_ns) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGRTMIN);  // The mount may have inherited a mask that blocks it.
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = SIGRTMIN;
  event._sigev_un._tid = gettid();
  timer_t timer{};
  if (!install_handler() || pthread_sigmask(SIG_UNBLOCK, &signals, nullptr) != 0 ||
      timer_create(CLOCK_BOOTTIME, &event, &timer) < 0) {
    return false;
  }
  timer_ = timer;
  expiring_descriptor = descriptor;
  const itimerspec expiry{.it_value = {timeout_ns / kSecond, timeout_ns % kSecond}};
  return timer_settime(timer, 0, &expiry, nullptr) == 0;
}

bool DescriptorExpiry::has_expired() { return expiring_descriptor < 0; }

}  // namespace canopy::fuse
