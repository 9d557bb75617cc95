#include "cluster/fault_fixture.h"

#include <fcntl.h>
#include <sys/file.h>

#include <future>
#include <nlohmann/json.hpp>

#include "io/files.h"

namespace canopy {
namespace {

// Directory `index` of each workload.
std::array<std::string, 3> list_moved_directories(uint32_t index) {
  return {CheckedWorkload::get_directory(index), fmt::format("/races/d{}", index),
          fmt::format("/projects/p{:03}", index)};
}

}  // namespace

void FaultTest::run_under_load(const std::function<void(ServerId)>& inject_fault) {
  prepare_workload("races", load.races_options);
  prepare_workload(load.burst_kind, load.burst_options);
  CheckedWorkload workload(get_client_configuration());
  workload_ = &workload;
  for (uint32_t index = 0; index < CheckedWorkload::kDirectoryCount; ++index) {
    for (const std::string& path : list_moved_directories(index)) move_directory(path, index);
  }
  workload.start_worker([this, random = std::mt19937()]() mutable {
    const auto paths = list_moved_directories(random() % CheckedWorkload::kDirectoryCount);
    const std::string& path = paths[random() % paths.size()];
    move_directory(path, random() % kServerCount);
  });
  auto races = std::async(std::launch::async, [this] { replay_and_check("races"); });
  auto bursts = std::async(std::launch::async, [this] { replay_and_check(load.burst_kind); });
  uint32_t fault_count = 0;
  do {
    require_progress();
    inject_fault(fault_count++ % kServerCount);
    restore_health();
  } while (!HasFailure() && fault_count < load.max_fault_count &&
           bursts.wait_for(std::chrono::seconds(0)) != std::future_status::ready);
  require_progress();
  workload.stop_and_verify();
  races.get();
  bursts.get();
  const auto report = nlohmann::json::parse(check_canopy({"fsck", "--json"}));
  EXPECT_TRUE(report.at("warnings").empty()) << report;
  fmt::print("fault_count={}\n", fault_count);
}

void FaultTest::require_progress() const {
  if (!workload_->wait_for_progress()) {
    throw std::runtime_error("the workload makes no progress: " + run_canopy({"status"}).output);
  }
}

void FaultTest::restore_health() {
  std::string report;
  const bool is_healthy = wait_until([&] {
    report = run_canopy({"status", "--json"}).output;
    const auto status = nlohmann::json::parse(report);
    if (status.at("health") == "healthy") return true;
    if (status.at("findings").size() != 1) return false;
    const std::string cause = status.at("findings").at(0).at("cause");
    for (ServerId server = 0; server < kServerCount; ++server) {
      if (cause.starts_with(fmt::format("server {} is slow", server))) {
        fmt::print("restarting slow server {}\n", server);
        kill_and_start_server(server);
      }
    }
    return false;
  });
  if (!is_healthy) throw std::runtime_error("the cluster did not become healthy: " + report);
}

void FaultTest::kill_and_start_server(ServerId server) {
  kill_processes({get_server_name(server)});
  start_server(server);
}

void FaultTest::kill_processes(const std::vector<std::string>& process_names) const {
  for (const std::string& name : process_names) send_signal(name, SIGKILL);
  for (const std::string& name : process_names) {
    const FileDescriptor lock = open_file(get_cluster_directory() / name / "lock", O_RDONLY);
    check_system_call(flock(lock.get(), LOCK_EX), "flock");
  }
}

void FaultTest::prepare_workload(const std::string& kind, const Arguments& options) const {
  const std::string directory = get_scratch().get_path() / kind;
  Arguments command{"bench", "generate", kind, directory};
  command.insert(command.end(), options.begin(), options.end());
  check_canopy(command);
  check_canopy({"bench", "setup", directory});
}

void FaultTest::replay_and_check(const std::string& kind) const {
  const std::string directory = get_scratch().get_path() / kind;
  const std::string history = directory + "/history.tsv";
  check_canopy({"bench", "replay", directory, "--skip-setup", "--history", history});
  fmt::print("{}: {}", kind, check_canopy({"bench", "check", directory, "--history", history}));
}

void FaultTest::move_directory(const std::string& path, ShardId importer) const {
  const CommandResult result =
      run_canopy({"subtree", "move", path, "--to", std::to_string(importer)});
  EXPECT_EQ(result.exit_code, 0) << result;
}

}  // namespace canopy
