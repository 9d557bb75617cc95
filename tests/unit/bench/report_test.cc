#include <gmock/gmock.h>

#include <random>

#include "bench/report/report_html.h"
#include "unit/bench/temporary_directory.h"

namespace canopy {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

TEST(LatencyHistogramTest, QuantilesAreNeverLowAndLessThanOnePercentHigh) {
  std::mt19937_64 random(1);
  std::vector<int64_t> values(10'000);
  LatencyHistogram histogram;
  for (int64_t& value : values) histogram.add_value(value = random() >> (36 + random() % 24));
  std::sort(values.begin(), values.end());
  for (uint64_t permille = 1; permille <= 1000; ++permille) {
    const int64_t exact = values[permille * 10 - 1];
    EXPECT_GE(histogram.get_quantile_us(permille), exact);
    EXPECT_LE(histogram.get_quantile_us(permille), exact * 1.01);
  }
  EXPECT_EQ(histogram.get_quantile_us(1000), values.back());
}

// 'f' is a fast window, 's' a slow one, '=' one with a fast and two slow writes, ' ' an empty one.
std::optional<int64_t> compute_relief_us(std::string_view windows) {
  BurstSummary burst;
  for (const char kind : windows) {
    LatencyHistogram& window = burst.windows.emplace_back();
    if (kind == 'f' || kind == '=') window.add_value(kReliefLatencyUs - 1);
    if (kind == 's' || kind == '=') window.add_value(kReliefLatencyUs);
    if (kind == '=') window.add_value(kReliefLatencyUs);
  }
  return burst.get_relief_us(kReliefLatencyUs);
}

TEST(ReliefTimeTest, IsTheStartOfTenConsecutiveFastWindows) {
  EXPECT_EQ(compute_relief_us("ffffffffffs"), 0);
  EXPECT_EQ(compute_relief_us("sfffffffff=ffffffffff"), 550'000);
  EXPECT_EQ(compute_relief_us("s  fffff     fffff"), 150'000);
  EXPECT_EQ(compute_relief_us("sfffffffff"), std::nullopt);
}

TEST(ClusterLoadTest, SpreadsAnAmountOverIntervalsWithoutLoss) {
  ClusterLoad load{.interval_us = 100};
  load.add_amount(load.operations, 150, 350, 41);
  EXPECT_THAT(load.operations, ElementsAre(0, 10, 21, 10));
  EXPECT_EQ(load.sum_amounts(load.operations, 199, 300), 31);
}

// One burst of 10,000 creates/s for 2 s from time 1 s, whose first 120 ms are slow, and one stat.
class ReplayReportTest : public TemporaryDirectoryTest {
 protected:
  ReplayReportTest() {
    add_operation({.path = "/<b>"}, 250);
    for (uint32_t index = 0; index < 20'000; ++index) {
      int64_t latency_us = index < 1200 ? 20'000 : 200;
      if (index < 10) latency_us = 90'000;  // Exactly 0.1% of the first second.
      if (index == 15'000) latency_us = 400'000;
      add_operation({.time_us = 1'000'000 + index * 100,
                     .client = index + 1,
                     .call = TraceCall::kCreate,
                     .path = "/a",
                     .tag_index = 1},
                    latency_us);
    }
    rows[0].result = ENOENT;
    rows[5000].result = kOutcomeUnknown;
  }

  void add_operation(const TraceOperation& operation, int64_t latency_us) {
    rows.push_back({rows.size(), operation.time_us + 30, operation.time_us + latency_us});
    trace.operations.push_back(operation);
  }

  ReplaySummary summarize_part(size_t part, size_t part_count) const {
    SummaryRecorder recorder(trace);
    for (size_t index = part; index < rows.size(); index += part_count) {
      recorder.record_row(rows[index]);
    }
    return recorder.get_summary();
  }

  OperationTrace trace{.expected_results = {{0}}, .tags = {"background", "burst<script>"}};
  std::vector<HistoryRow> rows;
};

TEST_F(ReplayReportTest, ComputesTheDefinedMeasures) {
  const Report report = make_replay_report(summarize_part(0, 1), 1);
  const Report& worst = report["worst_burst"];
  EXPECT_NEAR(worst["onset_p999_ms"], 20, 0.2);
  EXPECT_EQ(worst["relief_ms"], 100);
  EXPECT_EQ(worst["longest_write_ms"], 400);
  EXPECT_EQ(worst["median_write_ms"], 0.2);
  EXPECT_EQ(report["run"]["background_p999_ms"], 0.25);
  EXPECT_EQ(report["run"]["wrong_results"], 1);
  EXPECT_EQ(report["run"]["unknown_results"], 1);
  EXPECT_EQ(report["replayer"]["max_lateness_ms"], 0.03);
  EXPECT_EQ(report["slowest_operations"][0]["index"], 15'001);
  EXPECT_THAT(format_report_text(report), testing::ContainsRegex("relief ms +100\n"));
}

TEST_F(ReplayReportTest, ReportsCallsOutsideOfBurstsAndReliefRelativeToThem) {
  add_operation({.time_us = 900'000, .call = TraceCall::kCreate, .path = "/before"}, 14'000);
  add_operation({.time_us = 2'000'000, .call = TraceCall::kCreate, .path = "/during"}, 70'000);
  add_operation({.time_us = 3'500'000, .call = TraceCall::kCreate, .path = "/after"}, 30'000);
  const Report report = make_replay_report(summarize_part(0, 1), 0);
  EXPECT_EQ(report["before_bursts"]["median_read_ms"], 0.25);
  EXPECT_EQ(report["before_bursts"]["longest_write_ms"], 14);
  EXPECT_EQ(report["between_bursts"]["longest_write_ms"], 30);
  EXPECT_EQ(report["worst_burst"]["relief_ms"], 100);
  EXPECT_EQ(report["worst_burst"]["relative_relief_ms"], 0);  // 20 ms is below 1.5 * 14 ms.
}

TEST_F(ReplayReportTest, WaitingForTheSameClientIsLatencyButNotLateness) {
  trace.operations[2].client = trace.operations[1].client;
  rows[2].start_us = rows[1].end_us + 40;
  EXPECT_EQ(summarize_part(0, 1).lateness.maximum_us, 40);
}

TEST_F(ReplayReportTest, MergedPartsAndHistoriesGiveTheSameReport) {
  const Report expected = make_replay_report(summarize_part(0, 1), 50);
  const std::string even = write_file("even", encode_summary_file(summarize_part(0, 2)));
  const std::string odd = write_file("odd", encode_summary_file(summarize_part(1, 2)));
  EXPECT_EQ(make_replay_report(merge_summary_files(trace, {odd, even}), 50), expected);

  std::array<std::string, 2> histories;
  std::reverse(rows.begin(), rows.end());
  for (const HistoryRow& row : rows) append_history_line(histories[row.index % 2], row);
  const std::vector<std::string> files = {write_file("0.tsv", histories[0]),
                                          write_file("1.tsv", histories[1])};
  EXPECT_EQ(make_replay_report(merge_history_files(trace, files), 50), expected);
}

TEST_F(ReplayReportTest, RejectsMissingRepeatedDamagedAndForeignParts) {
  const std::string content = encode_summary_file(summarize_part(0, 2));
  const std::string part = write_file("part", content);
  const auto expect_error = [&](const std::vector<std::string>& files, const char* cause) {
    EXPECT_THAT([&] { merge_summary_files(trace, files); },
                ThrowsMessage<TraceError>(HasSubstr(cause)));
  };
  expect_error({part}, "missing or repeated");
  expect_error({part, part}, "missing or repeated");
  expect_error({write_file("truncated", content.substr(0, 100))}, "truncated: checksum mismatch");
  trace.operations.pop_back();
  expect_error({part}, "different workload");
}

TEST_F(ReplayReportTest, HtmlHasPlotsAndEscapesUserText) {
  ReplaySummary summary = summarize_part(0, 1);
  summary.load = {.interval_us = summary.interval_us, .server_operations = {{5, 9}, {0, 7}}};
  const std::string html = format_report_html("<i>", make_replay_report(summary, 5), summary);
  EXPECT_THAT(html, HasSubstr("<title>server 1</title></path>"));
  EXPECT_THAT(html, HasSubstr("stat /&lt;b&gt;"));
  for (const char* text : {"<script>", "<b>", "<i>", "nan", "inf"}) {
    EXPECT_THAT(html, Not(HasSubstr(text)));
  }
}

}  // namespace
}  // namespace canopy
