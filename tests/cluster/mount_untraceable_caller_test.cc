// Calls that are right only if the mount can read the caller's system call.
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/xattr.h>

#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

class MountUntraceableCallerTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root's mount can lose CAP_SYS_PTRACE";
    MountTest::SetUp();
  }

  fs::path add_untracing_mount(const Arguments& options = {}) {
    return add_mount("untracing", options, {"setpriv", "--bounding-set", "-sys_ptrace"});
  }
};

TEST_F(MountUntraceableCallerTest, ClientKeySquashesRootInInotifyWatch) {
  run_script(first, "touch file; chmod 600 file");
  const fs::path path =
      add_untracing_mount({"--config", get_cluster_directory() / "unprivileged-client.toml"}) /
      "file";
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  EXPECT_EQ(get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY)), EACCES);
}

TEST_F(MountUntraceableCallerTest, DotDotFollowsMove) {
  run_script(first,
             "mkdir -p queued/job done; printf queued > queued/state; printf done > done/state");
  const std::string state =
      run_script(add_untracing_mount() / "queued/job",
                 fmt::format("mv {0}/queued/job {0}/done; cat ../state", second.native()));
  EXPECT_EQ(state, "done");
}

TEST_F(MountUntraceableCallerTest, ParentHasItsCurrentAcl) {
  run_script(second, "mkdir -p parent/child; setfacl -m u:4002:r parent");
  const auto read_acl_size = [](const std::string& path) {
    return check_system_call(getxattr(path.c_str(), "system.posix_acl_access", nullptr, 0), "ACL");
  };
  const FileDescriptor child = open_file(add_untracing_mount() / "parent/child", O_PATH);
  const std::string parent = fmt::format("/proc/self/fd/{}/..", child.get());
  read_acl_size(parent);
  run_script(second, "setfacl -m u:4003:r parent");
  const auto size = read_acl_size(parent);
  const auto expected_size = read_acl_size(second / "parent");
  EXPECT_EQ(size, expected_size);
}

TEST_F(MountUntraceableCallerTest, NewOwnerCanChangeARenamedFileWithANewAcl) {
  const FileDescriptor root = open_file(add_untracing_mount(), O_PATH);
  ASSERT_EQ(mknodat(root.get(), "old", S_IFREG | 0644, 0), 0);
  run_script(second, "mv old new; setfacl -m u:4002:- new; chown 4001 new");
  setfsuid(4001);
  const int error = get_errno(fchmodat(root.get(), "new", 0640, 0));
  setfsuid(0);
  EXPECT_EQ(error, 0);
}

// The source exists at all times. The set-up is a race, so it is repeated.
TEST_F(MountUntraceableCallerTest, LinkFindsSourceThatIsBeingReplaced) {
  const fs::path mount = add_untracing_mount();
  write_text(second / "source", "");
  const std::jthread replacer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      write_text(second / "next", "");
      fs::rename(second / "next", second / "source");
    }
  });
  int link_count = 0;
  const auto is_source_missing = [&] {
    const fs::path destination = mount / std::to_string(link_count++);
    return get_errno(link((mount / "source").c_str(), destination.c_str())) == ENOENT;
  };
  EXPECT_KNOWN_BUG(EXPECT_FALSE(wait_until(is_source_missing)));
}

}  // namespace
}  // namespace canopy
