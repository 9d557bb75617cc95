// The split of a directory at the first writes of a burst, and the hints that precede its commit.
#include <gmock/gmock.h>

#include "simulation/scripted_cluster.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kServerCount = 9;
constexpr size_t kImporterCount = 6;  // Three quarters of the peers.

class BurstSplitTest : public testing::Test, public SimulatedCluster {
 protected:
  BurstSplitTest() : SimulatedCluster({.server_count = kServerCount, .records_history = false}) {
    require_success(make_mkdir("/job"));
    run_for(2 * kSecond);
  }

  void TearDown() override { verify_cluster(*this); }

  // Sends 50,000 requests/s, each from the location cache `index % cache_count`.
  void start_requests(uint32_t count, const std::function<Request(uint32_t)>& make_request,
                      uint32_t cache_count = UINT32_MAX) {
    for (uint32_t index = 0; index < count; ++index) {
      ++outstanding_count;
      const auto record_response = [this](const Response& response) {
        EXPECT_EQ(response.error, 0);
        --outstanding_count;
      };
      get_client().submit_request(make_request(index), record_response, index % cache_count);
      run_for(20 * kMicrosecond);
    }
  }

  void wait_for_requests() {
    ASSERT_TRUE(run_until([&] { return outstanding_count == 0; }));
  }

  static Request make_flat_create(uint32_t index) {
    return make_create(fmt::format("/job/f{}", index));
  }

  std::vector<ShardId> fetch_subtree_owners(const std::string& path) {
    return fetch_owners(fetch_subtree_range(path));
  }

  uint32_t outstanding_count = 0;
};

TEST_F(BurstSplitTest, SplitsOnceAtTheFirstWritesWithoutOffers) {
  start_requests(100, make_flat_create);
  wait_for_requests();
  EXPECT_EQ(get_trace_point_count("balancer.split_by_burst"), 1);
  EXPECT_EQ(get_trace_point_count("balancer.sent_offers"), 0);
  EXPECT_EQ(fetch_subtree_owners("/job").size(), kImporterCount);
}

TEST_F(BurstSplitTest, ImportersGetTheDirectorysGrantWithTheirHandoffs) {
  start_requests(100, make_flat_create);
  wait_for_requests();
  EXPECT_EQ(get_trace_point_count("grant.accepted_offer"), kImporterCount);
  require_success(make_chmod("/job", 0700));
  for (uint32_t index = 0; index < 100; ++index) {
    const Request stat = make_stat(make_flat_create(index).location.path);
    ASSERT_EQ(execute_request(drop_privileges(stat)).error, EACCES);
  }
}

TEST_F(BurstSplitTest, WriteRevokesAGrantWhoseOfferWasLost) {
  const FilterId filter =
      get_network().add_filter(FilterAction::kDrop, [](const MessageView& message) {
        return message.traffic_class == TrafficClass::kShard &&
               message.sender == make_server_node(0);
      });
  start_requests(100, make_flat_create);
  run_for(20 * kMillisecond);
  ASSERT_EQ(get_trace_point_count("grant.offered"), kImporterCount);
  get_network().remove_filter(filter);
  wait_for_requests();
  EXPECT_EQ(get_trace_point_count("grant.accepted_offer"), 0);
  require_success(make_chmod("/job", 0700));
}

TEST_F(BurstSplitTest, ReplyToAnotherRequestCarriesTheRowsOfTheSplit) {
  require_success(make_mkdir("/other"));
  move_subtree("/other", 1);
  get_client().submit_request(
      make_stat("/other/f"), [](const Response&) {}, /*cache=*/1000);
  start_requests(100, make_flat_create);
  wait_for_requests();
  const auto execute_stat = [&](const std::string& path) {
    bool is_done = false;
    run_for(20 * kMillisecond);
    get_client().submit_request(
        make_stat(path), [&](const Response&) { is_done = true; }, 1000);
    ASSERT_TRUE(run_until([&] { return is_done; }));
  };
  execute_stat("/other/f");
  const uint64_t forward_count = get_client().get_counters().forward_count;
  for (uint32_t index = 0; index < 20; ++index) execute_stat(make_flat_create(index).location.path);
  EXPECT_EQ(get_client().get_counters().forward_count, forward_count);
}

TEST_F(BurstSplitTest, PipelineOfOneClientIsNoBurst) {
  start_requests(100, make_flat_create, /*cache_count=*/1);
  wait_for_requests();
  EXPECT_THAT(fetch_subtree_owners("/job"), testing::ElementsAre(0));
}

TEST_F(BurstSplitTest, KeepsExistingSubdirectoriesWhole) {
  constexpr uint32_t kDirectoryCount = 24;
  const auto get_directory = [](uint32_t index) {
    return fmt::format("/job/d{}", index % kDirectoryCount);
  };
  for (uint32_t index = 0; index < kDirectoryCount; ++index) {
    require_success(make_mkdir(get_directory(index)));
  }
  start_requests(100, [&](uint32_t index) {
    return make_create(fmt::format("{}/f{}", get_directory(index), index));
  });
  wait_for_requests();
  EXPECT_EQ(fetch_subtree_owners("/job").size(), kImporterCount);
  for (uint32_t index = 0; index < kDirectoryCount; ++index) {
    EXPECT_EQ(fetch_subtree_owners(get_directory(index)).size(), 1) << get_directory(index);
  }
}

TEST_F(BurstSplitTest, OverridesAnOperatorsMove) {
  move_subtree("/job", 3);
  run_for(90 * kMillisecond);
  start_requests(200, make_flat_create);
  wait_for_requests();
  EXPECT_EQ(fetch_subtree_owners("/job").size(), kImporterCount);
}

TEST_F(BurstSplitTest, RespectsAPin) {
  get_client().execute_admin_request(0, SetPin{{fetch_subtree_range("/job"), "/job"}, true});
  start_requests(100, make_flat_create);
  wait_for_requests();
  EXPECT_THAT(fetch_subtree_owners("/job"), testing::ElementsAre(0));
}

// The other shards learn of a split that never commits, and route requests by it.
TEST_F(BurstSplitTest, NewPrimarySupersedesTheHintsOfAnUndoneSplit) {
  const auto make_read = [](uint32_t /*index*/) { return make_stat("/"); };
  for (int count = 0; count < 2; ++count) {  // The caches subscribe to hints.
    start_requests(100, make_read);
    run_for(kSecond);
  }
  const FilterId filter =
      get_network().add_filter(FilterAction::kHold, [](const MessageView& message) {
        return message.traffic_class == TrafficClass::kReplication &&
               message.sender == make_server_node(0);
      });
  start_requests(100, make_flat_create);
  run_for(5 * kMillisecond);
  ASSERT_EQ(get_trace_point_count("hints.broadcast"), 1);
  ASSERT_GT(get_trace_point_count("hints.pushed"), 0);
  ASSERT_GT(get_trace_point_count("router.held"), 0);
  ASSERT_EQ(get_trace_point_count("migration.imported"), 0);
  get_network().add_filter(FilterAction::kDrop, [end_ns = get_now_ns() + kMillisecond,
                                                 this](const MessageView& message) {
    return message.sender == make_server_node(0) && get_now_ns() < end_ns;
  });
  crash_server(0, CrashKind::kPowerLoss);
  get_network().remove_filter(filter);
  const Nanoseconds crash_ns = get_now_ns();
  start_requests(100, [](uint32_t index) { return make_flat_create(100 + index); });
  wait_for_requests();
  EXPECT_LT(get_now_ns() - crash_ns, kSecond);  // A held request would expire after 2 s.
  restart_server(0);
}

}  // namespace
}  // namespace canopy::simulation
