// Tests that inject faults into real processes during moves and cross-shard renames.
#pragma once

#include "cluster/checked_workload.h"
#include "cluster/cluster_fixture.h"

namespace canopy {

class FaultTest : public ClusterTest {
 protected:
  static constexpr uint32_t kServerCount = 4;

  // The two recorded workloads, with options of `canopy bench generate`.
  struct Load {
    Arguments races_options{"--seconds", "4", "--rate", "300"};
    std::string burst_kind = "write-rename";
    Arguments burst_options{"--seconds",    "4",    "--rate",           "300", "--clients", "200",
                            "--files",      "8000", "--projects",       "4",   "--bursts",  "1",
                            "--burst-rate", "300",  "--warmup-seconds", "0"};
    // Ends the faults on a machine that is too slow to finish the workloads between them.
    uint32_t max_fault_count = 12;
  };

  // Calls `inject_fault` with one server after another while two recorded workloads, a
  // CheckedWorkload and continuous moves run. It must repair its fault before it returns. Then
  // checks every result, the histories, the final tree and fsck. Requires a running cluster.
  void run_under_load(const std::function<void(ServerId)>& inject_fault);
  // For `inject_fault`. Throws unless every client of the CheckedWorkload and a move make progress.
  void require_progress() const;
  // As wait_until_healthy, but restarts a server whose mark as slow is the only finding. Its second
  // fault causes that mark, which otherwise lasts for at least 30 s.
  void restore_health();
  virtual void kill_and_start_server(ServerId server);
  // Sends SIGKILL to all, then waits for their exits.
  void kill_processes(const std::vector<std::string>& process_names) const;

  static std::string get_server_name(ServerId server) { return fmt::format("server-{}", server); }

  Load load;

 private:
  void prepare_workload(const std::string& kind, const Arguments& options) const;
  void replay_and_check(const std::string& kind) const;
  void move_directory(const std::string& path, ShardId importer) const;

  const CheckedWorkload* workload_ = nullptr;
};

}  // namespace canopy
