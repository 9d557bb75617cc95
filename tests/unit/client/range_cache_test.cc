#include "client/range_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy {
namespace {

TEST(RangeCacheTest, MatchesRangeMapUnderRandomHints) {
  std::vector<std::string> keys = {""};
  for (char letter = 'A'; letter <= 'z'; ++letter) keys.emplace_back(1 + letter % 20, letter);
  keys.emplace_back(kKeySpaceEnd);
  std::mt19937 random(1);
  RangeCache cache;
  RangeMap expected;
  for (uint64_t round = 0; round < 5000; ++round) {
    std::vector<RangeRowView> hints;
    for (size_t begin = random() % keys.size(); begin + 1 < keys.size() && random() % 8 != 0;) {
      const size_t end = std::min(begin + 1 + random() % 4, keys.size() - 1);
      const Ownership ownership{static_cast<ShardId>(random() % 2), round / 20 + random() % 3};
      if (random() % 8 != 0) hints.push_back({keys[begin], keys[end], ownership});
      begin = end;
    }
    cache.apply_hints(hints);
    for (const RangeRowView& hint : hints) {
      for (const RangeRow& part : expected.find_newer_parts(hint)) expected.assign_row(part);
    }
    ASSERT_EQ(cache.get_row_count(), expected.get_row_count()) << "round " << round;
    for (const std::string& key : keys) ASSERT_EQ(cache.find_owner(key), expected.find_owner(key));
  }
}

TEST(RangeCacheTest, RejectsInvertedHint) {
  const std::vector<RangeRowView> hints = {{"b", "a", {1, 1}}};
  EXPECT_THROW(RangeCache().apply_hints(hints), DecodeError);
}

}  // namespace
}  // namespace canopy
