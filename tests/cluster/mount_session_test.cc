// Locks, unlinked files and outages.
#include <sys/file.h>

#include <future>
#include <latch>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

const Arguments kShortTimeout{"--session-timeout", "2"};

int try_flock(const FileDescriptor& file) {
  return get_errno(flock(file.get(), LOCK_EX | LOCK_NB));
}

int lock_range(const FileDescriptor& file, int16_t type, off_t offset, off_t length,
               int command = F_SETLK) {
  const struct flock lock { type, SEEK_SET, offset, length };
  return get_errno(fcntl(file.get(), command, &lock));
}

TEST_F(MountTest, LocksExcludeAnotherMountAcrossMoveAndFailover) {
  fs::create_directory(first / "db");
  FileDescriptor holder = open_file(first / "db/lock", O_RDWR | O_CREAT);
  const FileDescriptor contender = open_file(second / "db/lock", O_RDWR);
  ASSERT_EQ(try_flock(holder), 0);
  ASSERT_EQ(lock_range(holder, F_WRLCK, 10, 10), 0);
  check_canopy({"subtree", "move", "/db", "--to", "1"});
  send_signal("server-1", SIGKILL);

  EXPECT_EQ(try_flock(contender), EAGAIN);
  EXPECT_EQ(lock_range(contender, F_RDLCK, 19, 5), EAGAIN);
  EXPECT_EQ(lock_range(contender, F_WRLCK, 20, 0), 0);
  struct flock query {
    F_WRLCK, SEEK_SET
  };
  ASSERT_EQ(fcntl(contender.get(), F_GETLK, &query), 0);
  EXPECT_EQ(std::tuple(query.l_type, query.l_start, query.l_len), std::tuple(F_WRLCK, 10, 10));

  holder = {};
  EXPECT_EQ(lock_range(contender, F_WRLCK, 0, 0), 0);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
}

TEST_F(MountTest, LastCloseRemovesOpenFileDescriptionLock) {
  const FileDescriptor contender = open_file(first / "lock", O_RDWR | O_CREAT);
  FileDescriptor holder = open_file(first / "lock", O_RDWR);
  ASSERT_EQ(lock_range(holder, F_WRLCK, 0, 0, F_OFD_SETLK), 0);
  open_file(first / "lock", O_RDONLY);
  EXPECT_EQ(lock_range(contender, F_WRLCK, 0, 0, F_OFD_SETLK), EAGAIN);
  holder = {};
  EXPECT_EQ(lock_range(contender, F_WRLCK, 0, 0, F_OFD_SETLKW), 0);
}

TEST_F(MountTest, BlockingLockProtectsSharedCounter) {
  write_text(first / "counter", "0");
  const auto increment_counter = [](const fs::path& path) {
    const FileDescriptor file = open_file(path, O_RDWR);
    for (int count = 0; count < 100; ++count) {
      ASSERT_EQ(lock_range(file, F_WRLCK, 0, 0, F_SETLKW), 0);
      const std::string text = std::to_string(std::stoi(read_text(file)) + 1);
      ASSERT_EQ(pwrite(file.get(), text.data(), text.size(), 0), text.size());
      ASSERT_EQ(lock_range(file, F_UNLCK, 0, 0), 0);
    }
  };
  auto other = std::async(std::launch::async, increment_counter, second / "counter");
  increment_counter(first / "counter");
  other.get();
  EXPECT_EQ(read_small_file(first / "counter"), "200");
}

TEST_F(MountTest, ServesOtherCallsWhileManyAreBlocked) {
  FileDescriptor holder = open_file(first / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder), 0);
  constexpr int kWaiterCount = 100;
  std::latch opened(kWaiterCount);
  std::vector<std::future<int>> waiters(kWaiterCount);
  for (auto& waiter : waiters) {
    waiter = std::async(std::launch::async, [&] {
      const FileDescriptor file = open_file(first / "lock", O_RDONLY);
      opened.count_down();
      return get_errno(flock(file.get(), LOCK_SH));
    });
  }
  opened.wait();
  write_text(first / "other", "data");
  holder = {};
  for (auto& waiter : waiters) EXPECT_EQ(waiter.get(), 0);
}

TEST_F(MountTest, SharedFlockExcludesUntilTheLastHolderOnItsMountUnlocks) {
  const FileDescriptor contender = open_file(second / "lock", O_RDWR | O_CREAT);
  std::vector<FileDescriptor> holders(3);
  for (FileDescriptor& holder : holders) {
    holder = open_file(first / "lock", O_RDONLY);
    ASSERT_EQ(flock(holder.get(), LOCK_SH), 0);
  }
  for (const FileDescriptor& holder : holders) {
    EXPECT_EQ(try_flock(contender), EAGAIN);
    ASSERT_EQ(flock(holder.get(), LOCK_UN), 0);
  }
  EXPECT_EQ(try_flock(contender), 0);
}

