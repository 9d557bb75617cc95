#include <gtest/gtest.h>

#include <random>

#include "channel/region_hints.h"
#include "unit/shard/transport_fixture.h"

namespace canopy {
namespace {

class UrgentHintsTest : public TransportFixture {
 protected:
  // Returns the number of payloads that leave without a commit in the turn of one announcement.
  size_t announce_range() {
    transport.urgent_hints.announce_range({"", std::string(kKeySpaceEnd)}, /*is_pushed=*/true);
    transport.urgent_hints.finish_turn(kSecond);
    transport.messenger.flush_messages(kSecond);
    return std::exchange(sent_count, 0);
  }
};

TEST_F(UrgentHintsTest, BroadcastsAreLimited) {
  for (int index = 0; index < 16; ++index) EXPECT_EQ(announce_range(), 32);  // 32 shards each.
  EXPECT_EQ(announce_range(), 0);
  EXPECT_EQ(transport.urgent_hints.finish_turn(kSecond), kSecond + 20 * kMillisecond);
}

TEST_F(UrgentHintsTest, RowsWaitForTheCommitOfAnImport) {
  is_committed = false;
  EXPECT_EQ(announce_range(), 0);
  EXPECT_EQ(held_count, 32);
}

TEST(RecentRowsTest, ReturnsTheNewestRowsSinceAClientsLastReply) {
  RecentRows recent_rows;
  for (uint64_t index = 0; index < 2 * RecentRows::kMaxRowCount; ++index) {
    recent_rows.add_row({{"", std::string(kKeySpaceEnd)}, {0, index}}, 1000 * index);
  }
  const auto count_rows_since = [&](uint64_t logical_time_ms) {
    size_t row_count = 0;
    unpack_rows(recent_rows.find_rows_since(logical_time_ms),
                [&](const RangeRowView&) { ++row_count; });
    return row_count;
  };
  const uint64_t last_ms = 1000 * (2 * RecentRows::kMaxRowCount - 1);
  EXPECT_EQ(count_rows_since(0), RecentRows::kMaxRowCount);
  EXPECT_EQ(count_rows_since(last_ms + RecentRows::kMaxSkewMs - 1), 1);
  EXPECT_EQ(count_rows_since(last_ms + RecentRows::kMaxSkewMs), 0);
}

TEST(RegionHintsTest, ReturnsCurrentRowsAroundEachKey) {
  const auto make_key = [](size_t index) { return std::to_string(1'000'000 + index); };
  std::mt19937 random(1);
  RangeMap map({0, 1});
  RegionHints hints;
  for (uint64_t step = 0; step < 4000; ++step) {
    if (step % 4 != 0) {
      const size_t index = random() % 5000;
      map.assign_row({{make_key(index), make_key(index + 1)}, {1, step}});
    }
    if (step % 20 > 1) continue;
    for (int lookup = 0; lookup < 4; ++lookup) {
      const std::string key = make_key(random() % 5000);
      size_t row_count = 0;
      bool has_key = false;
      unpack_rows(hints.find_rows(map, key), [&](const RangeRowView& row) {
        ++row_count;
        has_key |= row.begin <= key && key < row.end;
        ASSERT_EQ(row.copy_row(), map.find_row(row.begin).copy_row());
      });
      ASSERT_TRUE(has_key);
      ASSERT_LE(row_count, RegionHints::kMaxRowCount);
      ASSERT_GE(row_count, map.get_row_count() <= RegionHints::kMaxRowCount
                               ? map.get_row_count()
                               : RegionHints::kMaxRowCount / 2);
    }
  }
  EXPECT_GT(map.get_row_count(), 2 * RegionHints::kMaxRowCount);
}

}  // namespace
}  // namespace canopy
