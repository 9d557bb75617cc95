#include "cli/termination_handler.h"

#include <semaphore.h>
#include <unistd.h>

#include <csignal>
#include <tuple>

namespace canopy {
namespace {

constexpr std::chrono::seconds kTerminationTimeout{1};

sem_t signal_semaphore;

void exit_for_signal(int signal) { _exit(128 + signal); }

}  // namespace

void permit_termination_of_init_process() {
  if (getpid() != 1) return;
  for (const int signal : {SIGTERM, SIGINT}) std::ignore = std::signal(signal, exit_for_signal);
}

TerminationHandler::TerminationHandler(std::function<void()> on_signal) {
  sem_init(&signal_semaphore, /*pshared=*/0, /*value=*/0);
  thread_ = std::jthread([on_signal = std::move(on_signal)](const std::stop_token& stop_token) {
    while (sem_wait(&signal_semaphore) != 0) continue;  // Only EINTR is possible.
    if (stop_token.stop_requested()) return;
    on_signal();
    std::this_thread::sleep_for(kTerminationTimeout);
    end_process();
  });
  std::ignore = std::signal(SIGTERM, [](int) { sem_post(&signal_semaphore); });
}

TerminationHandler::~TerminationHandler() {
  std::ignore = std::signal(SIGTERM, SIG_DFL);
  thread_.request_stop();
  sem_post(&signal_semaphore);
}

void TerminationHandler::end_process() {
  std::ignore = std::signal(SIGTERM, SIG_DFL);
  kill(getpid(), SIGTERM);   // Unlike raise, this shows as pending to Daemon::is_running.
  exit_for_signal(SIGTERM);  // Only PID 1 gets here.
}

}  // namespace canopy
