// Runs random workloads on two mounts during crashes and moves. See docs/testing.md.
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <CLI/CLI.hpp>
#include <future>
#include <thread>

#include "cluster/cluster_fixture.h"
#include "io/files.h"
#include "mount_model/round.h"

namespace canopy::mount_model {
namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

constexpr uint32_t kServerCount = 3;
constexpr size_t kMaxViolationCount = 20;
constexpr std::chrono::minutes kRoundTimeout{10};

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
};

Options options;

struct Workload {
  std::string name;
  void (*run_round)(Round&) = nullptr;
};

std::vector<Workload> list_workloads() {
  std::vector<Workload> workloads{
      {"files-0", run_file_round},   {"files-1", run_file_round},
      {"appends", run_append_round}, {"locks", run_lock_round},
      {"stripes", run_stripe_round}, {"replacements", run_replacement_round}};
  if (geteuid() == 0) workloads.push_back({"permissions", run_permission_round});
  std::erase_if(workloads, [](const Workload& workload) {
    return !options.workloads.empty() && std::ranges::count(options.workloads, workload.name) == 0;
  });
  return workloads;
}

std::mt19937_64 make_generator(const std::string& name, uint64_t index = 0) {
  const std::string text = fmt::format("{} {} {}", options.seed, name, index);
  std::seed_seq seeds(text.begin(), text.end());
  return std::mt19937_64(seeds);
}

class MountModelTest : public ClusterTest {
 protected:
  void SetUp() override {
    if (!FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_open())
      GTEST_SKIP() << "cannot open /dev/fuse: " << std::strerror(errno);
    fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
    if (options.configuration.empty()) start_cluster(kServerCount);
    if (options.storage.empty()) options.storage.assign(kMountCount, get_scratch().get_path());
    const std::string name = get_scratch().get_path().filename().native() + "-data";
    fs::create_directory(data_directory_ = fs::path(options.storage[0]) / name);
    std::array<Arguments, kMountCount> commands;
    for (size_t index = 0; index < kMountCount; ++index) {
      commands[index] = {CANOPY_PROGRAM,
                         "--config",
                         configuration_,
                         "mount",
                         "--foreground",
                         "--data-directory",
                         fs::path(options.storage[index]) / name,
                         "--session-timeout",
                         std::to_string(options.session_timeout_s)};
      for (const std::string& option : options.mount_options)
        commands[index].insert(commands[index].end(), {"-o", option});
    }
    mounts_.emplace(get_scratch().get_path(), commands);
    for (const Workload& workload : workloads_)
      fs::create_directory(mounts_->get_mount(0)->root / workload.name);
  }

  void TearDown() override {
    mounts_.reset();
    ClusterTest::TearDown();
    std::error_code ignored;
    fs::remove_all(data_directory_, ignored);
  }

  void run_test() {
    std::vector<std::future<void>> tasks;
    tasks.reserve(workloads_.size() + 1);
    for (const Workload& workload : workloads_)
      tasks.push_back(std::async(std::launch::async, [&] { run_workload(workload); }));
    tasks.push_back(std::async(std::launch::async, [&] { move_directories(); }));
    try {
      inject_faults();
    } catch (const std::exception& error) {
      ADD_FAILURE() << error.what();
    }
    is_stopping_ = true;
    const Clock::time_point deadline = Clock::now() + kRoundTimeout;
    for (const std::future<void>& task : tasks) {
      while (task.wait_until(deadline) != std::future_status::ready) {
        ADD_FAILURE() << "a round does not end";
        for (size_t index = 0; index < kMountCount; ++index) mounts_->crash_mount(index);
        task.wait_for(kRoundTimeout);
      }
    }
    for (std::future<void>& task : tasks) task.get();
    if (options.configuration.empty()) check_canopy({"fsck"});
  }

 private:
  void run_workload(const Workload& workload) {
    uint64_t passed_count = 0;
    // A crash may end a round before its checks, so the test waits for a complete one.
    for (uint64_t index = options.round.value_or(0);
         violation_count_ < kMaxViolationCount && (!is_stopping_ || passed_count == 0); ++index) {
      Round round{*mounts_, fs::path(workload.name) / std::to_string(index),
                  make_generator(workload.name, options.round.value_or(index)),
                  options.mtime_tolerance_ms * kMillisecond};
      try {
        const MountPointer mount = round.draw_mount();
        const fs::path directory = mount->root / round.directory;
        mount->check_call(mkdir(directory.c_str(), 0755), "mkdir");
        mount->check_call(chmod(directory.c_str(), 0755), "chmod");
        workload.run_round(round);
        ++passed_count;
        std::error_code ignored;  // The mount may have crashed.
        fs::remove_all(round.draw_mount()->root / round.directory, ignored);
      } catch (const MountCrash&) {
        continue;
      } catch (const Violation& violation) {
        report_violation(round, violation);
      }
    }
    fmt::print("{}: passed_round_count={}\n", workload.name, passed_count);
  }

