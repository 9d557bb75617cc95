// A call that waits for a fault must not block calls that the fault does not concern.
#include <linux/fuse.h>
#include <sys/file.h>
#include <sys/mount.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// Each blocked call waits until the test ends the fault, so a slow host cannot change the result.
template <typename T>
bool is_blocked(const std::future<T>& call) {
  return call.wait_for(std::chrono::seconds(2)) == std::future_status::timeout;
}

class MountBlockedCallTest : public MountTest {
 protected:
  void SetUp() override {
    server_count = 5;
    common_options = {"--session-timeout", "600"};  // No session expires during a test.
    MountTest::SetUp();
  }

  // The mount's reads of the state of its storage hang while the result of begin_hang is open.
  fs::path add_hanging_mount(const std::string& variable, const fs::path& data_directory = {}) {
    return add_mount(
        "hanging", {},
        {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM,
         variable + "=" + pause_path.native(), "CANOPY_HUNG_DIRECTORY=" + data_directory.native()});
  }
  FileDescriptor begin_hang() const {
    FileDescriptor pause_file = open_file(pause_path, O_CREAT | O_WRONLY);
    check_system_call(flock(pause_file.get(), LOCK_EX), "flock");
    return pause_file;
  }
  bool wait_for_hanging_call() const {
    return wait_until([&] { return fs::file_size(pause_path) > 0; });
  }
  static std::future<void> start_append(const fs::path& path) {
    return std::async(std::launch::async,
                      [path] { write_text(open_file(path, O_WRONLY | O_APPEND), "b"); });
  }

  const fs::path pause_path = get_scratch().get_path() / "pause";
};

TEST_F(MountBlockedCallTest, SeekDoesNotWaitForAnAppendThatWaitsForItsCapability) {
  const FileDescriptor held = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(held, "a");
  signal_mount(first, SIGSTOP);
  const FileDescriptor reader = open_file(second / "log", O_RDONLY);
  std::future<void> append = start_append(second / "log");
  std::future<off_t> seek;
  const bool is_seek_blocked = wait_until([&] {
    seek = std::async(std::launch::async, [&] { return lseek(reader.get(), 0, SEEK_END); });
    return is_blocked(seek);
  });
  signal_mount(first, SIGCONT);
  append.get();
  EXPECT_GT(seek.get(), 0);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_seek_blocked));
}

// Servers 3 and 4 are a majority of shard 3, and no members of the root's shard.
TEST_F(MountBlockedCallTest, RenameDoesNotWaitForOneOnAnUnavailableShard) {
  run_script(first, "mkdir -p {down,up}/{a,b}; touch {down,up}/a/file");
  check_canopy({"subtree", "move", "/down", "--to", "3"});
  const std::string script = fmt::format(
      "[ -e {0} ] && exit; kill -STOP {1} {2}; "
      "while grep -qs '^State:.[^T]' /proc/{1}/task/*/status /proc/{2}/task/*/status; "
      "do sleep 0.01; done; touch {0}",
      pause_path.native(), get_pid("server-3"), get_pid("server-4"));
  const fs::path hooked = add_mount(
      "hooked", {},
      {"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
       fmt::format("CANOPY_HOOK_OPCODE={}", int{FUSE_RENAME}), "CANOPY_HOOK_SCRIPT=" + script});
  const auto start_rename = [&](const std::string& tree) {
    return std::async(std::launch::async, [top = hooked / tree] {
      return get_errno(rename((top / "a/file").c_str(), (top / "b/file").c_str()));
    });
  };
  std::future<int> waiting_rename = start_rename("down");
  EXPECT_TRUE(wait_until([&] { return fs::exists(pause_path); }));
  EXPECT_EQ(get_errno(mkdir((hooked / "up/a/new").c_str(), 0755)), 0);
  std::future<int> other_rename = start_rename("up");
  const bool is_rename_blocked = is_blocked(other_rename);
  for (const char* server : {"server-3", "server-4"}) send_signal(server, SIGCONT);
  EXPECT_EQ(waiting_rename.get(), 0);
  EXPECT_EQ(other_rename.get(), 0);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_rename_blocked));
}

