#include "client/request_pacer.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

constexpr Nanoseconds kLateNs = RequestPacer::kLateReplyNs + kMillisecond;

class RequestPacerTest : public testing::Test, public Network {
 protected:
  void set_address(NodeId, const std::string&) override {}
  void send(NodeId, TrafficClass, std::string_view message) override { sent_bytes += message; }
  bool is_connected(NodeId, TrafficClass) const override { return true; }
  Nanoseconds get_min_round_trip_ns(NodeId) const override { return round_trip_ns; }
  size_t get_queued_bytes(NodeId, TrafficClass) const override { return 0; }
  void set_clients_paused(bool) override {}

  void send_request(std::string_view message, ServerId server = 0) {
    pacer.send_request(server, ++send_count, message, now_ns);
  }
  void advance_time(Nanoseconds duration_ns) { pacer.run_timers(now_ns += duration_ns); }
  void deliver_reply(uint64_t send_number) {
    pacer.record_reply(0, send_number, now_ns);
    pacer.run_timers(now_ns);
  }
  // Leaves "a" unanswered and "b" in the batch.
  void start_batch() {
    send_request("a");
    advance_time(kLateNs);
    send_request("b");
  }

  Nanoseconds round_trip_ns = RequestPacer::kMinRoundTripNs;
  Nanoseconds now_ns = kSecond;
  uint64_t send_count = 0;
  std::string sent_bytes;
  RequestPacer pacer{*this};
};

TEST_F(RequestPacerTest, DelaysNothingWhileRepliesAreOnTime) {
  for (uint64_t round = 0; round < 3; ++round) {
    send_request("a");
    advance_time(RequestPacer::kLateReplyNs - 1);
    send_request("b");
    EXPECT_EQ(sent_bytes.size(), send_count);
    deliver_reply(2 * round + 1);
  }
}

TEST_F(RequestPacerTest, BatchesRequestsToOneServerUntilItsLateReply) {
  start_batch();
  send_request("c");
  send_request("x", 1);
  advance_time(kMillisecond);
  EXPECT_EQ(sent_bytes, "ax");
  deliver_reply(1);
  EXPECT_EQ(sent_bytes, "axbc");
}

TEST_F(RequestPacerTest, KeepsOneBatchOutstandingUntilAReplyIsOnTime) {
  send_request("0");
  start_batch();
  deliver_reply(1);
  advance_time(kMillisecond);
  send_request("c");
  deliver_reply(2);  // Precedes the outstanding batch.
  EXPECT_EQ(sent_bytes, "0ab");
  deliver_reply(3);
  advance_time(kMillisecond);
  send_request("d");
  EXPECT_EQ(sent_bytes, "0abcd");
}

TEST_F(RequestPacerTest, BlockedRequestDelaysOthersOnlyOnce) {
  start_batch();
  EXPECT_EQ(pacer.get_next_timer_ns(), kSecond + RequestPacer::kMaxWaitNs);
  advance_time(RequestPacer::kMaxWaitNs - kLateNs);
  EXPECT_EQ(sent_bytes, "ab");
  deliver_reply(2);
  send_request("c");
  EXPECT_EQ(sent_bytes, "abc");
}

TEST_F(RequestPacerTest, SendsFullBatchAtOnce) {
  start_batch();
  for (size_t count = 1; count < RequestPacer::kMaxBatchSize; ++count) send_request("c");
  EXPECT_EQ(sent_bytes.size(), send_count);
}

TEST_F(RequestPacerTest, DelaysNothingOnAFastLink) {
  --round_trip_ns;
  start_batch();
  EXPECT_EQ(sent_bytes, "ab");
}

TEST_F(RequestPacerTest, DisconnectDropsTheBatchAndEndsTheWait) {
  start_batch();
  pacer.handle_disconnect(0);
  EXPECT_EQ(pacer.get_next_timer_ns(), kNoDeadline);
  send_request("c");
  EXPECT_EQ(sent_bytes, "ac");
}

}  // namespace
}  // namespace canopy
