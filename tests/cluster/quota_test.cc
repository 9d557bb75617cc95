// `canopy quota` against real servers and mounts.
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

}  // namespace
}  // namespace canopy
