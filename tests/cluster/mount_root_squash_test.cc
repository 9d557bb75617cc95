// Root squash in calls that only the kernel checks, when the mount cannot predict their paths.
#include <linux/fuse.h>
#include <linux/openat2.h>
#include <sys/inotify.h>
#include <sys/syscall.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

int open_with_openat2(const fs::path& path, int flags) {
  const open_how how{.flags = static_cast<uint64_t>(flags | O_CLOEXEC)};
  const FileDescriptor file(
      static_cast<int>(syscall(SYS_openat2, AT_FDCWD, path.c_str(), &how, sizeof how)));
  return get_errno(file.get());
}

int add_watch(const fs::path& path) {
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  return get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY));
}

int stat_path(const fs::path& path) {
  struct stat attributes {};
  return get_errno(stat(path.c_str(), &attributes));
}

// Runs `call` in a thread with its own working directory and ids.
int run_as(uid_t uid, std::vector<gid_t> groups, const std::function<int()>& call) {
  const auto run_call = [&] {
    check_system_call(unshare(CLONE_FS), "unshare");
    check_system_call(syscall(SYS_setgroups, groups.size(), groups.data()), "setgroups");
    check_system_call(syscall(SYS_setresgid, uid, uid, uid), "setresgid");
    check_system_call(syscall(SYS_setresuid, uid, uid, uid), "setresuid");
    const int result = call();
    check_system_call(chdir("/"), "chdir");
    return result;
  };
  return std::async(std::launch::async, run_call).get();
}

class MountRootSquashTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  static constexpr uid_t kOwner = 4001;
  static constexpr uid_t kOtherUser = 4002;

  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::permissions(get_scratch().get_path(), fs::perms(0711));
    run_script(first, R"(chmod 755 .; mkdir -m 755 tree; cd tree
      mkfifo -m 660 fifo; mkfifo -m 666 public-fifo; mkdir -m 770 private; mkdir -m 711 home
      mkdir -m 755 private/run home/public; touch file; chmod 660 file
      chown 4001:0 fifo file private home; touch -d yesterday *)");
    if (GetParam() == "Sealed") check_canopy({"subtree", "seal", "/tree"});
    Arguments options{"--config", get_cluster_directory() / "unprivileged-client.toml"};
    if (GetParam() == "Cached") options.insert(options.end(), {"--cache-seconds", "600"});
    const Arguments prefix{
        "setpriv",
        "--bounding-set",
        is_traced() ? "+sys_ptrace" : "-sys_ptrace",
        "env",
        std::string("LD_PRELOAD=") + CANOPY_REQUEST_SHIM,
        fmt::format("CANOPY_HOOK_OPCODE={}", static_cast<int>(FUSE_LOOKUP)),
        fmt::format("CANOPY_HOOK_SCRIPT=[ $1$2 = requestrun ] && touch {}", get_marker().native())};
    tree = add_mount("squashing", options, prefix) / "tree";
    // Lets the kernel cache whatever it may.
    run_script(tree, R"(for count in 1 2 3; do
      setpriv --reuid 4001 --regid 4001 --clear-groups stat * private/run; done)");
  }

  static bool is_traced() { return GetParam() != "Untraced"; }
  fs::path get_marker() const { return get_scratch().get_path() / "lookup"; }

  std::vector<int> get_errors(uid_t uid, const std::vector<gid_t>& groups) const {
    const std::array<std::function<int()>, 5> calls{
        [&] { return open_with_openat2(tree / "fifo", O_RDWR); },
        [&] { return add_watch(tree / "file"); }, [&] { return add_watch(tree / "private"); },
        [&] { return get_errno(chdir((tree / "private").c_str())); },
        [&] { return get_errno(access((tree / "file").c_str(), R_OK)); }};
    std::vector<int> errors;
    errors.reserve(calls.size());
    for (const auto& call : calls) errors.push_back(run_as(uid, groups, call));
    return errors;
  }

  fs::path tree;
};

TEST_P(MountRootSquashTest, RootAndGroupZeroGetNoAccess) {
  EXPECT_THAT(get_errors(kOwner, {0}), testing::Each(0));
  EXPECT_THAT(get_errors(0, {}), testing::Each(EACCES));
  EXPECT_THAT(get_errors(kOtherUser, {0}), testing::Each(EACCES));
}

TEST_P(MountRootSquashTest, PermittedCallsSucceed) {
  EXPECT_EQ(open_with_openat2(tree / "public-fifo", O_RDWR), 0);
  for (const char* name : {"fifo", "file", "private", "home/public"}) {
    EXPECT_EQ(run_as(kOtherUser, {}, [&] { return stat_path(tree / name); }), 0) << name;
    EXPECT_EQ(stat_path(tree / name), is_traced() ? 0 : EACCES) << name;
  }
  EXPECT_EQ(open_with_openat2(tree / "home/public", O_RDONLY), is_traced() ? 0 : EACCES);
}

// The kernel has cached its attributes, or the mount cannot read the argument.
TEST_P(MountRootSquashTest, AccessDeniesWritingOfPublicDirectory) {
  if (GetParam() == "Sealed") GTEST_SKIP() << "see MountSealTest.AccessDeniesWriting";
  const int error = get_errno(access(tree.c_str(), W_OK));
  if (GetParam() == "Default") {
    EXPECT_EQ(error, EACCES);
  } else {
    EXPECT_KNOWN_BUG(EXPECT_EQ(error, EACCES));
  }
}

// After a refused lookup, Linux 6.12 invalidates the dentry, and detaches the mounts below it.
TEST_P(MountRootSquashTest, RefusedSearchSendsNoLookup) {
  ASSERT_TRUE(fs::remove(get_marker()));
  EXPECT_EQ(stat_path(tree / "private/run"), EACCES);
  EXPECT_EQ(open_with_openat2(tree / "private/run", O_PATH), EACCES);
  EXPECT_FALSE(fs::exists(get_marker()));
}

INSTANTIATE_TEST_SUITE_P(Mount, MountRootSquashTest,
                         testing::Values("Default", "Cached", "Sealed", "Untraced"),
                         [](const auto& info) { return info.param; });

TEST_F(MountTest, MountThatCannotEnforcePermissionsServesOnlyItsUser) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_DAC_READ_SEARCH";
  fs::permissions(get_scratch().get_path(), fs::perms(0711));
  const Arguments prefix{"setpriv", "--bounding-set", "-dac_read_search"};
  const fs::path mount = add_mount("incapable", {}, prefix);
  run_script(mount, "chmod 755 .; touch file");
  EXPECT_EQ(run_as(4001, {}, [&] { return stat_path(first / "file"); }), 0);
  EXPECT_EQ(run_as(4001, {}, [&] { return stat_path(mount / "file"); }), EACCES);
  Arguments command = prepare_mount(get_scratch().get_path() / "shared", prefix);
  command.insert(command.end(), {"-o", "allow_other"});
  Subprocess refused(command);
  ASSERT_FALSE(refused.wait_for_error_text("mounted on"));
  EXPECT_THAT(refused.wait_for_exit(), fails_with(3, "needs CAP_DAC_READ_SEARCH"));
}

}  // namespace
}  // namespace canopy
