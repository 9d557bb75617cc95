#include <map>
#include <nlohmann/json.hpp>

#include "bench/trace_format.h"
#include "bench/workload/generator.h"
#include "cluster/cluster_fixture.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class BenchCommandsTest : public ClusterTest {
 protected:
  std::string get_path(const std::string& name) const { return get_scratch().get_path() / name; }

  json run_bench(Arguments arguments) const {
    arguments.insert(arguments.begin(), "bench");
    arguments.emplace_back("--json");
    return json::parse(check_canopy(arguments));
  }

  // Returns the workload's directory.
  std::string generate_small_workload(const WorkloadKind& kind) const {
    const std::string name(kind.name);
    run_bench({"generate", name, get_path(name), "--root=/" + name, "--clients=20", "--rate=300",
               "--seconds=1", "--projects=4", "--files=200", "--warmup-seconds=0",
               kind.burst_pattern == nullptr ? "--bursts=0" : "--bursts=2", "--burst-rate=500",
               "--burst-seconds=0.6", "--burst-interval=0.2", "--burst-files=1500"});
    return get_path(name);
  }

  // Returns the workload's directory.
  std::string write_workload(std::string_view setup, std::string_view operations,
                             std::string_view final_tree) const {
    get_scratch().write_file("setup.tsv", setup);
    get_scratch().write_file("ops.tsv", operations);
    return get_scratch().write_file("final.tsv", final_tree).parent_path();
  }
};

void expect_scheduled_order(const std::string& workload, const std::string& history_file) {
  const OperationTrace trace = read_operations_file(workload + "/ops.tsv");
  HistoryListing history = read_history_file(history_file, trace.operations.size());
  ASSERT_EQ(history.rows.size(), trace.operations.size());
  std::sort(history.rows.begin(), history.rows.end(),
            [](const auto& left, const auto& right) { return left.index < right.index; });
  std::map<uint32_t, int64_t> end_times_by_client;
  for (const HistoryRow& row : history.rows) {
    const TraceOperation& operation = trace.operations[row.index];
    ASSERT_GE(row.start_us, operation.time_us);
    ASSERT_GE(row.start_us, std::exchange(end_times_by_client[operation.client], row.end_us));
  }
}

TEST_F(BenchCommandsTest, EveryKindOfWorkloadReplaysCorrectlyAndLinearizably) {
  start_cluster(3);
  const std::string history = get_path("history.tsv");
  for (const WorkloadKind& kind : list_workload_kinds()) {
    SCOPED_TRACE(kind.name);
    const std::string workload = generate_small_workload(kind);
    const json report = run_bench({"replay", workload, "--history", history, "--processes=2"});
    EXPECT_EQ(report["run"]["wrong_results"], 0);
    EXPECT_EQ(report.contains("final_tree"), std::filesystem::exists(workload + "/final.tsv"));
    EXPECT_GT(report["servers"]["cpu_us_per_op"], 0);
    EXPECT_EQ(run_bench({"report", workload, history})["run"], report["run"]);
    expect_scheduled_order(workload, history);
    EXPECT_EQ(run_bench({"check", workload, "--history", history})["verdict"], "linearizable");
  }
  check_canopy({"fsck"});
}

TEST_F(BenchCommandsTest, HistoryHoldsTheValuesOfReads) {
  start_cluster(3);
  std::string setup = "d\t/a\nf\t/b%09\n";
  for (int index = 0; index < 2500; ++index) setup += fmt::format("f\t/a/{}\n", index);
  const std::string workload = write_workload(setup,
                                              "0\t9\ttruncate\t/b%09\t77\tOK\tbackground\n"
                                              "0\t9\tsymlink\t/c\tb%09\tOK\tbackground\n"
                                              "0\t9\tchmod\t/c\t600\tOK\tbackground\n"
                                              "0\t9\tstat\t/b%09\t-\tOK\tbackground\n"
                                              "0\t9\treadlink\t/c\t-\tOK\tbackground\n"
                                              "0\t9\treaddir\t/a\t-\tOK\tbackground\n",
                                              setup + "l\t/c\n");
  run_bench({"replay", workload, "--history", get_path("history.tsv")});
  const HistoryListing history = read_history_file(get_path("history.tsv"), 6);
  ASSERT_EQ(history.rows.size(), 6);
  EXPECT_THAT(std::string(history.rows[3].value), testing::MatchesRegex("f:[0-9]+:1:77:600"));
  EXPECT_EQ(history.rows[4].value, "b\t");
  EXPECT_EQ(history.rows[5].value, "2500");
}

TEST_F(BenchCommandsTest, ColdReplayOpensOnlyTheConnectionsThatItNeeds) {
  start_cluster(8);
  const std::string workload =
      write_workload("d\t/a\n", "0\t0\tstat\t/a\t-\tOK\tbackground\n", "d\t/a\n");
  EXPECT_GE(run_bench({"replay", workload})["replayer"]["connections"], 8);
  EXPECT_LT(run_bench({"replay", workload, "--cold-connections"})["replayer"]["connections"], 8);
}

