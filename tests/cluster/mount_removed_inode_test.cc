// Descriptors of inodes that have lost their last name.
#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

class MountRemovedInodeTest : public MountTest {
 protected:
  MountRemovedInodeTest() { common_options = {"--session-timeout", "4"}; }
};

TEST_F(MountRemovedInodeTest, FifoAndDirectoryAcceptFchmod) {
  run_script(first, "mkdir directory; mkfifo fifo");
  for (const char* name : {"directory", "fifo"}) {
    const FileDescriptor removed = open_file(first / name, O_RDONLY | O_NONBLOCK);
    ASSERT_TRUE(fs::remove(first / name));
    const int error = get_errno(fchmod(removed.get(), 0700));
    ASSERT_THAT(error, AnyOf(0, ESTALE));
    EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
  }
}

TEST_F(MountRemovedInodeTest, PathDescriptorKeepsContents) {
  write_text(first / "file", "data");
  const FileDescriptor file = open_file(first / "file", O_PATH);
  ASSERT_EQ(count_objects(), 1);
  ASSERT_TRUE(fs::remove(first / "file"));
  EXPECT_KNOWN_BUG(EXPECT_FALSE(wait_until([&] { return count_objects() == 0; })));
}

TEST_F(MountRemovedInodeTest, DirectoryReportsItsLastMode) {
  run_script(first, "mkdir -m 755 directory");
  const FileDescriptor directory = open_file(first / "directory", O_RDONLY);
  run_script(second, "chmod 700 directory; rmdir directory");
  struct stat attributes {};
  ASSERT_EQ(fstat(directory.get(), &attributes), 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(attributes.st_mode, S_IFDIR | 0700));
}

TEST_F(MountRemovedInodeTest, FstatOfReclaimedFileFails) {
  FileDescriptor file;
  // The set-up is repeated if the session ends before the write.
  ASSERT_TRUE(wait_until([&] {
    file = open_file(second / "file", O_RDWR | O_CREAT);
    fs::remove(second / "file");
    return write(file.get(), "data", 4) == 4;
  }));
  signal_mount(second, SIGSTOP);
  const bool is_reclaimed = wait_until([&] { return count_objects() == 0; });
  signal_mount(second, SIGCONT);
  ASSERT_TRUE(is_reclaimed);
  ASSERT_TRUE(wait_until([&] { return get_errno(fsync(file.get())) == EIO; }));
  struct stat attributes {};
  EXPECT_EQ(get_errno(fstat(file.get(), &attributes)), EIO);
}

}  // namespace
}  // namespace canopy
