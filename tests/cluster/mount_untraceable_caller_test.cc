// Calls that are right only if the mount can read the caller's system call.
#include <sys/inotify.h>

#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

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
  const int error = get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY));
  ASSERT_THAT(error, AnyOf(EACCES, 0));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EACCES));
}

TEST_F(MountUntraceableCallerTest, DotDotFollowsMove) {
  run_script(first,
             "mkdir -p queued/job done; printf queued > queued/state; printf done > done/state");
  const std::string state =
      run_script(add_untracing_mount() / "queued/job",
                 fmt::format("mv {0}/queued/job {0}/done; cat ../state", second.native()));
  ASSERT_THAT(state, AnyOf("done", "queued"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(state, "done"));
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
