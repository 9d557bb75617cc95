#include "migration/export_schedule.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace canopy {
namespace {

using ::testing::ElementsAre;

struct ExportScheduleTest : testing::Test {
  void add_export(MoveReason reason, ShardId importer, int record_count) {
    std::string placement;
    append_predicted_step(placement, std::to_string(exports.size()));
    for (int index = 0; index < record_count; ++index) {
      state.put_record(Table::kEntry, make_entry_key(placement, std::to_string(index)), "value");
    }
    exports.push_back({get_prefix_range(placement), placement, importer, reason});
  }

  std::vector<ScheduledExport> make_schedule() const {
    return schedule_exports(state, settings, exports);
  }

  MigrationSettings settings;
  StateStore state;
  std::vector<Export> exports;
};

TEST_F(ExportScheduleTest, RunsSmallHotExportsFirstAndThenTheNewest) {
  add_export(MoveReason::kOperator, 1, 1);
  add_export(MoveReason::kHeat, 2, 30);
  add_export(MoveReason::kHeat, 3, 10);
  add_export(MoveReason::kHeat, 4, 20);
  add_export(MoveReason::kOperator, 5, 1);
  std::vector<size_t> indexes;
  for (const ScheduledExport& scheduled : make_schedule()) indexes.push_back(scheduled.index);
  EXPECT_THAT(indexes, ElementsAre(2, 3, 1, 4, 0));
}

TEST_F(ExportScheduleTest, WideHeatSplitNeedsNoAcknowledgement) {
  constexpr int kRecordCount = 2000;
  constexpr size_t kBytesPerRecord = 200;  // With a retry record.
  for (ShardId importer = 1; importer <= 15; ++importer) {
    add_export(MoveReason::kHeat, importer, kRecordCount);
  }
  const std::vector<ScheduledExport> schedule = make_schedule();
  ASSERT_EQ(schedule.size(), 15);
  EXPECT_GE(schedule.back().window_bytes, kRecordCount * kBytesPerRecord);
}

TEST_F(ExportScheduleTest, OnlyASmallHeatSplitHasPriorityOverRequests) {
  settings.min_deferred_record_count = UINT32_MAX;
  add_export(MoveReason::kOperator, 1, 1);
  const uint64_t operator_limit = make_schedule().front().turn_record_limit;
  add_export(MoveReason::kHeat, 2, 30'000);
  EXPECT_GT(make_schedule().front().turn_record_limit, operator_limit);
  add_export(MoveReason::kHeat, 3, 30'000);
  EXPECT_EQ(make_schedule().front().turn_record_limit, operator_limit);
}

TEST_F(ExportScheduleTest, OnlyLargeHotExportsDeferEntriesAndKeepTheirPriority) {
  add_export(MoveReason::kOperator, 1, 60'000);
  add_export(MoveReason::kBurst, 2, 1000);
  const auto list_deferrals = [&] {
    std::vector<bool> deferrals;
    for (const ScheduledExport& scheduled : make_schedule())
      deferrals.push_back(scheduled.defers_entries);
    return deferrals;
  };
  EXPECT_THAT(list_deferrals(), ElementsAre(false, false));
  const uint64_t hot_limit = make_schedule().front().turn_record_limit;
  add_export(MoveReason::kHeat, 3, 2000);
  EXPECT_THAT(list_deferrals(), ElementsAre(true, false, false));
  add_export(MoveReason::kHeat, 4, 60'000);
  EXPECT_THAT(list_deferrals(), ElementsAre(true, true, true, false));
  EXPECT_EQ(make_schedule().front().turn_record_limit, hot_limit);
}

TEST_F(ExportScheduleTest, LongOperatorExportHalvesItsWindow) {
  add_export(MoveReason::kOperator, 1, 1);
  exports.front().record_count = 100'000;
  EXPECT_EQ(make_schedule().front().window_bytes, MigrationSettings{}.handoff_window_bytes / 2);
}

TEST_F(ExportScheduleTest, OperatorExportsShareOneWindowAmongBoundedImporters) {
  for (ShardId importer = 1; importer <= 100; ++importer)
    add_export(MoveReason::kOperator, importer, 1);
  const std::vector<ScheduledExport> schedule = make_schedule();
  ASSERT_EQ(schedule.size(), 64);
  EXPECT_EQ(schedule.size() * schedule.front().window_bytes,
            MigrationSettings{}.handoff_window_bytes);
}

}  // namespace
}  // namespace canopy
