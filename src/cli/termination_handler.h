// Delays the effect of SIGTERM for a last action.
#pragma once

#include <functional>
#include <thread>

namespace canopy {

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
