// Whom a lock excludes, and for how long.
#include <sys/file.h>

#include <future>
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

using MountLockScopeTest = MountObjectTest;

// Whether flock(1) gets an exclusive lock at once. Throws for any error but a conflict.
bool is_flock_granted(const fs::path& path) {
  const CommandResult result =
      Subprocess({"flock", "-n", "-E", "75", path, "true"}).wait_for_exit();
  if (result.exit_code != 0 && result.exit_code != 75)
    throw std::runtime_error(testing::PrintToString(result));
  return result.exit_code == 0;
}

TEST_F(MountLockScopeTest, DirectoryAndFifoLocksExcludeAnotherMount) {
  run_script(first, "mkdir directory; mkfifo fifo");
  for (const char* name : {"directory", "fifo"}) {
    const FileDescriptor holder = open_file(first / name, O_RDONLY | O_NONBLOCK);
    const FileDescriptor contender = open_file(second / name, O_RDONLY | O_NONBLOCK);
    ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
    const int error = get_errno(flock(contender.get(), LOCK_EX | LOCK_NB));
    ASSERT_THAT(error, testing::AnyOf(0, EAGAIN));
    EXPECT_KNOWN_BUG(EXPECT_EQ(error, EAGAIN));
  }
}

TEST_F(MountLockScopeTest, DirectoryLockExcludesLocalProcessAfterRemoteMove) {
  run_script(first, "mkdir -p queued/job done");
  const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  ASSERT_FALSE(is_flock_granted(first / "queued/job"));
  fs::rename(second / "queued/job", second / "done/job");
  EXPECT_FALSE(is_flock_granted(first / "done/job"));
  EXPECT_FALSE(is_flock_granted(first / "done/job"));
}

// The kernel does not repeat a mkdir whose lookup fails to move the dentry.
TEST_F(MountLockScopeTest, DirectoryLockSurvivesMkdirOfItsNewPath) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  run_script(first, "mkdir -p queued/job done");
  const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  fs::rename(second / "queued/job", second / "done/job");
  ASSERT_EQ(get_errno(mkdir((first / "done/job").c_str(), 0777)), EEXIST);
  EXPECT_FALSE(is_flock_granted(first / "done/job"));
}

TEST_F(MountLockScopeTest, MkdirBelowMovedDirectorySucceeds) {
  run_script(first, "mkdir done queued; ln -s done/job link");
  for (const char* path : {"done/job/job", "link/job", "done/job/../job/job", "done/job/./job/"}) {
    fs::create_directory(first / "queued/job");
    const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
    fs::rename(second / "queued/job", second / "done/job");
    EXPECT_EQ(get_errno(mkdir((first / path).c_str(), 0777)), 0) << path;
    EXPECT_EQ(fs::remove_all(second / "done/job"), 2) << path;
  }
}

TEST_F(MountLockScopeTest, DirectoryLockSurvivesEachCallThatIsRetried) {
  run_script(first, "mkdir queued done; touch file");
  const fs::path job = first / "done/job";
  const std::vector<std::function<int()>> calls{
      [&] { return chmod(job.c_str(), 0700); },
      [&] { return link((first / "file").c_str(), (job / "link").c_str()); },
      [&] { return rename((first / "file").c_str(), (job / "file").c_str()); }};
  for (const auto& call : calls) {
    run_script(first, "rm -rf done/job; mkdir queued/job");
    const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
    ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
    fs::rename(second / "queued/job", second / "done/job");
    ASSERT_EQ(get_errno(call()), 0);
    EXPECT_FALSE(is_flock_granted(job));
  }
}

// The set-up is repeated, because an eviction of the rmdir's dentry hides the bug.
TEST_F(MountLockScopeTest, DirectoryLockSurvivesRmdirOfItsNewPath) {
  const auto is_lock_lost = [&] {
    run_script(first, "rm -rf done; mkdir -p queued/job/output done");
    const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
    EXPECT_EQ(flock(holder.get(), LOCK_EX), 0);
    fs::rename(second / "queued/job", second / "done/job");
    EXPECT_EQ(get_errno(rmdir((first / "done/job").c_str())), ENOTEMPTY);
    return is_flock_granted(first / "done/job");
  };
  const bool is_granted = wait_until(is_lock_lost);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_granted));
}

