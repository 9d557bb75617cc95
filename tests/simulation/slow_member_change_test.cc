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

}  // namespace
}  // namespace canopy::simulation
