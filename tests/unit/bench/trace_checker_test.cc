#include "bench/checker/trace_checker.h"

#include <gmock/gmock.h>

#include "bench/checker/search.h"
#include "bench/checker/trace_history.h"
#include "bench/workload/generator.h"
#include "unit/bench/model_replay.h"
#include "unit/bench/temporary_directory.h"

namespace canopy::checker {
namespace {

using enum TraceCall;
using testing::HasSubstr;

constexpr TraceCheckSettings kSettings{.is_superuser = true};
constexpr ReplayDelays kFailovers{.period_us = 100'000, .outage_us = 40'000};

// Declares every call dependent on every other, which disables partitioning and backjumping.
class UnreducedHistory : public TraceHistory {
 public:
  using TraceHistory::TraceHistory;
  Footprint get_footprint(uint32_t /*index*/) const override { return {{0}, {0}, 0}; }
};

class TraceCheckerTest : public TemporaryDirectoryTest {
 protected:
  // Operations are 10 microseconds apart, and take turns over `client_count` clients.
  void add_operation(TraceCall call, const std::string& path, const std::string& argument = "-") {
    const uint32_t index = operations.size();
    operations.push_back({10 * index, index % client_count, call, texts.emplace_back(path),
                          texts.emplace_back(argument)});
  }

  void add_row(int64_t start_us, int64_t end_us, int result = 0, std::string_view value = "-") {
    rows.push_back({rows.size(), start_us, end_us, result, value});
  }

  void replay_operations(const ReplayDelays& delays) {
    rows = replay.emplace(setup, operations, delays, random()).get_rows();
  }

  TraceCheckReport run_check() const { return check_trace(setup, operations, rows, kSettings); }

