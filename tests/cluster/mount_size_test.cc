// lseek(SEEK_END) uses the kernel's cached size, although the kernel can discard any getattr reply.
#include <sys/file.h>

#include <numeric>
#include <thread>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

class MountSizeTest : public MountTest {
 protected:
  // Gives a file each of `sizes` through the second mount, and then seeks through the first one,
  // on which other threads call stat. Returns the number of wrong offsets.
  int count_outdated_seeks(const std::vector<off_t>& sizes, int access_mode) const {
    const FileDescriptor remote = open_file(second / "file", O_WRONLY | O_CREAT);
    const FileDescriptor local = open_file(first / "file", access_mode);
    std::vector<std::jthread> threads(4);
    for (size_t index = 0; index < threads.size(); ++index) {
      threads[index] = std::jthread([&, index](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          read_attributes(first / "file");
          if (index == 0) open_file(first / "file", O_RDONLY);  // Can invalidate the inode.
        }
      });
    }
    int outdated_count = 0;
    off_t previous_size = 0;
    for (const off_t size : sizes) {
      const bool is_growth = size > std::exchange(previous_size, size);
      check_system_call(
          is_growth ? pwrite(remote.get(), "x", 1, size - 1) : ftruncate(remote.get(), size),
          "resize");
      outdated_count += lseek(local.get(), 0, SEEK_END) != size;
    }
    return outdated_count;
  }
};

TEST_F(MountSizeTest, SeekSeesRemoteGrowthDuringStatCalls) {
  std::vector<off_t> sizes(10'000);
  std::iota(sizes.begin(), sizes.end(), 1);
  EXPECT_EQ(count_outdated_seeks(sizes, O_WRONLY), 0);
}

TEST_F(MountSizeTest, SeekSeesRemoteTruncationDuringStatCalls) {
  if (geteuid() != 0) GTEST_SKIP() << "Yama may keep another user's mount from tracing the caller";
  std::vector<off_t> sizes;
  for (int round = 0; round < 300; ++round) sizes.insert(sizes.end(), {9000, 100, 10});
  EXPECT_EQ(count_outdated_seeks(sizes, O_RDWR), 0);
}

TEST_F(MountSizeTest, SeekSeesRemoteTruncationThatPrecededALock) {
  const FileDescriptor file = open_file(first / "file", O_RDWR | O_CREAT);
  write_text(file, std::string(25'000, 'a'));
  const FileDescriptor remote = open_file(second / "file", O_WRONLY | O_TRUNC);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  ASSERT_EQ(flock(file.get(), LOCK_UN), 0);
  write_text(remote, std::string(100, 'b'));
  EXPECT_EQ(lseek(file.get(), 0, SEEK_END), 100);
}

TEST_F(MountSizeTest, SeekAfterTruncatingOpenReturnsZero) {
  write_text(second / "file", "text");
  EXPECT_EQ(lseek(open_file(first / "file", O_WRONLY | O_TRUNC).get(), 0, SEEK_END), 0);
}

}  // namespace
}  // namespace canopy