TEST_F(BenchCommandsTest, FailsOnAWrongResultAndOnEachKindOfTreeDifference) {
  start_cluster(3);
  const std::string workload = write_workload("d\t/a\nf\t/a/extra\nf\t/a/type\nd\t/top\n",
                                              "0\t0\tstat\t/a/absent\t-\tOK\tbackground\n",
                                              "d\t/a\nd\t/a/type\nf\t/a/absent\n");
  const CommandResult replay = run_canopy({"bench", "replay", workload, "--skip-verify"});
  EXPECT_THAT(replay, fails_with(5, "1 results differ"));
  EXPECT_THAT(replay.output, HasSubstr("stat /a/absent"));
  const CommandResult verify = run_canopy({"bench", "verify", workload});
  EXPECT_THAT(verify, fails_with(5, "in 4 entries"));
  for (const char* difference : {"/a/extra is not in final.tsv", "/top is not in final.tsv",
                                 "/a/type has type f, expected d", "/a/absent is missing"}) {
    EXPECT_THAT(verify.output, HasSubstr(difference));
  }
}

TEST_F(BenchCommandsTest, PartsTogetherRunTheWholeWorkload) {
  start_cluster(3);
  const std::string workload = generate_small_workload(find_workload_kind("purge"));
  for (const char* part : {"1/2", "0/2"}) run_bench({"setup", workload, "--part", part});
  for (const std::string part : {"0", "1"}) {
    run_bench({"replay", workload, "--part", part + "/2", "--summary", get_path(part + ".summary"),
               "--history", get_path(part + ".tsv")});
  }
  EXPECT_EQ(run_bench({"verify", workload})["final_tree"]["differences"], 0);
  const json report = run_bench({"report", workload, "--report", get_path("report.html"),
                                 "--summary", get_path("0.summary"), get_path("1.summary")});
  EXPECT_EQ(report["run"]["clients"], 20);
  EXPECT_EQ(run_bench({"report", workload, get_path("0.tsv"), get_path("1.tsv")})["run"],
            report["run"]);
  EXPECT_GT(std::filesystem::file_size(get_path("report.html")), 0);
}

TEST_F(BenchCommandsTest, PeakRunsEveryKindAndRemovesItsPins) {
  start_cluster(3);
  for (const std::string kind :
       {"create", "create-flat", "stat", "rename-file", "rename-directory"}) {
    SCOPED_TRACE(kind);
    const json report = run_bench({"peak", kind, "--processes=2", "--connections=2", "--depth=3",
                                   "--files=500", "--seconds=1", "--warmup-seconds=0"});
    EXPECT_EQ(report["peak"]["outstanding_requests"], 12);
    EXPECT_EQ(report["servers"]["cross_shard_share"] > 0.5, kind.starts_with("rename"));
  }
  EXPECT_EQ(json::parse(check_canopy({"subtree", "list", "--json"}))["pins"], json::array());
}

TEST_F(BenchCommandsTest, LoadAndMoveBuildTheRequestedTrees) {
  start_cluster(3, {"--balancer", "off"});
  run_bench({"load", "--files=3005", "--root=/load", "--processes=3"});
  const std::string listing = check_canopy({"fs", "find", "/load", "--tsv"});
  EXPECT_EQ(std::count(listing.begin(), listing.end(), 'f'), 3005);  // No path has an 'f'.
  const json report = run_bench({"move", "--files=2000", "--rate=300", "--root=/move", "--to=2"});
  EXPECT_GT(report["move"]["records_moved"], 2000);
  EXPECT_EQ(json::parse(check_canopy({"subtree", "owner", "/move/p000/job-1", "--json"}))["shards"],
            json::array({2}));
}

TEST_F(BenchCommandsTest, RejectsInvalidArgumentsWithoutLosingFiles) {
  start_cluster(3);
  const std::string workload = write_workload("d\t/a\n", "", "d\t/a\n");
  EXPECT_THAT(run_canopy({"bench", "replay", workload, "--history", workload + "/setup.tsv"}),
              fails_with(2, "would overwrite"));
  EXPECT_THAT(run_canopy({"bench", "replay", workload, "--part=2/2"}), fails_with(2, "I/N"));
  EXPECT_THAT(run_canopy({"bench", "replay", workload, "--start-at=1"}),
              fails_with(1, "after its start time"));
  EXPECT_THAT(run_canopy({"bench", "peak", "stat", "--files=10", "--start-at=1"}),
              fails_with(1, "after its start time"));
  EXPECT_THAT(run_canopy({"bench", "generate", "purge", workload, "--rate=nan"}),
              fails_with(2, "--rate"));
  EXPECT_THAT(run_canopy({"bench", "generate", "prune", workload}), fails_with(2, "purge"));
  EXPECT_THAT(run_canopy({"bench", "load", "--root=/a"}), fails_with(1, "File exists"));
  EXPECT_EQ(run_bench({"replay", workload})["setup"]["entries"], 1);
}

}  // namespace
}  // namespace canopy
