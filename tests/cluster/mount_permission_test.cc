// A mount permits what a local file system permits, whatever /proc tells it about the caller.
#include <sys/fsuid.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/un.h>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kUser = 4001;

// The parameter selects the key of the mount on `first`, and what it can read in /proc.
class MountPermissionTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
    if (GetParam() == "Default") return;
    remove_mount(first);
    if (GetParam() == "ClientKey") {
      add_mount("first", {"--config", get_cluster_directory() / "unprivileged-client.toml"});
    } else {
      add_mount("first", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
    }
  }

  // Returns 0 or the errno of `call`.
  static int call_as_user(const std::function<int()>& call) {
    setfsgid(kUser);
    setfsuid(kUser);
    const int error = get_errno(call());
    setfsuid(0);
    setfsgid(0);
    return error;
  }

  static int open_as_user(const fs::path& path, int flags) {
    return call_as_user([&] { return FileDescriptor(open(path.c_str(), flags)).get(); });
  }

  static fs::path get_descriptor_path(const FileDescriptor& file) {
    return fmt::format("/proc/self/fd/{}", file.get());
  }

  // Runs `setup` as root, and then `script`, on the mounts and in a local directory.
  void expect_same_as_local(const std::string& setup, const std::string& script) {
    const fs::path local = get_scratch().get_path() / "local";
    fs::create_directory(local);
    for (const fs::path& directory : {local, second}) run_script(directory, "chmod 755 .;" + setup);
    EXPECT_EQ(run_script(first, script), run_script(local, script));
  }
};

INSTANTIATE_TEST_SUITE_P(Mount, MountPermissionTest,
                         testing::Values("Default", "ClientKey", "NoTracing"),
                         [](const auto& instance) { return instance.param; });

TEST_P(MountPermissionTest, ChecksModesWhereTheKernelSendsNoOpen) {
  run_script(second, "mkfifo -m 600 fifo; mkdir -m 700 private; mkdir -m 777 public");
  const FileDescriptor fifo = open_file(first / "fifo", O_PATH);
  EXPECT_EQ(open_as_user(first / "fifo", O_RDWR), EACCES);
  EXPECT_EQ(open_as_user(get_descriptor_path(fifo), O_RDWR), EACCES);
  EXPECT_EQ(open_as_user(first / "private/..", O_RDONLY), EACCES);
  EXPECT_EQ(open_as_user(first / "private/.", O_PATH), EACCES);
  run_script(second, "chmod 666 fifo; chmod 711 private");
  EXPECT_EQ(open_as_user(get_descriptor_path(fifo), O_RDWR), 0);
  EXPECT_EQ(open_as_user(first / "private/..", O_RDONLY), 0);

  const auto use_socket = [](auto function, const FileDescriptor& socket, const fs::path& path) {
    sockaddr_un address{AF_UNIX};
    path.native().copy(address.sun_path, sizeof address.sun_path - 1);
    return function(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address);
  };
  const FileDescriptor server(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const FileDescriptor client(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(get_errno(use_socket(bind, server, first / "public/socket")), 0);
  const FileDescriptor reference = open_file(first / "public/socket", O_PATH);
  for (const auto& [mode, expected_error] : {std::pair(0600, EACCES), std::pair(0666, 0)}) {
    ASSERT_EQ(chmod((second / "public/socket").c_str(), mode), 0);
    EXPECT_EQ(
        call_as_user([&] { return use_socket(connect, client, get_descriptor_path(reference)); }),
        expected_error);
  }
}

TEST_P(MountPermissionTest, RootOfUserNamespaceOverridesOnlyItsOwnModes) {
  if (Subprocess({"setpriv", "--reuid", "4001", "unshare", "--user", "true"})
          .wait_for_exit()
          .exit_code != 0)
    GTEST_SKIP() << "unprivileged user namespaces are disabled";
  expect_same_as_local(
      "mkdir home foreign; echo secret > foreign/file; chmod 600 foreign/file;"
      "chown 4001:4001 home; chown -R 4002:4002 foreign",
      R"(
    cd home
    try() {
      setpriv --reuid 4001 --regid 4001 --clear-groups unshare --map-root-user sh -ec "$1" &&
        echo "yes: $1" || echo "no: $1"
    }
    try 'mkdir -m 555 bin; touch bin/program; ln bin/program bin/link; mv bin/link bin/new; rm bin/new'
    try 'touch shadow; chmod 0 shadow; echo entry >> shadow; truncate -s 3 shadow; cat shadow'
    try 'setfattr -n user.name -v value shadow; getfattr -d shadow; chown 0:0 shadow'
    try 'mkdir -m 0 closed; mkdir -m 0 closed/inner; ls closed; mv closed/inner bin; rmdir bin/inner'
    try 'cat ../foreign/file'
    try 'touch ../foreign/new'
    try 'chmod 777 ../foreign'
    stat -c '%n %u:%g %a' *)");
}

TEST_P(MountPermissionTest, UsesTheCapabilitiesAndAllGroupsOfTheCaller) {
  expect_same_as_local(
      "mkdir -m 770 project; mkdir -m 705 excluded; mkdir -m 700 home; touch home/file;"
      "chgrp 6100 project excluded; chown -R 4002:4002 home",
      R"(
    try() { setpriv "$@" && echo "yes: ${*: -2}" || echo "no: ${*: -2}"; }
    member="--reuid 4001 --regid 4001 --groups `seq -s, 5000 6100`"
    try $member touch project/new
    try $member ls excluded
    try --bounding-set -all --inh-caps -all ls home
    try $member --inh-caps +dac_read_search --ambient-caps +dac_read_search ls home
    try $member --inh-caps +dac_read_search --ambient-caps +dac_read_search rm -f home/file
    try $member --inh-caps +chown --ambient-caps +chown chown 4003 home)");
}

// A read-only mount ends a mkdir after its lookup, where a check of the write permission would
// follow.
TEST_P(MountPermissionTest, RepeatedCallSeesRevokedSearchPermission) {
  run_script(second, "mkdir parent; chown 4001:4001 parent");
  const FileDescriptor parent = open_file(add_mount("read-only", {"-o", "ro"}) / "parent", O_PATH);
  const auto make_directory = [&] {
    return call_as_user(
        [&] { return syscall(SYS_mkdirat, parent.get(), "new", 0755L, 0L, 0L, 0L); });
  };
  for (int round = 0; round < 20; ++round) {
    fs::permissions(second / "parent", fs::perms::owner_all);
    ASSERT_EQ(make_directory(), EROFS);
    fs::permissions(second / "parent", fs::perms::group_all);
    ASSERT_EQ(make_directory(), EACCES);
  }
}

// The kernel checks an fchmod against the owner that it has cached.
TEST_P(MountPermissionTest, FormerOwnerCannotChangeAnOpenFile) {
  run_script(second, "touch file; chown 4001:4001 file");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  EXPECT_EQ(call_as_user([&] { return fchmod(file.get(), 0604); }), 0);
  run_script(second, "chown 4002 file");
  EXPECT_EQ(call_as_user([&] { return fchmod(file.get(), 0666); }), EPERM);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 0604);
}

}  // namespace
}  // namespace canopy
