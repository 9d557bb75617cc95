// The balancer with many pins, holds and rows.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "balancer/range_set.h"
#include "unit/balancer/model_cluster.h"

namespace canopy {
namespace {

TEST(ManyPinsTest, BurstStartsBoundedExportsOutsideThePins) {
  constexpr int kDirectoryCount = 20'000;
  ModelCluster cluster(8, 1);
  RangeSet pinned_keys;
  for (int index = 0; index < kDirectoryCount; index += 2) {
    cluster.pin_subtree(fmt::format("/staging/{}", index));
    pinned_keys.add_range(make_subtree_range(fmt::format("/staging/{}", index)));
  }
  cluster.run_traffic(kSecond, {});
  const auto make_path = [](uint64_t value) {
    return fmt::format("/staging/{}/f{}", value % kDirectoryCount | 1, value);
  };
  size_t export_count = 0;
  for (int step = 0; step < 200; ++step) {
    const Traffic burst{50'000, make_path, TrafficKind::kDistinctWriters};
    const std::vector<Export> exports = cluster.run_traffic(kMillisecond, {burst}).started_exports;
    ASSERT_LE(exports.size(), 1024);
    for (const Export& migration : exports)
      ASSERT_FALSE(pinned_keys.overlaps_range(migration.range));
    export_count += exports.size();
  }
  EXPECT_GT(export_count, 0);
}

TEST(ManyPinsTest, SplitsLargeTreeBehindThem) {
  ModelCluster cluster(4, 1, {.max_range_record_count = 1000});
  for (int index = 0; index < 500; ++index) {
    cluster.create_entry(fmt::format("/d{}/f", index));
    cluster.pin_subtree(fmt::format("/d{}", index));
  }
  for (int index = 0; index < 10'000; ++index)
    cluster.create_entry(fmt::format("/large/d{}/f{}", index / 10, index));
  cluster.run_traffic(5 * kSecond, {});
  EXPECT_EQ(cluster.list_owners(make_subtree_range("/large")).size(), 4);
}

// The held rows fill several rounds.
TEST(MergeRotationTest, ReachesEachMovableRow) {
  ModelCluster cluster(2, 1, {.merge_row_count = 0});
  for (int index = 0; index < 3000; ++index) {
    const KeyRange range = make_subtree_range(fmt::format("/d{}", index));
    cluster.assign_subtree(fmt::format("/d{}", index), 1);
    if (index % 300 != 0) cluster.get_balancer(1).record_operator_move(range);
  }
  cluster.get_balancer(0).record_operator_move(get_prefix_range(""));
  EXPECT_EQ(cluster.run_traffic(30 * kSecond, {}).started_exports.size(), 10);
}

TEST(RangeSetTest, AgreesWithAnArrayOfKeys) {
  std::mt19937_64 random(1);
  const auto make_key = [](uint64_t index) { return std::string(1, static_cast<char>(index)); };
  for (int round = 0; round < 200; ++round) {
    RangeSet set;
    std::array<bool, 100> is_member{};
    for (int count = 0; count < 12; ++count) {
      const uint64_t begin = random() % 90;
      const uint64_t end = begin + 1 + random() % 9;
      set.add_range({make_key(begin), make_key(end)});
      std::fill(&is_member.at(begin), &is_member.at(end), true);
    }
    const RangeSet gaps(set.subtract_from({make_key(0), make_key(is_member.size())}));
    for (uint64_t index = 0; index < is_member.size(); ++index) {
      ASSERT_EQ(set.contains_key(make_key(index)), is_member.at(index));
      ASSERT_EQ(set.overlaps_range({make_key(index), make_key(index + 1)}), is_member.at(index));
      ASSERT_NE(gaps.contains_key(make_key(index)), is_member.at(index));
    }
  }
}

}  // namespace
}  // namespace canopy
