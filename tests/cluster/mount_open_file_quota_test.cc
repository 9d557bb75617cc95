// The byte limit of a quota applies to files that are already open.
#include <future>
#include <thread>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// The manual's second, and one tick of the mount's coarse clock.
constexpr std::chrono::milliseconds kCheckInterval{1010};

// `second` creates the files, because a mount does not check its first write to a new file.
class MountOpenFileQuotaTest : public MountTest {
 protected:
  void SetUp() override {
    MountTest::SetUp();
    if (!IsSkipped()) fs::create_directories(first / "project/staging");
  }

  void set_byte_limit() const { check_canopy({"quota", "set", "/project", "--bytes", "1K"}); }
  uint64_t read_used_bytes() const {
    const fs::space_info space = fs::space(second / "project");
    return space.capacity - space.free;
  }
  static bool is_write_refused(const FileDescriptor& file) {
    const ssize_t result = pwrite(file.get(), "x", 1, lseek(file.get(), 0, SEEK_END));
    if (get_errno(result) != EDQUOT) check_system_call(result, "pwrite");
    return result < 0;
  }
  void exceed_byte_limit() const {
    const FileDescriptor file = open_file(second / "project/large", O_WRONLY | O_CREAT);
    check_system_call(ftruncate(file.get(), 2048), "ftruncate");
    ASSERT_TRUE(wait_until([&] { return is_write_refused(file); }));
  }
};

// The growth of 16 MiB makes a mount report the sizes of its other files.
TEST_F(MountOpenFileQuotaTest, SizeBeforeARemoteTruncationIsNotChargedAgain) {
  constexpr off_t kMebibyte = 1 << 20;
  check_canopy({"quota", "set", "/project", "--bytes", "1G"});
  const FileDescriptor log = open_file(first / "project/log", O_WRONLY | O_CREAT);
  ASSERT_EQ(pwrite(log.get(), "x", 1, 12 * kMebibyte), 1);
  fs::resize_file(second / "project/log", 0);
  ASSERT_EQ(pwrite(open_file(first / "project/output", O_WRONLY | O_CREAT).get(), "x", 1,
                   8 * kMebibyte - 1),
            1);
  EXPECT_TRUE(wait_until([&] { return read_used_bytes() == 8 * kMebibyte; }));
}

TEST_F(MountOpenFileQuotaTest, FailedCallIsNotCharged) {
  check_canopy({"quota", "set", "/project", "--bytes", "1G"});
  write_text(first / "project/file", std::string(1 << 20, 'a'));
  const fs::path limited =
      add_mount("limited", {}, {"bash", "-c", R"(trap '' XFSZ; ulimit -f 65536; exec "$@")", "-"});
  const FileDescriptor file = open_file(limited / "project/file", O_WRONLY);
  ASSERT_EQ(fsync(file.get()), 0);
  ASSERT_EQ(get_errno(ftruncate(file.get(), 512 << 20)), EFBIG);
  write_text(first / "project/other", std::string(1 << 20, 'a'));
  EXPECT_TRUE(wait_until([&] { return read_used_bytes() == 2 << 20; }));
}

