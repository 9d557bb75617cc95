// Global options, exit codes and errors that need no running cluster.
#include "cluster/cluster_fixture.h"
#include "io/certificates.h"
#include "io/files.h"

namespace canopy {
namespace {

using CommandLineTest = ClusterTest;

TEST_F(CommandLineTest, PrintsVersionAndHelp) {
  EXPECT_THAT(check_canopy({"--version"}), testing::MatchesRegex("canopy [0-9.]+\n"));
  EXPECT_THAT(check_canopy({"cluster", "up", "--help"}), testing::HasSubstr("--servers"));
  EXPECT_THAT(check_canopy({"controller", "rebuild-map", "--help"}),
              testing::HasSubstr("Servers that are powered off; they become drained"));
}

TEST_F(CommandLineTest, ReportsUsageErrors) {
  EXPECT_THAT(run_canopy({}), fails_with(2, "subcommand"));
  EXPECT_THAT(run_canopy({"clutser"}), fails_with(2, "clutser"));
  for (const char* count : {"0", "2", "-1", "many", "100000"}) {
    EXPECT_THAT(run_canopy({"cluster", "up", get_cluster_directory(), "--servers", count}),
                fails_with(2, "--servers"));
  }
  EXPECT_FALSE(std::filesystem::exists(get_cluster_directory()));
  EXPECT_THAT(Subprocess({"env", "-u", "CANOPY_CONFIG", CANOPY_PROGRAM, "status"}).wait_for_exit(),
              fails_with(2, "--config FILE or set CANOPY_CONFIG"));
}

TEST_F(CommandLineTest, TakesConfigurationFromOptionAtAnyPositionOrFromEnvironment) {
  const std::string file = get_scratch().write_file("server.toml", "id = 0\nadress = 'a:1'\n");
  const auto names_mistake = fails_with(3, file + ":2: \"adress\": unknown key");
  EXPECT_THAT(run_canopy({"--config", file, "server", "run"}), names_mistake);
  EXPECT_THAT(run_canopy({"server", "--config", file, "run"}), names_mistake);
  EXPECT_THAT(run_canopy({"server", "run", "--config=" + file}), names_mistake);
  EXPECT_THAT(run_canopy({"server", "run"}), fails_with(3, "client.toml: No such file"));
}

TEST_F(CommandLineTest, ServerRequiresServerKey) {
  generate_cluster_keys(get_scratch().get_path());
  const std::string file = get_scratch().write_file("server.toml", R"(
      id = 0
      address = "server.invalid:7000"
      controllers = ["controller.invalid:7100"]
      data_directory = "data"
      tls = {ca_file = "ca.crt", certificate_file = "client.crt", key_file = "client.key"})");
  EXPECT_THAT(run_canopy({"server", "run", "--config", file}),
              fails_with(3, "expected the role 'server', found 'client'"));
}

TEST_F(CommandLineTest, ClusterCommandsLeaveUnrelatedDirectoryAlone) {
  const auto file = get_scratch().write_file("client.toml", "unrelated");
  const std::string directory = get_scratch().get_path();
  EXPECT_THAT(run_canopy({"cluster", "up", directory}), fails_with(1, "client.toml exists"));
  EXPECT_THAT(run_canopy({"cluster", "down", directory}), fails_with(3, "not a local cluster"));
  EXPECT_EQ(read_small_file(file), "unrelated");
}

TEST_F(CommandLineTest, UpReportsMissingEtcd) {
  Subprocess up({"env", "PATH=" + get_scratch().get_path().string(), CANOPY_PROGRAM, "cluster",
                 "up", get_cluster_directory()});
  EXPECT_THAT(up.wait_for_exit(), fails_with(1, "cannot run etcd: No such file"));
}

TEST_F(CommandLineTest, RefusesEmptyValues) {
  for (const Arguments& arguments : {Arguments{"server", "drain", ""},
                                     {"backup", "create", "file", "--skip-shards", ""},
                                     {"shard", "salvage", "--absent", ""},
                                     {"fsck", "--data-directory", "", "--settle"}}) {
    EXPECT_THAT(run_canopy(arguments), fails_with(2, "the value is empty"));
  }
}

TEST_F(CommandLineTest, ReadsNumbersWithLeadingZerosAsDecimal) {
  // As octal numbers, these would be in range.
  EXPECT_THAT(run_canopy({"trash", "enable", "/d", "--days", "04000"}),
              fails_with(2, "Value 4000"));
  EXPECT_THAT(run_canopy({"mount", get_scratch().get_path(), "-o", "session-timeout=04000"}),
              fails_with(2, "Value 4000"));

  start_cluster(3);
  check_canopy({"fs", "mkdir", "-m", "0750", "/d"});
  EXPECT_THAT(check_canopy({"fs", "stat", "/d"}), testing::HasSubstr("drwxr-x---"));
  EXPECT_THAT(run_canopy({"server", "drain", "010"}).errors, testing::ContainsRegex("[ =]10"));
  EXPECT_THAT(run_canopy({"subtree", "move", "/d", "--to", "010"}).errors,
              testing::ContainsRegex("[ =]10"));
  check_canopy({"trash", "enable", "/d", "--days", "090"});
  EXPECT_THAT(check_canopy({"trash", "status", "/d"}), testing::HasSubstr("90"));
  check_canopy({"fs", "create", "/d/010"});
  check_canopy({"fs", "rm", "/d/010"});
  EXPECT_THAT(check_canopy({"trash", "purge", "/d", "--older-than", "09h"}),
              testing::HasSubstr("purged: 0"));
}

}  // namespace
}  // namespace canopy
