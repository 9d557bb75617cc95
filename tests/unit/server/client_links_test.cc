#include "server/client_links.h"

#include <gtest/gtest.h>

#include "model/link_messages.h"

namespace canopy {
namespace {

constexpr NodeId kClient{NodeKind::kClient, 7};

// The client's connection always has data waiting, as just after a reply.
class ClientLinksTest : public testing::Test, private Clock, private Network {
 protected:
  // Ends after the first check, which finds a stall.
  ClientLinksTest() {
    links.record_direct_reply({kClient, 3});
    EXPECT_EQ(run_next_check(), 0);
  }

  size_t run_next_check() {
    now_ns = links.get_next_check_ns();
    return links.take_stalled_routes().size();
  }

  Nanoseconds now_ns = kSecond;
  Nanoseconds last_acknowledgement_ns = now_ns;
  ClientLinks links{*this, *this};

 private:
  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return 0; }
  Nanoseconds get_busy_ns() const override { return 0; }

  void set_address(NodeId, const std::string&) override {}
  void open_connection(NodeId, TrafficClass) override {}
  bool is_connected(NodeId, TrafficClass) const override { return true; }
  bool is_stalled(NodeId, Nanoseconds duration_ns) const override {
    return now_ns - last_acknowledgement_ns >= duration_ns;
  }
  size_t get_queued_bytes(NodeId, TrafficClass) const override { return 0; }
  void set_clients_paused(bool) override {}
  void send(NodeId, TrafficClass, std::string_view) override {}
};

TEST_F(ClientLinksTest, KeepsTheDirectLinkIfTheWaitingDataIsAcknowledged) {
  last_acknowledgement_ns = now_ns;
  EXPECT_EQ(run_next_check(), 0);
  EXPECT_FALSE(links.is_unreachable(kClient));
}

// The entry server of the lost reply may fail, and later replies have their own.
TEST_F(ClientLinksTest, ConfirmedStallFixesNoRelay) {
  EXPECT_EQ(run_next_check(), 1);
  EXPECT_TRUE(links.is_unreachable(kClient));
  EXPECT_EQ(links.find_relay(kClient), std::nullopt);
  links.record_direct_request(kClient);
  EXPECT_FALSE(links.is_unreachable(kClient));
}

}  // namespace
}  // namespace canopy