TEST_F(MountOpenFileQuotaTest, AppliesToDescriptorThatIsOlderThanTheQuota) {
  write_text(second / "project/log", "");
  const FileDescriptor file = open_file(first / "project/log", O_WRONLY);
  set_byte_limit();
  exceed_byte_limit();
  std::this_thread::sleep_for(kCheckInterval);
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterRemovalOfTheFormerDirectory) {
  set_byte_limit();
  write_text(second / "project/staging/log", "");
  const FileDescriptor file = open_file(first / "project/staging/log", O_WRONLY);
  fs::rename(first / "project/staging/log", first / "project/log");
  ASSERT_TRUE(fs::remove(first / "project/staging"));
  exceed_byte_limit();
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterAnotherMountRemovesTheFormerDirectory) {
  set_byte_limit();
  write_text(second / "project/staging/log", "");
  const FileDescriptor file = open_file(first / "project/staging/log", O_WRONLY);
  fs::rename(second / "project/staging/log", second / "project/log");
  ASSERT_TRUE(fs::remove(second / "project/staging"));
  exceed_byte_limit();
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterAnotherLinkLeavesTheQuota) {
  set_byte_limit();
  write_text(second / "project/log", "");
  const FileDescriptor file = open_file(first / "project/log", O_WRONLY);
  fs::create_hard_link(second / "project/log", second / "project/link");
  fs::rename(second / "project/link", second / "link");
  exceed_byte_limit();
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterAnotherMountRelinksTheFile) {
  set_byte_limit();
  write_text(second / "project/staging/log", "");
  const FileDescriptor file = open_file(first / "project/staging/log", O_WRONLY);
  fs::create_hard_link(second / "project/staging/log", second / "project/log");
  ASSERT_EQ(fs::remove_all(second / "project/staging"), 2);
  exceed_byte_limit();
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterAnotherMountRenamesTheFileBeforeTheQuota) {
  write_text(second / "log", "");
  const FileDescriptor file = open_file(first / "log", O_WRONLY);
  fs::rename(second / "log", second / "project/log");
  set_byte_limit();
  exceed_byte_limit();
  std::this_thread::sleep_for(kCheckInterval);
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterAnotherMountRemovesTheOpenedLink) {
  set_byte_limit();
  write_text(second / "project/log", "");
  fs::create_hard_link(second / "project/log", second / "project/staging/log");
  const FileDescriptor file = open_file(first / "project/staging/log", O_WRONLY);
  ASSERT_EQ(fs::remove_all(second / "project/staging"), 2);
  exceed_byte_limit();
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, AppliesAfterLookupOfLinkOutsideTheQuota) {
  set_byte_limit();
  write_text(second / "project/log", "");
  fs::create_hard_link(second / "project/log", second / "link");
  exceed_byte_limit();
  const FileDescriptor file = open_file(first / "project/log", O_WRONLY);
  ASSERT_TRUE(wait_until([&] { return is_write_refused(file); }));
  read_attributes(first / "link");
  EXPECT_TRUE(is_write_refused(file));
}

TEST_F(MountOpenFileQuotaTest, FollowsAnotherMountsRenameIntoAndOutOfTheQuota) {
  write_text(second / "log", "");
  const FileDescriptor file = open_file(first / "log", O_WRONLY);
  set_byte_limit();
  fs::rename(second / "log", second / "project/log");
  exceed_byte_limit();
  std::this_thread::sleep_for(kCheckInterval);
  EXPECT_TRUE(is_write_refused(file));
  read_attributes(first / "project/log");
  fs::rename(second / "project/log", second / "log");
  EXPECT_FALSE(is_write_refused(file));
}

// With one query timeout per file, the lease would end first, and the writes would block.
TEST_F(MountOpenFileQuotaTest, WritesToManyFilesWithoutQuotaFinishDuringOutage) {
  const fs::path mount_point = add_mount("long_lease", {"--session-timeout", "60"});
  std::vector<FileDescriptor> files;
  for (int index = 0; index < 12; ++index) {
    files.push_back(open_file(mount_point / std::to_string(index), O_WRONLY | O_CREAT));
    write_text(files.back(), "a");
  }
  std::this_thread::sleep_for(kCheckInterval);
  const auto signal_servers = [&](int signal) {
    for (uint32_t server = 0; server < server_count; ++server)
      send_signal(fmt::format("server-{}", server), signal);
  };
  signal_servers(SIGSTOP);
  std::future<void> writes = std::async(std::launch::async, [&] {
    for (const FileDescriptor& file : files) write_text(file, "b");
  });
  EXPECT_EQ(writes.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  signal_servers(SIGCONT);
  writes.get();
}

}  // namespace
}  // namespace canopy
