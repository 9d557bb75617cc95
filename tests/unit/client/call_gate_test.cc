#include "client/call_gate.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

// As from a signal handler that has interrupted a listing.
TEST(CallGateTest, CloseDoesNotWaitForItsOwnThread) {
  CallGate gate;
  const CallGate::Call listing(gate);
  const CallGate::Call request(gate);
  EXPECT_FALSE(gate.close());
}

TEST(CallGateTest, AdmitsNestedCallAfterClose) {
  CallGate gate;
  {
    const CallGate::Call listing(gate);
    gate.close();
    const CallGate::Call request(gate);
  }
  EXPECT_FALSE(gate.close());
}

}  // namespace
}  // namespace canopy