  std::vector<TreeEntry> setup{{'d', "/a"}, {'d', "/a/d"}, {'f', "/a/f"}};
  uint32_t client_count = 20'000;
  std::vector<TraceOperation> operations;
  std::vector<HistoryRow> rows;
  std::mt19937 random;
  std::deque<std::string> texts;
  std::optional<ModelReplay> replay;
};

TEST_F(TraceCheckerTest, AcceptsEveryKindOfWorkloadDuringFailovers) {
  for (const WorkloadKind& kind : list_workload_kinds()) {
    WorkloadOptions options = kind.defaults;
    options.background_rate /= 10;
    options.minimum_seconds /= 20;
    options.file_count = 2000;
    options.burst_file_count /= 500;
    options.burst_count = std::min(options.burst_count, 1U);
    options.burst_rate /= 3;
    options.burst_seconds = 0.3;
    options.warmup_seconds = 0;
    generate_workload(kind, options, get_directory());
    const TreeListing tree = read_setup_file(get_directory() / "setup.tsv");
    const OperationTrace trace = read_operations_file(get_directory() / "ops.tsv");
    setup = tree.entries;
    operations = trace.operations;
    replay_operations(kFailovers);
    EXPECT_EQ(run_check().result.explanation, "") << kind.name;
  }
}

TEST_F(TraceCheckerTest, FindsOneLostFileAmongWritersUnderRenamedAncestor) {
  for (int index = 0; index < 30'000; ++index) {
    if (index % 1000 == 0) add_operation(kRename, "/a", "/b");
    if (index % 1000 == 500) add_operation(kRename, "/b", "/a");
    add_operation(kCreate, fmt::format("/{}/d/{}", "ab"[random() % 2], index));
  }
  replay_operations(kFailovers);
  ASSERT_EQ(run_check().result.explanation, "");
  size_t index = 8000;
  while (rows[index].result != 0 || operations[index].call != kCreate) ++index;
  for (const std::string ancestor : {"/a", "/b"}) {
    add_operation(kStat, ancestor + std::string(operations[index].path.substr(2)));
    add_row(1'000'000, 1'000'001, ENOENT);
  }
  const CheckResult result = run_check().result;
  EXPECT_EQ(result.verdict, Verdict::kViolation);
  EXPECT_THAT(result.explanation, HasSubstr(describe_operation(operations[index])));
}

TEST_F(TraceCheckerTest, AcceptsRacingWritersOfOneFile) {
  client_count = 64;
  for (int index = 0; index < 30'000; ++index) {
    add_operation(index % 20 == 0 ? kTruncate : kStat, "/a/f", std::to_string(index));
  }
  replay_operations(kFailovers);
  EXPECT_EQ(run_check().result.explanation, "");
}

TEST_F(TraceCheckerTest, AcceptsContendedLockFile) {
  client_count = 64;
  for (int index = 0; index < 30'000; ++index) {
    add_operation(std::array{kCreate, kUnlink, kStat}[random() % 3],
                  fmt::format("/a/{}", index % 8));
  }
  replay_operations(kFailovers);
  EXPECT_EQ(run_check().result.explanation, "");
}

TEST_F(TraceCheckerTest, AgreesWithUnreducedSearchWhenIntervalsShrink) {
  constexpr std::array kPaths{"/a", "/b", "/a/d", "/a/f", "/a/g", "/b/d", "/b/f", "/a/d/f", "/g"};
  constexpr std::array kCalls{kStat,   kStat,  kStat,  kReaddir,  kReaddir,
                              kCreate, kMkdir, kRmdir, kUnlink,   kRename,
                              kRename, kLink,  kLink,  kTruncate, kChmod};
  std::map<Verdict, int> verdict_counts;
  client_count = 5;
  for (int round = 0; round < 3000; ++round) {
    operations.clear();
    if (round % 10 == 0) add_operation(kSymlink, "/b", "a");
    while (operations.size() < 30) {
      const TraceCall call = kCalls[random() % kCalls.size()];
      const std::string argument = call == kRename || call == kLink
                                       ? kPaths[random() % kPaths.size()]
                                       : std::to_string(random() % 8);
      add_operation(call, kPaths[random() % kPaths.size()], argument);
    }
    replay_operations({});
    for (HistoryRow& row : rows) {
      if (random() % 3 == 0) row.start_us = row.end_us;
      if (random() % 3 == 0) row.end_us = row.start_us;
      if (random() % 30 == 0) row = {row.index, row.start_us, row.end_us, kOutcomeUnknown};
    }
    const auto search = [](const TraceHistory& history) {
      return search_linearization(history, history.make_initial_state(), kSettings.work_limit);
    };
    const Verdict expected = search(UnreducedHistory(setup, operations, rows, kSettings)).verdict;
    ASSERT_EQ(search({setup, operations, rows, kSettings}).verdict, expected) << "round " << round;
    if (expected == Verdict::kLinearizable) {
      ASSERT_EQ(run_check().result.explanation, "") << "round " << round;
    }
    ++verdict_counts[expected];
  }
  EXPECT_GT(verdict_counts[Verdict::kLinearizable], 300);
  EXPECT_GT(verdict_counts[Verdict::kViolation], 300);
}

TEST_F(TraceCheckerTest, RejectsAncestorRenameThatTwoFilesSeeAtDifferentTimes) {
  add_operation(kRename, "/a", "/b");
  add_row(0, 100);
  add_operation(kCreate, "/b/d/new");
  add_row(10, 20);
  add_operation(kUnlink, "/a/f");
  add_row(19, 30);
  EXPECT_EQ(run_check().result.explanation, "");
  rows.back().start_us = 20;
  EXPECT_EQ(run_check().result.verdict, Verdict::kViolation);
  EXPECT_EQ(check_trace(setup, operations, rows, {.clock_skew_us = 1}).result.explanation, "");
}

TEST_F(TraceCheckerTest, ChecksBoundsOfContendedCounts) {
  for (int index = 0; index < 20; ++index) {
    add_operation(kLink, "/a/f", fmt::format("/a/d/{}", index));
    add_row(0, index < 5 ? 10 : 100);
  }
  add_operation(kReaddir, "/a/d");
  add_row(20, 30, 0, "5");
  add_operation(kStat, "/a/f");
  add_row(20, 30, 0, "f:7:21:0:644");
  const TraceCheckReport report = run_check();
  EXPECT_EQ(report.result.explanation, "");
  EXPECT_EQ(report.bounded_entry_counts, 1);
  EXPECT_EQ(report.bounded_link_counts, 1);
  rows[21].value = "f:7:22:0:644";
  EXPECT_THAT(run_check().result.explanation, HasSubstr("link count must be between 6 and 21"));
  rows[20].value = "4";
  EXPECT_THAT(run_check().result.explanation, HasSubstr("entry count must be between 5 and 20"));
}

TEST_F(TraceCheckerTest, RefusesIncompleteOrMalformedHistory) {
  const auto expect_error = [&](const std::string& cause) {
    EXPECT_THAT([&] { run_check(); }, testing::ThrowsMessage<TraceError>(HasSubstr(cause)));
  };
  add_operation(kUnlink, "/a/f");
  add_operation(kStat, "/a");
  expect_error("lacks operation 0");
  add_row(0, 1);
  add_row(0, 1, 0, "d:x");
  expect_error("malformed value");
  rows[1] = {1, 0, INT64_MAX, ENOENT, "-"};
  expect_error("end_us of operation 1 exceeds");
  rows[1] = rows[0];
  expect_error("operation 0 more than once");
}

}  // namespace
}  // namespace canopy::checker
