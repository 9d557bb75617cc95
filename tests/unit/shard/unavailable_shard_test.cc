// Limits on requests that depend on a shard that does not answer.
#include <gtest/gtest.h>

#include <map>

#include "shard/shard.h"

namespace canopy {
namespace {

constexpr NodeId kGreedyClient{NodeKind::kClient, 1};
constexpr NodeId kOtherClient{NodeKind::kClient, 2};
constexpr uint64_t kLimitBytes = 1 << 20;
constexpr uint64_t kPayloadSize = 8 << 10;

// Shard 0, which has exported the entry /remote to shard 1. Messages to shards are dropped.
class UnavailableShardTest : public testing::Test, private ShardOutput, private Clock {
 protected:
  UnavailableShardTest() {
    const MoveRange move{get_prefix_range(make_slot("", get_hash32(hash_name("remote")))), 1};
    shard_.handle_admin_request({}, encode(0, AdminRequest(move)));
    shard_.finish_turn();
  }

  void send_request(NodeId client, Request request) {
    request.value.resize(kPayloadSize);
    const ClientRequest message{.id = {{client.index, next_request_stream_++, 1}},
                                .routing_key = make_slot("", 0),
                                .request = std::move(request)};
    shard_.handle_client_request({client}, {client, Role::kAdministrator}, encode(0, message));
    shard_.finish_turn();
    store_.take_changes();
  }

  bool is_executed_at_once(NodeId client, const Request& request) {
    const uint64_t previous_count = reply_counts_[ReplyStatus::kExecuted];
    send_request(client, request);
    return reply_counts_[ReplyStatus::kExecuted] > previous_count;
  }

  uint64_t get_unanswered_bytes() {
    return kPayloadSize * (next_request_stream_ - reply_counts_[ReplyStatus::kExecuted] -
                           reply_counts_[ReplyStatus::kOverLimit]);
  }

 private:
  Nanoseconds get_monotonic_ns() const override { return kSecond; }
  Nanoseconds get_wall_ns() const override { return kSecond; }
  Nanoseconds get_busy_ns() const override { return 0; }
  void send_to_shard(ShardId /*shard*/, std::string_view /*payload*/) override {}
  void send_to_client(const ClientRoute& /*route*/, std::string_view message) override {
    Decoder decoder(message);
    if (decoder.read<MessageType>() != MessageType::kClientReply) return;
    ++reply_counts_[decoder.read<ReplyHeader>().status];
  }

  uint32_t next_request_stream_ = 0;
  std::map<ReplyStatus, uint64_t> reply_counts_;
  StateStore state_;
  LoggedStore store_{state_};
  Shard shard_{
      {.epoch = 1, .shard_count = 2, .clock = *this, .store = store_, .output = *this},
      {.transaction = {.max_client_waiting_bytes = kLimitBytes, .max_outbox_bytes = kLimitBytes}},
      {}};
};

TEST_F(UnavailableShardTest, LimitsWaitingRequestsPerClient) {
  const Request blocked{Operation::kCreate, {.path = "/remote/file"}};
  for (int index = 0; index < 1000; ++index) send_request(kGreedyClient, blocked);
  const uint64_t greedy_bytes = get_unanswered_bytes();
  EXPECT_NEAR(greedy_bytes, kLimitBytes, 0.2 * kLimitBytes);
  EXPECT_TRUE(is_executed_at_once(kOtherClient, {Operation::kCreate, {.path = "/local"}}));
  send_request(kOtherClient, blocked);
  EXPECT_EQ(get_unanswered_bytes(), greedy_bytes + kPayloadSize);
}

TEST_F(UnavailableShardTest, LimitsWaitingRequestsOfAllClients) {
  for (uint64_t index = 0; index < 2000; ++index) {
    send_request({NodeKind::kClient, 100 + index % 20},
                 {Operation::kStat, {.path = "/remote/file"}});
  }
  EXPECT_NEAR(get_unanswered_bytes(), 4 * kLimitBytes, kLimitBytes);
  EXPECT_TRUE(is_executed_at_once(kOtherClient, {Operation::kCreate, {.path = "/local"}}));
}

TEST_F(UnavailableShardTest, LimitsOutbox) {
  for (int index = 0; index < 1000; ++index) {
    send_request(kGreedyClient, {Operation::kCreate, {.path = "/remote"}});
  }
  EXPECT_NEAR(get_unanswered_bytes(), kLimitBytes, 0.2 * kLimitBytes);
  EXPECT_TRUE(is_executed_at_once(kGreedyClient, {Operation::kCreate, {.path = "/local"}}));
}

}  // namespace
}  // namespace canopy
