#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdio>

#include "simulation/request_generator.h"
#include "simulation/seed_runner.h"

namespace canopy::simulation {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

std::string run_simulator(const std::string& arguments) {
  const std::string command = fmt::format("'{}' {} 2>&1", CANOPY_SIMULATOR_PATH, arguments);
  const std::unique_ptr<FILE, int (*)(FILE*)> pipe(popen(command.c_str(), "r"), pclose);
  std::string output;
  for (int byte = 0; (byte = fgetc(pipe.get())) != EOF;) output.push_back(static_cast<char>(byte));
  return output;
}

// The other process has different addresses and a different Abseil hash seed.
TEST(RandomSimulationTest, SeedYieldsIdenticalTrafficInAnotherProcess) {
  std::set<uint64_t> digests;
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    const uint64_t digest = run_random_simulation(seed).traffic_digest;
    EXPECT_TRUE(digests.insert(digest).second);
    EXPECT_THAT(run_simulator(fmt::format("--seed {}", seed)),
                HasSubstr(fmt::format("seed {} passed, digest {:016x}", seed, digest)));
  }
}

TEST(RandomSimulationTest, RejectsInvalidSeedRange) {
  EXPECT_THAT(run_simulator("--seeds 9..1"), HasSubstr("expected FIRST..LAST"));
}

TEST(RandomSimulationTest, CollidingNamesShareTheirHash32) {
  EXPECT_EQ(get_hash32(hash_name(kCollidingNames[0])), get_hash32(hash_name(kCollidingNames[1])));
}

TEST(SeedRunnerTest, ReportsAbortsAndExceptionsAndRunsTheOtherSeeds) {
  const SeedReport report = run_seeds({1, 50}, 2, [](uint64_t seed) {
    CHECK_INVARIANT(seed != 7, "injected abort");
    if (seed == 40) throw SimulationFailure("injected failure\ndetails");
    return SimulationResult{.counts = {{"test.step", 2}}};
  });
  EXPECT_EQ(report.passed_count, 48);
  EXPECT_THAT(report.failures,
              ElementsAre(Pair(7, HasSubstr("injected abort")), Pair(40, "injected failure")));
  EXPECT_THAT(report.counts, ElementsAre(Pair("test.step", 96)));
}

}  // namespace
}  // namespace canopy::simulation
