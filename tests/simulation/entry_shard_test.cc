// On a slow network, a client's first write to a shard goes through an entry shard.
#include <gtest/gtest.h>

#include "simulation/cluster_checks.h"
#include "simulation/scripted_cluster.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 8;
constexpr Nanoseconds kSlowDelayNs = 500 * kMicrosecond;

class EntryShardTest : public testing::Test, public SimulatedCluster {
 protected:
  explicit EntryShardTest(Nanoseconds delay_ns = kSlowDelayNs)
      : SimulatedCluster({.server_count = kServerCount,
                          .records_history = false,
                          .network = {delay_ns, delay_ns}}) {
    require_success(make_mkdir("/job"));
    SimulatedHost& host = writer.get_host();
    host.post_task(0, [&host] {
      for (ServerId server = 0; server < kServerCount; ++server)
        host.get_network().open_connection(make_server_node(server), TrafficClass::kClient);
    });
    run_for(kSecond);
    for (int count = 0; count < 2; ++count) {  // The second request subscribes a cache to pushes.
      run_requests(kCacheCount, [](uint32_t) { return make_stat("/job"); });
      run_for(2 * kSecond);
    }
  }

  void TearDown() override { verify_cluster(*this); }

  // Sends 50,000 requests/s, each from the next cache. Returns the longest latency.
  Nanoseconds run_requests(uint32_t count, const std::function<Request(uint32_t)>& make_request) {
    uint32_t finished_count = 0;
    Nanoseconds max_latency_ns = 0;
    for (uint32_t index = 0; index < count; ++index) {
      const auto record_response = [&, start_ns = get_now_ns()](const Response& response) {
        EXPECT_EQ(response.error, 0);
        max_latency_ns = std::max(max_latency_ns, get_now_ns() - start_ns);
        ++finished_count;
      };
      writer.submit_request(make_request(index), record_response, index % kCacheCount);
      run_for(20 * kMicrosecond);
    }
    EXPECT_TRUE(run_until([&] { return finished_count == count; }));
    return max_latency_ns;
  }
  Nanoseconds create_files(uint32_t count, const std::string& directory = "/job") {
    return run_requests(count, [&](uint32_t) {
      return make_create(fmt::format("{}/f{}", directory, file_count++));
    });
  }
  // Returns the payloads that the inode's owner receives for 1,000 links, after 100 ms of them.
  uint64_t count_payloads_of_links() {
    require_success(make_create("/source"));
    create_files(kCacheCount);
    get_client().execute_admin_request(0, SetBalancerPaused{true});
    const auto make_next_link = [&](uint32_t) {
      return make_link("/source", fmt::format("/job/f{}", file_count++));
    };
    run_requests(5000, make_next_link);
    uint64_t payload_count = 0;
    const FilterId filter =
        get_network().add_filter(FilterAction::kHold, [&](const MessageView& message) {
          payload_count += message.traffic_class == TrafficClass::kShard &&
                           message.destination == make_server_node(0) &&
                           get_message_type(message) == MessageType::kShardMessages;
          return false;
        });
    run_requests(1000, make_next_link);
    get_network().remove_filter(filter);
    return payload_count;
  }
  uint64_t count_entry_uses() const { return get_trace_point_count("client.used_entry_shard"); }

  static constexpr uint32_t kCacheCount = 400;
  SimulatedClient& writer = add_client();
  uint32_t file_count = 0;
};

class FastNetworkEntryTest : public EntryShardTest {
 protected:
  FastNetworkEntryTest() : EntryShardTest(100 * kMicrosecond) {}
};

TEST_F(FastNetworkEntryTest, WritesGoToTheOwner) {
  create_files(1);
  EXPECT_EQ(count_entry_uses(), 0);
}

TEST_F(FastNetworkEntryTest, LinksToOneInodeAreNotPaced) {
  EXPECT_GT(count_payloads_of_links(), 500);
}

TEST_F(EntryShardTest, LinksToOneInodeReachItsOwnerInBatches) {
  EXPECT_LT(count_payloads_of_links(), 200);
}

TEST_F(EntryShardTest, OnlyTheFirstWriteAfterAPauseUsesAnEntryShard) {
  const uint64_t initial_count = count_entry_uses();
  for (int count = 0; count < 20; ++count) {
    create_files(1);
    run_for(200 * kMillisecond);
  }
  EXPECT_EQ(count_entry_uses(), initial_count + 1);
  run_for(2 * kSecond);
  create_files(1);
  EXPECT_EQ(count_entry_uses(), initial_count + 2);
}

TEST_F(EntryShardTest, OwnerOfABurstGetsNoRequestFromAClient) {
  uint64_t direct_count = 0;
  get_network().add_filter(FilterAction::kHold, [&](const MessageView& message) {
    direct_count +=
        message.sender == writer.get_node() && message.destination == make_server_node(0);
    return false;
  });
  create_files(kCacheCount);
  EXPECT_EQ(direct_count, 0);
  EXPECT_EQ(get_trace_point_count("balancer.split_by_burst"), 1);
  get_network().remove_filter(0);
}

TEST_F(EntryShardTest, WritesInAPushedRangeGoToTheirOwners) {
  create_files(kCacheCount);
  run_for(2 * kSecond);
  const uint64_t initial_count = count_entry_uses();
  create_files(kCacheCount);
  // The exporter does not push to its own subscribers.
  EXPECT_LT(count_entry_uses() - initial_count, kCacheCount / 4);
}

TEST_F(EntryShardTest, RepliesOfABusyOwnerReturnThroughTheEntryShards) {
  get_client().execute_admin_request(0, SetBalancerPaused{true});
  create_files(kCacheCount);
  EXPECT_GT(get_trace_point_count("transaction.relayed_reply"), kCacheCount / 2);
}

TEST_F(EntryShardTest, WritesOutlastThePowerLossOfAnEntryShard) {
  get_client().execute_admin_request(0, SetBalancerPaused{true});
  crash_server(4, CrashKind::kPowerLoss);
  EXPECT_LT(create_files(kCacheCount), 300 * kMillisecond);
  restart_server(4);
}

// The rename cannot finish, because the releases of its grants are held.
TEST_F(EntryShardTest, RequestsBelowANewNameDoNotWaitOnTheShardOfTheRename) {
  create_files(kCacheCount);
  run_for(2 * kSecond);
  SimulatedClient& cold_client = add_client();
  ASSERT_EQ(cold_client.execute_request(make_create("/first")).error, 0);
  run_for(kSecond);
  const FilterId filter =
      get_network().add_filter(FilterAction::kHold, [](const MessageView& message) {
        return message.traffic_class == TrafficClass::kShard &&
               message.destination == make_server_node(0);
      });
  const Future<Response> rename = get_client().start_request(make_rename("/job", "/renamed"));
  run_for(20 * kMillisecond);
  const Future<Response> create = cold_client.start_request(make_create("/renamed/new"));
  run_for(20 * kMillisecond);
  EXPECT_FALSE(rename->has_value());
  EXPECT_EQ(get_trace_point_count("transaction.corrected_routing_key"), 1);
  get_network().remove_filter(filter);
  EXPECT_EQ(wait_for_response(rename).error, 0);
  EXPECT_EQ(wait_for_response(create).error, 0);
}

}  // namespace
}  // namespace canopy::simulation
