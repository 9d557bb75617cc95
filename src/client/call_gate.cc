#include "client/call_gate.h"

#include <unistd.h>

#include <utility>

namespace canopy {
namespace {

thread_local const CallGate* current_gate = nullptr;  // Of this thread's innermost call.

}  // namespace

CallGate::Call::Call(CallGate& gate)
    : gate_(gate), enclosing_gate_(std::exchange(current_gate, &gate)) {
  if (enclosing_gate_ == &gate) return;
  uint32_t state = gate.state_;
  do {
    while ((state & kIsClosed) != 0) pause();
  } while (!gate.state_.compare_exchange_weak(state, state + 1));
}

CallGate::Call::~Call() {
  if (enclosing_gate_ == &gate_) return;
  if ((gate_.state_-- & kIsClosed) != 0) gate_.state_.notify_all();
  current_gate = enclosing_gate_;
}

bool CallGate::close() {
  const uint32_t final_state = kIsClosed + (current_gate == this ? 1 : 0);
  uint32_t state = state_ |= kIsClosed;
  const bool has_other_calls = state > final_state;
  for (; state > final_state; state = state_) state_.wait(state);
  return has_other_calls;
}

}  // namespace canopy
