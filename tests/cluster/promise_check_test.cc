// Random faults of every kind under bursts, for `make check-promises`. It takes minutes, so CTest
// does not run it. docs/guarantees.md lists the promises that it checks.
#include <random>

#include "cluster/partition_fixture.h"

namespace canopy {
namespace {

class PromiseCheckTest : public PartitionTest, public testing::WithParamInterface<const char*> {
 protected:
  // Each function requires progress during its fault, and repairs it.
  using Fault = void (PromiseCheckTest::*)(ServerId);

  void kill_server(ServerId server) {
    kill_process(get_server_name(server));
    require_progress();
    start_in_namespace(server);
  }

  void erase_disk(ServerId server) {
    kill_process(get_server_name(server));
    std::filesystem::remove_all(get_cluster_directory() / get_server_name(server) / "data");
    start_in_namespace(server);
    require_progress();
  }

  void kill_all_servers(ServerId /*server*/) {
    for (ServerId server = 0; server < kServerCount; ++server)
      signal_process(get_server_name(server), SIGKILL);
    for (ServerId server = 0; server < kServerCount; ++server) {
      kill_process(get_server_name(server));
      start_in_namespace(server);
    }
    require_progress();
  }

  void kill_controllers(ServerId server) {
    const std::array names{"controller-0", "controller-1", "controller-2"};
    for (const char* name : names) kill_process(name);
    require_progress();
    kill_process(get_server_name(server));
    for (const char* name : names) start_controller(name);
    start_in_namespace(server);
  }

  void pause_server(ServerId server) {
    signal_process(get_server_name(server), SIGSTOP);
    require_progress();
    signal_process(get_server_name(server), SIGCONT);
  }

  // The server runs for a fifth of the time. Its pauses are on both sides of the failure timeout.
  void slow_server(ServerId server) {
    for (int count = 0; count < 8; ++count) {
      const std::chrono::milliseconds pause(5 << random() % 8);
      signal_process(get_server_name(server), SIGSTOP);
      std::this_thread::sleep_for(pause);
      signal_process(get_server_name(server), SIGCONT);
      std::this_thread::sleep_for(pause / 4);
    }
  }

  void isolate_server(ServerId server) { run_isolation(server); }
  void block_sends(ServerId server) { run_partition({fmt::format("iif server{}", server)}); }
  void block_clients(ServerId server) { run_partition({make_client_selector(server)}); }
  void break_link(ServerId server) {
    const ServerId peer = (server + 1 + random() % (kServerCount - 1)) % kServerCount;
    run_partition({fmt::format("iif server{} to {}", server, get_server_host(peer))});
  }

  void inject_random_fault() {
    const std::vector<std::pair<const char*, Fault>> faults{
        {"kill_server", &PromiseCheckTest::kill_server},
        {"erase_disk", &PromiseCheckTest::erase_disk},
        {"kill_all_servers", &PromiseCheckTest::kill_all_servers},
        {"kill_controllers", &PromiseCheckTest::kill_controllers},
        {"pause_server", &PromiseCheckTest::pause_server},
        {"slow_server", &PromiseCheckTest::slow_server},
        {"isolate_server", &PromiseCheckTest::isolate_server},
        {"block_sends", &PromiseCheckTest::block_sends},
        {"block_clients", &PromiseCheckTest::block_clients},
        {"break_link", &PromiseCheckTest::break_link}};
    const auto& [name, fault] = faults[random() % faults.size()];
    const ServerId server = random() % kServerCount;
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 1000));
    fmt::print("fault: {} server={}\n", name, server);
    (this->*fault)(server);
  }

  // --gtest_random_seed repeats the calls and the faults, but not their timing.
  const int seed = testing::UnitTest::GetInstance()->random_seed();
  std::mt19937 random{seed + std::hash<std::string>()(GetParam())};
};

TEST_P(PromiseCheckTest, DISABLED_HistoriesAreLinearizableAndTreeIsExact) {
  fmt::print("seed={} workload={}\n", seed, GetParam());
  const std::string seed_text = std::to_string(seed);
  load = {.races_options = {"--seed", seed_text, "--seconds", "20", "--rate", "500"},
          .burst_kind = GetParam(),
          .burst_options = {"--seed",          seed_text, "--seconds",        "20",
                            "--clients",       "20000",   "--rate",           "2000",
                            "--files",         "20000",   "--projects",       "4",
                            "--bursts",        "4",       "--burst-rate",     "10000",
                            "--burst-seconds", "2",       "--burst-interval", "4"},
          .max_fault_count = 40};
  run_under_load([&](ServerId /*server*/) { inject_random_fault(); });
}

INSTANTIATE_TEST_SUITE_P(Workloads, PromiseCheckTest,
                         testing::Values("task-directories", "write-rename", "hard-links",
                                         "ancestor-rename", "flat-empty", "purge"));

}  // namespace
}  // namespace canopy
