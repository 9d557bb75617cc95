#include <gtest/gtest.h>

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
    std::vector<RangeRowView> rows;
    recent_rows.append_rows_since(logical_time_ms, rows);
    return rows.size();
  };
  const uint64_t last_ms = 1000 * (2 * RecentRows::kMaxRowCount - 1);
  EXPECT_EQ(count_rows_since(0), RecentRows::kMaxRowCount);
  EXPECT_EQ(count_rows_since(last_ms + RecentRows::kMaxSkewMs - 1), 1);
  EXPECT_EQ(count_rows_since(last_ms + RecentRows::kMaxSkewMs), 0);
}

}  // namespace
}  // namespace canopy
