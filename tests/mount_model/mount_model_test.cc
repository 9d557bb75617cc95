// The random tests of mounts, and the command line of this program. See docs/testing.md.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "mount_model/model_fixture.h"

namespace canopy::mount_model {
namespace {

namespace fs = std::filesystem;

std::vector<Workload> list_contract_workloads() {
  std::vector<Workload> workloads{
      {"files-0", run_file_round},   {"files-1", run_file_round},
      {"appends", run_append_round}, {"locks", run_lock_round},
      {"stripes", run_stripe_round}, {"replacements", run_replacement_round}};
  if (geteuid() == 0) workloads.push_back({"permissions", run_permission_round});
  return workloads;
}

std::vector<Workload> list_writer_workloads(bool permits_expiries) {
  std::vector<Workload> workloads{{"stores", run_store_round},
                                  {"logs", run_log_round},
                                  {"ranges", run_range_round},
                                  {"fencing", run_fencing_round},
                                  {"sqlite", run_sqlite_round}};
  if (!permits_expiries) {
    workloads.insert(workloads.end(), {{"mappings-0", run_mapping_round},
                                       {"mappings-1", run_mapping_round},
                                       {"crossed-faults", run_crossed_fault_round}});
  }
  return workloads;
}

TEST_F(MountModelTest, KeepsContractDuringCrashesAndMoves) {
  start_mounts(kMountCount, options.session_timeout_s);
  run_workloads(list_contract_workloads(), FaultKinds::kCrashes);
}

TEST_F(MountModelTest, WritersShareFilesDuringShortOutages) {
  start_mounts(3, options.session_timeout_s, /*needs_partitions=*/true);
  run_workloads(list_writer_workloads(/*permits_expiries=*/false), FaultKinds::kShortOutages);
}

TEST_F(MountModelTest, ExpiredWritersOverwriteNothing) {
  start_mounts(3, options.session_timeout_s, /*needs_partitions=*/true);
  run_workloads(list_writer_workloads(/*permits_expiries=*/true), FaultKinds::kExpiries);
}

int run_program(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  std::string program = fs::read_symlink("/proc/self/exe").replace_filename("canopy");
  std::vector<std::string> names;
  for (const auto& workloads : {list_contract_workloads(), list_writer_workloads(false)}) {
    for (const Workload& workload : workloads) names.push_back(workload.name);
  }
  CLI::App app("Checks mounts against a model of their contract");
  app.add_option("--seed", options.seed, "Determines the calls, but not their timing");
  app.add_option("--seconds", options.seconds, "Minimum duration");
  app.add_option("--program", program, "A program named canopy")->check(CLI::ExistingFile);
  app.add_option("--config", options.configuration, "Of a new cluster, in which it kills no server")
      ->check(CLI::ExistingFile);
  app.add_option("--storage", options.storage, "One shared directory, as each mount reaches it")
      ->expected(kMountCount)
      ->check(CLI::ExistingDirectory);
  app.add_option("--added-directories", options.added_directory_count, "Further data directories");
  app.add_option("--mount-option", options.mount_options, "For `canopy mount -o`");
  app.add_option("--mtime-tolerance-ms", options.mtime_tolerance_ms, "Of the order of mtimes");
  app.add_option("--session-timeout", options.session_timeout_s, "Of the mounts, in seconds");
  app.add_option("--fault-interval-ms", options.fault_interval_ms, "Mean; 0 disables crashes");
  app.add_option("--workload", options.workloads, "The default is all")
      ->check(CLI::IsMember(names));
  app.add_option("--round", options.round, "Repeats the calls of this round");
  app.add_flag("!--no-partitions", options.injects_partitions, "For a kernel without nftables");
  app.add_flag("!--no-fallocate", options.uses_fallocate, "For NFS before version 4.2");
  app.add_option("--appenders", options.appender_count, "Mounts that append to one log");
  CLI11_PARSE(app, argument_count, arguments);
  const char* path = std::getenv("PATH");
  setenv("PATH",
         fmt::format("{}:{}", fs::absolute(program).parent_path().native(),
                     path != nullptr ? path : "")
             .c_str(),
         /*replace=*/1);
  return RUN_ALL_TESTS();
}

}  // namespace
}  // namespace canopy::mount_model

int main(int argument_count, char** arguments) {
  return canopy::mount_model::run_program(argument_count, arguments);
}
