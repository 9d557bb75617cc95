#include "bench/workload/generator.h"

#include <gmock/gmock.h>

#include <map>
#include <set>
#include <sstream>

#include "bench/driver/system_calls.h"
#include "unit/bench/temporary_directory.h"

namespace canopy {
namespace {

WorkloadOptions make_small_options(std::string_view name) {
  WorkloadOptions options = find_workload_kind(name).defaults;
  options.client_count = 12;
  options.background_rate = name == "races" ? 2000 : 150;
  options.project_count = 4;
  options.file_count = 200;
  options.burst_rate = 100;
  options.burst_file_count = std::min<uint64_t>(options.burst_file_count, 205);
  return options;
}

class GeneratorTest : public TemporaryDirectoryTest {
 protected:
  OperationTrace generate_trace(std::string_view name, const WorkloadOptions& options) {
    generate_workload(find_workload_kind(name), options, get_directory());
    return read_operations_file(get_directory() / "ops.tsv");
  }

  // Runs the trace in its current order against the kernel, and compares results and final tree.
  void expect_kernel_agrees(const OperationTrace& trace) {
    const std::string root = get_directory() / "tree";
    std::filesystem::remove_all(root);
    std::filesystem::create_directory(root);
    const TreeListing setup = read_setup_file(get_directory() / "setup.tsv");
    ASSERT_EQ(create_local_entries(root, setup.entries), 0);
    for (const TraceOperation& operation : trace.operations) {
      std::string value;
      const int result = execute_system_call(root, operation, {}, value);
      ASSERT_TRUE(trace.is_expected(operation, result))
          << describe_operation(operation) << ": " << get_result_name(result);
    }
    if (!exists(get_directory() / "final.tsv")) return;
    const TreeListing final_listing = read_final_file(get_directory() / "final.tsv");
    EXPECT_THAT(compare_local_tree(root, final_listing.entries, setup.entries).examples,
                testing::IsEmpty());
    // compare_local_tree visits only the top-level names that the listings have.
    for (const auto& entry : std::filesystem::directory_iterator(root)) {
      EXPECT_THAT(final_listing.entries,
                  testing::Contains(
                      testing::Field(&TreeEntry::path, "/" + entry.path().filename().native())));
    }
  }
};

class WorkloadKindTest : public GeneratorTest, public testing::WithParamInterface<size_t> {};

TEST_P(WorkloadKindTest, ExpectationsHoldOnTheKernelInScheduledAndExtremeOrders) {
  const std::string_view name = list_workload_kinds()[GetParam()].name;
  SCOPED_TRACE(name);
  OperationTrace trace = generate_trace(name, make_small_options(name));
  ASSERT_GT(trace.operations.size(), 1000);
  EXPECT_EQ(exists(get_directory() / "final.tsv"), name != "races" && name != "ancestor-rename");
  expect_kernel_agrees(trace);
  for (const int64_t direction : {1, -1}) {  // Each client runs to its end before the next starts.
    std::stable_sort(trace.operations.begin(), trace.operations.end(),
                     [&](const TraceOperation& left, const TraceOperation& right) {
                       return direction * left.client < direction * right.client;
                     });
    expect_kernel_agrees(trace);
  }
}

INSTANTIATE_TEST_SUITE_P(AllKinds, WorkloadKindTest,
                         testing::Range(size_t{0}, list_workload_kinds().size()));

TEST_F(GeneratorTest, OutputDependsOnlyOnTheSeed) {
  const auto generate_text = [&](uint64_t seed) {
    WorkloadOptions options = make_small_options("overlapping");
    options.seed = seed;
    generate_trace("overlapping", options);
    return (std::ostringstream() << std::ifstream(get_directory() / "ops.tsv").rdbuf()).str();
  };
  EXPECT_EQ(generate_text(1), generate_text(1));
  EXPECT_NE(generate_text(1), generate_text(2));
}

TEST_F(GeneratorTest, PulsingBurstsHaveTheRequestedRateAndPauses) {
  const WorkloadOptions options = make_small_options("pulsing");
  const OperationTrace trace = generate_trace("pulsing", options);
  std::vector<int> create_counts(options.burst_count);
  for (const TraceOperation& operation : trace.operations) {
    if (operation.tag_index == kBackgroundTagIndex) continue;
    EXPECT_LT(operation.time_us % 500'000, 250'000);
    EXPECT_TRUE(operation.path.starts_with(get_burst_root(options, operation.tag_index - 1)));
    create_counts[operation.tag_index - 1] += operation.call == TraceCall::kCreate;
  }
  EXPECT_THAT(create_counts, testing::Each(150));
}

TEST_F(GeneratorTest, BurstsCanHaveNewClientsParentsDeepPathsAndListings) {
  WorkloadOptions options = make_small_options("task-directories");
  options.has_new_burst_clients = true;
  options.burst_parent_count = 5;
  options.burst_depth = 12;
  options.burst_listing_rate = 2;
  const OperationTrace trace = generate_trace("task-directories", options);
  expect_kernel_agrees(trace);
  std::map<uint32_t, uint32_t> tags_by_client;
  std::set<std::string_view> parents;
  int root_listing_count = 0;
  for (const TraceOperation& operation : trace.operations) {
    EXPECT_EQ(tags_by_client.emplace(operation.client, operation.tag_index).first->second,
              operation.tag_index);
    if (operation.tag_index != 1) continue;
    const std::string_view path = operation.path;
    const auto depth = std::count(path.begin(), path.end(), '/');
    if (operation.call == TraceCall::kCreate) {
      EXPECT_EQ(depth, 15);
    }
    if (operation.call == TraceCall::kMkdir) parents.insert(path.substr(0, path.rfind('/')));
    root_listing_count += operation.call == TraceCall::kReaddir && depth == 12;
  }
  EXPECT_EQ(parents.size(), 5);
  EXPECT_EQ(root_listing_count, 6);
}

TEST_F(GeneratorTest, BackgroundIsSkewedAndMostlyReads) {
  WorkloadOptions options = make_small_options("steady");
  options.zipf_exponent = 1;
  const OperationTrace trace = generate_trace("steady", options);
  std::map<std::string_view, double> counts_by_project;
  double write_count = 0;
  for (const TraceOperation& operation : trace.operations) {
    ++counts_by_project[operation.path.substr(0, 14)];
    write_count += is_write(operation.call);
  }
  ASSERT_EQ(trace.operations.size(), 3000);
  EXPECT_NEAR(counts_by_project["/projects/p000"] / counts_by_project["/projects/p003"], 4, 1);
  EXPECT_NEAR(write_count / 3000, 0.14, 0.04);
}

TEST_F(GeneratorTest, BackgroundRateRisesLinearlyDuringTheRamp) {
  WorkloadOptions options = make_small_options("steady");
  options.background_rate = 4000;
  options.minimum_seconds = 3;
  options.ramp_seconds = 2;
  const OperationTrace trace = generate_trace("steady", options);
  std::vector<double> counts_by_second(3);
  for (const TraceOperation& operation : trace.operations) {
    ++counts_by_second.at(operation.time_us / 1'000'000);
  }
  EXPECT_THAT(counts_by_second, testing::Pointwise(testing::DoubleNear(150), {1000, 3000, 4000}));
}

TEST_F(GeneratorTest, RemovesTheFinalTreeOfAnEarlierWorkload) {
  generate_trace("purge", make_small_options("purge"));
  generate_trace("races", make_small_options("races"));
  EXPECT_FALSE(exists(get_directory() / "final.tsv"));
}

TEST_F(GeneratorTest, RejectsInvalidOptionsBeforeWritingAnything) {
  EXPECT_THROW(generate_trace("purge", {.root = "/a/b"}), std::invalid_argument);
  EXPECT_THROW(generate_trace("purge", {.background_rate = 1e12}), std::invalid_argument);
  EXPECT_THROW(generate_trace("races", {.burst_count = 1}), std::invalid_argument);
  EXPECT_THROW(generate_trace("purge", {.ramp_seconds = 100}), std::invalid_argument);
  EXPECT_THROW(generate_trace("creates", {.burst_parent_count = 1}), std::invalid_argument);
  EXPECT_TRUE(is_empty(get_directory()));
}

}  // namespace
}  // namespace canopy
