#include <gtest/gtest.h>

#include "channel/shard_transport.h"

namespace canopy {
namespace {

class UrgentHintsTest : public testing::Test, public Clock, public ShardOutput {
 protected:
  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId, std::string_view) override { ++held_count; }
  void send_without_commit(ShardId, std::string_view) override { ++sent_count; }
  void send_to_client(const ClientRoute&, std::string_view) override {}
  bool are_acquisitions_committed() const override { return is_committed; }

  // Returns the number of payloads that leave without a commit in the turn of one announcement.
  size_t announce_range() {
    transport.urgent_hints.announce_range({"", std::string(kKeySpaceEnd)});
    transport.urgent_hints.finish_turn(kSecond);
    transport.messenger.flush_messages(kSecond);
    return std::exchange(sent_count, 0);
  }

  bool is_committed = true;
  size_t held_count = 0;
  size_t sent_count = 0;
  StateStore state;
  LoggedStore store{state};
  ShardTransport transport{
      {.epoch = 1, .shard_count = 1000, .clock = *this, .store = store, .output = *this}};
};

TEST_F(UrgentHintsTest, BroadcastsAreLimited) {
  for (int index = 0; index < 16; ++index) EXPECT_EQ(announce_range(), 63);  // 16 shards each.
  EXPECT_EQ(announce_range(), 0);
  EXPECT_EQ(transport.urgent_hints.finish_turn(kSecond), kSecond + 20 * kMillisecond);
}

TEST_F(UrgentHintsTest, RowsWaitForTheCommitOfAnImport) {
  is_committed = false;
  EXPECT_EQ(announce_range(), 0);
  EXPECT_EQ(held_count, 63);
}

}  // namespace
}  // namespace canopy