TEST_F(MountBlockedCallTest, AppendDoesNotWaitForAnIdleHolderWhoseStorageHangs) {
  const fs::path hanging = add_hanging_mount("CANOPY_PAUSE_BEFORE_STAT_FILE");
  const FileDescriptor held = open_file(hanging / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(held, "a");
  FileDescriptor hang = begin_hang();
  std::future<void> append = start_append(first / "log");
  EXPECT_TRUE(wait_for_hanging_call());
  const bool is_append_blocked = is_blocked(append);
  hang = {};
  append.get();
  EXPECT_EQ(read_small_file(second / "log"), "ab");
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_append_blocked));
}

TEST_F(MountBlockedCallTest, NewMountDoesNotWaitForOneHungDataDirectory) {
  const fs::path added = get_scratch().get_path() / "hung";
  fs::create_directory(added);
  check_canopy({"data-directory", "add", added, "--data-directory", get_data_directory()});
  FileDescriptor hang = begin_hang();
  std::future<fs::path> mount = std::async(std::launch::async, [&] {
    return add_hanging_mount("CANOPY_PAUSE_BEFORE_STATFS_FILE", added);
  });
  EXPECT_TRUE(wait_for_hanging_call());
  const bool is_mount_blocked = is_blocked(mount);
  hang = {};
  write_text(mount.get() / "file", "text");
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_mount_blocked));
}

// A thread that invalidates a page waits for its read, and keeps /dev/fuse open despite SIGKILL.
TEST_F(MountBlockedCallTest, CallFailsWhenAMountIsKilledWithItsWatchdog) {
  const fs::path probe = get_scratch().get_path() / "probe";
  fs::create_directory(probe);
  if (mount("tmpfs", probe.c_str(), "tmpfs", 0, nullptr) != 0 ||
      umount2(probe.c_str(), MNT_FORCE) != 0) {
    GTEST_SKIP() << "only a forced unmount, which needs CAP_SYS_ADMIN, ends the wait";
  }
  write_text(first / "file", "a");
  const std::string script =
      fmt::format("[ $1 = request ] || exit; touch {0}; while [ -e {0} ]; do sleep 0.01; done",
                  pause_path.native());
  const fs::path hooked = add_mount(
      "hooked", {},
      {"env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
       fmt::format("CANOPY_HOOK_OPCODE={}", int{FUSE_READ}), "CANOPY_HOOK_SCRIPT=" + script});
  const fs::path threads = fmt::format("/proc/{}/task", get_mount_pid(hooked));
  const pid_t watchdog = std::stoi(run_script(
      "/proc", fmt::format("grep -hs '^[0-9]* (canopy-watchdog) . {} ' [0-9]*/stat || true",
                           get_mount_pid(hooked))));
  SharedMapping mapping(hooked / "file", 1);
  mapping.close_file();
  // Unlike an access, MADV_POPULATE_READ fails without a SIGBUS once the mount has ended.
  std::future<int> read = std::async(
      std::launch::async, [&] { return madvise(mapping.get_address(), 1, MADV_POPULATE_READ); });
  EXPECT_TRUE(wait_until([&] { return fs::exists(pause_path); }));
  Subprocess writer({"bash", "-c", "printf b >>\"$0\"", first / "file"});
  const bool is_invalidating =
      wait_until([&] { return !run_script(threads, "grep -ls wait_bit */wchan || true").empty(); });
  kill(watchdog, SIGKILL);
  signal_mount(hooked, SIGKILL);
  const bool is_read_blocked = is_blocked(read);
  umount2(hooked.c_str(), MNT_FORCE);  // Aborts the connection, and fails with EBUSY.
  fs::remove(pause_path);
  read.get();
  if (!is_invalidating) GTEST_SKIP() << "the kernel does not show what a thread waits for";
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_read_blocked));
}

}  // namespace
}  // namespace canopy
