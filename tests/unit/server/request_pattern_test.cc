#include "server/request_pattern.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

class RequestPatternTest : public testing::Test {
 protected:
  // Each of `client_count` processes sends `request_count` requests.
  void run_window(uint64_t client_count, int request_count,
                  Nanoseconds duration_ns = RequestPattern::kWindowNs) {
    for (int round = 0; round < request_count; ++round) {
      for (uint64_t index = 0; index < client_count; ++index)
        pattern_.record_input({NodeKind::kClient, index});
    }
    pattern_.finish_turn(now_ns_ += duration_ns);
  }

  RequestPattern pattern_;
  Nanoseconds now_ns_ = 0;
};

TEST_F(RequestPatternTest, ClientsAreFrequentIfFewSendOften) {
  run_window(RequestPattern::kMaxFrequentClientCount, 2);
  EXPECT_TRUE(pattern_.has_frequent_clients());
  run_window(RequestPattern::kMaxFrequentClientCount + 1, 100);
  EXPECT_FALSE(pattern_.has_frequent_clients());
  run_window(8, 1);
  EXPECT_FALSE(pattern_.has_frequent_clients());
  run_window(8, 2, 2 * RequestPattern::kWindowNs);
  EXPECT_FALSE(pattern_.has_frequent_clients());
  run_window(0, 0);
  EXPECT_FALSE(pattern_.has_frequent_clients());
}

TEST_F(RequestPatternTest, ServersAreInputButNoClients) {
  for (ServerId server = 0; server < 96; ++server) pattern_.record_input(make_server_node(server));
  run_window(2, 2);
  EXPECT_TRUE(pattern_.has_frequent_clients());
  EXPECT_EQ(pattern_.get_input_interval_ns(), RequestPattern::kWindowNs / 100);
}

TEST_F(RequestPatternTest, ResultsChangeOnlyAtTheEndOfAWindow) {
  run_window(1, 10, RequestPattern::kWindowNs / 2);
  EXPECT_FALSE(pattern_.has_frequent_clients());
  run_window(1, 10, RequestPattern::kWindowNs / 2);
  EXPECT_TRUE(pattern_.has_frequent_clients());
  EXPECT_EQ(pattern_.get_input_interval_ns(), RequestPattern::kWindowNs / 20);
}

}  // namespace
}  // namespace canopy
