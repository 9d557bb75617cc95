#include "client/range_cache.h"

#include <gtest/gtest.h>

#include <random>

namespace canopy {
namespace {

TEST(RangeCacheTest, EachCacheOfOneCatalogMatchesItsOwnRangeMap) {
  std::vector<std::string> keys = {""};
  for (char letter = 'A'; letter <= 'z'; ++letter) keys.emplace_back(1 + letter % 20, letter);
  keys.emplace_back(kKeySpaceEnd);
  std::mt19937 random(1);
  std::vector<RangeCache> caches(3, RangeCache(std::make_shared<RangeCatalog>()));
  std::vector<RangeMap> maps(caches.size());
  for (uint64_t round = 0; round < 5000; ++round) {
    const size_t client_index = random() % caches.size();
    RangeCache& cache = caches[client_index];
    RangeMap& expected = maps[client_index];
    std::vector<RangeRowView> hints;
    for (size_t begin = random() % keys.size(); begin + 1 < keys.size() && random() % 8 != 0;) {
      const size_t end = std::min(begin + 1 + random() % 4, keys.size() - 1);
      const uint64_t generation = 1 + round / 20 + random() % 3;
      const Ownership ownership{static_cast<ShardId>(generation % 5), generation};
      if (random() % 8 != 0) hints.push_back({keys[begin], keys[end], ownership});
      begin = end;
    }
    cache.apply_hints(pack_rows(hints));
    for (const RangeRowView& hint : hints) {
      for (const RangeRow& part : expected.find_newer_parts(hint)) expected.assign_row(part);
    }
    for (const std::string& key : std::span(keys).first(keys.size() - 1)) {  // The end is no key.
      ASSERT_EQ(cache.find_owner(key), expected.find_owner(key));
    }
  }
}

TEST(RangeCacheTest, FullCatalogEmptiesEveryCache) {
  const auto catalog = std::make_shared<RangeCatalog>();
  RangeCache idle(catalog);
  RangeCache active(catalog);
  idle.apply_hints(pack_rows({{"a", "b", {7, 1}}}));
  for (size_t index = 0; index <= RangeCatalog::kMinRowLimit; ++index) {
    const std::string begin = std::to_string(1'000'000 + index);
    active.apply_hints(pack_rows({{begin, begin + "0", {1, 1}}}));
  }
  // The last row has the id that `idle` knew before the reset.
  const std::string last_key = std::to_string(1'000'000 + RangeCatalog::kMinRowLimit);
  EXPECT_EQ(active.find_owner(last_key), (Ownership{1, 1}));
  EXPECT_EQ(active.find_owner("1000000"), Ownership());
  EXPECT_EQ(idle.find_owner(last_key), Ownership());
  EXPECT_EQ(idle.find_owner("a"), Ownership());
}

TEST(RangeCacheTest, RepeatedHintsReachOnlyTheirCachesAcrossAReset) {
  const auto catalog = std::make_shared<RangeCatalog>();
  const PackedRows hints = pack_rows({{"a", "b", {7, 1}}, {"b", "c", {8, 1}}});
  RangeCache first(catalog);
  RangeCache second(catalog);
  first.apply_hints(hints);
  EXPECT_EQ(second.find_owner("b"), Ownership());
  second.apply_hints(hints);
  EXPECT_EQ(second.find_owner("b"), (Ownership{8, 1}));

  std::vector<RangeRow> rows;
  for (size_t index = 0; index <= RangeCatalog::kMinRowLimit; ++index) {
    const std::string begin = std::to_string(1'000'000 + index);
    rows.push_back({{begin, begin + "0"}, {1, 1}});
  }
  std::vector<RangeRowView> views(rows.size());
  std::ranges::transform(rows, views.begin(), make_row_view);
  first.apply_hints(pack_rows(views));
  second.apply_hints(hints);
  EXPECT_EQ(catalog->get_reset_count(), 1);
  EXPECT_EQ(second.find_owner("b"), (Ownership{8, 1}));
}

TEST(RangeCacheTest, KeepsTheWholeMapOfThousandShards) {
  constexpr uint32_t kShardCount = 1000;
  RangeCache cache(std::make_shared<RangeCatalog>());
  for (uint32_t index = 0; index < 128 * kShardCount; ++index) {
    const std::string begin = std::to_string(1'000'000 + index);
    cache.apply_hints(pack_rows({{begin, begin + "0", {index % kShardCount, 1}}}));
  }
  EXPECT_EQ(cache.find_owner("1000007"), (Ownership{7, 1}));
}

TEST(RangeMapTest, IndexedShardHasTheRowsThatAScanFinds) {
  constexpr ShardId kShard = 1;
  std::mt19937 random(1);
  const auto draw_range = [&] {
    const std::string begin(random() % 10 == 0 ? 0 : 1, static_cast<char>('a' + random() % 20));
    const std::string end(1,
                          static_cast<char>((begin.empty() ? 'a' : begin[0]) + 1 + random() % 4));
    return KeyRange{begin, random() % 10 == 0 ? std::string(kKeySpaceEnd) : end};
  };
  const auto list_rows = [](const RangeMap& map, const KeyRange& range) {
    std::vector<RangeRow> rows;
    map.visit_shard_rows(kShard, range.begin, range.end, [&](const RangeRowView& row) {
      rows.push_back(row.copy_row());
      return true;
    });
    return rows;
  };
  RangeMap scanned;
  RangeMap indexed({}, kShard);
  for (int round = 0; round < 5000; ++round) {
    const RangeRow row{draw_range(), {static_cast<ShardId>(random() % 3), 1 + random() % 2}};
    scanned.assign_row(row);
    indexed.assign_row(row);
    RangeMap appended({kShard, 9}, kShard);
    scanned.visit_rows({}, kKeySpaceEnd, [&](const RangeRowView& view) {
      appended.append_row(view.begin, view.ownership);
      return true;
    });
    const KeyRange range = draw_range();
    ASSERT_EQ(list_rows(indexed, range), list_rows(scanned, range));
    ASSERT_EQ(list_rows(appended, range), list_rows(scanned, range));
  }
}

TEST(PackedRowsTest, RoundTripsAdjacentUnorderedAndLongestRows) {
  const std::string longest(kMaxKeySize, 'k');
  const std::string_view key = longest;
  const std::vector<RangeRowView> rows = {{"", "abc", {1, 2}},
                                          {"abc", "abd", {UINT32_MAX, UINT64_MAX}},
                                          {"a", kKeySpaceEnd, {0, 1}},
                                          {key.substr(0, 200), key, {3, 4}}};
  std::vector<RangeRow> unpacked;
  unpack_rows(pack_rows(rows),
              [&](const RangeRowView& row) { unpacked.push_back(row.copy_row()); });
  ASSERT_EQ(unpacked.size(), rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    EXPECT_EQ(unpacked[index], rows[index].copy_row());
  }
}

TEST(PackedRowsTest, RejectsInvalidBoundaries) {
  const Ownership owner{1, 1};
  const std::string longest(kMaxKeySize, 'k');
  const std::string empty;
  for (const std::string& bytes : {encode(1, empty, 0, longest, owner),
                                   encode(0, longest, 1, longest, owner), encode(0, longest)}) {
    EXPECT_THROW(unpack_rows({bytes}, [](const RangeRowView&) {}), DecodeError);
  }
}

TEST(RangeCacheTest, RejectsInvertedHint) {
  const std::vector<RangeRowView> hints = {{"b", "a", {1, 1}}};
  EXPECT_THROW(RangeCache(std::make_shared<RangeCatalog>()).apply_hints(pack_rows(hints)),
               DecodeError);
}

}  // namespace
}  // namespace canopy
