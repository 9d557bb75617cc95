// The copy of a takeover, on storage that reports neither its holes nor its quotas.
#include <sys/file.h>

#include <csignal>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountTakeoverCopyTest : public MountObjectTest {
 protected:
  // Leaves "file" with an expired holder, and the returned mount as the only one.
  fs::path crash_writer(const std::string& shim_variable, off_t offset) {
    remove_mount(first);
    remove_mount(second);
    common_options = {"--session-timeout", "2"};
    fs::path mount = add_mount(
        "shim", {}, {"env", std::string("LD_PRELOAD=") + CANOPY_WRITE_SHIM, shim_variable});
    const fs::path crashed = add_mount("crashed");
    const FileDescriptor file = open_file(crashed / "file", O_WRONLY | O_CREAT);
    check_system_call(pwrite(file.get(), "end", 3, offset), "pwrite");
    signal_mount(crashed, SIGKILL);
    wait_for_mount_exit(crashed);
    run_script("/", "fusermount3 -uz " + crashed.native());
    return mount;
  }
};

TEST_F(MountTakeoverCopyTest, KeepsHolesThatTheStorageDoesNotReport) {
  constexpr off_t kOffset = (16 << 20) - 1;
  const fs::path path = crash_writer("CANOPY_HIDES_HOLES=1", kOffset) / "file";
  write_text(open_file(path, O_WRONLY), "start");
  const fs::path object = find_object(path);
  EXPECT_THAT(object.native(), testing::HasSubstr(".generations/"));
  EXPECT_LT(read_attributes(object).st_blocks * 512, kOffset / 8);
  EXPECT_TRUE(read_small_file(path, SIZE_MAX) == "start" + std::string(kOffset - 5, '\0') + "end");
}

TEST_F(MountTakeoverCopyTest, LockFailsAndIsUndoneIfTheCopyFails) {
  const fs::path log = get_scratch().get_path() / "copies";
  write_text(log, "");
  const fs::path path = crash_writer("CANOPY_EXCEEDS_QUOTA_FILE=" + log.native(), 0) / "file";
  const FileDescriptor file = open_file(path, O_RDONLY);
  const FileDescriptor contender = open_file(path, O_RDWR);
  struct flock range {
    F_RDLCK, SEEK_SET
  };
  EXPECT_EQ(get_errno(flock(file.get(), LOCK_EX)), EDQUOT);
  EXPECT_EQ(get_errno(fcntl(file.get(), F_OFD_SETLK, &range)), EDQUOT);
  fs::remove(log);
  range.l_type = F_WRLCK;
  EXPECT_EQ(get_errno(flock(contender.get(), LOCK_EX | LOCK_NB)), 0);
  EXPECT_EQ(get_errno(fcntl(contender.get(), F_OFD_SETLK, &range)), 0);
  EXPECT_THAT(find_object(path).native(), testing::HasSubstr(".generations/"));
}

TEST_F(MountTakeoverCopyTest, ScansDoNotRepeatACopyThatExceedsAQuota) {
  const fs::path log = get_scratch().get_path() / "copies";
  write_text(log, "");
  const fs::path mount = crash_writer("CANOPY_EXCEEDS_QUOTA_FILE=" + log.native(), 0);
  ASSERT_EQ(get_errno(write(open_file(mount / "file", O_WRONLY).get(), "x", 1)), EDQUOT);
  // A reclamation takes two scans.
  const auto wait_for_scans = [&] {
    write_text(mount / "removed", "x");
    const fs::path object = find_object(mount / "removed");
    fs::remove(mount / "removed");
    return wait_until([&] { return !fs::exists(object); });
  };
  ASSERT_TRUE(wait_for_scans());
  ASSERT_TRUE(wait_for_scans());
  const size_t copy_count = fs::file_size(log);
  ASSERT_TRUE(wait_for_scans());
  EXPECT_EQ(fs::file_size(log), copy_count);
  fs::remove(log);
  write_text(open_file(mount / "file", O_WRONLY), "E");
  EXPECT_EQ(read_small_file(mount / "file"), "End");
}

TEST_F(MountTakeoverCopyTest, SnapshotOfACrashedWritersFileIsReadableWithoutSpace) {
  const fs::path log = get_scratch().get_path() / "copies";
  write_text(log, "");
  const fs::path mount = crash_writer("CANOPY_EXCEEDS_QUOTA_FILE=" + log.native(), 0);
  ASSERT_TRUE(wait_until([&] { return run_canopy({"snapshot", "create", "s"}).exit_code == 0; }));
  const fs::path path = mount / ".snapshots/s/file";
  const CommandResult result = Subprocess({"cat", path}).wait_for_exit();
  EXPECT_KNOWN_BUG(EXPECT_EQ(result.output, "end") << result);
  fs::remove(log);
  EXPECT_EQ(read_small_file(path), "end");
}

}  // namespace
}  // namespace canopy
