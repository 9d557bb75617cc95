#include "cluster/cluster_fixture.h"

#include <fmt/core.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <thread>

#include "io/files.h"

namespace canopy {
namespace {

constexpr size_t kPrintedLogSize = 3000;

std::string check_success(const CommandResult& result) {
  if (result.exit_code != 0) throw std::runtime_error(testing::PrintToString(result));
  return result.output;
}

Arguments concatenate(Arguments first, const Arguments& second) {
  first.insert(first.end(), second.begin(), second.end());
  return first;
}

}  // namespace

bool wait_until(const std::function<bool()>& condition) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return true;
}

testing::Matcher<CommandResult> fails_with(int exit_code, const std::string& error_text) {
  return AllOf(testing::Field("exit_code", &CommandResult::exit_code, exit_code),
               testing::Field("errors", &CommandResult::errors, testing::HasSubstr(error_text)));
}

void expect_no_crash_report(const std::string& log) {
  for (const char* symptom : {"invariant violated", "Sanitizer", "runtime error:"}) {
    EXPECT_EQ(log.find(symptom), std::string::npos) << log.substr(log.find(symptom));
  }
}

void ClusterTest::TearDown() {
  if (!std::filesystem::exists(get_cluster_directory() / "cluster.toml")) return;
  stop_cluster();
  for (const auto& entry : std::filesystem::directory_iterator(get_cluster_directory())) {
    if (!std::filesystem::exists(entry.path() / "log")) continue;
    const std::string log = read_log(entry.path().filename());
    expect_no_crash_report(log);  // A failover would otherwise hide it.
    if (!HasFailure()) continue;
    fmt::print("==> {}/log <==\n{}\n", entry.path().filename().string(),
               log.substr(log.size() - std::min(log.size(), kPrintedLogSize)));
  }
}

Subprocess ClusterTest::start_canopy(const Arguments& arguments) const {
  const std::string variable = "CANOPY_CONFIG=" + get_client_configuration().string();
  // By default, the count would depend on this machine's cores.
  const char* shard_count = std::getenv("CANOPY_SHARDS_PER_SERVER");
  const std::string shard_variable =
      fmt::format("CANOPY_SHARDS_PER_SERVER={}", shard_count == nullptr ? "1" : shard_count);
  return Subprocess(concatenate({"env", variable, shard_variable, CANOPY_PROGRAM}, arguments));
}

CommandResult ClusterTest::run_canopy(const Arguments& arguments) const {
  return start_canopy(arguments).wait_for_exit();
}

std::string ClusterTest::check_canopy(const Arguments& arguments) const {
  return check_success(run_canopy(arguments));
}

void ClusterTest::start_cluster(uint32_t server_count, const Arguments& options) const {
  check_canopy(concatenate(
      {"cluster", "up", get_cluster_directory(), "--servers", std::to_string(server_count)},
      options));
}

void ClusterTest::stop_cluster() const {
  check_canopy({"cluster", "down", get_cluster_directory()});
}

CommandResult ClusterTest::run_cluster_start(ServerId server) const {
  return run_canopy(
      {"cluster", "start", get_cluster_directory(), "--server", std::to_string(server)});
}

void ClusterTest::start_server(ServerId server) const { check_success(run_cluster_start(server)); }

void ClusterTest::restart_server(ServerId server, const std::string& launcher) const {
  check_canopy(
      {"server", "restart", std::to_string(server), "--command",
       fmt::format(
           "cd '{}' && kill -9 $(cat server-{{id}}/pid) && {} '{}' cluster start . --server {{id}}",
           get_cluster_directory().string(), launcher, CANOPY_PROGRAM)});
}

void ClusterTest::wait_until_healthy() const {
  std::string report;
  const bool is_healthy = wait_until([&] {
    report = run_canopy({"status", "--json"}).output;
    return nlohmann::json::parse(report).at("health") == "healthy";
  });
  if (!is_healthy) throw std::runtime_error("the cluster did not become healthy: " + report);
}

uint64_t ClusterTest::kill_primary(ShardId shard) const {
  const auto status = nlohmann::json::parse(run_canopy({"status", "--json"}).output);
  const nlohmann::json& entry = status.at("shards").at(shard);
  send_signal(fmt::format("server-{}", entry.at("primary").get<ServerId>()), SIGKILL);
  return entry.at("epoch");
}

bool ClusterTest::wait_for_later_epoch(ShardId shard, uint64_t epoch) const {
  return wait_until([&] {
    const auto status = nlohmann::json::parse(run_canopy({"status", "--json"}).output);
    return status.at("shards").at(shard).at("epoch") > epoch;
  });
}

pid_t ClusterTest::get_pid(const std::string& process_name) const {
  return std::stoi(read_small_file(get_cluster_directory() / process_name / "pid"));
}

void ClusterTest::send_signal(const std::string& process_name, int signal) const {
  check_system_call(kill(get_pid(process_name), signal), "kill");
}

uint64_t ClusterTest::read_peak_resident_bytes(const std::string& process_name) const {
  std::ifstream status(fmt::format("/proc/{}/status", get_pid(process_name)));
  for (std::string field; status >> field;) {
    if (uint64_t size_kib = 0; field == "VmHWM:" && status >> size_kib) return size_kib << 10;
  }
  throw std::runtime_error(process_name + " is not running");
}

std::string ClusterTest::read_log(const std::string& process_name) const {
  return read_small_file(get_cluster_directory() / process_name / "log", SIZE_MAX);
}

}  // namespace canopy
