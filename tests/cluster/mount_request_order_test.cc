// Another mount's change between two FUSE requests of one system call, or just before a reply.
#include <linux/fuse.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

// Less than the time after which a hook's wait_for_file, or a recall's wait for the inode lock,
// ends.
constexpr std::chrono::seconds kStallTimeout{10};

class MountRequestOrderTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root's mount can gain and lose CAP_SYS_PTRACE";
    MountTest::SetUp();
  }

  // The mount runs `script` in the scratch directory, as request_shim.cc describes. Its function
  // wait_for_file has a timeout of a minute.
  fs::path add_hooked_mount(fuse_opcode opcode, const std::string& script, bool can_trace = true,
                            const Arguments& options = {}, bool can_open_by_handle = true) {
    constexpr const char* kFunctions = R"(wait_for_file() {
      for attempt in $(seq 6000); do [ -e $1 ] && return; sleep 0.01; done; })";
    return add_mount(can_trace ? "tracing" : "untracing", options,
                     {"setpriv", "--bounding-set",
                      fmt::format("{}sys_ptrace,{}dac_read_search", can_trace ? '+' : '-',
                                  can_open_by_handle ? '+' : '-'),
                      "env", std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
                      fmt::format("CANOPY_HOOK_OPCODE={}", static_cast<int>(opcode)),
                      fmt::format("CANOPY_HOOK_SCRIPT=cd {}; {}\n{}",
                                  get_scratch().get_path().native(), kFunctions, script)});
  }

  // Each link request is preceded by `command`, which creates second/next, and by its rename.
  fs::path add_replacing_mount(const std::string& command) {
    return add_hooked_mount(
        FUSE_LINK,
        fmt::format("[ $1 = request ] && {{ {}; mv -T second/next second/source; }}", command));
  }

  static int link_source(const fs::path& mount) {
    return get_errno(link((mount / "source").c_str(), (mount / "link").c_str()));
  }

  fs::path get_marker(const char* name) const { return get_scratch().get_path() / name; }

  // For call_during_stat.
  fs::path add_stat_delaying_mount(bool can_trace, bool can_open_by_handle = true) {
    return add_hooked_mount(FUSE_GETATTR, R"(
      if [ $1 = reply ] && [ -e armed ]; then
        mv armed replying; wait_for_file calling
      elif [ $1 = request ] && [ -e changed ]; then
        mv changed calling; wait_for_file applied
      fi)",
                            can_trace, {}, can_open_by_handle);
  }

  // Returns the errno of a user's access(2) to a FIFO of mode 0666 that has just got mode 0600.
  int64_t access_after_remote_chmod(const fs::path& mount) const {
    run_script(second, "mkfifo -m 666 fifo");
    const FileDescriptor file = open_file(mount / "fifo", O_PATH);
    const auto change_mode = [&] { run_script(second, "chmod 600 fifo"); };
    return call_during_stat(file, change_mode, [&] {
      setfsuid(4001);
      const int result =
          get_errno(syscall(SYS_faccessat2, file.get(), "", R_OK, AT_EACCESS | AT_EMPTY_PATH));
      setfsuid(0);
      return result;
    });
  }

  // Runs `change`, and then returns the result of `call`. The kernel applies the
  // reply to an fstat of `file` from before `change`, and so discards that to the getattr of
  // `call`.
  int64_t call_during_stat(const FileDescriptor& file, const std::function<void()>& change,
                           const std::function<int64_t()>& call) const {
    run_script(get_scratch().get_path(), "rm -f replying calling applied; touch armed");
    auto stat_call = std::async(std::launch::async, [&] {
      struct stat attributes {};
      EXPECT_EQ(fstat(file.get(), &attributes), 0);
      write_text(get_marker("applied"), "");
    });
    EXPECT_TRUE(wait_until([&] { return fs::exists(get_marker("replying")); }));
    change();
    write_text(get_marker("changed"), "");
    return call();
  }
};

TEST_F(MountRequestOrderTest, LinkOfReplacedSymlinkHasTheNewTarget) {
  run_script(second, "ln -s old source; ln -s . alias");
  const fs::path mount = add_replacing_mount("ln -s new second/next");
  ASSERT_EQ(get_errno(link((mount / "source").c_str(), (mount / "alias/link").c_str())), 0);
  EXPECT_EQ(fs::read_symlink(mount / "link"), "new");
}

TEST_F(MountRequestOrderTest, LinkFindsReplacementWithAnotherOwner) {
  run_script(second, "mkfifo source");
  const fs::path mount = add_replacing_mount("mkfifo second/next; chown $$ second/next");
  ASSERT_EQ(link_source(mount), 0);
  EXPECT_EQ(read_attributes(second / "link").st_ino, read_attributes(second / "source").st_ino);
}

