// A network partition of one mount. The test has its own network namespace, whose packet filter
// selects that mount's sockets by their group id.
#include <sched.h>
#include <sys/file.h>

#include <deque>
#include <future>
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
  // The same, but the isolated mount receives no recall either.
  void start_bidirectional_partition() {
    start_partition();
    run_script("/", fmt::format(R"(
        for port in $(ss -Htnp | awk '/pid={},/ {{ sub(/.*:/, "", $4); print $4 }}'); do
          nft add rule ip partition received tcp dport $port drop
        done)",
                                get_mount_pid(isolated)));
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
  local.store_byte('c');
  start_partition();
  wait_for_lease_end();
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

TEST_F(MountPartitionTest, CleanPagesEndWithTheLeaseAlsoBehindDirtyPages) {
  constexpr size_t kPageCount = 8;
  const size_t page_size = getpagesize();
  const size_t size = kPageCount * page_size;
  write_text(first / "file", std::string(size, 'a'));
  SharedMapping local(isolated / "file", size);
  local.close_file();  // Otherwise each exec would wait for the write-back.
  for (size_t offset = 0; offset < size; offset += page_size)
    ASSERT_EQ(local.load_byte(offset), 'a');
  for (const size_t index : {0, 1, 4}) local.store_byte('c', index * page_size);
  start_bidirectional_partition();
  write_text(open_file(first / "file", O_WRONLY), std::string(size, 'b'));
  EXPECT_TRUE(wait_until([&] {
    std::array<unsigned char, kPageCount> is_resident{};
    check_system_call(mincore(local.get_address(), size, is_resident.data()), "mincore");
    return (is_resident[2] | is_resident[3] | is_resident[5] | is_resident[7]) == 0;
  }));
  end_partition();
  EXPECT_EQ(local.load_byte(size - 1), 'b');
}

TEST_F(MountPartitionTest, CleanPagesEndWithTheLeaseOfAStoppedMount) {
  write_text(first / "file", "aaaa");
  SharedMapping local(isolated / "file");
  local.close_file();
  const auto is_page_resident = [&] {
    unsigned char is_resident = 0;
    return mincore(local.get_address(), 1, &is_resident) == 0 && is_resident != 0;
  };
  // On a loaded machine, the lease can end before the stop.
  ASSERT_TRUE(wait_until([&] {
    signal_mount(isolated, SIGCONT);
    EXPECT_EQ(local.load_byte(), 'a');
    signal_mount(isolated, SIGSTOP);
    return is_page_resident();
  }));
  write_text(open_file(first / "file", O_WRONLY), "bbbb");
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_page_resident()));
  signal_mount(isolated, SIGCONT);
}

TEST_F(MountPartitionTest, HolderOfAnExpiredLockCannotRemoveTheNextHoldersJournal) {
  run_script(first, "echo rows > database; echo former > journal");
  const FileDescriptor former = open_file(isolated / "database", O_RDONLY);
  ASSERT_EQ(get_errno(flock(former.get(), LOCK_EX)), 0);
  signal_mount(isolated, SIGSTOP);
  const FileDescriptor next = open_file(first / "database", O_RDONLY);
  EXPECT_EQ(get_errno(flock(next.get(), LOCK_EX)), 0);
  write_text(first / "journal", "next");
  signal_mount(isolated, SIGCONT);
  const int error = get_errno(unlink((isolated / "journal").c_str()));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EIO));
}

TEST_F(MountPartitionTest, StoreSurvivesAnExpiryWithoutTakeover) {
  write_text(first / "file", "aaaa");
  SharedMapping local(isolated / "file");
  local.close_file();  // Otherwise each exec would wait for the write-back.
  const FileDescriptor holder = open_file(isolated / "lock", O_RDONLY | O_CREAT);
  ASSERT_EQ(flock(holder.get(), LOCK_EX), 0);
  local.store_byte('c');
  start_bidirectional_partition();
  EXPECT_EQ(flock(open_file(first / "lock", O_RDONLY).get(), LOCK_EX), 0);
  end_partition();
  EXPECT_EQ(get_errno(msync(local.get_address(), 4, MS_SYNC)), 0);
  EXPECT_EQ(read_small_file(first / "file"), "caaa");
}

// A stopped mount cannot remove its pages. The calls then race with its background threads.
TEST_F(MountPartitionTest, LockAndOpenAfterAnExpiryShowRemoteWrites) {
  constexpr size_t kFileCount = 8;
  const auto get_name = [](size_t index) { return fmt::format("file{}", index); };
  for (size_t index = 0; index < kFileCount; ++index) write_text(first / get_name(index), "a");
  std::deque<SharedMapping> mappings;
  for (size_t index = 0; index < kFileCount; ++index)
    ASSERT_EQ(mappings.emplace_back(isolated / get_name(index)).load_byte(), 'a');
  signal_mount(isolated, SIGSTOP);
  std::vector<std::future<char>> loads;
  for (size_t index = 0; index < kFileCount; ++index)
    write_text(open_file(first / get_name(index), O_WRONLY), "b");
  for (size_t index = 0; index < kFileCount; ++index) {
    loads.push_back(std::async(std::launch::async, [&, index] {
      FileDescriptor file;
      if (index % 2 == 0) {
        file = open_file(isolated / get_name(index), O_RDONLY);
      } else {
        check_system_call(flock(mappings[index].get_descriptor(), LOCK_EX), "flock");
      }
      return mappings[index].load_byte();
    }));
  }
  signal_mount(isolated, SIGCONT);
  for (std::future<char>& load : loads) EXPECT_EQ(load.get(), 'b');
}

TEST_F(MountPartitionTest, LostStoreFailsOneSyncOfEachOpenDescription) {
  write_text(first / "file", "aaaa");
  SharedMapping local(isolated / "file");
  local.close_file();  // Otherwise the exec in end_partition would wait for the write-back.
  SharedMapping other(isolated / "file");
  other.close_file();
  EXPECT_EQ(local.load_byte(), 'a');
  local.store_byte('c');
  start_partition();
  wait_for_lease_end();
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
