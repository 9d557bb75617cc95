// Runs random workloads on real mounts during faults and moves. See docs/testing.md.
#pragma once

#include "cluster/cluster_fixture.h"
#include "mount_model/round.h"

namespace canopy::mount_model {

struct Options {
  uint64_t seed = 1;
  uint64_t seconds = 4;
  uint64_t session_timeout_s = 5;
  uint64_t fault_interval_ms = 1000;
  int64_t mtime_tolerance_ms = 0;
  std::string configuration;  // Of a running cluster. If empty, the test starts one.
  std::vector<std::string> mount_options;
  std::vector<std::string> storage;
  std::vector<std::string> workloads;
  std::optional<uint64_t> round;
  size_t added_directory_count = 0;
  bool uses_fallocate = true;
  bool injects_partitions = true;
  size_t appender_count = kHasSanitizers ? 16 : 64;
};

inline Options options;

struct Workload {
  std::string name;
  void (*run_round)(Round&) = nullptr;
};

enum class FaultKinds : uint8_t {
  kCrashes,       // Of mounts and servers.
  kShortOutages,  // Also pauses and partitions of mounts, which end before the session.
  kExpiries,      // Also those that outlast it.
};

class MountModelTest : public ClusterTest {
 protected:
  void SetUp() override;
  void TearDown() override;

  // Starts the cluster too. Partitions need root and the test's own cluster.
  void start_mounts(size_t mount_count, uint64_t session_timeout_s, bool needs_partitions = false);
  // Runs those of `workloads` that the options select, each until it has completed a round.
  void run_workloads(std::vector<Workload> workloads, FaultKinds faults);

  std::optional<MountSet> mounts;
  bool can_partition = false;

 private:
  void run_workload(const Workload& workload);
  void report_violation(const Round& round, const Violation& violation);
  void move_directories();
  void inject_faults(FaultKinds faults);
  void crash_server(ServerId server) const;

  std::vector<Workload> workloads_;
  const std::string configuration_ =
      options.configuration.empty() ? get_client_configuration().string() : options.configuration;
  std::filesystem::path data_directory_;
  FileDescriptor original_network_namespace_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> violation_count_ = 0;
};

}  // namespace canopy::mount_model