TEST_F(MountRequestOrderTest, LinkRefusesReplacementOfAnotherUser) {
  constexpr uid_t kUser = 4001;
  run_script(second, "chmod 777 . ..; mkfifo source; chown 4001 source");
  const fs::path mount = add_replacing_mount("mkfifo second/next");
  setfsuid(kUser);
  const int error = link_source(mount);
  setfsuid(0);
  EXPECT_EQ(error, EPERM);
}

TEST_F(MountRequestOrderTest, LinkFindsSourceWhoseTypeChangesTwice) {
  run_script(second, "mkfifo source");
  const int error = link_source(add_replacing_mount(
      "if [ -p second/source ]; then ln -s target second/next; else mkfifo second/next; fi"));
  ASSERT_THAT(error, AnyOf(0, ESTALE));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountRequestOrderTest, ChmodFindsTargetThatIsReplacedTwice) {
  run_script(second, "mkfifo target");
  const fs::path mount = add_hooked_mount(
      FUSE_SETATTR, "[ $1 = request ] && mkfifo second/next && mv second/next second/target");
  const int error = get_errno(chmod((mount / "target").c_str(), 0600));
  ASSERT_THAT(error, AnyOf(0, ESTALE));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_F(MountRequestOrderTest, UntraceableLoserOfIdenticalNoReplaceRenamesFindsNoSource) {
  write_text(second / "queued", "");
  const fs::path mount = add_hooked_mount(
      FUSE_LOOKUP, "[ $1$2 = requestdone ] && mv second/queued second/done", /*can_trace=*/false);
  const int error = get_errno(renameat2(AT_FDCWD, (mount / "queued").c_str(), AT_FDCWD,
                                        (mount / "done").c_str(), RENAME_NOREPLACE));
  EXPECT_EQ(error, ENOENT);
}

// The write waits for the end of the hole punch, and its handler pauses after the reply.
TEST_F(MountRequestOrderTest, MappingShowsRemoteWriteJustAfterHolePunch) {
  write_text(second / "file", "aaaaaaaa");
  const fs::path mount = add_hooked_mount(FUSE_FALLOCATE, R"(
    if [ $1 = reply ]; then touch replying; wait_for_file writing; fi
    if [ $1 = replied ]; then wait_for_file loaded; fi)");
  const SharedMapping mapping(mount / "file");
  auto punch = std::async(std::launch::async, [&] {
    return fallocate(mapping.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4);
  });
  EXPECT_TRUE(wait_until([&] { return fs::exists(get_marker("replying")); }));
  auto write = std::async(std::launch::async, [&] {
    write_text(open_file(second / "file", O_WRONLY), "B");
    return mapping.load_byte();
  });
  write.wait_for(std::chrono::milliseconds(500));  // Only makes the test sensitive.
  write_text(get_marker("writing"), "");
  EXPECT_EQ(punch.get(), 0);
  EXPECT_EQ(write.get(), 'B');
  EXPECT_EQ(mapping.load_byte(), 'B');
  write_text(get_marker("loaded"), "");
}

// The append recalls a dirty page, whose write-back the truncation has suspended.
TEST_F(MountRequestOrderTest, UntraceableAppendAndTruncationDoNotWaitForEachOther) {
  write_text(second / "file", "aaaaaaaa");
  const fs::path untraced = add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
  const fs::path mount = add_hooked_mount(
      FUSE_SETATTR,
      "[ $1 = request ] && [ -e armed ] && mv armed truncating && wait_for_file appending");
  const FileDescriptor log = open_file(untraced / "file", O_WRONLY | O_APPEND);
  const SharedMapping mapping(mount / "file");
  mapping.store_byte('X');
  write_text(get_marker("armed"), "");
  auto truncation =
      std::async(std::launch::async, [&] { return ftruncate(mapping.get_descriptor(), 8); });
  EXPECT_TRUE(wait_until([&] { return fs::exists(get_marker("truncating")); }));
  auto append = std::async(std::launch::async, [&] { write_text(log, std::string(1000, 'b')); });
  append.wait_for(std::chrono::milliseconds(500));  // Only makes the test sensitive.
  write_text(get_marker("appending"), "");
  EXPECT_EQ(append.wait_for(kStallTimeout), std::future_status::ready);
  append.get();
  EXPECT_EQ(truncation.get(), 0);
  EXPECT_EQ(read_small_file(second / "file"), "Xaaaaaaa" + std::string(1000, 'b'));
}

TEST_F(MountRequestOrderTest, SearchOfDotAndDotDotSeesRemoteChmodDuringStat) {
  const fs::path traced = add_stat_delaying_mount(/*can_trace=*/true);
  const fs::path untraced = add_stat_delaying_mount(/*can_trace=*/false);
  for (const char* path : {".", ".."}) {
    SCOPED_TRACE(path);
    const auto search_after_chmod = [&](const fs::path& mount, int old_mode, int new_mode) {
      run_script(second, fmt::format("rm -df directory; mkdir -m {:o} directory", old_mode));
      const FileDescriptor directory = open_file(mount / "directory", O_PATH);
      const auto change_mode = [&] { fs::permissions(second / "directory", fs::perms(new_mode)); };
      return call_during_stat(directory, change_mode, [&] {
        setfsuid(4001);
        const int error = get_errno(FileDescriptor(openat(directory.get(), path, O_PATH)).get());
        setfsuid(0);
        return error;
      });
    };
    EXPECT_EQ(search_after_chmod(traced, 0755, 0700), EACCES);
    EXPECT_EQ(search_after_chmod(untraced, 0755, 0700), EACCES);
    EXPECT_EQ(search_after_chmod(traced, 0700, 0755), 0);
  }
}

TEST_F(MountRequestOrderTest, UntraceableAccessSeesRemoteChmodDuringStat) {
  EXPECT_EQ(access_after_remote_chmod(add_stat_delaying_mount(/*can_trace=*/false)), EACCES);
}

TEST_F(MountRequestOrderTest, AccessSeesRemoteChmodDuringStatOnMountWithoutCapabilities) {
  EXPECT_EQ(access_after_remote_chmod(
                add_stat_delaying_mount(/*can_trace=*/false, /*can_open_by_handle=*/false)),
            EACCES);
}

TEST_F(MountRequestOrderTest, UntraceableSeekSeesRemoteTruncationDuringStat) {
  const auto seek_after_truncation = [&](bool can_trace) {
    write_text(second / "file", "contents");
    const FileDescriptor file = open_file(add_stat_delaying_mount(can_trace) / "file", O_RDONLY);
    return call_during_stat(
        file, [&] { fs::resize_file(second / "file", 1); },
        [&] { return lseek(file.get(), 0, SEEK_END); });
  };
  EXPECT_EQ(seek_after_truncation(/*can_trace=*/true), 1);
  const off_t size = seek_after_truncation(/*can_trace=*/false);
  EXPECT_EQ(size, 1);
}

// The truncation's handler pauses after its reply. A growth that waited for it could not end within
// kStallTimeout of the truncation's start.
TEST_F(MountRequestOrderTest, GrowthDoesNotWaitForHandlerOfCompletedTruncation) {
  const fs::path mount = add_hooked_mount(
      FUSE_SETATTR,
      "[ $1 = replied ] && [ -e armed ] && mv armed paused && wait_for_file grown_$(cat paused)");
  for (const std::string name : {"append", "fallocate"}) {
    write_text(second / name, "old");
    const FileDescriptor remote = open_file(second / name, O_WRONLY | O_APPEND);
    const FileDescriptor mappable = open_file(mount / name, O_RDWR);
    const FileDescriptor file = open_file(mount / name, O_WRONLY | O_APPEND);
    write_text(get_marker("armed"), name);
    const auto deadline = std::chrono::steady_clock::now() + kStallTimeout;
    ASSERT_EQ(ftruncate(file.get(), 0), 0);
    ASSERT_TRUE(wait_until([&] { return !fs::exists(get_marker("armed")); }));
    write_text(remote, "remote");
    EXPECT_EQ(
        get_errno(name == "append" ? write(file.get(), "x", 1) : fallocate(file.get(), 0, 0, 7)),
        0);
    EXPECT_TRUE(std::chrono::steady_clock::now() < deadline) << name;
    write_text(get_scratch().get_path() / ("grown_" + name), "");
    EXPECT_EQ(fs::file_size(mount / name), 7) << name;
  }
}

// The reply that the name is absent has a timeout, which starts when the caller processes it. The
// set-up is repeated, because a reply without a valid lease has none.
TEST_F(MountRequestOrderTest, ReplyThatStallsThroughUnsealIsNotCached) {
  const fs::path mount = add_hooked_mount(
      FUSE_LOOKUP,
      "[ $1$2 = replynew ] && [ -e armed ] && mv armed replying && wait_for_file created",
      /*can_trace=*/true, {"--session-timeout", "4"});
  int round = 0;
  const auto is_new_name_absent = [&] {
    const std::string tree = std::to_string(round++);
    fs::create_directory(second / tree);
    check_canopy({"subtree", "seal", "/" + tree});
    // After these, the mount answers each lookup in `tree` from its cache.
    run_script(mount, fmt::format("ls {0}; ls {0}; ls {0}; test ! -e {0}/other", tree));
    run_script(get_scratch().get_path(), "rm -f replying created; touch armed");
    auto error = std::async(std::launch::async, [path = mount / tree / "new"] {
      EXPECT_EQ(get_errno(access(path.c_str(), F_OK)), ENOENT);
      return get_errno(access(path.c_str(), F_OK));
    });
    EXPECT_TRUE(wait_until([&] { return fs::exists(get_marker("replying")); }));
    signal_mount(mount, SIGSTOP);
    check_canopy({"subtree", "unseal", "/" + tree});
    write_text(second / tree / "new", "");
    write_text(get_marker("created"), "");
    signal_mount(mount, SIGCONT);
    return error.get() == ENOENT;
  };
  const bool is_outdated = wait_until(is_new_name_absent);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_outdated));
}

}  // namespace
}  // namespace canopy
