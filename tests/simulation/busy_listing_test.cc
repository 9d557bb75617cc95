// Listings of a small directory that spans shards and changes all the time.
#include <gtest/gtest.h>

#include "simulation/cluster_checks.h"

namespace canopy::simulation {
namespace {

TEST(BusyListingTest, OpenLoopReadersAndWritersFinishWithoutLockingTheDirectory) {
  SimulatedCluster cluster(
      {.records_history = false, .server = {.balancer = {.is_enabled = false}}});
  cluster.require_success(make_mkdir("/d"));
  const std::string placement = cluster.fetch_placement("/d");
  cluster.move_range(make_slice_range(placement, 1U << 30, 1U << 31), 1);
  cluster.move_range(make_slice_range(placement, 1U << 31, kSlotCount), 2);
  // Each file has exactly one name at any time, so an atomic listing has kFileCount entries.
  constexpr size_t kFileCount = 8;
  const auto make_path = [](size_t file, int version) {
    return "/d/" + std::to_string(file) + "-" + std::to_string(version);
  };
  std::array<int, kFileCount> versions{};
  std::array<Future<Response>, kFileCount> renames;
  for (size_t file = 0; file < kFileCount; ++file)
    cluster.require_success(make_create(make_path(file, 0)));

  std::vector<Future<Response>> listings;
  for (int step = 0; step < 2000; ++step) {
    for (size_t file = 0; file < kFileCount; ++file) {
      if (renames[file] && !*renames[file]) continue;
      const int version = versions[file]++;
      renames[file] = cluster.get_client().start_request(
          make_rename(make_path(file, version), make_path(file, version + 1)));
    }
    listings.push_back(cluster.get_client().start_request(make_request(Operation::kReaddir, "/d")));
    cluster.run_for(500 * kMicrosecond);
  }

  const auto unfinished_count = std::count_if(listings.begin(), listings.end(),
                                              [](const auto& listing) { return !*listing; });
  EXPECT_LT(unfinished_count, 200);
  EXPECT_GT(*std::min_element(versions.begin(), versions.end()), 20);
  EXPECT_EQ(cluster.get_trace_point_count("transaction.required_lock"), 0);
  for (const auto& listing : listings)
    ASSERT_EQ(cluster.wait_for_response(listing).entries.size(), kFileCount);
}

// The gathers before the lock then take longer than a task may wait.
TEST(BusyListingTest, FinishesWhileCommitsAreSlow) {
  SimulatedCluster cluster(
      {.records_history = false, .server = {.balancer = {.is_enabled = false}}});
  cluster.require_success(make_mkdir("/d"));
  const std::string placement = cluster.fetch_placement("/d");
  cluster.move_range(make_slice_range(placement, 1U << 30, 1U << 31), 1);
  cluster.move_range(make_slice_range(placement, 1U << 31, kSlotCount), 2);
  for (ServerId server = 0; server < cluster.get_server_count(); ++server)
    cluster.get_disk(server).set_extra_latency(500 * kMillisecond);
  Future<Response> listing;
  for (int step = 0; step < 2400 && !(listing && *listing); ++step) {
    cluster.get_client().start_request(make_create(fmt::format("/d/{}", step)));
    if (step >= 100)
      cluster.get_client().start_request(make_unlink(fmt::format("/d/{}", step - 100)));
    if (step == 100)
      listing = cluster.get_client().start_request(make_request(Operation::kReaddir, "/d"));
    cluster.run_for(25 * kMillisecond);
  }
  ASSERT_TRUE(*listing);
  EXPECT_EQ(cluster.wait_for_response(listing).error, 0);
}

}  // namespace
}  // namespace canopy::simulation
