// Calls for which the kernel sends the mount no request of their own.
#include <sys/inotify.h>

#include <future>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

using MountUnforwardedCallTest = MountTest;

// A stopped mount cannot sync the object, so syncfs must not succeed.
TEST_F(MountUnforwardedCallTest, SyncfsWaitsForTheMount) {
  const FileDescriptor file = open_file(first / "file", O_WRONLY | O_CREAT);
  write_text(file, "data");
  signal_mount(first, SIGSTOP);
  auto error = std::async(std::launch::async, [&] { return get_errno(syncfs(file.get())); });
  const std::future_status status = error.wait_for(std::chrono::minutes(1));
  signal_mount(first, SIGCONT);
  ASSERT_EQ(error.get(), 0);
  EXPECT_KNOWN_BUG(EXPECT_EQ(status, std::future_status::timeout));
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInInotifyWatch) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "touch file; chmod 600 file");
  const std::filesystem::path path =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}) /
      "file";
  ASSERT_EQ(get_errno(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get()), EACCES);
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const int error = get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY));
  ASSERT_THAT(error, testing::AnyOf(EACCES, 0));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EACCES));
}

}  // namespace
}  // namespace canopy
