// Member changes while disks are slow.
#include "replication/membership.h"
#include "simulation/operator_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class SlowMemberChangeTest : public OperatorFixture {
 protected:
  SlowMemberChangeTest() { options.records_history = false; }

  void set_sync_delay(const std::vector<ServerId>& servers, Nanoseconds delay_ns) {
    for (const ServerId server : servers) cluster->get_disk(server).set_extra_latency(delay_ns);
  }

  void expect_drain_to_finish(ServerId server) {
    call_controller(*client, SetServerMode{server, ServerMode::kDrained});
    EXPECT_TRUE(cluster->run_until(
        [&] { return !get_entry().change && !contains_server(get_entry().members, server); }));
  }
};

TEST_F(SlowMemberChangeTest, OnlyCandidateJoinsUnderLoadDespiteItsSlowDisk) {
  start_with_client(4);
  set_sync_delay({3}, 200 * kMillisecond);
  start_writers(2);
  expect_drain_to_finish(1);
  set_sync_delay({3}, 0);
}

TEST_F(SlowMemberChangeTest, OnlyCandidateJoinsUnderLoadDespiteALagOfOverASecond) {
  start_with_client(4);
  set_sync_delay({3}, 800 * kMillisecond);
  start_writers(1, /*pause_ns=*/20 * kMillisecond);
  call_controller(*client, SetServerMode{1, ServerMode::kDrained});
  cluster->run_for(30 * kSecond);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(contains_server(get_entry().members, 1)));
  set_sync_delay({3}, 0);
  expect_drain_to_finish(1);
}

TEST_F(SlowMemberChangeTest, ChangeFinishesIfAllDisksExceedTheirTimeout) {
  start_with_client(4);
  set_sync_delay({0, 1, 2, 3}, 2 * kSecond);
  start_writers(1);
  expect_drain_to_finish(1);
  set_sync_delay({0, 1, 2, 3}, 0);
}

TEST_F(SlowMemberChangeTest, EquallySlowDisksCauseNoFailover) {
  constexpr ShardId kShardCount = 4;
  start_with_client(kShardCount);
  for (ShardId shard = 0; shard < kShardCount; ++shard) {
    cluster->require_success(make_mkdir(fmt::format("/d{}", shard)));
    cluster->move_subtree(fmt::format("/d{}", shard), shard);
  }
  set_sync_delay({0, 1, 2, 3}, 2 * kSecond);
  call_controller(*client, SetServerMode{1, ServerMode::kDrained});
  std::vector<Future<Response>> writes(kShardCount);
  for (int step = 0; step < 200; ++step) {
    const ShardId shard = step % kShardCount;
    if (step < 4 || writes[shard]->has_value())
      writes[shard] = start_request(make_create(fmt::format("/d{}/{}", shard, step)));
    cluster->run_for(310 * kMillisecond);
  }
  uint64_t failover_count = 0;
  for (const ShardEntry& entry : cluster->get_cluster_map().shards)
    failover_count += entry.failover_count;
  EXPECT_KNOWN_BUG(EXPECT_EQ(failover_count, 0));
  set_sync_delay({0, 1, 2, 3}, 0);
  for (const Future<Response>& write : writes) cluster->wait_for_response(write);
}

}  // namespace
}  // namespace canopy::simulation
