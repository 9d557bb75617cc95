// Writes that stall between the mount's checks and the data directory.
#include <sys/file.h>

#include <future>
#include <thread>

#include "cluster/mount_object_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountStalledWriteTest : public MountObjectTest {
 protected:
  void signal_servers(int signal) const {
    for (uint32_t server = 0; server < server_count; ++server)
      send_signal(fmt::format("server-{}", server), signal);
  }

  // Adds a mount whose writes to objects stall while the result of begin_stall is open.
  fs::path add_stalling_mount(Arguments command_prefix) {
    command_prefix.insert(command_prefix.end(),
                          {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                           "CANOPY_PAUSE_BEFORE_WRITE_FILE=" + pause_path_.native()});
    return add_mount("stalling", {"--session-timeout", "4"}, command_prefix);
  }

  FileDescriptor begin_stall() const {
    FileDescriptor pause_file = open_file(pause_path_, O_CREAT | O_WRONLY);
    check_system_call(flock(pause_file.get(), LOCK_EX), "flock");
    return pause_file;
  }

  bool wait_for_stalled_write() const {
    return wait_until([&] { return fs::file_size(pause_path_) > 0; });
  }

  // Appends "new" to "old" through a mount that stalls before the write until the file is sealed.
  // Stores the append's errno in `error`, and the bytes of the object in `contents`.
  void append_during_seal(int& error, std::string& contents);

 private:
  fs::path pause_path_ = get_scratch().get_path() / "pause";
};

// A stall in the shim has the effect of one inside the system call.
TEST_F(MountStalledWriteTest, StalledWriteDoesNotOverwriteTheNextHolder) {
  const fs::path stalling = add_stalling_mount({});
  const FileDescriptor contender = open_file(first / "file", O_RDWR | O_CREAT);
  const FileDescriptor holder = open_file(stalling / "file", O_WRONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  {
    std::jthread writer;
    const FileDescriptor stall = begin_stall();
    writer = std::jthread([&] { std::ignore = write(holder.get(), "old", 3); });
    ASSERT_TRUE(wait_for_stalled_write());
    signal_mount(stalling, SIGSTOP);
    EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
    EXPECT_EQ(write(contender.get(), "new", 3), 3);
    signal_mount(stalling, SIGCONT);
  }
  const std::string contents = read_small_file(first / "file");
  EXPECT_EQ(contents, "new");
}

TEST_F(MountStalledWriteTest, StalledWriteDoesNotChangeASnapshot) {
  const fs::path stalling = add_stalling_mount({});
  write_text(first / "file", "old");
  FileDescriptor stall = begin_stall();
  Subprocess writer({"bash", "-c", "printf new 1<>\"$0\"", stalling / "file"});
  ASSERT_TRUE(wait_for_stalled_write());
  signal_mount(stalling, SIGSTOP);
  const bool is_created = wait_until([&] {
    return run_canopy({"snapshot", "create", "daily"}).exit_code == 0;
  });
  signal_mount(stalling, SIGCONT);
  ASSERT_TRUE(is_created);
  EXPECT_EQ(read_small_file(first / ".snapshots/daily/file"), "old");
  stall = {};
  writer.wait_for_exit();
  EXPECT_EQ(read_small_file(second / ".snapshots/daily/file"), "old");
  EXPECT_EQ(read_small_file(first / ".snapshots/daily/file"), "old");
}

// The shim pauses the mount between its change of the object and its reply.
TEST_F(MountStalledWriteTest, HolePunchKeepsLaterRemoteWriteInMapping) {
  constexpr size_t kFileSize = 12'000;
  constexpr size_t kFirstOffset = 10;
  constexpr size_t kLastOffset = kFileSize - 10;
  const fs::path stalling =
      add_mount("stalling", {},
                {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                 "CANOPY_PAUSE_FILE=" + (get_scratch().get_path() / "pause").native()});
  write_text(second / "file", std::string(kFileSize, 'a'));
  const SharedMapping mapping(stalling / "file", kFileSize);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  std::future<void> writes;
  {
    std::jthread puncher;
    const FileDescriptor stall = begin_stall();
    puncher = std::jthread([&] {
      EXPECT_EQ(fallocate(mapping.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          kFirstOffset, kLastOffset + 1 - kFirstOffset),
                0);
    });
    ASSERT_TRUE(wait_for_stalled_write());
    writes = std::async(std::launch::async, [&] {
      for (const size_t offset : {kFirstOffset, kLastOffset})
        ASSERT_EQ(pwrite(remote.get(), "B", 1, offset), 1);
    });
    writes.wait_for(std::chrono::milliseconds(500));  // They wait for the hole punch.
  }
  writes.get();
  for (const size_t offset : {kFirstOffset, kLastOffset}) ASSERT_EQ(mapping.load_byte(offset), 'B');
  mapping.store_byte('X', 0);
  mapping.store_byte('X', kFileSize - 1);
  ASSERT_EQ(msync(mapping.get_address(), kFileSize, MS_SYNC), 0);
  const std::string contents = read_small_file(second / "file", SIZE_MAX);
  ASSERT_EQ(contents.substr(0, kFirstOffset + 1), "XaaaaaaaaaB");
  ASSERT_EQ(contents.substr(kLastOffset), "BaaaaaaaaX");
  EXPECT_TRUE(wait_until([&] {
    return mapping.load_byte(kFirstOffset) == 'B' && mapping.load_byte(kLastOffset) == 'B';
  }));
}

void MountStalledWriteTest::append_during_seal(int& error, std::string& contents) {
  remove_mount(first);  // The oldest mount removes expired writers, at the pace of its renewals.
  remove_mount(second);
  const fs::path other = add_mount("other", {"--session-timeout", "2"});
  const fs::path stalling = add_stalling_mount({});
  run_script(other, "mkdir tree; printf old > tree/file");
  // Starts first, because the exec of a child would wait for the flush of `file`.
  Subprocess sealer({"bash", "-c",
                     R"(until [ -s "$1" ]; do sleep 0.01; done; shift; kill -STOP $0
                        timeout 100 bash -c 'until "$@"; do sleep 0.1; done' - "$@"
                        status=$?; kill -CONT $0; exit $status)",
                     std::to_string(get_mount_pid(stalling)), get_scratch().get_path() / "pause",
                     CANOPY_PROGRAM, "--config", get_client_configuration(), "subtree", "seal",
                     "/tree"});
  const FileDescriptor file = open_file(stalling / "tree/file", O_WRONLY | O_APPEND);
  {
    std::jthread writer;
    const FileDescriptor stall = begin_stall();
    writer = std::jthread([&] { error = get_errno(write(file.get(), "new", 3)); });
    ASSERT_TRUE(wait_for_stalled_write());
    EXPECT_EQ(sealer.wait_for_exit().exit_code, 0);
  }
  contents = read_small_file(find_object(other / "tree/file"));
}

