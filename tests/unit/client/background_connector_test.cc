#include "client/background_connector.h"

#include "unit/client/client_core_fixture.h"

namespace canopy {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

constexpr Nanoseconds kStartDelayNs = BackgroundConnector::kStartDelayNs;
constexpr Nanoseconds kSpreadNs = BackgroundConnector::kSpreadNs;

class BackgroundConnectorTest : public ClientCoreTest {
 protected:
  // Each attempt succeeds within 100 ms.
  void accept_connections_for(Nanoseconds duration_ns) {
    for (Nanoseconds time_ns = 0; time_ns < duration_ns; time_ns += 100 * kMillisecond) {
      const auto first_index = std::ssize(opened_servers);
      advance_time(100 * kMillisecond);
      connected_servers.insert(opened_servers.begin() + first_index, opened_servers.end());
    }
  }

  void connect_to_all_primaries() {
    publish_map();
    accept_connections_for(kStartDelayNs + kSpreadNs);
    EXPECT_THAT(opened_servers, UnorderedElementsAre(1, 2, 3));
    opened_servers.clear();
  }

  void add_shards(size_t total_count) {
    for (ServerId server = kServerCount; server < total_count; ++server) {
      map.servers.push_back({.address = "server", .is_up = true});
      map.shards.push_back({.epoch = 1, .primary = server});
    }
  }
};

TEST_F(BackgroundConnectorTest, OpensNothingInShortLivedProcess) {
  add_shards(BackgroundConnector::kMaxShardCount);
  publish_map();
  advance_time(kStartDelayNs - 1);
  EXPECT_THAT(opened_servers, IsEmpty());
}

TEST_F(BackgroundConnectorTest, ConnectsIdleClientToEachPrimaryAndThenNeedsNoTimer) {
  connect_to_all_primaries();
  advance_time(3 * kSpreadNs);
  EXPECT_THAT(opened_servers, IsEmpty());
  EXPECT_EQ(core.get_next_timer_ns(), kNoDeadline);
}

TEST_F(BackgroundConnectorTest, SpreadsAttemptsEvenly) {
  add_shards(BackgroundConnector::kMaxShardCount);
  publish_map();
  advance_time(kStartDelayNs);
  for (int quarter = 0; quarter < 4; ++quarter) {
    opened_servers.clear();
    accept_connections_for(kSpreadNs / 4);
    EXPECT_NEAR(opened_servers.size(), 32, 16) << "quarter=" << quarter;
  }
  EXPECT_EQ(connected_servers.size(), BackgroundConnector::kMaxShardCount);
}

TEST_F(BackgroundConnectorTest, OpensNothingInLargeCluster) {
  add_shards(BackgroundConnector::kMaxShardCount + 1);
  publish_map();
  disconnect_server(2);
  advance_time(10 * kSpreadNs);
  EXPECT_THAT(opened_servers, IsEmpty());
}

TEST_F(BackgroundConnectorTest, ConnectsToRestartedServerOnceItIsPrimaryAgain) {
  connect_to_all_primaries();
  disconnect_server(2);
  replace_primary(2, 3);
  advance_time(10 * kSpreadNs);
  EXPECT_THAT(opened_servers, IsEmpty());
  replace_primary(2, 2);
  accept_connections_for(kSpreadNs);
  EXPECT_THAT(opened_servers, ElementsAre(2));
}

TEST_F(BackgroundConnectorTest, BacksOffFromServerThatRefusesConnections) {
  connect_to_all_primaries();
  for (int second = 0; second < 1000; ++second) {
    disconnect_server(2);
    advance_time(kSecond);
  }
  EXPECT_THAT(opened_servers, Each(2));
  EXPECT_NEAR(opened_servers.size(), 11, 7);
}

}  // namespace
}  // namespace canopy
