#include "model/link_messages.h"
#include "unit/client/client_core_fixture.h"

namespace canopy {
namespace {

class RelayingNetworkTest : public ClientCoreTest {
 protected:
  static constexpr ServerId kOwner = 2;

  // Ends after the first check of the owner's connection, which finds a stall.
  RelayingNetworkTest() {
    warm_cache({kOwner, 1});
    submit_create("/a");
    last_acknowledgements_ns[kOwner] = now_ns;
    advance_time(kAcknowledgementTimeoutNs);
  }

  // Returns whether the request went directly to its owner.
  bool submit_next_create() {
    requests.clear();
    submit_create("/b");
    return !requests.empty() && requests.back().server == kOwner;
  }
};

// A backup answers reads, so a client may hear nothing from a primary although it keeps sending.
TEST_F(RelayingNetworkTest, KeepsTheDirectLinkIfTheWaitingDataIsAcknowledged) {
  last_acknowledgements_ns[kOwner] = now_ns;
  advance_time(kAcknowledgementTimeoutNs);
  EXPECT_TRUE(submit_next_create());
}

TEST_F(RelayingNetworkTest, UsesARelayAfterTwoStalledChecks) {
  advance_time(kAcknowledgementTimeoutNs);
  EXPECT_FALSE(submit_next_create());
}

TEST_F(RelayingNetworkTest, KeepsCheckingAnAttemptThatWaitsForItsOwnProcess) {
  connected_servers.erase(kOwner);
  last_acknowledgements_ns.clear();
  for (int count = 0; count < 3; ++count) advance_time(kAcknowledgementTimeoutNs);
  last_acknowledgements_ns[kOwner] = now_ns;
  for (int count = 0; count < 2; ++count) advance_time(kAcknowledgementTimeoutNs);
  EXPECT_FALSE(submit_next_create());
}

}  // namespace
}  // namespace canopy
