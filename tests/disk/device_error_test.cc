// FileDisk on a block device that fails requests.
#include <fcntl.h>
#include <fmt/core.h>
#include <gtest/gtest.h>
#include <linux/loop.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <future>

#include "io/file_descriptor.h"
#include "io/file_disk.h"
#include "support/fake_host.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

// An ext4 file system on a loop device, with one synced file. It has no journal, whose abort would
// make it read-only.
class DeviceErrorTest : public testing::Test {
 protected:
  void SetUp() override {
    create_directory(mount_point);
    const std::string command = fmt::format(
        "cd '{}' && mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=0 image 8M && "
        "mount -o loop,errors=continue image disk",
        directory.get_path().string());
    if (unshare(CLONE_NEWNS) != 0 ||
        mount(nullptr, "/", nullptr, MS_REC | MS_PRIVATE, nullptr) != 0 ||
        std::system(command.c_str()) != 0) {
      GTEST_SKIP() << "needs CAP_SYS_ADMIN, mkfs.ext4 and a loop device";
    }
    directory.write_file("disk/file", std::string(kDiskBlockSize, 's'));
    ASSERT_EQ(syncfs(open_file().get()), 0);
  }

  void TearDown() override { umount2(mount_point.c_str(), MNT_DETACH); }

  FileDescriptor open_file() const {
    return FileDescriptor(check_system_call(open((mount_point / "file").c_str(), O_RDWR), "open"));
  }

  // A request beyond the size limit fails with EIO.
  void set_device_failing(bool is_failing) const {
    struct stat status {};
    ASSERT_EQ(stat(mount_point.c_str(), &status), 0);
    const FileDescriptor device(
        open(fmt::format("/dev/loop{}", minor(status.st_dev)).c_str(), O_RDONLY));
    loop_info64 settings{};
    ASSERT_EQ(ioctl(device.get(), LOOP_GET_STATUS64, &settings), 0);
    settings.lo_sizelimit = is_failing ? kDiskBlockSize : 0;
    ASSERT_EQ(ioctl(device.get(), LOOP_SET_STATUS64, &settings), 0);
  }

  const TemporaryDirectory directory;
  const std::filesystem::path mount_point = directory.get_path() / "disk";
};

TEST_F(DeviceErrorTest, RestartReadsNoPageOfFailedSync) {
  const FileDescriptor file = open_file();
  set_device_failing(true);
  // A partial write would have to read the block if the kernel has reclaimed its page.
  const std::string block(kDiskBlockSize, 'u');
  ASSERT_EQ(pwrite(file.get(), block.data(), block.size(), 0), block.size());
  ASSERT_EQ(fdatasync(file.get()), -1);
  set_device_failing(false);

  const FileDisk disk(mount_point, {});
  EXPECT_EQ(disk.read_file("file", 0, 1), "s");
}

TEST_F(DeviceErrorTest, FailedPolledWriteHasNoCompletion) {
  const FakeHost host(1);
  std::promise<std::function<void()>> posted_task;
  FileDisk disk(
      mount_point, [&](std::function<void()> task) { posted_task.set_value(std::move(task)); },
      host.get_path());
  disk.set_poll_deadline(kNoDeadline);
  set_device_failing(true);
  disk.write_durably(DiskQueue::kLog, "file", 0, std::string(kDiskBlockSize, 'u'));
  disk.add_completion(DiskQueue::kLog, [] {});
  EXPECT_THROW(posted_task.get_future().get()(), DiskError);
  set_device_failing(false);
}

TEST_F(DeviceErrorTest, UnreadableBlockIsDamage) {
  const FileDisk disk(mount_point, {});
  const FileDescriptor file = open_file();  // Keeps the dentry and the inode from being reclaimed.
  set_device_failing(true);
  ASSERT_EQ(posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
  EXPECT_THROW(disk.read_file("file", 0, kDiskBlockSize), DamageError);
  set_device_failing(false);
}

}  // namespace
}  // namespace canopy