TEST_F(MountStalledWriteTest, StalledWriteDoesNotChangeSealedFile) {
  int error = 0;
  std::string contents;
  ASSERT_NO_FATAL_FAILURE(append_during_seal(error, contents));
  EXPECT_EQ(error, EIO);
  EXPECT_EQ(contents, "old");
}

TEST_F(MountStalledWriteTest, SignalDoesNotFailCompletedSynchronousAppend) {
  const fs::path stalling = add_stalling_mount({});
  write_text(first / "log", "a");
  const fs::path object = find_object(first / "log");
  const FileDescriptor file = open_file(stalling / "log", O_WRONLY | O_APPEND | O_SYNC);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  struct sigaction previous_action {};
  ASSERT_EQ(sigaction(SIGHUP, &action, &previous_action), 0);
  FileDescriptor stall = begin_stall();
  int error = 0;
  std::thread writer([&] { error = get_errno(write(file.get(), "b", 1)); });
  EXPECT_TRUE(wait_for_stalled_write());
  signal_servers(SIGSTOP);
  std::this_thread::sleep_for(std::chrono::milliseconds(2500));  // The lease lasts 2 s.
  stall = {};
  EXPECT_TRUE(wait_until([&] { return fs::file_size(object) == 2; }));
  pthread_kill(writer.native_handle(), SIGHUP);
  std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Several kInterruptPollInterval.
  signal_servers(SIGCONT);
  writer.join();
  sigaction(SIGHUP, &previous_action, nullptr);
  EXPECT_EQ(error, 0);
  EXPECT_EQ(read_small_file(first / "log"), "ab");
}

