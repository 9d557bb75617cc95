#include <absl/algorithm/container.h>
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "balancer/cut_point.h"
#include "balancer/indivisible_directories.h"
#include "balancer/range_division.h"
#include "balancer/range_holds.h"
#include "unit/balancer/test_keys.h"

namespace canopy {
namespace {

std::string make_test_slot(const std::string& path) {
  return std::string(round_down_to_boundary(make_test_key(path)));
}

TEST(AccessSamplerTest, SamplesPeriodicPatternWithoutBias) {
  AccessSampler sampler(4, 1);
  for (int index = 0; index < 100'000; ++index)
    sampler.record_access(make_test_key(fmt::format("/d/f{}", index % 4)));
  const auto samples = sampler.list_samples(0);
  ASSERT_EQ(samples.size(), AccessSampler::kMaxListSize);
  for (int index = 0; index < 4; ++index) {
    EXPECT_NEAR(absl::c_count(samples, make_test_slot(fmt::format("/d/f{}", index))), 256, 55);
  }
}

TEST(AccessSamplerTest, DistanceSeparatesNewTreeFromSameTraffic) {
  AccessSampler sampler(4, 1);
  for (int index = 0; index < 3000; ++index) {
    const bool is_burst = index >= 2000 && index % 4 != 0;
    sampler.record_access(make_test_key(fmt::format("/d{}/f{}", is_burst ? 7 : index % 50, index)));
  }
  const auto reference = sampler.list_samples(0, 1000);
  EXPECT_LT(compute_sample_distance(reference, sampler.list_samples(1000, 2000)), 0.2);
  EXPECT_GT(compute_sample_distance(reference, sampler.list_samples(2000)), 0.6);
}

TEST(CutPointTest, CutIsValidBoundaryBetweenAnyTwoSlots) {
  const std::string directory = make_test_placement("/a");
  std::vector<std::string> slots = {make_test_slot("/a"), make_test_slot("/b"),
                                    make_test_slot("/a/b/c"),
                                    make_slot(make_unique_placement(make_test_key("/a"), 5), 9),
                                    make_slot(make_unique_placement(make_test_key("/a"), 6), 9)};
  for (const uint32_t hash32 : {0U, 1U, UINT32_MAX - 1, UINT32_MAX})
    slots.push_back(make_slot(directory, hash32));
  for (const std::string& left : slots) {
    for (const std::string& right : slots) {
      if (left >= right) continue;
      const std::string cut = make_cut(left, right);
      EXPECT_TRUE(is_valid_range({left, cut}) && get_prefix_range(left).end <= cut && cut <= right)
          << format_key(left) << " " << format_key(right);
    }
  }
}

TEST(IndivisibleDirectoriesTest, DominantSmallDirectoryIsIndivisibleOnlyIfItIsListed) {
  for (const bool is_listed : {false, true}) {
    std::vector<std::string> slots(100);
    for (size_t index = 0; index < slots.size(); ++index)
      slots[index] = make_test_slot(fmt::format("/d/f{}", index));
    if (is_listed) slots.push_back(make_slot(get_placement(slots.front()), 0));
    std::vector<std::string_view> samples(slots.begin(), slots.end());
    absl::c_sort(samples);
    collapse_directories(samples, {10, 60, 1024}, StateStore());
    EXPECT_EQ(samples.front() == samples.back(), is_listed);
  }
}

TEST(RangeSetTest, SubtractsOverlappingAndNestedMembers) {
  const RangeSet set({{"m", "p"}, {"a", "d"}, {"n", "o"}, {"c", "f"}, {"x", "z"}});
  EXPECT_THAT(set.subtract_from({"b", "y"}),
              testing::ElementsAre(KeyRange{"f", "m"}, KeyRange{"p", "x"}));
  EXPECT_FALSE(set.overlaps_range({"f", "m"}));
  EXPECT_TRUE(set.overlaps_range({"o", "q"}));
}

class HotRangesTest : public testing::Test {
 protected:
  void add_files(const std::string& directory, int file_count) {
    for (int index = 0; index < file_count; ++index) {
      state.put_record(Table::kEntry, make_test_key(fmt::format("{}/d{}/f", directory, index)),
                       "value");
    }
  }

  void add_accesses(const std::string& directory, int access_count) {
    for (int index = 0; index < access_count; ++index)
      sampler.record_access(make_test_key(fmt::format("{}/d{}/f", directory, index)));
  }

  void add_slot_accesses(const std::string& path, int access_count) {
    for (int index = 0; index < access_count; ++index) sampler.record_access(make_test_key(path));
  }

  std::vector<SampledRange> select_ranges(size_t sample_count) {
    samples = sampler.list_samples(0);
    const HotRangeLimits limits{.sample_count = sample_count,
                                .segment_sample_count = 20,
                                .max_slot_sample_count = 100,
                                .small_record_count = 100};
    return select_hot_ranges({{get_prefix_range(""), samples}}, limits, state);
  }

  StateStore state;
  AccessSampler sampler{1, 1};
  std::vector<std::string_view> samples;
};

TEST_F(HotRangesTest, SelectsExactlyNewSubtreeInsidePopulatedTree) {
  add_files("/project", 100'000);
  add_accesses("/project", 40);
  add_accesses("/project/job", 160);
  const auto ranges = select_ranges(190);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].range, make_subtree_range("/project/job"));
}

TEST_F(HotRangesTest, PrefersFewerRecordsAtEqualHeat) {
  for (const auto& [directory, file_count] :
       {std::pair("/large", 50'000), std::pair("/small", 2000)}) {
    add_files(directory, file_count);
    add_accesses(directory, 100);
  }
  const auto ranges = select_ranges(100);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].range, make_subtree_range("/small"));
}

TEST_F(HotRangesTest, SelectsNoColdSegmentInsteadOfAnImmovableSlot) {
  add_files("/cold", 50'000);
  add_accesses("/cold", 10);
  add_accesses("/job", 40);
  add_slot_accesses("/hot", 200);
  const auto ranges = select_ranges(230);
  ASSERT_EQ(ranges.size(), 1);
  EXPECT_EQ(ranges[0].range, make_subtree_range("/job"));
}

TEST_F(HotRangesTest, DivisionSeparatesHotSlots) {
  add_accesses("/job", 120);
  for (const char* path : {"/a", "/b", "/c"}) add_slot_accesses(path, 90);
  std::vector<ImporterShare> shares;
  for (ShardId importer = 0; importer < 9; ++importer) shares.push_back({importer, 1000});
  std::map<ShardId, size_t> sample_counts;
  for (const PlannedExport& planned : divide_ranges(select_ranges(390), shares)) {
    sample_counts[planned.importer] += planned.sample_count;
  }
  // Each hot slot has an importer of its own, and no importer has a higher load than those.
  const std::map<ShardId, size_t> expected_counts = {{0, 90}, {1, 90}, {2, 30}, {3, 30},
                                                     {4, 30}, {5, 30}, {6, 90}};
  EXPECT_EQ(sample_counts, expected_counts);
}

TEST_F(HotRangesTest, DivisionIsContiguousAndProportional) {
  add_accesses("/job", 200);
  const auto exports = divide_ranges(select_ranges(200), {{1, 1000}, {2, 3000}});
  ASSERT_EQ(exports.size(), 2);
  EXPECT_EQ(exports[0].sample_count, 50);
  EXPECT_EQ(exports[0].range.end, exports[1].range.begin);
  EXPECT_EQ((KeyRange{exports[0].range.begin, exports[1].range.end}), make_subtree_range("/job"));
}

}  // namespace
}  // namespace canopy