  void report_violation(const Round& round, const Violation& violation) {
    ++violation_count_;
    ADD_FAILURE() << fmt::format("violation in round {} of seed {}: {}\n  {}",
                                 round.directory.native(), options.seed, violation.what(),
                                 fmt::join(round.trace, "\n  "));
  }

  void move_directories() {
    std::mt19937_64 random = make_generator("moves");
    uint64_t move_count = 0;
    while (!is_stopping_) {
      std::string path = "/" + workloads_[random() % workloads_.size()].name;
      // The last name is usually that of the running round.
      const std::string listing = run_canopy({"fs", "ls", path, "--config", configuration_}).output;
      std::vector<std::string> names = absl::StrSplit(listing, '\n', absl::SkipEmpty());
      if (!names.empty() && random() % 2 == 0)
        path += "/" + names.back() + std::array{"", "/left", "/right"}[random() % 3];
      // The directory may not exist.
      move_count +=
          run_canopy({"subtree", "move", path, "--to", std::to_string(random() % kServerCount),
                      "--config", configuration_})
              .exit_code == 0;
      std::this_thread::sleep_for(
          std::chrono::milliseconds(random() % (1 + options.fault_interval_ms / 2)));
    }
    fmt::print("move_count={}\n", move_count);
  }

  // Injects each kind of fault at least once.
  void inject_faults() {
    std::mt19937_64 random = make_generator("faults");
    const Clock::time_point deadline = Clock::now() + std::chrono::seconds(options.seconds);
    const auto sleep_randomly = [&] {
      std::this_thread::sleep_for(
          std::chrono::milliseconds(random() % (2 * options.fault_interval_ms)));
    };
    if (options.fault_interval_ms == 0) return std::this_thread::sleep_until(deadline);
    uint64_t cycle_count = 0;
    do {
      sleep_randomly();
      mounts_->crash_mount(random() % kMountCount);
      sleep_randomly();
      if (options.configuration.empty()) crash_server(random() % kServerCount);
      sleep_randomly();
      // Shows the progress of a long run.
      if (++cycle_count % 10 == 0) fmt::print("cycle_count={}\n", cycle_count);
      std::fflush(stdout);
    } while (Clock::now() < deadline && violation_count_ < kMaxViolationCount);
    fmt::print("mount_crash_count={} server_crash_count={}\n", cycle_count,
               options.configuration.empty() ? cycle_count : 0);
  }

  void crash_server(ServerId server) const {
    const std::string name = fmt::format("server-{}", server);
    send_signal(name, SIGKILL);
    check_system_call(
        flock(open_file(get_cluster_directory() / name / "lock", O_RDONLY).get(), LOCK_EX),
        "flock");
    start_server(server);
    wait_until_healthy();
  }

  const std::vector<Workload> workloads_ = list_workloads();
  const std::string configuration_ =
      options.configuration.empty() ? get_client_configuration().string() : options.configuration;
  fs::path data_directory_;
  std::optional<MountPair> mounts_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<size_t> violation_count_ = 0;
};

TEST_F(MountModelTest, KeepsContractDuringCrashesAndMoves) { run_test(); }

int run_program(int argument_count, char** arguments) {
  testing::InitGoogleTest(&argument_count, arguments);
  std::string program = fs::read_symlink("/proc/self/exe").replace_filename("canopy");
  std::vector<std::string> names;
  for (const Workload& workload : list_workloads()) names.push_back(workload.name);
  CLI::App app("Checks two mounts against a model of their contract");
  app.add_option("--seed", options.seed, "Determines the calls, but not their timing");
  app.add_option("--seconds", options.seconds, "Minimum duration");
  app.add_option("--program", program, "A program named canopy")->check(CLI::ExistingFile);
  app.add_option("--config", options.configuration, "Of a new cluster, in which it kills no server")
      ->check(CLI::ExistingFile);
  app.add_option("--storage", options.storage, "One shared directory, as each mount reaches it")
      ->expected(kMountCount)
      ->check(CLI::ExistingDirectory);
  app.add_option("--mount-option", options.mount_options, "For `canopy mount -o`");
  app.add_option("--mtime-tolerance-ms", options.mtime_tolerance_ms, "Of the order of mtimes");
  app.add_option("--session-timeout", options.session_timeout_s, "Of the mounts, in seconds");
  app.add_option("--fault-interval-ms", options.fault_interval_ms, "Mean; 0 disables crashes");
  app.add_option("--workload", options.workloads, "The default is all")
      ->check(CLI::IsMember(names));
  app.add_option("--round", options.round, "Repeats the calls of this round");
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
