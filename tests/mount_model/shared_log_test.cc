// Ordinary uses of one log file on several hosts.
#include "mount_model/append_log.h"
#include "mount_model/model_fixture.h"

namespace canopy::mount_model {
namespace {

// No session expires, so a call that waits for a failed mount outlasts kCallTimeout.
constexpr uint64_t kLongSessionTimeoutS = 3600;
constexpr std::chrono::minutes kCallTimeout{2};

class SharedLogTest : public MountModelTest {
 protected:
  // Leaves the file open, with the capability of its last append.
  MountedFile write_unsynced_log(const std::string& name) {
    MountedFile file(mounts->get_mount(0), name, O_RDWR | O_CREAT | O_APPEND);
    file.write_bytes(0, "first;");
    file.write_bytes(0, "second;");
    return file;
  }

  void expect_readable_log(const std::string& name) {
    const Clock::time_point deadline = Clock::now() + kCallTimeout;
    const MountPointer mount = mounts->get_mount(1);
    EXPECT_EQ(read_attributes(*mount, name).st_size, 13);
    MountedFile file(mount, name, O_RDONLY);
    EXPECT_EQ(file.read_bytes(), "first;second;");
    EXPECT_EQ(file.load_bytes(0, 13), "first;second;");
    EXPECT_LT(Clock::now(), deadline) << "the reader has waited for the writer's mount";
  }
};

TEST_F(SharedLogTest, ReaderDoesNotWaitForFailedWriter) {
  start_mounts(kMountCount, kLongSessionTimeoutS, /*needs_partitions=*/true);
  for (const Outage outage : {Outage::kPause, Outage::kPartition}) {
    if (outage == Outage::kPartition && !can_partition) continue;
    const std::string name = outage == Outage::kPause ? "paused" : "partitioned";
    MountedFile writer = write_unsynced_log(name);
    mounts->run_outage(0, outage, 2 * kCallTimeout, /*may_expire=*/false,
                       [&] { expect_readable_log(name); });
    writer.write_bytes(0, "third;");
    writer.close_file();
    EXPECT_EQ(MountedFile(mounts->get_mount(1), name, O_RDONLY).read_bytes(),
              "first;second;third;");
  }
  const MountedFile writer = write_unsynced_log("killed");
  mounts->crash_mount(0);
  expect_readable_log("killed");
}

TEST_F(SharedLogTest, TailFollowsLogThroughTakeover) {
  start_mounts(3, options.session_timeout_s);
  const std::filesystem::path log = mounts->get_mount(2)->root / "log";
  write_new_file(mounts->get_mount(1), "log", "");
  Subprocess tail({"sh", "-c", R"(exec tail -f -s 0.01 -c +1 "$0" 3>&1 >&2)", log});
  std::string expected;
  const auto append_line = [&](const MountedFile& file, const std::string& line) {
    file.write_bytes(0, line);
    expected += line;
    ASSERT_TRUE(tail.wait_for_error_text(expected));
  };
  const MountedFile first(mounts->get_mount(0), "log", O_WRONLY | O_APPEND);
  const MountedFile second(mounts->get_mount(1), "log", O_WRONLY | O_APPEND);
  for (int index = 0; index < 9; ++index)
    append_line(index % 2 == 0 ? first : second, fmt::format("{}\n", index));
  mounts->crash_mount(0);
  append_line(second, "after the crash\n");
  append_line(second, "end\n");
  kill(tail.get_pid(), SIGTERM);
  EXPECT_EQ(tail.wait_for_exit().errors, expected);
}

// No mount stops before each has had its turns. A turn is a run of one mount's records.
TEST_F(SharedLogTest, NoneOfManyAppendersStarves) {
  constexpr size_t kMinTurnCount = 4;
  constexpr size_t kMaxUnfairness = 4;
  const size_t mount_count = options.appender_count;
  start_mounts(mount_count, kLongSessionTimeoutS);
  write_new_file(mounts->get_mount(0), "log", "");
  std::vector<MountedFile> files;
  files.reserve(mount_count);
  for (size_t index = 0; index < mount_count; ++index)
    files.emplace_back(mounts->get_mount(index), "log", O_WRONLY | O_APPEND);

  AppendLog log;
  std::mutex mutex;
  std::vector<size_t> turn_counts(mount_count);
  size_t total_turn_count = 0;
  size_t last_index = mount_count;
  const size_t max_turn_count = kMaxUnfairness * kMinTurnCount * mount_count;
  const Clock::time_point deadline = Clock::now() + kCallTimeout;
  const auto record_append = [&](size_t index) {
    const std::lock_guard lock(mutex);
    if (std::exchange(last_index, index) != index) {
      ++turn_counts[index];
      ++total_turn_count;
    }
    return std::ranges::min(turn_counts) < kMinTurnCount && total_turn_count < max_turn_count &&
           Clock::now() < deadline;
  };
  Round round{*mounts, "", std::mt19937_64(options.seed)};
  run_callers(round, mount_count, 1, [&](Round&, size_t index, const MountPointer&) {
    do {
      const uint64_t id = log.add_record(9);
      files[index].write_bytes(0, make_record(id, 9));
      log.mark_written(id);
      log.mark_published({id});
    } while (record_append(index));
    files[index].close_file();
  });
  EXPECT_THAT(turn_counts, testing::Each(testing::Ge(kMinTurnCount)));
  log.check_contents(read_on_all_mounts(round, "log"), log.get_time());
}

}  // namespace
}  // namespace canopy::mount_model
