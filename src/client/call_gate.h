// Orders the calls of a program's threads with the destruction of their connection. `exit` destroys
// a static connection while other threads keep calling it, or from a signal handler inside a call.
#pragma once

#include <atomic>
#include <cstdint>

namespace canopy {

// Takes no lock, because a signal handler may call `close`.
class CallGate {
 public:
  // Registers a call for its lifetime. May be nested. The outermost constructor never returns once
  // `gate` is closed: an error could make the thread change the exit status of its process.
  class Call {
   public:
    explicit Call(CallGate& gate);
    ~Call();
    Call(const Call&) = delete;
    Call& operator=(const Call&) = delete;

   private:
    CallGate& gate_;
    const CallGate* const enclosing_gate_;
  };

  // Admits no further call, and waits for those of other threads. Returns whether there were any;
  // those threads may access the gate afterwards.
  bool close();

 private:
  static constexpr uint32_t kIsClosed = 1U << 31;

  std::atomic<uint32_t> state_ = 0;  // kIsClosed and the number of calls.
};

}  // namespace canopy