TEST_F(MountLockScopeTest, DirectoryLockSurvivesMkdirInItsNewPath) {
  run_script(first, "mkdir -p queued/job done");
  const FileDescriptor holder = open_file(first / "queued/job", O_RDONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  fs::rename(second / "queued/job", second / "done/job");
  ASSERT_EQ(get_errno(mkdir((first / "done/job/output").c_str(), 0777)), 0);
  EXPECT_FALSE(is_flock_granted(first / "done/job"));
}

TEST_F(MountLockScopeTest, MappingKeepsFlockAfterClose) {
  write_text(first / "file", "aaaa");
  SharedMapping mapping(first / "file");
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_EX), 0);
  const auto is_released = [&] { return is_flock_granted(second / "file"); };
  ASSERT_FALSE(is_released());
  mapping.close_file();
  for (int attempt = 0; attempt < 10; ++attempt) ASSERT_FALSE(is_released());
}

TEST_F(MountLockScopeTest, NonBlockingLockFollowsTheLastClose) {
  constexpr std::chrono::seconds kReleaseTimeout{2};  // Of the mount.
  write_text(first / "file", "a");
  const auto lock_file = [](const FileDescriptor& file, int16_t type) {
    const struct flock lock { .l_type = type };
    return get_errno(fcntl(file.get(), F_OFD_SETLK, &lock));
  };
  for (const fs::path& mount : {first, second}) {
    const FileDescriptor contender = open_file(mount / "file", O_RDWR);
    for (int round = 0; round < 30; ++round) {
      FileDescriptor holder = open_file(first / "file", O_RDWR);
      const struct flock lock { .l_type = F_WRLCK };
      ASSERT_EQ(fcntl(holder.get(), F_OFD_SETLKW, &lock), 0);
      ASSERT_EQ(lock_file(contender, F_WRLCK), EAGAIN);
      const auto start_time = std::chrono::steady_clock::now();
      holder = {};
      const int error = lock_file(contender, F_WRLCK);
      if (std::chrono::steady_clock::now() - start_time >= kReleaseTimeout) break;
      ASSERT_EQ(error, 0) << mount;
      ASSERT_EQ(lock_file(contender, F_UNLCK), 0);
    }
  }
}

// munmap sends the same asynchronous RELEASE as a last close, but no FLUSH before it. So stopping
// the mount delays only the RELEASE.
TEST_F(MountLockScopeTest, FlockEndsWithTheLastReferenceToItsFile) {
  const fs::path proxied = add_mount("proxied", {});
  const FileDescriptor contender = open_file(first / "file", O_RDWR | O_CREAT);
  std::optional<SharedMapping> mapping(proxied / "file");
  ASSERT_EQ(flock(mapping->get_descriptor(), LOCK_EX), 0);
  mapping->close_file();
  signal_mount(proxied, SIGSTOP);
  const auto unmapping = std::async(std::launch::async, [&] { mapping.reset(); });
  unmapping.wait_for(std::chrono::minutes(1));  // Longer than the session timeout.
  const int error = get_errno(flock(contender.get(), LOCK_EX | LOCK_NB));
  signal_mount(proxied, SIGCONT);
  EXPECT_KNOWN_BUG(EXPECT_NE(error, EAGAIN));
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
}

TEST_F(MountLockScopeTest, PausedWriteDoesNotOverwriteTheNextHolder) {
  const fs::path pause_path = get_scratch().get_path() / "pause";
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"},
                                    {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                                     "CANOPY_PAUSE_BEFORE_WRITE_FILE=" + pause_path.native()});
  const FileDescriptor contender = open_file(first / "file", O_RDWR | O_CREAT);
  const FileDescriptor holder = open_file(paused / "file", O_WRONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  {
    std::jthread writer;
    const FileDescriptor pause_file = open_file(pause_path, O_CREAT | O_WRONLY);
    ASSERT_EQ(flock(pause_file.get(), LOCK_EX), 0);
    writer = std::jthread([&] { std::ignore = write(holder.get(), "old", 3); });
    ASSERT_TRUE(wait_until([&] { return fs::file_size(pause_path) > 0; }));
    signal_mount(paused, SIGSTOP);
    EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
    EXPECT_EQ(write(contender.get(), "new", 3), 3);
    EXPECT_EQ(fsync(contender.get()), 0);
    signal_mount(paused, SIGCONT);
  }
  EXPECT_EQ(read_small_file(first / "file"), "new");
}

