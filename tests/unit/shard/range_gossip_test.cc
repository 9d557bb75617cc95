#include <gtest/gtest.h>

#include "channel/shard_transport.h"

namespace canopy {
namespace {

class RangeGossipTest : public testing::Test, public Clock, public ShardOutput {
 protected:
  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId, std::string_view) override { ++payload_count; }
  void send_to_client(const ClientRoute&, std::string_view) override {}

  // Announces `change_count` hot changes, one per turn. Returns how many were sent in their turn.
  int count_immediate_broadcasts(int change_count) {
    int broadcast_count = 0;
    for (int index = 0; index < change_count; ++index) {
      transport.gossip.announce_range({"", std::string(kKeySpaceEnd)}, /*is_hot=*/true);
      transport.gossip.finish_turn(get_monotonic_ns());
      transport.messenger.flush_messages();
      broadcast_count += std::exchange(payload_count, 0) > 0;
    }
    return broadcast_count;
  }

  size_t payload_count = 0;
  StateStore state;
  LoggedStore store{state};
  ShardTransport transport{
      {.epoch = 1, .shard_count = 1000, .clock = *this, .store = store, .output = *this}};
};

TEST_F(RangeGossipTest, RoutineSplitsLeaveAllTokensToABurst) {
  EXPECT_EQ(count_immediate_broadcasts(100), 1);
  transport.gossip.record_burst();
  EXPECT_EQ(count_immediate_broadcasts(100), 16);
  EXPECT_EQ(transport.gossip.finish_turn(kSecond), kSecond + 20 * kMillisecond);
}

}  // namespace
}  // namespace canopy
