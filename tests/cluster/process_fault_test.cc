// Crashes, pauses, replaced disks and control plane outages under load.
#include <thread>

#include "cluster/fault_fixture.h"

namespace canopy {
namespace {

class ProcessFaultTest : public FaultTest {
 protected:
  void SetUp() override { start_cluster(kServerCount); }

  std::filesystem::path get_data_directory(ServerId server) const {
    return get_cluster_directory() / get_server_name(server) / "data";
  }
};

TEST_F(ProcessFaultTest, ServerIsKilled) {
  run_under_load([&](ServerId server) {
    kill_processes({get_server_name(server)});
    require_progress();
    start_server(server);
  });
}

TEST_F(ProcessFaultTest, ServerIsPaused) {
  run_under_load([&](ServerId server) {
    send_signal(get_server_name(server), SIGSTOP);
    require_progress();
    send_signal(get_server_name(server), SIGCONT);
  });
}

using FixedTimeoutFaultTest = FaultTest;

// No server is marked as slow, so each must regain its shard without a restart.
TEST_F(FixedTimeoutFaultTest, ServerIsPaused) {
  start_cluster(kServerCount, {"--adaptive-failover", "off"});
  run_under_load([&](ServerId server) {
    send_signal(get_server_name(server), SIGSTOP);
    require_progress();
    send_signal(get_server_name(server), SIGCONT);
    wait_until_healthy();
  });
}

TEST_F(ProcessFaultTest, DiskIsReplacedByAnEmptyAndThenByAnOldOne) {
  run_under_load([&](ServerId server) {
    const std::filesystem::path old_data = get_scratch().get_path() / "old-data";
    kill_processes({get_server_name(server)});
    std::filesystem::rename(get_data_directory(server), old_data);
    start_server(server);
    restore_health();
    require_progress();
    kill_processes({get_server_name(server)});
    std::filesystem::remove_all(get_data_directory(server));
    std::filesystem::rename(old_data, get_data_directory(server));
    start_server(server);
  });
}

TEST_F(ProcessFaultTest, AllProcessesAreKilled) {
  run_under_load([&](ServerId) {
    kill_processes({"server-0", "server-1", "server-2", "server-3", "controller-0", "controller-1",
                    "controller-2", "etcd"});
    start_cluster(kServerCount);
  });
}

TEST_F(ProcessFaultTest, AllServersAreKilledAndOneLosesItsDisk) {
  run_under_load([&](ServerId server) {
    kill_processes({"server-0", "server-1", "server-2", "server-3"});
    std::filesystem::remove_all(get_data_directory(server));
    start_cluster(kServerCount);
  });
}

// Operations and moves continue during the outage; only the failover waits for its end.
TEST_F(ProcessFaultTest, ServerIsKilledDuringAControllerOutage) {
  run_under_load([&](ServerId server) {
    kill_processes({"controller-0", "controller-1", "controller-2"});
    require_progress();
    kill_processes({get_server_name(server)});
    start_cluster(kServerCount);
  });
}

TEST_F(ProcessFaultTest, ServerIsKilledDuringAnEtcdOutage) {
  run_under_load([&](ServerId server) {
    send_signal("etcd", SIGSTOP);
    require_progress();
    kill_processes({get_server_name(server)});
    start_server(server);
    send_signal("etcd", SIGCONT);
  });
}

using SlowServerTest = ClusterTest;

TEST_F(SlowServerTest, StatusNamesAServerThatPausesRepeatedly) {
  start_cluster(3);
  const auto is_named = [&] {
    return run_canopy({"status"}).output.find("server 0 is slow") != std::string::npos;
  };
  // Each iteration waits for a failover of shard 0, which owns the root.
  size_t file_index = 0;
  EXPECT_TRUE(wait_until([&] {
    send_signal("server-0", SIGSTOP);
    check_canopy({"fs", "create", "/" + std::to_string(file_index++)});
    send_signal("server-0", SIGCONT);
    std::this_thread::sleep_for(std::chrono::seconds(1));  // A handover needs 500 ms.
    return is_named();
  }));
  start_cluster(3);  // Does not wait for the end of the backoff.
  EXPECT_TRUE(is_named());
}

}  // namespace
}  // namespace canopy
