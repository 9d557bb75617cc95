#include "replication/entry_log.h"

#include <gmock/gmock.h>

namespace canopy {
namespace {

EntryLog make_log(const std::vector<Epoch>& epochs, uint64_t base_index = 0) {
  EntryLog log({});
  for (const Epoch epoch : epochs) log.append_entry(epoch, {.redo = "redo"});
  while (log.get_base_index() < base_index) log.remove_first_entry();
  return log;
}

TEST(EntryLogTest, SummarizesEpochsDownToCommittedEntry) {
  const EntryLog log = make_log({1, 1, 2, 2, 5});
  EXPECT_EQ(log.make_summary(5), (LogSummary{{5, 5}}));
  EXPECT_EQ(log.make_summary(3), (LogSummary{{5, 5}, {2, 4}}));
  EXPECT_EQ(log.make_summary(0), (LogSummary{{5, 5}, {2, 4}, {1, 2}, {0, 0}}));
}

TEST(EntryLogTest, FindsWhereDivergedLogsAgree) {
  const EntryLog log = make_log({1, 1, 1, 3, 3});
  EXPECT_EQ(log.find_common_index(make_log({}).make_summary(0)), 0);
  EXPECT_EQ(log.find_common_index(make_log({1, 1, 1, 1, 1, 1}).make_summary(1)), 3);
  EXPECT_EQ(log.find_common_index(make_log({1, 1, 2, 2}).make_summary(1)), 2);
  EXPECT_EQ(log.find_common_index(make_log({1, 1, 1, 3}).make_summary(4)), 4);
}

TEST(EntryLogTest, FindsNoCommonIndexBeforeBase) {
  const EntryLog log = make_log({1, 1, 1, 3, 3}, 4);
  EXPECT_EQ(log.find_common_index(make_log({1, 1, 1, 3}).make_summary(0)), 4);
  EXPECT_EQ(log.find_common_index(make_log({1, 1, 1, 1, 1}).make_summary(0)), std::nullopt);
  EXPECT_EQ(log.find_common_index(make_log({}).make_summary(0)), std::nullopt);
}

TEST(EntryLogTest, EndsExcerptAtEntryThatReachesLimit) {
  const EntryLog log = make_log({1, 1, 2, 2}, 1);
  EXPECT_EQ(log.make_excerpt(1, 0).get_last_index(), 1);
  EXPECT_EQ(log.make_excerpt(1, 1).get_last_index(), 2);
  EXPECT_EQ(log.make_excerpt(1, log.count_bytes(1, 3)).get_last_index(), 3);
  EXPECT_EQ(log.make_excerpt(3, 1 << 20).previous, (LogPosition{2, 3}));
}

}  // namespace
}  // namespace canopy
