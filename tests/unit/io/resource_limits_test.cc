#include "io/resource_limits.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace canopy {
namespace {

TEST(ResourceLimitsTest, TakesLeastMemoryLimitOfAllAncestorGroups) {
  const TemporaryDirectory root;
  EXPECT_GT(read_available_memory(root.get_path()), 1 << 20);
  create_directories(root.get_path() / "proc/self");
  create_directories(root.get_path() / "sys/fs/cgroup/slice/service");
  root.write_file("proc/self/cgroup", "0::/slice/service\n");
  root.write_file("sys/fs/cgroup/slice/service/memory.max", "max\n");
  root.write_file("sys/fs/cgroup/memory.max", "9000\n");
  EXPECT_EQ(read_available_memory(root.get_path()), 9000);
  root.write_file("sys/fs/cgroup/slice/memory.high", "5000\n");
  EXPECT_EQ(read_available_memory(root.get_path()), 5000);
}

TEST(ResourceLimitsTest, ReadsMemoryLimitOfCgroupVersion1) {
  const TemporaryDirectory root;
  create_directories(root.get_path() / "proc/self");
  create_directories(root.get_path() / "sys/fs/cgroup/memory/service");
  root.write_file("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/service\n0::/service\n");
  root.write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "9000\n");
  EXPECT_EQ(read_available_memory(root.get_path()), 9000);
  root.write_file("sys/fs/cgroup/memory/service/memory.limit_in_bytes", "5000\n");
  EXPECT_EQ(read_available_memory(root.get_path()), 5000);
}

TEST(ResourceLimitsTest, LimitsDiskByConfigurationAndFileSystem) {
  const TemporaryDirectory directory;
  directory.write_file("first", "123");
  directory.write_file("second", "4567");
  const ResourceUsage usage = DiskUsageMonitor(directory.get_path(), 5).get_capacity().disk;
  EXPECT_EQ(usage.used_bytes, 7);
  EXPECT_EQ(usage.limit_bytes, 5);
  EXPECT_LT(DiskUsageMonitor(directory.get_path(), UINT64_MAX).get_capacity().disk.limit_bytes,
            space(directory.get_path()).capacity / 3 * 2);
}

}  // namespace
}  // namespace canopy