// Each timer counts against RLIMIT_SIGPENDING.
TEST_F(MountLockScopeTest, LockedFileIsWritableWithoutATimer) {
  const fs::path limited = add_mount("limited", {}, {"prlimit", "--sigpending=0"});
  const FileDescriptor file = open_file(limited / "file", O_RDWR | O_CREAT);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  EXPECT_EQ(get_errno(write(file.get(), "x", 1)), 0);
  EXPECT_EQ(read_small_file(first / "file"), "x");
}

// Before Linux 6.16, an invalidation does not wait for a write-back that has already begun.
TEST_F(MountLockScopeTest, UnlockWaitsForRunningWriteback) {
  const fs::path pause_path = get_scratch().get_path() / "pause";
  const fs::path paused = add_mount("paused", {},
                                    {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                                     "CANOPY_PAUSE_FILE=" + pause_path.native()});
  write_text(first / "file", "aaaa");
  const SharedMapping mapping(paused / "file");
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_EX), 0);
  std::future<std::string> contents;
  {
    const FileDescriptor pause_file = open_file(pause_path, O_CREAT | O_WRONLY);
    ASSERT_EQ(flock(pause_file.get(), LOCK_EX), 0);
    mapping.store_byte('X');
    ASSERT_EQ(sync_file_range(mapping.get_descriptor(), 0, 0, SYNC_FILE_RANGE_WRITE), 0);
    ASSERT_TRUE(wait_until([&] { return fs::file_size(pause_path) > 0; }));
    contents = std::async(std::launch::async, [&] {
      check_system_call(flock(mapping.get_descriptor(), LOCK_UN), "flock");
      return read_small_file(first / "file");
    });
    contents.wait_for(std::chrono::seconds(1));
  }
  EXPECT_EQ(contents.get(), "Xaaa");
}

// Each write waits for earlier write-backs, and the request queue of a busy mount is never empty.
TEST_F(MountLockScopeTest, WritesDoNotWaitForAnEmptyRequestQueue) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "a cached write needs no invalidation";
  constexpr size_t kMaxPollCount = 2000;  // Less than one wait in RequestReceiver can make.
  constexpr size_t kWriteCount = 20;
  const fs::path poll_log = get_scratch().get_path() / "polls";
  // The mount waits for write-backs only if uname(2) reports a release before 6.16.
  const fs::path busy =
      add_mount("busy", {},
                {"setarch", "--uname-2.6", "env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                 "CANOPY_POLL_LOG_FILE=" + poll_log.native()});
  const FileDescriptor file = open_file(busy / "file", O_RDWR | O_CREAT);
  write_text(file, "a");
  const SharedMapping mapping(busy / "file");
  write_text(poll_log, "");
  for (size_t index = 0; index < kWriteCount; ++index) {
    mapping.store_byte('y');
    const size_t initial_poll_count = fs::file_size(poll_log);
    ASSERT_EQ(pwrite(file.get(), "x", 1, 0), 1);
    ASSERT_LT(fs::file_size(poll_log) - initial_poll_count, kMaxPollCount) << index;
  }
  EXPECT_GE(fs::file_size(poll_log), kWriteCount);
}

TEST_F(MountLockScopeTest, ExpiredHolderCannotStoreToItsMapping) {
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"});
  write_text(first / "file", "aaaa");
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const SharedMapping mapping(paused / "file");
  ASSERT_EQ(flock(mapping.get_descriptor(), LOCK_EX), 0);
  signal_mount(paused, SIGSTOP);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
  signal_mount(paused, SIGCONT);
  write_text(contender, "bbbb");
  ASSERT_EQ(get_errno(write(mapping.get_descriptor(), "X", 1)), EIO);
  // A store that fails with EFAULT instead of SIGBUS.
  EXPECT_EQ(get_errno(read(open_file("/dev/zero", O_RDONLY).get(), mapping.get_address(), 1)),
            EFAULT);
  EXPECT_EQ(get_errno(msync(mapping.get_address(), 1, MS_SYNC)), EIO);
  EXPECT_EQ(read_text(contender), "bbbb");
}

}  // namespace
}  // namespace canopy
