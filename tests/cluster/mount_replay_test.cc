// canopy bench replay --mount
#include <nlohmann/json.hpp>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class MountReplayTest : public MountTest {
 protected:
  std::string get_path(const std::string& name) const { return get_scratch().get_path() / name; }
};

TEST_F(MountReplayTest, SystemCallsOnTwoMountsAreLinearizable) {
  const std::string workload = get_path("workload");
  const std::string history = get_path("history.tsv");
  check_canopy({"bench", "generate", "write-rename", workload, "--clients=20", "--rate=300",
                "--projects=2", "--files=100", "--warmup-seconds=0", "--bursts=1",
                "--burst-rate=300", "--burst-seconds=0.5"});
  const json report =
      json::parse(check_canopy({"bench", "replay", workload, "--json", "--history", history,
                                "--file-bytes=0", "--mount", first, second}));
  EXPECT_GT(report["run"]["operations"], 800);
  EXPECT_EQ(report["final_tree"]["differences"], 0);
  check_canopy({"bench", "check", workload, "--history", history});
}

TEST_F(MountReplayTest, WritesEachFileAndFindsWrongResultsWithoutTheLibrary) {
  get_scratch().write_file("setup.tsv", "d\t/d\nf\t/d/extra\n");
  get_scratch().write_file("ops.tsv",
                           "0\t0\tcreate\t/d/a\t-\tOK\tbackground\n"
                           "0\t1\tstat\t/d/absent\t-\tOK\tbackground\n");
  get_scratch().write_file("final.tsv", "d\t/d\nf\t/d/a\nf\t/d/missing\n");
  const CommandResult result = run_canopy(
      {"bench", "replay", get_path(""), "--json", "--no-cluster", "--mount", first, second});
  EXPECT_EQ(result.exit_code, 5);
  const json report = json::parse(result.output);
  EXPECT_EQ(report["run"]["wrong_results"], 1);
  EXPECT_EQ(report["final_tree"]["differences"], 2);
  EXPECT_EQ(read_attributes(second / "d/a").st_size, 300);
}

TEST_F(MountReplayTest, RefusesAPathThatLeavesTheMount) {
  get_scratch().write_file("setup.tsv", "");
  get_scratch().write_file("ops.tsv", "0\t0\tcreate\t/../outside\t-\tOK\tbackground\n");
  const CommandResult result = run_canopy({"bench", "replay", get_path(""), "--mount", first});
  EXPECT_THAT(result.errors, HasSubstr("could leave the mount"));
  EXPECT_FALSE(exists(first.parent_path() / "outside"));
}

}  // namespace
}  // namespace canopy
