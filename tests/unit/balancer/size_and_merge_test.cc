#include <fmt/core.h>
#include <gmock/gmock.h>

#include "unit/balancer/model_cluster.h"

namespace canopy {
namespace {

constexpr uint32_t kSizeLimit = 4000;

void create_tree(ModelCluster& cluster, const std::string& root, int file_count) {
  for (int index = 0; index < file_count; ++index) {
    cluster.create_entry(fmt::format("{}/d{}/f{}", root, index / 100, index));
  }
}

class SizePolicyTest : public testing::TestWithParam<uint32_t> {};

TEST_P(SizePolicyTest, SpreadsRecordsEvenlyAndSettles) {
  const uint32_t shard_count = GetParam();
  constexpr int kFileCount = 200'000;
  ModelCluster cluster(shard_count, 1, {.max_range_record_count = kSizeLimit});
  create_tree(cluster, "/data", kFileCount);
  EXPECT_LE(cluster.run_traffic(10 * kSecond, {}).moved_record_count, kFileCount);
  EXPECT_EQ(cluster.run_traffic(100 * kSecond, {}).started_exports.size(), 0);
  for (ShardId shard = 0; shard < shard_count; ++shard) {
    EXPECT_LE(cluster.get_record_count(shard), kFileCount / shard_count + 2 * kSizeLimit)
        << "shard=" << shard;
  }
  EXPECT_LE(cluster.get_range_map().get_row_count(), 5 * kFileCount / kSizeLimit);
  for (int index = 0; index < kFileCount / 100; ++index) {
    ASSERT_EQ(cluster.list_owners(make_subtree_range(fmt::format("/data/d{}", index))).size(), 1);
  }
}

INSTANTIATE_TEST_SUITE_P(ShardCounts, SizePolicyTest, testing::Values(1, 2, 3, 16));

TEST(SizeLimitTest, RowsPerShardStayBoundedAsOneDirectoryGrows) {
  ModelCluster cluster(4, 1, {.min_hot_rate = 1e9, .max_range_record_count = 200});
  const Traffic creates{10'000, [](uint64_t value) { return fmt::format("/flat/f{}", value); }};
  EXPECT_LE(cluster.run_traffic(40 * kSecond, {creates}).moved_record_count, 400'000);
  EXPECT_LE(cluster.get_range_map().get_row_count(), 4 * 160);
  for (ShardId shard = 0; shard < 4; ++shard) EXPECT_LE(cluster.get_record_count(shard), 130'000);
}

TEST(SizeLimitTest, StopsSplittingAFlatDirectoryThatIsSpreadEvenly) {
  ModelCluster cluster(16, 1, {.min_hot_rate = 1e9, .max_range_record_count = 1000});
  const Traffic creates{10'000, [](uint64_t value) { return fmt::format("/flat/f{}", value); }};
  cluster.run_traffic(3 * kSecond, {creates});
  EXPECT_EQ(cluster.run_traffic(13 * kSecond, {creates}).moved_record_count, 0);
  for (ShardId shard = 0; shard < 16; ++shard) EXPECT_LE(cluster.get_record_count(shard), 30'000);
}

// The limit follows from the peers' mean size, which a new primary does not know yet.
TEST(SizeLimitTest, NewPrimarySplitsNoRowThatItsPeersWouldKeep) {
  constexpr uint32_t kShardCount = 33;
  ModelCluster cluster(kShardCount, 1, {.max_range_record_count = 4});
  for (uint32_t index = 0; index < 50 * (kShardCount - 1); ++index) {
    const std::string directory = fmt::format("/d{}", index);
    cluster.assign_subtree(directory, 1 + index % (kShardCount - 1));
    for (int file = 0; file < 20; ++file)
      cluster.create_entry(fmt::format("{}/f{}", directory, file));
  }
  const auto exports = cluster.run_traffic(20 * kMillisecond, {}).started_exports;
  EXPECT_EQ(std::ranges::count(exports, MoveReason::kSize, &Export::reason), 0);
}

TEST(SizeLimitTest, LeavesPinnedAndOperatorRanges) {
  ModelCluster cluster(4, 1,
                       {.max_range_record_count = kSizeLimit, .operator_hold_ns = 20 * kSecond});
  for (const char* root : {"/pinned", "/moved", "/free"}) create_tree(cluster, root, 20'000);
  cluster.pin_subtree("/pinned");
  cluster.get_balancer(0).record_operator_move(make_subtree_range("/moved"));
  cluster.run_traffic(19 * kSecond, {});
  EXPECT_GE(cluster.list_owners(make_subtree_range("/free")).size(), 3);
  EXPECT_THAT(cluster.list_owners(make_subtree_range("/moved")), testing::ElementsAre(0));
  cluster.run_traffic(5 * kSecond, {});
  EXPECT_GE(cluster.list_owners(make_subtree_range("/moved")).size(), 3);
  EXPECT_THAT(cluster.list_owners(make_subtree_range("/pinned")), testing::ElementsAre(0));
}

TEST(MergePolicyTest, RangeMapStaysBoundedUnderMovingHotSpots) {
  constexpr uint32_t kShardCount = 8;
  const BalancerSettings settings{.merge_row_count = 8, .merge_hold_ns = kSecond};
  ModelCluster cluster(kShardCount, 1, settings);
  for (int job = 0; job < 200; ++job) {
    const std::string directory = fmt::format("/job{}", job);
    const Traffic burst{
        20'000, [&](uint64_t value) { return fmt::format("{}/f{}", directory, value % 1500); }};
    cluster.run_traffic(200 * kMillisecond, {burst});
    ASSERT_GE(cluster.list_owners(make_subtree_range(directory)).size(), 4) << directory;
    cluster.run_traffic(800 * kMillisecond, {});
    ASSERT_LE(cluster.get_range_map().get_row_count(), 2 * kShardCount * settings.merge_row_count);
  }
  cluster.run_traffic(10 * kSecond, {});
  EXPECT_LE(cluster.get_range_map().get_row_count(), kShardCount * settings.merge_row_count);
  EXPECT_EQ(cluster.run_traffic(10 * kSecond, {}).started_exports.size(), 0);
}

TEST(MergePolicyTest, SkipsFragmentThatWouldExceedTheSizeLimit) {
  ModelCluster cluster(2, 1, {.max_range_record_count = kSizeLimit, .merge_row_count = 0});
  std::vector<std::string> directories = {"/a", "/b", "/c", "/d", "/e"};
  std::ranges::sort(directories, {},
                    [](const std::string& path) { return make_subtree_range(path).begin; });
  const std::array file_counts = {3000, 10, 2000, 20, 1000};
  for (size_t index = 0; index < directories.size(); ++index) {
    cluster.assign_subtree(directories[index], index % 2);
    create_tree(cluster, directories[index], file_counts.at(index));
  }
  EXPECT_THAT(
      cluster.run_traffic(10 * kSecond, {}).started_exports,
      testing::ElementsAre(testing::Field(&Export::range, make_subtree_range(directories[3]))));
}

TEST(DisabledBalancerTest, SendsAndExportsNothing) {
  ModelCluster cluster(4, 1, {.is_enabled = false, .max_range_record_count = kSizeLimit});
  const Traffic creates{50'000, [](uint64_t value) { return fmt::format("/flat/f{}", value); }};
  const auto statistics = cluster.run_traffic(kSecond, {creates});
  EXPECT_EQ(statistics.started_exports.size(), 0);
  EXPECT_EQ(statistics.message_count, 0);
}

}  // namespace
}  // namespace canopy
