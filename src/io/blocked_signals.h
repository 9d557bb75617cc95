// Keeps the library's threads from receiving the signals of the program that uses it.
#pragma once

#include <csignal>

namespace canopy {

// Blocks the asynchronous signals in this thread. A thread that starts meanwhile inherits that.
class BlockedSignals {
 public:
  BlockedSignals() {
    sigset_t signals;
    sigfillset(&signals);
    for (const int fault : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP})
      sigdelset(&signals, fault);
    pthread_sigmask(SIG_BLOCK, &signals, &previous_signals_);
  }
  ~BlockedSignals() { pthread_sigmask(SIG_SETMASK, &previous_signals_, nullptr); }
  BlockedSignals(BlockedSignals&&) = delete;

 private:
  sigset_t previous_signals_{};
};

}  // namespace canopy
