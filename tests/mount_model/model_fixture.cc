#include "mount_model/model_fixture.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/file.h>

#include <future>
#include <thread>

#include "io/files.h"
#include "mount_model/signal_timer.h"

namespace canopy::mount_model {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kServerCount = 3;
constexpr size_t kMaxViolationCount = 20;
constexpr std::chrono::minutes kRoundTimeout{10};

std::mt19937_64 make_generator(const std::string& name, uint64_t index = 0) {
  const std::string text = fmt::format("{} {} {}", options.seed, name, index);
  std::seed_seq seeds(text.begin(), text.end());
  return std::mt19937_64(seeds);
}

}  // namespace

void MountModelTest::SetUp() {
  if (!FileDescriptor(open("/dev/fuse", O_RDWR | O_CLOEXEC)).is_open())
    GTEST_SKIP() << "cannot open /dev/fuse: " << std::strerror(errno);
  fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
}

void MountModelTest::TearDown() {
  mounts.reset();
  ClusterTest::TearDown();
  std::error_code ignored;
  fs::remove_all(data_directory_, ignored);
  if (can_partition)
    check_system_call(setns(original_network_namespace_.get(), CLONE_NEWNET), "setns");
}

void MountModelTest::start_mounts(size_t mount_count, uint64_t session_timeout_s,
                                  bool needs_partitions) {
  if (needs_partitions && options.injects_partitions && options.configuration.empty()) {
    original_network_namespace_ = open_file("/proc/thread-self/ns/net", O_RDONLY);
    can_partition = unshare(CLONE_NEWNET) == 0;
    if (can_partition) Subprocess({"ip", "link", "set", "lo", "up"}).wait_for_exit();
  }
  if (options.configuration.empty()) start_cluster(kServerCount);
  const std::string name = get_scratch().get_path().filename().native() + "-data";
  std::vector<Arguments> commands(mount_count);
  for (size_t index = 0; index < mount_count; ++index) {
    const fs::path storage = options.storage.empty()
                                 ? get_scratch().get_path()
                                 : fs::path(options.storage[index % options.storage.size()]);
    if (index == 0) fs::create_directory(data_directory_ = storage / name);
    commands[index] = {CANOPY_PROGRAM, "--config",          configuration_,
                       "mount",        "--foreground",      "--data-directory",
                       storage / name, "--session-timeout", std::to_string(session_timeout_s)};
    // Each polling mount can occupy several cores.
    if (mount_count > 3) commands[index].insert(commands[index].end(), {"--polling", "off"});
    for (const std::string& option : options.mount_options)
      commands[index].insert(commands[index].end(), {"-o", option});
  }
  mounts.emplace(get_scratch().get_path(), commands, can_partition);
  for (size_t index = 0; index < options.added_directory_count; ++index) {
    const fs::path added = get_scratch().get_path() / fmt::format("added-{}", index);
    fs::create_directory(added);
    check_canopy({"--config", configuration_, "data-directory", "add", added, "--data-directory",
                  data_directory_});
  }
}

void MountModelTest::run_workloads(std::vector<Workload> workloads, FaultKinds faults) {
  workloads_ = std::move(workloads);
  std::erase_if(workloads_, [](const Workload& workload) {
    return !options.workloads.empty() && std::ranges::count(options.workloads, workload.name) == 0;
  });
  if (workloads_.empty()) GTEST_SKIP() << "--workload selects none of this test";
  for (const Workload& workload : workloads_)
    fs::create_directory(mounts->get_mount(0)->root / workload.name);
  std::vector<std::future<void>> tasks;
  tasks.reserve(workloads_.size() + 1);
  for (const Workload& workload : workloads_)
    tasks.push_back(std::async(std::launch::async, [&] { run_workload(workload); }));
  tasks.push_back(std::async(std::launch::async, [&] { move_directories(); }));
  try {
    inject_faults(faults);
  } catch (const std::exception& error) {
    ADD_FAILURE() << error.what();
  }
  is_stopping_ = true;
  const Clock::time_point deadline = Clock::now() + kRoundTimeout;
  for (const std::future<void>& task : tasks) {
    while (task.wait_until(deadline) != std::future_status::ready) {
      ADD_FAILURE() << "a round does not end";
      for (size_t index = 0; index < mounts->get_mount_count(); ++index) mounts->crash_mount(index);
      task.wait_for(kRoundTimeout);
    }
  }
  for (std::future<void>& task : tasks) task.get();
  if (options.configuration.empty()) check_canopy({"fsck"});
}

void MountModelTest::run_workload(const Workload& workload) {
  uint64_t passed_count = 0;
  // A crash may end a round before its checks, so the test waits for a complete one.
  for (uint64_t index = options.round.value_or(0);
       violation_count_ < kMaxViolationCount && (!is_stopping_ || passed_count == 0); ++index) {
    Round round{*mounts, fs::path(workload.name) / std::to_string(index),
                make_generator(workload.name, options.round.value_or(index)),
                options.mtime_tolerance_ms * kMillisecond, options.uses_fallocate};
    const SignalTimer signal_timer(make_generator(workload.name + " signals", index)());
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

void MountModelTest::report_violation(const Round& round, const Violation& violation) {
  ++violation_count_;
  ADD_FAILURE() << fmt::format("violation in round {} of seed {}: {}\n  {}",
                               round.directory.native(), options.seed, violation.what(),
                               fmt::join(round.trace, "\n  "));
}

void MountModelTest::move_directories() {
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
    move_count += run_canopy({"subtree", "move", path, "--to",
                              std::to_string(random() % kServerCount), "--config", configuration_})
                      .exit_code == 0;
    std::this_thread::sleep_for(
        std::chrono::milliseconds(random() % (1 + options.fault_interval_ms / 2)));
  }
  fmt::print("move_count={}\n", move_count);
}

// Injects each kind of fault at least once.
void MountModelTest::inject_faults(FaultKinds faults) {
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
    for (const Outage outage : {Outage::kPause, Outage::kPartition}) {
      if (faults == FaultKinds::kCrashes || (outage == Outage::kPartition && !can_partition))
        continue;
      const bool expires = faults == FaultKinds::kExpiries;
      const uint64_t timeout_ms = 1000 * options.session_timeout_s;
      const uint64_t duration_ms =
          expires ? timeout_ms + random() % timeout_ms : random() % (timeout_ms / 8);
      mounts->run_outage(random() % mounts->get_mount_count(), outage,
                         std::chrono::milliseconds(duration_ms), expires);
      sleep_randomly();
    }
    mounts->crash_mount(random() % mounts->get_mount_count());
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

void MountModelTest::crash_server(ServerId server) const {
  const std::string name = fmt::format("server-{}", server);
  send_signal(name, SIGKILL);
  check_system_call(
      flock(open_file(get_cluster_directory() / name / "lock", O_RDONLY).get(), LOCK_EX), "flock");
  start_server(server);
  wait_until_healthy();
}

}  // namespace canopy::mount_model
