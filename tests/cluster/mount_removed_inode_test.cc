// Descriptors of inodes that have lost their last name.
#include <absl/cleanup/cleanup.h>
#include <sys/mount.h>
#include <sys/xattr.h>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

class MountRemovedInodeTest : public MountObjectTest {
 protected:
  MountRemovedInodeTest() { common_options = {"--session-timeout", "4"}; }

  // Waits for a scan that has found all earlier orphans.
  bool wait_for_reclamation() const {
    write_text(second / "control", "data");
    const fs::path control = find_object(second / "control");
    return fs::remove(second / "control") && wait_until([&] { return !fs::exists(control); });
  }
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
  run_script(first, "for name in unlinked replaced source control; do printf data > $name; done");
  {
    const std::array files{open_file(first / "unlinked", O_PATH),
                           open_file(first / "replaced", O_PATH)};
    ASSERT_TRUE(fs::remove(first / "unlinked"));
    fs::rename(first / "source", first / "replaced");
    // The scan that reclaims this object has found the two earlier orphans too.
    const fs::path control = find_object(first / "control");
    ASSERT_TRUE(fs::remove(first / "control"));
    ASSERT_TRUE(wait_until([&] { return !fs::exists(control); }));
    for (const FileDescriptor& file : files)
      EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "data");
  }
  EXPECT_TRUE(wait_until([&] { return count_objects() == 1; }));
}

TEST_F(MountRemovedInodeTest, PathDescriptorKeepsContentsAfterRemoteRemoval) {
  if (geteuid() != 0) GTEST_SKIP() << "the mount must be able to trace its caller";
  write_text(second / "file", "data");
  {
    const FileDescriptor file = open_file(first / "file", O_PATH);
    ASSERT_TRUE(fs::remove(second / "file"));
    ASSERT_TRUE(wait_for_reclamation());
    EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "data");
  }
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

TEST_F(MountRemovedInodeTest, UntraceablePathDescriptorKeepsContentsAfterRemoteRemoval) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  write_text(second / "file", "data");
  const FileDescriptor file = open_file(
      add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"}) / "file", O_PATH);
  ASSERT_TRUE(fs::remove(second / "file"));
  EXPECT_KNOWN_BUG(EXPECT_FALSE(wait_until([&] { return count_objects() == 0; })));
}

TEST_F(MountRemovedInodeTest, BindMountKeepsContentsAfterRemoteReplacement) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create a bind mount";
  const std::array targets{get_scratch().get_path() / "by-path",
                           get_scratch().get_path() / "by-descriptor"};
  run_script(second, "printf old > a; printf old > 'b c'; touch ../by-path ../by-descriptor");
  {
    const auto bind_file = [](const fs::path& source, const fs::path& target) {
      return get_errno(mount(source.c_str(), target.c_str(), nullptr, MS_BIND, nullptr));
    };
    const absl::Cleanup unmount_targets = [&] {
      for (const fs::path& target : targets) umount2(target.c_str(), MNT_DETACH);
    };
    ASSERT_EQ(bind_file(first / "a", targets[0]), 0);
    ASSERT_EQ(bind_file(fmt::format("/proc/self/fd/{}", open_file(first / "b c", O_PATH).get()),
                        targets[1]),
              0);
    run_script(second, "for name in a 'b c'; do printf new > next; mv next \"$name\"; done");
    ASSERT_TRUE(wait_for_reclamation());
    for (const fs::path& target : targets) EXPECT_EQ(read_small_file(target), "old") << target;
  }
  EXPECT_TRUE(wait_until([&] { return count_objects() == 2; }));
}

TEST_F(MountRemovedInodeTest, EndedBindMountDoesNotKeepContentsUnderOtherNames) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create a bind mount";
  run_script(get_scratch().get_path(), R"(printf data > second/0; touch target
    mount --bind first/0 target; umount target
    for index in 1 2; do mv second/$((index - 1)) second/$index; stat first/$index; done
    rm second/2)");
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

TEST_F(MountRemovedInodeTest, EndedBindMountsDoNotExhaustDescriptors) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can create a bind mount";
  constexpr int kDescriptorLimit = 256;
  const fs::path limited =
      add_mount("limited", {}, {"prlimit", fmt::format("--nofile={}", kDescriptorLimit)});
  const fs::path target = get_scratch().get_path() / "target";
  write_text(target, "");
  for (int index = 0; index < kDescriptorLimit; ++index) {
    const std::string name = std::to_string(index);
    write_text(second / name, "data");
    ASSERT_EQ(mount((limited / name).c_str(), target.c_str(), nullptr, MS_BIND, nullptr), 0);
    const absl::Cleanup unmount_target = [&] { umount2(target.c_str(), MNT_DETACH); };
    ASSERT_EQ(read_small_file(target), "data");
  }
}

