#include "channel/hint_publisher.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

class HintPublisherTest : public testing::Test, public Clock, public ShardOutput {
 protected:
  Nanoseconds get_monotonic_ns() const override { return now_ns; }
  Nanoseconds get_wall_ns() const override { return now_ns; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId, std::string_view) override {}
  void send_to_client(const ClientRoute&, std::string_view) override { ADD_FAILURE(); }
  void reply_without_commit(const ClientRoute&, std::string_view) override { ++sent_count; }
  bool has_reply_backlog(NodeId client) const override { return client == slow_client; }

  void add_subscriptions(uint64_t client, uint32_t count) {
    for (uint32_t id = 1; id <= count; ++id) {
      publisher.add_subscription({{NodeKind::kClient, client}}, id);
    }
  }

  // Queues a hint after `delay_ns`. Returns the number of messages that leave at once.
  size_t push_after(Nanoseconds delay_ns) {
    now_ns += delay_ns;
    publisher.queue_hints({.placements = {PathPlacement{}}});
    publisher.finish_turn(now_ns);
    return std::exchange(sent_count, 0);
  }

  Nanoseconds now_ns = kSecond;
  size_t sent_count = 0;
  NodeId slow_client;
  StateStore state;
  LoggedStore store{state};
  ShardContext context{.clock = *this, .store = store, .output = *this};
  HintPublisher publisher{context};
};

TEST_F(HintPublisherTest, SubscriptionExpiresUnlessRenewed) {
  add_subscriptions(1, 3);
  EXPECT_EQ(push_after(kHintSubscriptionLeaseNs / 2), 3);
  add_subscriptions(1, 1);
  EXPECT_EQ(push_after(kHintSubscriptionLeaseNs / 2), 1);
  EXPECT_EQ(push_after(kHintSubscriptionLeaseNs / 2), 0);
}

TEST_F(HintPublisherTest, SubscriptionsAreLimitedPerClientAndInTotal) {
  add_subscriptions(1, 2 * HintPublisher::kMaxSubscriptionsPerClient);
  EXPECT_EQ(push_after(0), HintPublisher::kMaxSubscriptionsPerClient);
  for (uint64_t client = 2; client < 100; ++client) add_subscriptions(client, 1000);
  EXPECT_EQ(push_after(kSecond), HintPublisher::kMaxSubscriptionCount);
}

TEST_F(HintPublisherTest, ClientThatDoesNotReadIsSkipped) {
  add_subscriptions(1, 3);
  add_subscriptions(2, 5);
  slow_client = {NodeKind::kClient, 1};
  EXPECT_EQ(push_after(0), 5);
}

TEST_F(HintPublisherTest, ClientGetsEightPushesAndThenTenPerSecond) {
  add_subscriptions(1, 1);
  size_t push_count = 0;
  for (int index = 0; index < 1050; ++index) push_count += push_after(kMillisecond);
  EXPECT_EQ(push_count, 18);
}

}  // namespace
}  // namespace canopy
