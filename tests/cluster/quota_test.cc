// `canopy quota` against real servers and mounts.
#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

using QuotaCommandsTest = ClusterTest;
using MountQuotaTest = MountTest;

TEST_F(QuotaCommandsTest, EnforcesFileLimitAfterFailover) {
  start_cluster(3);
  check_canopy({"fs", "mkdir", "-p", "/a/b"});
  check_canopy({"quota", "set", "/a", "--files", "2", "--bytes", "1K"});
  EXPECT_THAT(check_canopy({"quota", "list"}),
              testing::StartsWith("/a: 1 of 2 files, 0 of 1024 bytes"));
  EXPECT_THAT(check_canopy({"fs", "du", "/a"}), testing::HasSubstr("by the quota's counters"));
  for (const char* limit : {"K", "1x", "99999P"})
    EXPECT_THAT(run_canopy({"quota", "set", "/a", "--bytes", limit}), fails_with(2, "--bytes"));
  const uint64_t epoch = kill_primary(0);
  check_canopy({"fs", "create", "/a/b/file"});
  ASSERT_TRUE(wait_for_later_epoch(0, epoch));
  EXPECT_THAT(check_canopy({"quota", "get", "/a/b"}), testing::HasSubstr("at the limit"));
  EXPECT_THAT(run_canopy({"fs", "create", "/a/b/new"}), fails_with(1, "EDQUOT"));
  check_canopy({"quota", "set", "/a", "--files", "none"});
  check_canopy({"fs", "create", "/a/b/new"});
  check_canopy({"quota", "remove", "/a"});
  EXPECT_THAT(run_canopy({"quota", "get", "/a"}), fails_with(1, "no quota applies"));

  check_canopy({"subtree", "seal", "/a/b"});
  check_canopy({"quota", "set", "/a", "--files", "77"});
  EXPECT_THAT(check_canopy({"quota", "get", "/a/b"}), testing::HasSubstr("of 77 files"));
}

TEST_F(MountQuotaTest, RefusesWritesAndReportsLimits) {
  std::filesystem::create_directories(first / "project/sub");
  check_canopy({"quota", "set", "/project", "--files", "100", "--bytes", "1M"});
  const auto subtree = add_mount("subtree", {"--subtree", "/project"});
  const FileDescriptor file(
      open((first / "project/sub/file").c_str(), O_CREAT | O_WRONLY | O_CLOEXEC, 0644));
  write_text(file, std::string(1 << 20, 'x'));
  ASSERT_EQ(fsync(file.get()), 0);
  ASSERT_TRUE(wait_until([&] { return get_errno(write(file.get(), "x", 1)) == EDQUOT; }));
  struct statvfs usage {};
  ASSERT_EQ(statvfs(subtree.c_str(), &usage), 0);
  EXPECT_EQ(usage.f_blocks * usage.f_frsize, 1 << 20);
  EXPECT_EQ(usage.f_bavail, 0);
  EXPECT_EQ(usage.f_ffree, 98);
  write_text(first / "outside", "x");
  std::filesystem::resize_file(subtree / "sub/file", 0);
  EXPECT_TRUE(wait_until([&] { return pwrite(file.get(), "x", 1, 0) == 1; }));
}

// Returns the bytes that it has appended before EDQUOT, or `max_bytes`.
uint64_t append_until_refused(const std::vector<FileDescriptor>& files, uint64_t max_bytes) {
  const std::string block(256 << 10, 'x');
  uint64_t byte_count = 0;
  for (size_t index = 0; byte_count < max_bytes; ++index) {
    const ssize_t result = write(files[index % files.size()].get(), block.data(), block.size());
    if (get_errno(result) == EDQUOT) break;
    check_system_call(result, "write");
    byte_count += result;
  }
  return byte_count;
}

class MountByteLimitTest : public MountTest {
 protected:
  static constexpr uint64_t kLimit = 10 << 20;
  static constexpr uint64_t kMaxBytes = kLimit + kLimit / 10 + (64 << 20);

  void SetUp() override {
    MountTest::SetUp();
    if (IsSkipped()) return;
    std::filesystem::create_directory(first / "project");
    check_canopy({"quota", "set", "/project", "--bytes", "10M"});
  }
  std::vector<FileDescriptor> create_files(int count, const std::string& prefix = "") {
    std::vector<FileDescriptor> files;
    files.reserve(count);
    for (int index = 0; index < count; ++index)
      files.push_back(
          open_file(first / "project" / (prefix + std::to_string(index)), O_WRONLY | O_CREAT));
    return files;
  }
  int get_create_error() const {
    const FileDescriptor file(
        open((second / "project/new").c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    return get_errno(file.get());
  }
};

TEST_F(MountByteLimitTest, BoundsManyOpenFiles) {
  const uint64_t byte_count = append_until_refused(create_files(100), kMaxBytes);
  EXPECT_GE(byte_count, kLimit);
  EXPECT_LT(byte_count, kMaxBytes);
}

TEST_F(MountByteLimitTest, BoundsUnlinkedFileUntilItsClose) {
  std::vector<FileDescriptor> files = create_files(1);
  std::filesystem::remove(first / "project/0");
  EXPECT_LT(append_until_refused(files, kMaxBytes), kMaxBytes);
  EXPECT_EQ(get_create_error(), EDQUOT);
  files.clear();
  EXPECT_TRUE(wait_until([&] { return get_create_error() == 0; }));
}

TEST_F(MountByteLimitTest, FreedSpaceIsUsableAtOnce) {
  append_until_refused(create_files(1), kMaxBytes);
  ASSERT_EQ(get_create_error(), EDQUOT);
  write_text(first / "project/0", "summary");
  EXPECT_GE(append_until_refused(create_files(1, "large"), kMaxBytes), kLimit - 7);
  ASSERT_EQ(get_create_error(), EDQUOT);
  std::filesystem::remove(first / "project/large0");
  EXPECT_EQ(get_create_error(), 0);
}

TEST_F(MountByteLimitTest, CountsPreallocatedBlocksAndHoles) {
  std::vector<FileDescriptor> files = create_files(1);
  const int file = files.front().get();
  EXPECT_EQ(get_errno(fallocate(file, FALLOC_FL_KEEP_SIZE, 0, kMaxBytes)), EDQUOT);
  EXPECT_EQ(get_errno(ftruncate(file, kMaxBytes)), EDQUOT);
  ASSERT_EQ(get_errno(fallocate(file, FALLOC_FL_KEEP_SIZE, 0, kLimit)), 0);
  files.clear();
  EXPECT_TRUE(wait_until([&] {
    return check_canopy({"quota", "get", "/project"}).find("at the limit") != std::string::npos;
  }));
  EXPECT_EQ(get_create_error(), EDQUOT);
}

}  // namespace
}  // namespace canopy