TEST_F(MountRemovedInodeTest, OutdatedDentryDoesNotKeepContents) {
  write_text(first / "old", "data");
  fs::rename(second / "old", second / "new");
  ASSERT_TRUE(fs::remove(first / "new"));
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

// Only the restored file's new dentry refers to the inode on `first` after the `close`.
TEST_F(MountRemovedInodeTest, DentryOfRestoredFileDoesNotKeepContents) {
  check_canopy({"trash", "enable", "/"});
  write_text(first / "file", "data");
  {
    const FileDescriptor file = open_file(first / "file", O_PATH);
    ASSERT_TRUE(fs::remove(first / "file"));
    check_canopy({"trash", "restore", "/file"});
    check_canopy({"trash", "disable", "/"});
    // Each reclamation requires a newer sequence number on every mount.
    write_text(second / "control", "data");
    ASSERT_TRUE(fs::remove(second / "control"));
    ASSERT_TRUE(wait_until([&] { return count_objects() == 1; }));
    EXPECT_EQ(read_attributes(first / "file").st_size, 4);
  }
  ASSERT_TRUE(fs::remove(second / "file"));
  EXPECT_TRUE(wait_until([&] { return count_objects() == 0; }));
}

TEST_F(MountRemovedInodeTest, PathDescriptorKeepsContentsAfterRestoreAndSecondRemoval) {
  check_canopy({"trash", "enable", "/"});
  run_script(first, "printf data > file; printf data > control");
  const FileDescriptor file = open_file(first / "file", O_PATH);
  ASSERT_TRUE(fs::remove(first / "file"));
  check_canopy({"trash", "restore", "/file"});
  check_canopy({"trash", "disable", "/"});
  ASSERT_TRUE(fs::remove(first / "file"));
  const fs::path control = find_object(first / "control");
  ASSERT_TRUE(fs::remove(first / "control"));
  ASSERT_TRUE(wait_until([&] { return !fs::exists(control); }));
  EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "data");
}

TEST_F(MountRemovedInodeTest, PathDescriptorKeepsContentsAfterRestoreOfItsDirectory) {
  check_canopy({"trash", "enable", "/"});
  run_script(first, "mkdir directory; printf data > directory/file");
  const FileDescriptor file = open_file(first / "directory/file", O_PATH);
  ASSERT_TRUE(fs::remove(first / "directory/file"));
  ASSERT_TRUE(fs::remove(first / "directory"));
  check_canopy({"trash", "restore", "/directory/file"});
  check_canopy({"trash", "disable", "/"});
  // Each reclamation requires a newer sequence number on every mount.
  write_text(second / "control", "data");
  ASSERT_TRUE(fs::remove(second / "control"));
  ASSERT_TRUE(wait_until([&] { return count_objects() == 1; }));
  ASSERT_TRUE(fs::remove(first / "directory/file"));
  write_text(first / "control", "data");
  const fs::path control = find_object(first / "control");
  ASSERT_TRUE(fs::remove(first / "control"));
  ASSERT_TRUE(wait_until([&] { return !fs::exists(control); }));
  EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "data");
}

TEST_F(MountRemovedInodeTest, PathDescriptorKeepsUnwrittenFile) {
  check_canopy({"fs", "create", "/file"});
  const FileDescriptor file = open_file(first / "file", O_PATH);
  ASSERT_TRUE(fs::remove(first / "file"));
  write_text(first / "control", "data");
  ASSERT_TRUE(fs::remove(first / "control"));
  ASSERT_TRUE(wait_until([&] { return count_objects() == 0; }));
  const FileDescriptor reopened = open_file(fmt::format("/proc/self/fd/{}", file.get()), O_RDWR);
  write_text(reopened, "data");
  EXPECT_EQ(read_small_file(fmt::format("/proc/self/fd/{}", file.get())), "data");
}

TEST_F(MountRemovedInodeTest, DescriptorOfDirectoryWorksAfterItsRestore) {
  check_canopy({"trash", "enable", "/"});
  run_script(first, "mkdir directory");
  const FileDescriptor directory = open_file(first / "directory", O_RDONLY);
  ASSERT_TRUE(fs::remove(first / "directory"));
  check_canopy({"trash", "restore", "/directory"});
  EXPECT_TRUE(fs::create_directory(first / "directory/by_path"));
  const int error = get_errno(mkdirat(directory.get(), "by_descriptor", 0755));
  ASSERT_THAT(error, AnyOf(0, ENOENT));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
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
  // The inode is erased after its object, and accepts changes until then.
  ASSERT_TRUE(wait_until([&] { return get_errno(flistxattr(file.get(), nullptr, 0)) != 0; }));
  EXPECT_EQ(get_errno(flistxattr(file.get(), nullptr, 0)), EIO);
  EXPECT_EQ(get_errno(fchmod(file.get(), 0600)), EIO);
  EXPECT_EQ(get_errno(futimens(file.get(), nullptr)), EIO);
  EXPECT_EQ(get_errno(fsetxattr(file.get(), "user.name", "", 0, 0)), EIO);
}

}  // namespace
}  // namespace canopy
