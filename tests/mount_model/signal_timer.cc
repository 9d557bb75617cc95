#include "mount_model/signal_timer.h"

#include <unistd.h>

#include <array>
#include <random>

#include "io/file_descriptor.h"

namespace canopy::mount_model {
namespace {

// Omits SIGINT and SIGTERM, which must end the test.
constexpr std::array kSignals{SIGHUP, SIGQUIT, SIGALRM, SIGUSR1};
constexpr int64_t kMinIntervalNs = 50'000'000;
constexpr int64_t kMaxIntervalNs = 500'000'000;

}  // namespace

SignalTimer::SignalTimer(uint64_t seed) {
  std::mt19937_64 random(seed);
  sigevent event{};
  event.sigev_notify = SIGEV_THREAD_ID;
  event.sigev_signo = kSignals[random() % kSignals.size()];
  event._sigev_un._tid = gettid();
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  action.sa_flags = SA_RESTART;
  check_system_call(sigaction(event.sigev_signo, &action, nullptr), "sigaction");
  check_system_call(timer_create(CLOCK_MONOTONIC, &event, &timer_), "timer_create");
  const int64_t interval_ns = std::uniform_int_distribution(kMinIntervalNs, kMaxIntervalNs)(random);
  const itimerspec schedule{.it_interval = {0, interval_ns}, .it_value = {0, interval_ns}};
  check_system_call(timer_settime(timer_, 0, &schedule, nullptr), "timer_settime");
}

SignalTimer::~SignalTimer() { timer_delete(timer_); }

sigset_t block_timer_signals() {
  sigset_t blocked{};
  for (const int signal : kSignals) sigaddset(&blocked, signal);
  sigset_t previous{};
  pthread_sigmask(SIG_BLOCK, &blocked, &previous);
  return previous;
}

}  // namespace canopy::mount_model
