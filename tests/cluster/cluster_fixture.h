// Tests of the canopy program and of local clusters of real processes.
#pragma once

#include <gmock/gmock.h>

#include <csignal>
#include <functional>

#include "base/ids.h"
#include "cluster/subprocess.h"
#include "support/temporary_directory.h"

namespace canopy {

using Arguments = std::vector<std::string>;

// Sanitizers multiply the resident size.
#ifdef CANOPY_HAS_SANITIZERS
inline constexpr bool kHasSanitizers = true;
#else
inline constexpr bool kHasSanitizers = false;
#endif

// Polls `condition`. Returns false if it stays false for two minutes.
[[nodiscard]] bool wait_until(const std::function<bool()>& condition);

// Matches a CommandResult whose stderr contains `error_text`.
testing::Matcher<CommandResult> fails_with(int exit_code, const std::string& error_text);

// Fails the test if `log` has a violated invariant or a sanitizer's report.
void expect_no_crash_report(const std::string& log);

// Each test has a scratch directory. A cluster that the test starts is stopped afterwards; if the
// test fails, the ends of the cluster's logs are printed.
class ClusterTest : public testing::Test {
 protected:
  void TearDown() override;

  const TemporaryDirectory& get_scratch() const { return scratch_; }
  std::filesystem::path get_cluster_directory() const { return scratch_.get_path() / "cluster"; }
  std::filesystem::path get_client_configuration() const {
    return get_cluster_directory() / "client.toml";
  }

  // These run `canopy ARGUMENTS` with CANOPY_CONFIG set to the cluster's client.toml.
  Subprocess start_canopy(const Arguments& arguments) const;
  CommandResult run_canopy(const Arguments& arguments) const;
  // Returns stdout. Throws, which fails the test, unless the exit code is 0.
  std::string check_canopy(const Arguments& arguments) const;

  // A loaded machine causes failovers and handovers at any time.
  void start_cluster(uint32_t server_count, const Arguments& options = {}) const;
  void stop_cluster() const;
  CommandResult run_cluster_start(ServerId server) const;
  void start_server(ServerId server) const;
  // A planned restart. `launcher` is a shell command prefix for the new process.
  void restart_server(ServerId server, const std::string& launcher = "") const;
  // Until `canopy status` reports a healthy cluster. Throws after a timeout.
  void wait_until_healthy() const;
  // Sends SIGKILL to the current primary of `shard`, and returns its epoch.
  uint64_t kill_primary(ShardId shard) const;
  // Returns false unless the epoch of `shard` exceeds `epoch` before a timeout.
  bool wait_for_later_epoch(ShardId shard, uint64_t epoch) const;

  // `process_name` is a directory of the cluster, such as "server-0", "controller-1" or "etcd".
  pid_t get_pid(const std::string& process_name) const;
  void send_signal(const std::string& process_name, int signal) const;
  uint64_t read_peak_resident_bytes(const std::string& process_name) const;
  std::string read_log(const std::string& process_name) const;

 private:
  TemporaryDirectory scratch_;
};

}  // namespace canopy