TEST_F(MountTest, TerminationSignalPublishesWritesAndUnmounts) {
  const FileDescriptor file = open_file(first / "file", O_RDWR | O_CREAT);
  write_text(file, "data");
  signal_mount(first, SIGTERM);
  EXPECT_TRUE(
      wait_until([&] { return get_errno(access((first / "file").c_str(), F_OK)) == ENOENT; }));
  const CommandResult result = wait_for_mount_exit(first);
  EXPECT_EQ(result.exit_code, 0) << result;
  EXPECT_EQ(read_small_file(second / "file"), "data");
}

TEST_F(MountTest, SignalInterruptsLockWait) {
  const FileDescriptor holder = open_file(first / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder), 0);
  EXPECT_EQ(run_script(second, "flock --timeout 0.2 -E 7 lock true || echo $?"), "7\n");
}

TEST_F(MountTest, CrashedMountLosesItsLocksAndUnlinkedFiles) {
  const fs::path crashing = add_mount("crashing", kShortTimeout);
  const FileDescriptor holder = open_file(crashing / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder), 0);
  ASSERT_EQ(lock_range(holder, F_WRLCK, 0, 0), 0);
  const size_t linked_count = count_objects();
  const FileDescriptor unlinked = open_file(crashing / "unlinked", O_RDWR | O_CREAT);
  write_text(unlinked, "data");
  ASSERT_EQ(try_flock(unlinked), 0);
  fs::remove(crashing / "unlinked");
  ASSERT_EQ(count_objects(), linked_count + 1);
  signal_mount(crashing, SIGKILL);

  const FileDescriptor contender = open_file(first / "lock", O_RDWR);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
  EXPECT_EQ(lock_range(contender, F_WRLCK, 0, 0), 0);
  // The takeover of the locked file has given it an empty object.
  EXPECT_TRUE(wait_until([&] {
    return run_script(get_data_directory(), "find . -ignore_readdir_race -type f -not -empty")
        .empty();
  }));
  EXPECT_EQ(count_objects(), linked_count + 1);
}

TEST_F(MountTest, StoppedMountRecoversAfterItsSessionHasExpired) {
  const fs::path isolated = add_mount("isolated", kShortTimeout);
  const FileDescriptor holder = open_file(isolated / "lock", O_RDWR | O_CREAT);
  const FileDescriptor unlocked = open_file(isolated / "log", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder), 0);
  const FileDescriptor contender = open_file(first / "lock", O_RDWR);
  signal_mount(isolated, SIGSTOP);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
  signal_mount(isolated, SIGCONT);

  EXPECT_EQ(get_errno(write(holder.get(), "x", 1)), EIO);
  EXPECT_EQ(get_errno(flock(holder.get(), LOCK_UN)), EIO);
  write_text(unlocked, "continued");
  EXPECT_EQ(fsync(unlocked.get()), 0);
  EXPECT_EQ(read_small_file(first / "log"), "continued");
  EXPECT_EQ(read_small_file(isolated / "lock"), "");
  EXPECT_EQ(try_flock(open_file(isolated / "lock", O_RDWR)), EAGAIN);
}

TEST_F(MountTest, ReclaimsContentsOnlyWithoutLinkOrOpenFile) {
  for (const char* name : {"open", "linked", "deleted"}) write_text(first / name, name);
  fs::create_hard_link(first / "linked", first / "link");
  FileDescriptor file = open_file(second / "open", O_RDWR | O_APPEND);
  for (const char* name : {"open", "linked", "deleted"}) fs::remove(first / name);
  ASSERT_TRUE(wait_until([&] { return count_objects() <= 2; }));

  write_text(file, "ed");
  EXPECT_EQ(read_text(file), "opened");
  struct stat attributes {};
  ASSERT_EQ(fstat(file.get(), &attributes), 0);
  EXPECT_EQ(std::tuple(attributes.st_nlink, attributes.st_size), std::tuple(0U, 6));
  check_canopy({"fsck"});
  EXPECT_EQ(count_objects(), 2);
  file = {};
  ASSERT_TRUE(wait_until([&] { return count_objects() <= 1; }));
  EXPECT_EQ(read_small_file(second / "link"), "linked");
}

TEST_F(MountTest, CallsWaitOutClusterRestartUnlessInterrupted) {
  const FileDescriptor holder = open_file(first / "lock", O_RDWR | O_CREAT);
  ASSERT_EQ(try_flock(holder), 0);
  stop_cluster();
  Subprocess waiting({"mkdir", first / "made"});
  EXPECT_EQ(Subprocess({"timeout", "0.5", "stat", first / "lock"}).wait_for_exit().exit_code, 124);
  start_cluster(3);
  EXPECT_EQ(waiting.wait_for_exit().exit_code, 0);
  EXPECT_TRUE(fs::is_directory(second / "made"));
  EXPECT_EQ(try_flock(open_file(second / "lock", O_RDWR)), EAGAIN);
}

}  // namespace
}  // namespace canopy
