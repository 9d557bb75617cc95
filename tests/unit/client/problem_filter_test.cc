#include "client/admin/problem_filter.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

// Adds one scan per second, each with the one problem that `make_problem` returns for its index.
FsckReport run_filter(const std::function<FsckProblem(uint64_t)>& make_problem) {
  ProblemFilter filter;
  uint64_t scan_index = 0;
  while (!filter.add_scan({make_problem(scan_index)}, scan_index * kSecond)) ++scan_index;
  FsckReport report;
  filter.append_verdicts(report);
  return report;
}

TEST(ProblemFilterTest, CleanScanIsConclusive) { EXPECT_TRUE(ProblemFilter().add_scan({}, 0)); }

TEST(ProblemFilterTest, ConfirmsProblemOnceItsRecordsStopChanging) {
  const FsckReport report = run_filter(
      [](uint64_t index) { return FsckProblem{.version = std::min<uint64_t>(index, 2)}; });
  EXPECT_EQ(report.problems.size(), 1U);
}

TEST(ProblemFilterTest, DropsTransientProblems) {
  const FsckReport report =
      run_filter([](uint64_t index) { return FsckProblem{.subject = encode(index)}; });
  EXPECT_TRUE(report.problems.empty());
  EXPECT_TRUE(report.warnings.empty());
}

TEST(ProblemFilterTest, WarnsAboutRecordsThatKeepChanging) {
  const FsckReport report =
      run_filter([](uint64_t index) { return FsckProblem{.version = index}; });
  EXPECT_TRUE(report.problems.empty());
  EXPECT_EQ(report.warnings.size(), 1U);
}

}  // namespace
}  // namespace canopy
