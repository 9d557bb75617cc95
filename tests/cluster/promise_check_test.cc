// Random faults of every kind under bursts, for `make check-promises`. It takes minutes, so CTest
// does not run it. docs/guarantees.md lists the promises that it checks.
#include <sys/mman.h>
#include <sys/wait.h>

#include <numeric>
#include <random>

#include "cluster/clock_shim/clock_offsets.h"
#include "cluster/partition_fixture.h"
#include "io/system_clock.h"

namespace canopy {
namespace {

class PromiseCheckTest : public PartitionTest, public testing::WithParamInterface<const char*> {
 protected:
  // Each function requires progress during its fault, and repairs it.
  using Fault = void (PromiseCheckTest::*)(ServerId);

  void TearDown() override {
    if (mount_model) {
      const CommandResult result = mount_model->wait_for_exit();
      fmt::print("{}", result.output);
      EXPECT_EQ(result.exit_code, 0) << result.errors;
    }
    PartitionTest::TearDown();
    for (const auto& [server, offsets] : clock_offsets) munmap(offsets, sizeof(*offsets));
  }

  std::string get_server_launcher(ServerId server) override {
    const std::filesystem::path path = get_scratch().get_path() / fmt::format("clocks-{}", server);
    if (!clock_offsets.contains(server)) {
      write_private_file(path, std::string(sizeof(ClockOffsets), '\0'));
      void* address = mmap(nullptr, sizeof(ClockOffsets), PROT_READ | PROT_WRITE, MAP_SHARED,
                           open_file(path, O_RDWR).get(), 0);
      check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
      clock_offsets[server] = static_cast<ClockOffsets*>(address);
    }
    return fmt::format("env LD_PRELOAD={} {}={}", CANOPY_CLOCK_SHIM, kClockOffsetsVariable,
                       path.native());
  }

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

  void restore_old_disk(ServerId server) {
    const std::filesystem::path data = get_cluster_directory() / get_server_name(server) / "data";
    const std::filesystem::path old_data = get_scratch().get_path() / "old-data";
    kill_process(get_server_name(server));
    std::filesystem::rename(data, old_data);
    start_in_namespace(server);
    restore_health();
    require_progress();
    kill_process(get_server_name(server));
    std::filesystem::remove_all(data);
    std::filesystem::rename(old_data, data);
    start_in_namespace(server);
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

  void pause_etcd(ServerId /*server*/) {
    send_signal("etcd", SIGSTOP);
    std::this_thread::sleep_for(std::chrono::seconds(1));
    require_progress();
    send_signal("etcd", SIGCONT);
  }

  // As a suspended virtual machine: no clock of the server shows the pause. It resumes with its
  // queued requests, and at first reaches only the clients.
  void suspend_server(ServerId server) {
    signal_process(get_server_name(server), SIGSTOP);
    siginfo_t event{};
    check_system_call(waitid(P_PID, get_process_id(get_server_name(server)), &event, WSTOPPED),
                      "waitid");
    const Nanoseconds start_ns = read_system_clock(CLOCK_MONOTONIC);
    require_progress();
    run_isolation(server, [&] {
      const Nanoseconds duration_ns = read_system_clock(CLOCK_MONOTONIC) - start_ns;
      clock_offsets.at(server)->monotonic_ns -= duration_ns;
      clock_offsets.at(server)->wall_ns -= duration_ns;
      signal_process(get_server_name(server), SIGCONT);
    });
    clock_offsets.at(server)->wall_ns = 0;
  }

  // By up to an hour, which leaves the server's certificate valid.
  void shift_wall_clock(ServerId server) {
    clock_offsets.at(server)->wall_ns =
        std::uniform_int_distribution(-3600, 3600)(random) * kSecond;
    std::this_thread::sleep_for(std::chrono::seconds(1));
    require_progress();
    clock_offsets.at(server)->wall_ns = 0;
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
        {"restore_old_disk", &PromiseCheckTest::restore_old_disk},
        {"kill_all_servers", &PromiseCheckTest::kill_all_servers},
        {"kill_controllers", &PromiseCheckTest::kill_controllers},
        {"pause_server", &PromiseCheckTest::pause_server},
        {"pause_etcd", &PromiseCheckTest::pause_etcd},
        {"suspend_server", &PromiseCheckTest::suspend_server},
        {"shift_wall_clock", &PromiseCheckTest::shift_wall_clock},
        {"slow_server", &PromiseCheckTest::slow_server},
        {"isolate_server", &PromiseCheckTest::isolate_server},
        {"block_sends", &PromiseCheckTest::block_sends},
        {"block_clients", &PromiseCheckTest::block_clients},
        {"break_link", &PromiseCheckTest::break_link}};
    // Each kind occurs once before any is repeated, also across the workloads.
    static std::vector<size_t> remaining_indexes;
    if (remaining_indexes.empty()) {
      remaining_indexes.resize(faults.size());
      std::iota(remaining_indexes.begin(), remaining_indexes.end(), 0);
      std::ranges::shuffle(remaining_indexes, random);
    }
    const auto& [name, fault] = faults[remaining_indexes.back()];
    remaining_indexes.pop_back();
    const ServerId server = random() % kServerCount;
    std::this_thread::sleep_for(std::chrono::milliseconds(random() % 1000));
    fmt::print("fault: {} server={}\n", name, server);
    (this->*fault)(server);
  }

  // Two mounts that check their contract during the faults. A cluster has one data directory, so
  // only one test can run on it.
  void start_mount_model() {
    mount_model.emplace(
        Arguments{std::filesystem::path(CANOPY_PROGRAM).replace_filename("mount_model_test"),
                  "--config", get_client_configuration(), "--seed", std::to_string(random()),
                  "--seconds", "20", "--fault-interval-ms", "0", "--session-timeout", "60",
                  "--gtest_filter=MountModelTest.KeepsContractDuringCrashesAndMoves"});
  }

  std::map<ServerId, ClockOffsets*> clock_offsets;
  std::optional<Subprocess> mount_model;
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
  run_under_load([&](ServerId /*server*/) {
    if (!mount_model) start_mount_model();
    inject_random_fault();
  });
}

INSTANTIATE_TEST_SUITE_P(Workloads, PromiseCheckTest,
                         testing::Values("task-directories", "write-rename", "hard-links",
                                         "ancestor-rename", "flat-empty", "purge"));

}  // namespace
}  // namespace canopy
