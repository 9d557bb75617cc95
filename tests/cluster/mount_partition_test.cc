// A network partition of one mount. The test has its own network namespace, whose packet filter
// selects that mount's sockets by their group id.
#include <sched.h>
#include <sys/file.h>

#include <thread>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

constexpr const char* kIsolatedGroupId = "4242";

class MountPartitionTest : public MountTest {
 protected:
  void SetUp() override {
    if (unshare(CLONE_NEWNET) != 0)
      GTEST_SKIP() << "creating a network namespace needs CAP_SYS_ADMIN: errno=" << errno;
    has_own_namespace_ = true;
    run_script("/", "ip link set lo up");
    MountTest::SetUp();
    if (IsSkipped()) return;
    isolated = add_mount("isolated", {"--session-timeout", "2"},
                         {"setpriv", "--regid", kIsolatedGroupId, "--clear-groups"});
  }

  void TearDown() override {
    if (!has_own_namespace_) return;
    MountTest::TearDown();
    check_system_call(setns(original_namespace_.get(), CLONE_NEWNET), "setns");
  }

  // Discards the packets on input, so that their sender gets no error.
  static void start_partition() {
    run_script("/", fmt::format(R"(nft '
        add table ip partition
        add chain ip partition sent {{ type filter hook output priority 0; }}
        add chain ip partition received {{ type filter hook input priority 0; }}
        add rule ip partition sent meta skgid {} meta mark set 1
        add rule ip partition received meta mark 1 drop')",
                                kIsolatedGroupId));
  }
  // The partition still delivers recalls, and a write-back needs no reply while the mount has its
  // lease. That ends at most half a session timeout after the last renewal that was answered.
  static void wait_for_lease_end() { std::this_thread::sleep_for(std::chrono::seconds(1)); }
  static void end_partition() { run_script("/", "nft delete table ip partition"); }

  std::filesystem::path isolated;

 private:
  const FileDescriptor original_namespace_ = open_file("/proc/thread-self/ns/net", O_RDONLY);
  bool has_own_namespace_ = false;
};

TEST_F(MountPartitionTest, OthersProceedAndMountRecoversAfterItsSessionHasExpired) {
  const FileDescriptor holder = open_file(isolated / "lock", O_RDWR | O_CREAT);
  const FileDescriptor unlocked = open_file(isolated / "log", O_RDWR | O_CREAT);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  start_partition();
  Subprocess waiting({"mkdir", isolated / "made"});
  const FileDescriptor contender = open_file(first / "lock", O_RDWR);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
  write_text(first / "output", "written during the partition");
  EXPECT_EQ(Subprocess({"timeout", "0.5", "stat", isolated / "log"}).wait_for_exit().exit_code,
            124);
  EXPECT_FALSE(std::filesystem::exists(first / "made"));
  end_partition();

  EXPECT_EQ(waiting.wait_for_exit().exit_code, 0);
  EXPECT_TRUE(std::filesystem::is_directory(first / "made"));
  EXPECT_EQ(read_small_file(isolated / "output"), "written during the partition");
  EXPECT_EQ(get_errno(write(holder.get(), "x", 1)), EIO);
  write_text(unlocked, "continued");
  EXPECT_EQ(fsync(unlocked.get()), 0);
  EXPECT_EQ(read_small_file(first / "log"), "continued");
}

// The remote stores wait for the isolated mount's session to end, and its own store then fails.
TEST_F(MountPartitionTest, MappingShowsRemoteStoreAfterItsDirtyPage) {
  const size_t page_size = getpagesize();
  write_text(first / "file", std::string(2 * page_size, 'a'));
  SharedMapping local(isolated / "file", 2 * page_size);
  local.close_file();  // Otherwise the exec in end_partition would wait for the write-back.
  EXPECT_EQ(local.load_byte(page_size), 'a');
  start_partition();
  wait_for_lease_end();
  local.store_byte('c');
  const SharedMapping remote(first / "file", 2 * page_size);
  remote.store_byte('b', page_size - 1);
  remote.store_byte('b', page_size);
  EXPECT_EQ(msync(remote.get_address(), 2 * page_size, MS_SYNC), 0);
  end_partition();

  EXPECT_EQ(get_errno(msync(local.get_address(), 2 * page_size, MS_SYNC)), EIO);
  EXPECT_EQ(read_small_file(second / "file", SIZE_MAX).substr(0, page_size + 1),
            std::string(page_size - 1, 'a') + "bb");
  EXPECT_TRUE(wait_until([&] { return local.load_byte(page_size) == 'b'; }));
}

TEST_F(MountPartitionTest, LostStoreFailsOneSyncOfEachOpenDescription) {
  write_text(first / "file", "aaaa");
  SharedMapping local(isolated / "file");
  local.close_file();  // Otherwise the exec in end_partition would wait for the write-back.
  SharedMapping other(isolated / "file");
  other.close_file();
  EXPECT_EQ(local.load_byte(), 'a');
  start_partition();
  wait_for_lease_end();
  local.store_byte('c');
  write_text(open_file(first / "file", O_WRONLY), "b");
  end_partition();
  ASSERT_TRUE(wait_until([&] { return local.load_byte() == 'b'; }));

  EXPECT_EQ(get_errno(msync(local.get_address(), 4, MS_SYNC)), EIO);
  const FileDescriptor later = open_file(isolated / "file", O_WRONLY);
  EXPECT_EQ(get_errno(close(dup(later.get()))), 0);
  EXPECT_EQ(get_errno(fsync(later.get())), 0);
  EXPECT_EQ(get_errno(msync(other.get_address(), 4, MS_SYNC)), EIO);
  local.store_byte('d', 1);
  EXPECT_EQ(get_errno(msync(local.get_address(), 4, MS_SYNC)), 0);
  EXPECT_EQ(read_small_file(first / "file"), "bdaa");
}

}  // namespace
}  // namespace canopy
