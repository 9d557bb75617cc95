// Names that are constructed to have the hash of another name.
#include "simulation/scripted_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

// Has the XXH3-64 of "results.vcf". The first 8 bytes equal XXH3's default secret, which multiplies
// `index` by 0. The last 16 bytes set the accumulator.
std::string make_colliding_name(size_t index) {
  return "\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe" + fmt::format("{:08}", index) +
         "\xdf\xd4\x6d\xe9\x83\x90\x97\xdb\x5d\x88\x61\x0a\x96\x79\xc4\x27";
}

TEST(NameCollisionTest, OtherUsersNamesDoNotBlockCreate) {
  SimulatedCluster cluster;
  cluster.require_success(make_mkdir("/scratch", 01777));
  for (size_t index = 0; index < kMaxCollidingNameCount; ++index)
    cluster.require_success(drop_privileges(make_create("/scratch/" + make_colliding_name(index))));
  cluster.require_success(make_create("/scratch/other.vcf"));
  const int error = cluster.execute_request(make_create("/scratch/results.vcf")).error;
  ASSERT_THAT(error, testing::AnyOf(0, ENOSPC));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST(NameCollisionTest, LimitCountsTheNamesOfSeparateInodes) {
  SimulatedCluster cluster;
  cluster.require_success(make_mkdir("/scratch", 01777));
  for (size_t index = 0; index <= kMaxCollidingNameCount; ++index) {
    const std::string path = "/scratch/" + make_colliding_name(index);
    const int error = cluster.execute_request(drop_privileges(make_create(path))).error;
    ASSERT_EQ(error, index < kMaxCollidingNameCount ? 0 : ENOSPC);
    if (error == 0) cluster.require_success({Operation::kRetainHandle, {{}, path}});
  }
}

TEST(NameCollisionTest, GrantsOfAbsentNamesDoNotAccumulateInOneHandoff) {
  ScriptedCluster cluster;
  cluster.require_success(make_mkdir("/a/results.vcf"));
  cluster.move_subtree("/a/results.vcf", kShardB);
  std::vector<Future<Response>> responses;
  for (size_t index = 0; index < 1000; ++index)
    responses.push_back(
        cluster.start_request(make_stat("/a/" + make_colliding_name(index) + "/file")));
  for (const Future<Response>& response : responses)
    ASSERT_EQ(cluster.wait_for_error(response), ENOENT);
  cluster.run_for(300 * kMillisecond);
  EXPECT_LT(cluster.count_records(kShardA, Table::kSharers), 100);
  cluster.repair_and_verify();
}

}  // namespace
}  // namespace canopy::simulation
