// Calls for which the kernel sends the mount no request of their own.
#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <sys/xattr.h>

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

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathThroughProc) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "touch file; mkfifo fifo; mkdir directory; chmod 700 file fifo directory");
  const FileDescriptor root = open_file(
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}),
      O_PATH);
  const FileDescriptor file(openat(root.get(), "file", O_PATH | O_CLOEXEC));
  const FileDescriptor fifo(openat(root.get(), "fifo", O_PATH | O_CLOEXEC));
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const auto get_errors = [&] {
    std::vector<int> errors;
    for (const std::string& path : {fmt::format("/proc/self/fd/{}/file", root.get()),
                                    fmt::format("/proc/thread-self/fd/{}/directory", root.get()),
                                    fmt::format("/proc/{}/fd/{}", getpid(), file.get()),
                                    fmt::format("/proc/self/fd/{}", fifo.get())}) {
      errors.push_back(get_errno(inotify_add_watch(watcher.get(), path.c_str(), IN_MODIFY)));
      errors.push_back(get_errno(access(path.c_str(), R_OK)));
      errors.push_back(get_errno(FileDescriptor(open(path.c_str(), O_NONBLOCK | O_CLOEXEC)).get()));
    }
    return errors;
  };
  EXPECT_THAT(get_errors(), testing::Each(EACCES));
  run_script(first, "chmod o+r file fifo directory");
  EXPECT_THAT(get_errors(), testing::Each(0));
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootAtMountPointAndDescriptor) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "chmod 755 .; mkdir -m 700 directory");
  const std::filesystem::path mount =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  const FileDescriptor directory = open_file(mount / "directory", O_PATH);
  const auto get_errors = [&] {
    check_system_call(unshare(CLONE_FS), "unshare");
    const std::array errors{get_errno(access(mount.c_str(), W_OK)),
                            get_errno(faccessat(directory.get(), "", R_OK, AT_EMPTY_PATH)),
                            get_errno(fchdir(directory.get()))};
    check_system_call(chdir("/"), "chdir");
    return errors;
  };
  EXPECT_THAT(std::async(std::launch::async, get_errors).get(), testing::Each(EACCES));
  run_script(first, "chmod 777 . directory");
  EXPECT_THAT(std::async(std::launch::async, get_errors).get(), testing::Each(0));
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathThatAscendsToTheMount) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "touch file; chmod 600 file");
  add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  EXPECT_EQ(get_errno(access((get_data_directory() / "../squashing/file").c_str(), R_OK)), EACCES);
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathWithDots) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first,
             "mkdir -p work/child; mkdir -m 700 private; touch file; chmod 755 . work work/child");
  const std::filesystem::path mount =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  const FileDescriptor work = open_file(mount / "work", O_PATH);
  const auto get_errors = [&] {
    std::vector<int> errors;
    struct stat state {};
    for (const char* path : {"../private/.", "../private/./", "../private/../file"})
      errors.push_back(get_errno(fstatat(work.get(), path, &state, 0)));
    for (const char* path : {"../work", "../work/child"})
      errors.push_back(get_errno(faccessat(work.get(), path, W_OK, 0)));
    return errors;
  };
  EXPECT_THAT(get_errors(), testing::Each(EACCES));
  run_script(first, "chmod 777 work/child");
  EXPECT_THAT(get_errors(), testing::ElementsAre(EACCES, EACCES, EACCES, EACCES, 0));
  run_script(first, "chmod 711 private; chmod 777 work");
  EXPECT_THAT(get_errors(), testing::Each(0));
}

TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathWithDotAfterSymlink) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, "chmod 755 .; mkdir -m 700 private; mkdir -m 755 work; ln -s private link");
  const std::filesystem::path mount =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  std::filesystem::create_symlink(mount / "work", first / "work/absolute");
  std::filesystem::create_symlink("../private/.", first / "work/dot");
  const FileDescriptor work = open_file(mount / "work", O_PATH);
  const auto get_errors = [&] {
    std::vector<int> errors;
    struct stat state {};
    // The mount cannot tell the repetition of a call from its return to the first directory.
    for (const char* path : {"../link/.", "dot", "../private/../work", "../private/../work"})
      errors.push_back(get_errno(fstatat(work.get(), path, &state, 0)));
    for (const char* path : {"../work/../private", "absolute/../private"})
      errors.push_back(get_errno(faccessat(work.get(), path, X_OK, 0)));
    errors.push_back(get_errno(faccessat(work.get(), "../work/../work", W_OK, 0)));
    return errors;
  };
  EXPECT_THAT(get_errors(), testing::Each(EACCES));
  // These search no directory that they may not.
  struct stat state {};
  for (const char* path : {"../link", "absolute/../private", "../work/../private/"})
    EXPECT_EQ(get_errno(fstatat(work.get(), path, &state, 0)), 0) << path;
  run_script(first, "chmod 711 private; chmod 777 work");
  EXPECT_THAT(get_errors(), testing::Each(0));
}

TEST_F(MountUnforwardedCallTest, ListxattrOmitsNamesThatGetxattrRefuses) {
  write_text(first / "file", "");
  for (const char* name : {"security.capability", "security.selinux", "user.note"})
    check_canopy({"fs", "xattr", "set", "/file", name, "1"});
  const std::string expected_names("user.note\0", 10);
  EXPECT_EQ(listxattr((first / "file").c_str(), nullptr, 0), std::ssize(expected_names));
  std::string names(expected_names.size(), 'x');
  EXPECT_EQ(listxattr((first / "file").c_str(), names.data(), names.size()), std::ssize(names));
  EXPECT_EQ(names, expected_names);
}

// The mount sends no request to another file system, so it cannot tell where this path enters it.
TEST_F(MountUnforwardedCallTest, ClientKeySquashesRootInPathThroughAnotherFuseMount) {
  if (geteuid() != 0) GTEST_SKIP() << "only root is squashed";
  run_script(first, R"(touch file; chmod 600 file; mkdir -m 700 private; mkdir -m 755 public
    for name in file private public; do ln -s ../squashing/$name $name.link; done)");
  add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  for (const int mode : {R_OK, W_OK}) {
    EXPECT_EQ(get_errno(access((first / "file.link").c_str(), mode)), EACCES);
    EXPECT_EQ(get_errno(access((first / "private.link").c_str(), mode)), EACCES);
  }
  EXPECT_EQ(get_errno(access((first / "public.link").c_str(), R_OK)), 0);
  EXPECT_EQ(get_errno(access((first / "public.link").c_str(), W_OK)), EACCES);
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
    mmsghdr messages{message};
    const std::array errors{
        get_errno(
            connect(client.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address)),
        get_errno(sendmsg(sender.get(), &message, 0)),
        get_errno(sendmmsg(sender.get(), &messages, 1, 0))};
    check_system_call(chdir("/"), "chdir");
    return errors;
  };
  EXPECT_THAT(std::async(std::launch::async, get_socket_errors).get(), testing::Each(EACCES));
  run_script(first, "chmod 602 socket");
  EXPECT_THAT(std::async(std::launch::async, get_socket_errors).get(), testing::Each(ECONNREFUSED));
}

}  // namespace
}  // namespace canopy
