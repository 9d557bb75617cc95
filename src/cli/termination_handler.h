// Delays the effect of SIGTERM for a last action.
#pragma once

#include <functional>
#include <thread>

namespace canopy {

// The kernel discards a signal for PID 1, as in a container, unless it has a handler. After this
// call, SIGTERM and SIGINT end such a process too.
void permit_termination_of_init_process();

// A process has at most one at a time.
class TerminationHandler {
 public:
  // SIGTERM calls `on_signal` on another thread, and ends the process a second later.
  explicit TerminationHandler(std::function<void()> on_signal);
  ~TerminationHandler();

  // Ends the process at once, by SIGTERM.
  static void end_process();

 private:
  std::jthread thread_;
};

}  // namespace canopy
