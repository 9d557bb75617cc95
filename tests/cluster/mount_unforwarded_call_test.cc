// Calls for which the kernel sends the mount no request of their own.
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>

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
  EXPECT_EQ(get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY)), EACCES);
  run_script(first, "chmod 604 file");
  EXPECT_EQ(get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY)), 0);
}

// The mount cannot tell where such a path enters it.
TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathThroughProc) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "touch file; chmod 600 file");
  const FileDescriptor root = open_file(
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}),
      O_PATH);
  const std::string path = fmt::format("/proc/self/fd/{}/file", root.get());
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const int error = get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY));
  ASSERT_THAT(error, testing::AnyOf(0, EACCES));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EACCES));
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInConnectAndSendmsg) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  ASSERT_EQ(mknod((first / "socket").c_str(), S_IFSOCK | 0600, 0), 0);
  const FileDescriptor root = open_file(
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}),
      O_PATH);
  // The scratch directory's path may exceed sun_path, so a thread gets its own working directory.
  const auto get_socket_errors = [&] {
    check_system_call(unshare(CLONE_FS), "unshare");
    check_system_call(fchdir(root.get()), "fchdir");
    sockaddr_un address{AF_UNIX, "socket"};
    const msghdr message{.msg_name = &address, .msg_namelen = sizeof address};
    const FileDescriptor client(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
    const FileDescriptor sender(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    const std::array errors{
        get_errno(
            connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address)),
        get_errno(sendmsg(sender.get(), &message, 0))};
    check_system_call(chdir("/"), "chdir");
    return errors;
  };
  EXPECT_THAT(std::async(std::launch::async, get_socket_errors).get(), testing::Each(EACCES));
  run_script(first, "chmod 602 socket");
  EXPECT_THAT(std::async(std::launch::async, get_socket_errors).get(), testing::Each(ECONNREFUSED));
}

}  // namespace
}  // namespace canopy