// The storage stalls a later part beyond the timeout for a deadlock, which applies because the
// mount waits for the capability of another file.
TEST_F(MountStalledWriteTest, SlowAppendIsAtomicWhileItsMountWaitsForAnotherFile) {
  const fs::path slow = add_stalling_mount({});
  const FileDescriptor held = open_file(first / "other", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor waiting = open_file(slow / "other", O_WRONLY | O_APPEND);
  const FileDescriptor file = open_file(slow / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor remote = open_file(second / "log", O_WRONLY | O_APPEND);
  const std::string text(64 << 20, 'a');
  write_text(held, "x");
  signal_mount(first, SIGSTOP);
  auto waiter = std::async(std::launch::async, [&] { write_text(waiting, "y"); });
  FileDescriptor stall = begin_stall();
  auto size =
      std::async(std::launch::async, [&] { return write(file.get(), text.data(), text.size()); });
  EXPECT_TRUE(wait_for_stalled_write());
  const fs::path object = find_object(second / "log");
  auto other = std::async(std::launch::async, [&] { write_text(remote, "b"); });
  other.wait_for(std::chrono::milliseconds(200));
  stall = {};
  while (fs::file_size(object) == 0) std::this_thread::yield();
  stall = begin_stall();
  other.wait_for(std::chrono::seconds(2));
  stall = {};
  EXPECT_EQ(size.get(), text.size());
  other.get();
  signal_mount(first, SIGCONT);
  waiter.get();
  EXPECT_EQ(read_small_file(second / "log", SIZE_MAX).find('b'), text.size());
}

// The copy fails as that of a killed caller does. A snapshot or an expired holder requires it.
TEST_F(MountStalledWriteTest, FailedCopyKeepsTheStoresOfAMapping) {
  constexpr size_t kSize = 4 << 20;
  const fs::path log = get_scratch().get_path() / "copies";
  const fs::path mount = add_mount("shim", {},
                                   {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
                                    "CANOPY_EXCEEDS_QUOTA_FILE=" + log.native()});
  const fs::path crashed = add_mount("crashed", {"--session-timeout", "2"});
  for (const bool uses_snapshot : {true, false}) {
    const std::string name = uses_snapshot ? "frozen" : "shared";
    write_text(mount / name, std::string(kSize, 'a'));
    if (uses_snapshot) {
      ASSERT_TRUE(wait_until([&] {
        return run_canopy({"snapshot", "create", "hourly"}).exit_code == 0;
      }));
    }
    write_text(log, "");
    const SharedMapping mapping(mount / name, kSize);
    mapping.store_byte('s');
    FileDescriptor remote;
    if (!uses_snapshot) {
      remote = open_file(crashed / name, O_WRONLY);
      ASSERT_EQ(pwrite(remote.get(), "r", 1, kSize - 1), 1);
      signal_mount(crashed, SIGKILL);
    }
    EXPECT_TRUE(wait_until(
        [&] { return get_errno(pwrite(mapping.get_descriptor(), "w", 1, kSize - 1)) == EDQUOT; }));
    fs::remove(log);
    EXPECT_EQ(get_errno(msync(mapping.get_address(), kSize, MS_SYNC)), 0) << name;
    EXPECT_EQ(read_text(open_file(first / name, O_RDONLY)).substr(0, 2), "sa") << name;
  }
}

TEST_F(MountStalledWriteTest, ExpiredMountDoesNotDelaySmallAppend) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const fs::path stalling = add_stalling_mount({"setpriv", "--bounding-set", "-sys_ptrace"});
  const FileDescriptor remote = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor file = open_file(stalling / "log", O_WRONLY | O_APPEND);
  const FileDescriptor contender = open_file(first / "lock", O_WRONLY | O_CREAT);
  const FileDescriptor holder = open_file(stalling / "lock", O_WRONLY);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  std::future<void> append;
  std::future<void> remote_append;
  const FileDescriptor stall = begin_stall();
  append = std::async(std::launch::async, [&] {
    EXPECT_EQ(get_errno(write(file.get(), std::string(300, 'a').data(), 300)), EIO);
  });
  ASSERT_TRUE(wait_for_stalled_write());
  signal_mount(stalling, SIGSTOP);
  remote_append = std::async(std::launch::async, [&] { write_text(remote, "b"); });
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);  // Waits for the end of the session.
  const std::future_status status = remote_append.wait_for(std::chrono::seconds(30));
  signal_mount(stalling, SIGCONT);
  EXPECT_EQ(status, std::future_status::ready);
}

}  // namespace
}  // namespace canopy
