// A mount in a PID namespace of its own, and callers inside and outside it.
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// The test process is outside the namespace of the mount on `contained`.
class MountContainerTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "a PID namespace needs root";
    MountTest::SetUp();
    if (IsSkipped()) return;
    const fs::path mount_point = get_scratch().get_path() / "contained";
    container_.emplace(
        prepare_mount(mount_point, {"unshare", "--pid", "--kill-child", "--mount-proc"}));
    ASSERT_TRUE(container_->wait_for_error_text("mounted on"));
    contained = fmt::format("/proc/{}/root{}", container_->get_pid(), mount_point.native());
  }

  void TearDown() override {
    if (container_) stop_container();
    MountTest::TearDown();
  }

  // Returns the mount's log.
  std::string stop_container() {
    run_inside("cd /; kill 1");
    const CommandResult result = container_->wait_for_exit();
    container_.reset();
    EXPECT_EQ(result.exit_code, 0) << result;
    return result.errors;
  }

  // The script runs in the mount's root directory, with the /proc of the test process.
  Arguments make_inside_command(const std::string& script) const {
    const std::string option =
        fmt::format("--pid=/proc/{}/ns/pid_for_children", container_->get_pid());
    return {"nsenter", option, "env", "-C", contained, "sh", "-ec", script};
  }

  CommandResult run_inside(const std::string& script) const {
    return Subprocess(make_inside_command(script)).wait_for_exit();
  }

  // Returns the only descriptor of a file that a process inside the namespace has opened.
  FileDescriptor open_inside(const std::string& name) const {
    const fs::path pid_file = get_scratch().get_path() / "pid";
    Subprocess opener(make_inside_command(
        fmt::format("exec 3<> {}; read pid rest < /proc/self/stat; echo $pid > {}; echo opened >&2;"
                    "exec sleep infinity",
                    name, pid_file.native())));
    if (!opener.wait_for_error_text("opened"))
      throw std::runtime_error(testing::PrintToString(opener.wait_for_exit()));
    const pid_t pid = std::stoi(read_small_file(pid_file));
    const FileDescriptor process(check_system_call(syscall(SYS_pidfd_open, pid, 0), "pidfd_open"));
    FileDescriptor file(
        check_system_call(syscall(SYS_pidfd_getfd, process.get(), 3, 0), "pidfd_getfd"));
    check_system_call(kill(pid, SIGKILL), "kill");
    opener.wait_for_exit();
    return file;
  }

  fs::path contained;

 private:
  std::optional<Subprocess> container_;
};

TEST_F(MountContainerTest, RefusesOutsideCallerAndLogsTheRemedyOnce) {
  write_text(first / "file", "data");
  ASSERT_EQ(run_inside("cat file").output, "data");  // The kernel now has a dentry.
  const fs::path file = contained / "file";
  const fs::path absent = contained / "absent";
  EXPECT_EQ(get_errno(open(file.c_str(), O_PATH)), EACCES);
  EXPECT_EQ(get_errno(open(absent.c_str(), O_WRONLY | O_CREAT, 0644)), EACCES);
  EXPECT_EQ(get_errno(rename(file.c_str(), absent.c_str())), EACCES);
  EXPECT_EQ(get_errno(unlink(file.c_str())), EACCES);
  // These need no lookup.
  EXPECT_EQ(get_errno(open(contained.c_str(), O_RDONLY)), EACCES);
  EXPECT_EQ(get_errno(chmod(contained.c_str(), 0700)), EACCES);
  EXPECT_EQ(get_errno(setxattr(contained.c_str(), "user.name", "", 0, 0)), EACCES);
  // Container runtimes, df and umount inspect the mount point.
  EXPECT_EQ(read_attributes(contained).st_ino, read_attributes(first).st_ino);
  struct statvfs usage {};
  EXPECT_EQ(get_errno(statvfs(contained.c_str(), &usage)), 0);

  EXPECT_EQ(run_inside("ls; cat file").output, "file\ndata");
  const std::string log = stop_container();
  EXPECT_THAT(log, testing::ContainsRegex("outside this mount's PID namespace.*--pid=host"));
  EXPECT_EQ(log.find("refused"), log.rfind("refused")) << log;
}

TEST_F(MountContainerTest, ServesInsideCallerWithItsGroups) {
  run_script(first, "echo secret > file; chgrp 500 file; chmod 640 file");
  const std::string command = "setpriv --reuid 1001 --regid 1001 --groups ";
  EXPECT_EQ(run_inside(command + "500 cat file").output, "secret\n");
  EXPECT_THAT(run_inside(command + "501 cat file"), fails_with(1, "Permission denied"));
  EXPECT_THAT(stop_container(), testing::Not(testing::HasSubstr("refused")));
}

// All these requests have thread id 0, like the kernel's own writeback and release.
TEST_F(MountContainerTest, ServesOpenFileToOutsideCaller) {
  {
    const FileDescriptor file = open_inside("file");
    ASSERT_EQ(get_errno(flock(file.get(), LOCK_EX)), 0);
    write_text(file, "abcdef");
    ASSERT_EQ(get_errno(ftruncate(file.get(), 4)), 0);
    ASSERT_EQ(get_errno(fsync(file.get())), 0);
    struct stat attributes {};
    ASSERT_EQ(get_errno(fstat(file.get(), &attributes)), 0);
    EXPECT_EQ(attributes.st_size, 4);
    EXPECT_EQ(read_text(file), "abcd");
    void* mapping = mmap(nullptr, 4, PROT_WRITE, MAP_SHARED, file.get(), 0);
    ASSERT_NE(mapping, MAP_FAILED);
    static_cast<char*>(mapping)[0] = 'z';
    ASSERT_EQ(munmap(mapping, 4), 0);
    write_text(file, "g");
    EXPECT_EQ(get_errno(flock(open_file(first / "file", O_RDONLY).get(), LOCK_EX | LOCK_NB)),
              EAGAIN);
  }
  EXPECT_EQ(run_script(first, "flock --timeout 20 file cat file"), std::string("zbcd\0\0g", 7));
  EXPECT_THAT(stop_container(), testing::Not(testing::HasSubstr("refused")));
}

TEST_F(MountTest, RefusesToMountWithProcOfAnotherPidNamespace) {
  if (geteuid() != 0) GTEST_SKIP() << "a PID namespace needs root";
  // LeakSanitizer needs the right /proc too.
  const Arguments command =
      prepare_mount(get_scratch().get_path() / "third",
                    {"env", "LSAN_OPTIONS=detect_leaks=0", "unshare", "--pid", "--kill-child"});
  EXPECT_THAT(Subprocess(command).wait_for_exit(),
              fails_with(3, "/proc belongs to another PID namespace"));
}

}  // namespace
}  // namespace canopy
