// A mount refuses what the mode and the ACL forbid, whichever reply its kernel has applied, and
// also if it cannot read the caller's credentials.
#include <linux/capability.h>
#include <sys/fsuid.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <sys/xattr.h>

#include <numeric>
#include <thread>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

constexpr uid_t kOwner = 4001;
constexpr uid_t kOtherUser = 4002;
constexpr gid_t kDeniedGroup = 9000;

// Returns 0 or the errno of `call`. Changes the ids of this thread only.
int call_as_user(uid_t uid, const std::function<int()>& call,
                 const std::vector<gid_t>& groups = {}) {
  check_system_call(syscall(SYS_setgroups, groups.size(), groups.data()), "setgroups");
  setfsgid(uid);
  setfsuid(uid);
  const int error = get_errno(call());
  setfsuid(0);
  setfsgid(0);
  // A later command of this process would fail with over 1,024 groups.
  check_system_call(syscall(SYS_setgroups, 0, nullptr), "setgroups");
  return error;
}

int open_as_user(uid_t uid, const fs::path& path, int flags,
                 const std::vector<gid_t>& groups = {}) {
  return call_as_user(
      uid, [&] { return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC, 0666)).get(); },
      groups);
}

int unlink_as_user(uid_t uid, const fs::path& path, const std::vector<gid_t>& groups = {}) {
  return call_as_user(
      uid, [&] { return unlink(path.c_str()); }, groups);
}

std::jthread start_loop(std::function<void()> step) {
  return std::jthread([step = std::move(step)](const std::stop_token& stop) {
    while (!stop.stop_requested()) step();
  });
}

// Each completed write makes the kernel discard the attributes of the replies that it overlaps.
std::jthread start_writer(const FileDescriptor& file) {
  write_text(file, "x");
  return start_loop([&file] { EXPECT_EQ(pwrite(file.get(), "x", 1, 0), 1); });
}

// The parameter selects the options of the mount on `first`.
class MountAuthorizationTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
    if (GetParam() == "Default") return;
    remove_mount(first);
    add_mount("first", get_options());
  }

  Arguments get_options() const {
    if (GetParam() == "ClientKey")
      return {"--config", get_cluster_directory() / "unprivileged-client.toml"};
    return {};
  }
};

INSTANTIATE_TEST_SUITE_P(Mount, MountAuthorizationTest, testing::Values("Default", "ClientKey"),
                         [](const auto& instance) { return instance.param; });

TEST_P(MountAuthorizationTest, RemoteChmodAppliesWhileTheFileIsWritten) {
  run_script(second, "touch {0..9}; chown 4001:4001 *; chmod 666 *; setfattr -n user.name -v 1 *");
  for (int index = 0; index < 10; ++index) {
    const fs::path path = first / std::to_string(index);
    const FileDescriptor file = open_file(path, O_WRONLY);
    const std::jthread writer = start_writer(file);
    ASSERT_EQ(chmod((second / path.filename()).c_str(), 0600), 0);
    const char* name = path.c_str();
    EXPECT_EQ(call_as_user(kOtherUser, [&] { return faccessat(AT_FDCWD, name, R_OK, AT_EACCESS); }),
              EACCES);
    EXPECT_EQ(call_as_user(kOtherUser, [&] { return getxattr(name, "user.name", nullptr, 0); }),
              EACCES);
    EXPECT_EQ(open_as_user(kOtherUser, path, O_RDWR), EACCES);
    EXPECT_EQ(call_as_user(kOtherUser, [&] { return truncate(name, 0); }), EACCES);
    EXPECT_EQ(open_as_user(kOwner, path, O_RDWR), 0);
  }
}

TEST_P(MountAuthorizationTest, FormerOwnerCannotChangeAFileThatItWrites) {
  run_script(second, "touch {0..9}; chown 4001:4001 *; chmod 666 *");
  for (int index = 0; index < 10; ++index) {
    const fs::path path = second / std::to_string(index);
    const FileDescriptor file = open_file(first / path.filename(), O_WRONLY);
    {
      const std::jthread writer = start_writer(file);
      ASSERT_EQ(chown(path.c_str(), kOtherUser, kOtherUser), 0);
      struct stat attributes {};
      ASSERT_EQ(call_as_user(kOwner, [&] { return fstat(file.get(), &attributes); }), 0);
    }
    const std::array<timespec, 2> times{};
    EXPECT_EQ(call_as_user(kOwner, [&] { return fchmod(file.get(), 04777); }), EPERM);
    EXPECT_EQ(call_as_user(kOwner, [&] { return fchown(file.get(), kOwner, kOwner); }), EPERM);
    EXPECT_EQ(call_as_user(kOwner, [&] { return futimens(file.get(), times.data()); }), EPERM);
    EXPECT_EQ(read_attributes(path).st_mode, S_IFREG | 0666);
  }
}

TEST_P(MountAuthorizationTest, ConcurrentLookupDoesNotApproveAnotherVictimInStickyDirectory) {
  run_script(second, "mkdir -m 1777 tmp");
  const fs::path path = first / "tmp/lock";
  const fs::path remote_path = second / "tmp/lock";
  std::vector<std::jthread> threads;
  for (int index = 0; index < 4; ++index) {
    threads.push_back(start_loop([&] { unlink_as_user(kOtherUser, path); }));
    threads.push_back(start_loop([&] { open_as_user(kOtherUser, path, O_PATH); }));
  }
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(4);
  do {
    ASSERT_EQ(open_as_user(kOtherUser, remote_path, O_CREAT | O_EXCL), 0);
    unlink_as_user(kOtherUser, remote_path);
    ASSERT_EQ(open_as_user(kOwner, remote_path, O_CREAT | O_EXCL), 0);
    ASSERT_EQ(unlink_as_user(kOtherUser, path), EPERM);
    ASSERT_EQ(unlink_as_user(kOwner, remote_path), 0);
  } while (std::chrono::steady_clock::now() < deadline);
}

TEST_P(MountAuthorizationTest, CapabilitiesApplyAfterPermissionsHaveChanged) {
  const std::string script = R"(
    run_with() {
      setpriv --reuid 4001 --regid 4001 --clear-groups --inh-caps $1 --ambient-caps $1 sh -ec "$2" &&
        echo "yes: $*" || echo "no: $*"
    }
    cd top
    run_with +chown 'mkdir d d/inner tmp; touch d/file file tmp/file; chmod 1777 tmp;
                     chmod 700 d d/inner file; chown 4002:4002 d/* d file tmp/file tmp'
    for capability in -all +dac_read_search +fowner +dac_override +chown; do
      for command in 'ls d/inner' 'cat file' 'echo >> file' 'chmod 600 file' 'touch -c file' \
          'touch -cd @1 file' 'setfacl -m u:4003:r file; setfacl -b file' \
          'setfattr -n user.name -v 1 file' \
          'mv tmp/file tmp/new; mv tmp/new tmp/file' 'mv d/inner .; mv inner d' 'chown 4003 file'; do
        run_with $capability "$command"
      done
    done)";
  const fs::path local = get_scratch().get_path() / "local";
  fs::create_directory(local);
  for (const fs::path& root : {local, second}) run_script(root, "mkdir top; chown 4001:4001 top");
  const std::string expected = run_script(local, script);
  EXPECT_EQ(run_script(first, script), expected);
}

TEST_P(MountAuthorizationTest, AclDeniesAGroupBeyondTheLimitOfARequest) {
  run_script(second, R"(mkdir -m 777 denied granted; touch file denied/file; chmod 666 file
    setfacl -m g:9000:- denied file; setfacl -m g:9001:- granted)");
  std::vector<gid_t> groups(1100);
  std::iota(groups.begin(), groups.end(), kDeniedGroup + 1 - groups.size());
  EXPECT_EQ(open_as_user(kOwner, first / "file", O_RDONLY, groups), EACCES);
  EXPECT_EQ(open_as_user(kOwner, first / "denied", O_RDONLY, groups), EACCES);
  EXPECT_EQ(unlink_as_user(kOwner, first / "denied/file", groups), EACCES);
  run_script(second, "setfacl -m g:9000:rx denied");
  EXPECT_EQ(open_as_user(kOwner, first / "denied/new", O_CREAT, groups), EACCES);
  EXPECT_EQ(open_as_user(kOwner, first / "granted/new", O_CREAT, groups), 0);
}

TEST_P(MountAuthorizationTest, AclDeniesAGroupAtTheDescriptorLimit) {
  if (kHasSanitizers) GTEST_SKIP() << "the vptr check needs a pipe, and fails without a descriptor";
  run_script(second, R"(mkdir -m 777 denied files; touch denied/file; setfacl -m g:9000:- denied
    for index in {0..199}; do echo text > files/$index; done)");
  const fs::path limited = add_mount("limited", get_options(), {"prlimit", "--nofile=200"});
  ASSERT_EQ(open_as_user(kOwner, limited / "denied", O_RDONLY), 0);
  std::vector<FileDescriptor> files;
  for (char byte = 0; files.empty() || read(files.back().get(), &byte, 1) == 1;) {
    const fs::path path = limited / "files" / std::to_string(files.size());
    files.emplace_back(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  }
  ASSERT_LE(files.size(), 200);
  const rlimit limit{100, 100};  // Removes the descriptors that the mount reserves.
  ASSERT_EQ(prlimit(get_mount_pid(limited), RLIMIT_NOFILE, &limit, nullptr), 0);
  const auto is_refusal = testing::AnyOf(EACCES, ENFILE);
  EXPECT_THAT(open_as_user(kOwner, limited / "denied", O_RDONLY, {kDeniedGroup}), is_refusal);
  EXPECT_THAT(unlink_as_user(kOwner, limited / "denied/file", {kDeniedGroup}), is_refusal);
}

TEST_P(MountAuthorizationTest, CreateOpensTheFileThatAnotherMemberOfTheGroupHasCreated) {
  run_script(second, "mkdir -m 2777 shared; chgrp 5001 shared");
  const mode_t previous_umask = umask(002);
  const auto create_files = [](uid_t uid, const fs::path& path) {
    for (int round = 0; round < 400 && !HasFailure(); ++round) {
      EXPECT_EQ(open_as_user(uid, path, O_CREAT | O_RDWR, {5001}), 0);
      unlink_as_user(uid, path);
    }
  };
  const std::array mounts{first, second, add_mount("third", get_options())};
  const fs::path non_member_path = add_mount("fourth", get_options()) / "shared/lock";
  {
    const std::jthread non_member = start_loop([&] {
      struct stat attributes {};
      const int error = call_as_user(4009, [&] {
        const FileDescriptor file(
            open(non_member_path.c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0666));
        return file.is_open() ? fstat(file.get(), &attributes) : -1;
      });
      EXPECT_TRUE(error != 0 || attributes.st_uid == 4009) << "st_uid=" << attributes.st_uid;
    });
    std::vector<std::jthread> members(mounts.size());
    for (size_t index = 0; index < mounts.size(); ++index)
      members[index] = std::jthread(create_files, kOwner + index, mounts[index] / "shared/lock");
  }
  umask(previous_umask);
}

class DefaultMountAuthorizationTest : public MountAuthorizationTest {
 protected:
  fs::path add_client_key_mount() {
    return add_mount("squashed",
                     {"--config", get_cluster_directory() / "unprivileged-client.toml"});
  }
};

INSTANTIATE_TEST_SUITE_P(Mount, DefaultMountAuthorizationTest, testing::Values("Default"),
                         [](const auto& instance) { return instance.param; });

TEST_P(DefaultMountAuthorizationTest, AclAppliesToCallsThatTheKernelDecidesAlone) {
  sockaddr_un address{AF_UNIX};
  (first / "socket").native().copy(address.sun_path, sizeof address.sun_path - 1);
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  const FileDescriptor server(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  const FileDescriptor client(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  ASSERT_EQ(get_errno(bind(server.get(), generic_address, sizeof address)), 0);
  run_script(second,
             "mkfifo fifo; mkdir directory; chmod 700 *; chgrp 4002 *; setfacl -m u:4001:rwx *");
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const auto add_watch = [&] {
    return inotify_add_watch(watcher.get(), (first / "directory").c_str(), IN_CREATE);
  };
  const auto connect_client = [&] {
    return connect(client.get(), generic_address, sizeof address);
  };
  for (const auto& [uid, expected_error] : {std::pair(kOtherUser, EACCES), std::pair(kOwner, 0)}) {
    EXPECT_EQ(open_as_user(uid, first / "fifo", O_RDWR), expected_error);
    EXPECT_EQ(open_as_user(uid, first / "directory/.", O_PATH), expected_error);
    EXPECT_EQ(call_as_user(uid, connect_client), expected_error);
    EXPECT_EQ(call_as_user(uid, add_watch), expected_error);
  }
}

TEST_P(DefaultMountAuthorizationTest, AclDeniesUntraceableOpenOfFifo) {
  run_script(second, "mkfifo -m 666 fifo; setfacl -m u:4002:- fifo");
  const fs::path untraced = add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
  for (const fs::path& root : {first, untraced})
    EXPECT_EQ(open_as_user(kOtherUser, root / "fifo", O_RDWR), EACCES) << root;
}

TEST_P(DefaultMountAuthorizationTest, RootWithoutCapabilitiesCannotChangeItsFormerFile) {
  write_text(second / "file", "");
  EXPECT_EQ(run_script(get_scratch().get_path(), R"(exec 3< first/file; chown 4001 second/file
    setpriv --bounding-set -all --inh-caps -all python3 -c 'import os; os.fchmod(3, 0o777)' || true
    stat -c %a second/file)"),
            "600\n");
}

TEST_P(DefaultMountAuthorizationTest, ClientKeyIgnoresAclEntryOfGroupZero) {
  fs::permissions(get_scratch().get_path(), fs::perms::group_exec, fs::perm_options::add);
  const fs::path squashed = add_client_key_mount();
  run_script(second, R"(touch file; mkdir directory; touch directory/entry; chmod 700 file directory
    chown -R 4001:4001 file directory; setfacl -m g:0:rwx,g:5000:rwx file directory
    mkdir -m 711 searchable; touch searchable/entry; chown -R 4001:4001 searchable
    setfacl -m g:0:rwx,g:5000:rwx searchable)");
  const auto get_errors = [&](const std::vector<gid_t>& groups) {
    return std::vector{open_as_user(kOtherUser, squashed / "file", O_RDONLY, groups),
                       open_as_user(kOtherUser, squashed / "file", O_WRONLY | O_TRUNC, groups),
                       open_as_user(kOtherUser, squashed / "directory", O_RDONLY, groups),
                       unlink_as_user(kOtherUser, squashed / "directory/entry", groups),
                       unlink_as_user(kOtherUser, squashed / "searchable/entry", groups)};
  };
  EXPECT_THAT(get_errors({0}), testing::Each(EACCES));
  EXPECT_THAT(get_errors({0, 5000}), testing::Each(0));
  EXPECT_EQ(open_as_user(kOtherUser, first / "file", O_RDWR, {0}), 0);
}

TEST_P(DefaultMountAuthorizationTest, ClientKeyIgnoresAclDenialOfGroupZero) {
  fs::permissions(get_scratch().get_path(), fs::perms::group_exec, fs::perm_options::add);
  const fs::path squashed = add_client_key_mount();
  run_script(second, "touch file; chmod 644 file; chown 4001:4001 file; setfacl -m g:0:--- file");
  ASSERT_EQ(open_as_user(kOtherUser, squashed / "file", O_RDONLY, {5000}), 0);
  const int error = open_as_user(kOtherUser, squashed / "file", O_RDONLY, {0});
  ASSERT_THAT(error, testing::AnyOf(0, EACCES));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
}

TEST_P(DefaultMountAuthorizationTest, StatWithClientKeyKeepsSetIdBitsAfterWriteOfRoot) {
  const fs::path squashed = add_client_key_mount();
  run_script(second, "touch file; chown 4001:4001 file; chmod 6755 file");
  const FileDescriptor file = open_file(first / "file", O_WRONLY);
  for (const int size : {1, 2, 3}) {
    write_text(file, "x");
    const struct stat attributes = read_attributes(squashed / "file");
    EXPECT_EQ(attributes.st_size, size);
    EXPECT_EQ(attributes.st_mode, S_IFREG | 06755);
  }
}

TEST_P(DefaultMountAuthorizationTest, WriteRemovesSetIdBitsThatAnotherMountHasSetSinceTheOpen) {
  const FileDescriptor file = open_file(first / "file", O_CREAT | O_WRONLY);
  const auto write_byte = [&] { return write(file.get(), "x", 1); };
  ASSERT_EQ(fchown(file.get(), kOwner, kOwner), 0);
  for (const fs::path& observer : {first, second, add_client_key_mount()}) {
    ASSERT_EQ(call_as_user(kOtherUser, write_byte), 0);
    ASSERT_EQ(chmod((second / "file").c_str(), 06777), 0);
    ASSERT_EQ(call_as_user(kOtherUser, write_byte), 0);
    EXPECT_EQ(read_attributes(observer / "file").st_mode, S_IFREG | 0777) << observer;
  }
}

TEST_P(DefaultMountAuthorizationTest, CapabilityDecidesWhetherAWriteKeepsSetIdBits) {
  const std::string script = R"(
    user='--reuid 4002 --regid 4002 --clear-groups'
    for options in '' "$user" '--bounding-set -fsetid' "$user --inh-caps +fsetid --ambient-caps +fsetid"; do
      for command in 'echo >> file' 'echo > file' 'truncate -s 9 file' 'fallocate -l 9 file'; do
        echo text > file; chown 4001:4001 file; chmod 6777 file
        setpriv $options sh -c "$command"
        stat -c "$options $command: %a" file; rm file
      done
    done)";
  const fs::path local = get_scratch().get_path() / "local";
  fs::create_directory(local);
  EXPECT_EQ(run_script(first, script), run_script(local, script));
}

// The set-up is repeated, because a periodic call of the mount can fetch the new mode.
// The writing mount has not seen the bit, unless its periodic registration intervenes.
TEST_P(DefaultMountAuthorizationTest, CapabilityKeepsSetIdBitOfAnotherMountInWrite) {
  const auto write_as = [&](std::string_view options) {
    return run_script(get_scratch().get_path(), fmt::format(R"(
      rm -f second/file; touch second/file; chown 4001:4001 second/file; chmod 755 second/file
      setpriv {} sh -ec 'exec 3> first/file; chmod u+s second/file; echo text >&3'
      stat -c %a second/file)",
                                                            options));
  };
  EXPECT_EQ(write_as("--reuid 4001 --regid 4001 --clear-groups --inh-caps +fsetid "
                     "--ambient-caps +fsetid"),
            "4755\n");
  EXPECT_EQ(write_as("--bounding-set -fsetid"), "755\n");
}

TEST_P(DefaultMountAuthorizationTest, ChownWithoutIdsOfAnotherUsersSetIdFileFails) {
  run_script(second, "touch file; chown 4001:4001 file; chmod 4777 file");
  const auto change_owner = [&] { return chown((first / "file").c_str(), -1, -1); };
  EXPECT_EQ(call_as_user(kOtherUser, change_owner), EPERM);
  EXPECT_EQ(read_attributes(second / "file").st_mode, S_IFREG | 04777);
}

// After a refused lookup, Linux 6.12 invalidates the dentry. "." has no lookup, so it shows on
// every kernel that the getattr is refused instead.
TEST_P(DefaultMountAuthorizationTest, RefusesASearchBeforeItsLookup) {
  run_script(second, "mkdir -p project/run; chown -R 4001:4001 project; chmod 700 project");
  const fs::path project = add_client_key_mount() / "project";
  const FileDescriptor start = open_file(project, O_PATH);
  FileDescriptor directory;
  const auto open_directory = [&] {
    directory = FileDescriptor(openat(start.get(), "run", O_PATH | O_CLOEXEC));
    return directory.get();
  };
  EXPECT_EQ(call_as_user(kOwner, open_directory), 0);
  struct stat attributes {};
  EXPECT_EQ(get_errno(stat((project / "run").c_str(), &attributes)), EACCES);
  EXPECT_EQ(get_errno(fstatat(start.get(), ".", &attributes, 0)), EACCES);
  EXPECT_EQ(fs::read_symlink(fmt::format("/proc/self/fd/{}", directory.get())), project / "run");
}

TEST_P(DefaultMountAuthorizationTest, AncestorOfCachedSealedTreeHasCurrentDefaultAclAndQuota) {
  fs::create_directories(second / "project/tree/inner");
  check_canopy({"subtree", "seal", "/project/tree"});
  const fs::path project = first / "project";
  for (int round = 0; round < 3; ++round) read_attributes(project / "tree/inner");
  for (const bool has_acl : {false, true, false, true}) {
    run_script(second, has_acl ? "setfacl -dm u:4001:rwx project" : "setfacl -k project");
    EXPECT_EQ(get_errno(getxattr(project.c_str(), "system.posix_acl_default", nullptr, 0)),
              has_acl ? 0 : ENODATA);
  }
  check_canopy({"quota", "set", "/project", "--files", "1000"});
  struct statvfs usage {};
  ASSERT_EQ(statvfs(project.c_str(), &usage), 0);
  EXPECT_EQ(usage.f_files, 1000);
}

TEST_P(DefaultMountAuthorizationTest, RenamedFileHasItsCurrentAcl) {
  run_script(second, "touch old; chmod 644 old");
  ASSERT_EQ(open_as_user(kOtherUser, first / "old", O_RDONLY), 0);
  run_script(second, "mv old new; setfacl -m u:4002:- new");
  EXPECT_EQ(get_errno(getxattr((first / "new").c_str(), "system.posix_acl_access", nullptr, 0)), 0);
}

TEST_P(DefaultMountAuthorizationTest, TruncatingCreateInStickyDirectoryIsNotStale) {
  run_script(second, "mkdir -m 1777 shared; setfacl -dm o:rw shared");
  const auto create_files = [](uid_t uid, const fs::path& path) {
    for (int round = 0; round < 400 && !HasFailure(); ++round) {
      // EACCES depends on fs.protected_regular.
      EXPECT_THAT(open_as_user(uid, path, O_CREAT | O_WRONLY | O_TRUNC), testing::AnyOf(0, EACCES));
      unlink_as_user(uid, path);
    }
  };
  const std::array mounts{first, second, add_mount("third", get_options())};
  std::vector<std::jthread> users(mounts.size());
  for (size_t index = 0; index < mounts.size(); ++index)
    users[index] = std::jthread(create_files, kOwner + index, mounts[index] / "shared/lock");
}

TEST_P(DefaultMountAuthorizationTest, AccessUsesThePermittedCapabilitiesOfRoot) {
  run_script(first, "touch file; chown 4001:4001 file; chmod 600 file");
  __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
  std::array<__user_cap_data_struct, 2> original{};
  check_system_call(syscall(SYS_capget, &header, original.data()), "capget");
  auto reduced = original;
  reduced[0].effective = reduced[1].effective = 0;
  const fs::path path = first / "file";
  check_system_call(syscall(SYS_capset, &header, reduced.data()), "capset");
  for (int count = 0; count < 5; ++count) EXPECT_EQ(get_errno(access(path.c_str(), R_OK)), 0);
  EXPECT_EQ(get_errno(faccessat(AT_FDCWD, path.c_str(), R_OK, AT_EACCESS)), EACCES);
  check_system_call(syscall(SYS_capset, &header, original.data()), "capset");
}

TEST_P(DefaultMountAuthorizationTest, AclGrantsAChangeToAGroupBeyondTheLimitOfARequest) {
  run_script(second, "mkdir -m 770 project; setfacl -m g:6999:rwx project");
  std::vector<gid_t> groups(2000);
  std::iota(groups.begin(), groups.end(), 5000);
  EXPECT_EQ(open_as_user(kOwner, add_client_key_mount() / "project/new", O_CREAT, groups), 0);
}

TEST_P(DefaultMountAuthorizationTest, ParentOfDescriptorHasItsCurrentAcl) {
  run_script(second, "mkdir -p project/job; setfacl -m u:4001:r project");
  const FileDescriptor job = open_file(first / "project/job", O_PATH);
  const std::string path = fmt::format("/proc/self/fd/{}/..", job.get());
  const auto read_acl_size = [](const fs::path& target) {
    return check_system_call(getxattr(target.c_str(), "system.posix_acl_access", nullptr, 0),
                             "getxattr");
  };
  read_acl_size(path);
  run_script(second, "setfacl -m u:4002:r project");
  EXPECT_EQ(read_acl_size(path), read_acl_size(second / "project"));
}

TEST_P(DefaultMountAuthorizationTest, CapabilitiesDecideWhetherAChownKeepsSetIdBits) {
  const auto change_group = [&](const char* mode, const char* capabilities) {
    return run_script(first, fmt::format(R"(touch {0}; chown 4002:4002 {0}; chmod {0} {0}
      setpriv --reuid 4001 --regid 4001 --clear-groups --inh-caps {1} --ambient-caps {1} \
        chgrp 4003 {0} || true
      stat -c '%a %g' {0})",
                                         mode, capabilities));
  };
  EXPECT_EQ(change_group("4755", "+chown"), "4755 4002\n");
  EXPECT_EQ(change_group("2644", "+chown,+fowner,+fsetid"), "2644 4003\n");
}

TEST_P(DefaultMountAuthorizationTest, ChownRemovesSetIdBitsAsOnALocalFileSystem) {
  const auto change_groups = [&](const fs::path& parent) {
    return run_script(parent, R"(mkdir -m 777 files; cd files
      for uid in 0 4001 4002; do for mode in 2644 2755 6644; do
        for caps in +chown +chown,+fowner +chown,+fsetid +chown,+fowner,+fsetid; do
          name=$uid$mode$caps; touch $name; chown 4002:4002 $name; chmod $mode $name
          setpriv --reuid $uid --regid 4001 --clear-groups --bounding-set -all,$caps \
            --inh-caps $caps --ambient-caps $caps chgrp 4003 $name 2>/dev/null || true
      done; done; done
      stat -c '%n %a %g' *)");
  };
  // Before Linux 6.2, a chown keeps every set-group-ID bit that is not executable.
  const std::string expected = change_groups(get_scratch().get_path());
  if (expected.find("02644+chown,+fowner 644") == std::string::npos) GTEST_SKIP() << "old kernel";
  EXPECT_EQ(change_groups(first), expected);
}

// With set-user-ID, only a member of both the former and the new group keeps set-group-ID.
TEST_P(DefaultMountAuthorizationTest, ChownByGroupMemberRemovesSetIdBitsAsOnALocalFileSystem) {
  const auto change_groups = [&](const fs::path& parent) {
    return run_script(parent, R"(mkdir -m 777 files; cd files
      for uid in 0 4002; do for mode in 2644 6644; do for ids in 4002:1 1:4002 4002:4003; do
        name=$uid-$mode-$ids; touch $name; chown $uid:4002 $name; chmod $mode $name
        setpriv --reuid $uid --regid ${ids%:*} --groups ${ids#*:} --bounding-set -all,+chown \
          --inh-caps +chown --ambient-caps +chown chgrp 4003 $name
      done; done; done
      stat -c '%n %a %g' *)");
  };
  EXPECT_EQ(change_groups(first), change_groups(get_scratch().get_path()));
}

// Overlayfs uses the credentials of its mounter, which /proc/TID/status does not show.
TEST_P(DefaultMountAuthorizationTest, OverlayCopiesAFileWhoseOwnerHasChanged) {
  const auto copy_file = [&](const fs::path& parent) {
    return run_script(get_scratch().get_path(), fmt::format(R"sh(
      mkdir {0}/lower; echo text > {0}/lower/file; chown 4001 {0}/lower/file; chmod 600 {0}/lower/file
      cd "$(mktemp -dp .)"; mkdir upper work merged
      unshare -m sh -ec '
        mount -t overlay overlay -o userxattr,lowerdir={0}/lower,upperdir=upper,workdir=work merged
        setpriv --bounding-set=-all,+chown chown 0 merged/file; echo copied' || true)sh",
                                                            parent.native()));
  };
  if (copy_file(get_scratch().get_path()).empty()) GTEST_SKIP() << "cannot mount an overlay";
  EXPECT_EQ(copy_file(first), "copied\n");
}

// The caller has a capability that the mount lacks, so the mount may not read its kernel stack.
TEST_P(DefaultMountAuthorizationTest, OverlayOfUntraceableCallerCopiesAFileWhoseOwnerHasChanged) {
  const auto copy_file = [&](const fs::path& parent) {
    run_script(parent, "mkdir -m 700 lower; echo text > lower/file");
    const FileDescriptor pinned = open_file(parent / "lower/file", O_PATH);  // Prevents eviction.
    return run_script(get_scratch().get_path(), fmt::format(R"sh(
      lower={}/lower; chown 4001 $lower/file; chmod 600 $lower/file
      cd "$(mktemp -dp .)"; mkdir upper work merged
      LC_ALL=C unshare -m sh -ec "
        mount -t overlay overlay -o userxattr,lowerdir=$lower,upperdir=upper,workdir=work merged
        setpriv --bounding-set=-all,+chown,+sys_ptrace chown 0 merged/file
        echo copied" 2>&1 || true)sh",
                                                            parent.native()));
  };
  if (copy_file(get_scratch().get_path()) != "copied\n") GTEST_SKIP() << "cannot mount an overlay";
  const std::string output =
      copy_file(add_mount("untraced", get_options(), {"setpriv", "--bounding-set", "-sys_ptrace"}));
  ASSERT_THAT(output, testing::AnyOf("copied\n", testing::HasSubstr("Permission denied")));
  EXPECT_KNOWN_BUG(EXPECT_EQ(output, "copied\n"));
}

// An invalidation of the cached ACL would make the kernel discard the owner in the lookup's reply.
TEST_P(DefaultMountAuthorizationTest, NewOwnerCanChangeARenamedFileWithANewAcl) {
  write_text(first / "old", "");
  run_script(second, "mv old new; setfacl -m u:4002:- new; chown 4001 new");
  const auto change_mode = [&] { return chmod((first / "new").c_str(), 0640); };
  EXPECT_EQ(call_as_user(kOwner, change_mode), 0);
  EXPECT_GT(getxattr((first / "new").c_str(), "system.posix_acl_access", nullptr, 0), 0);
}

TEST_P(DefaultMountAuthorizationTest, UntraceableNewOwnerCanChangeARenamedDirectory) {
  const fs::path untraced =
      add_mount("untraced", get_options(), {"setpriv", "--bounding-set", "-sys_ptrace"});
  run_script(second, "mkdir old; setfacl -dm u:4002:r old");
  read_attributes(untraced / "old");
  run_script(second, "chown 4001 old; mv old new");
  EXPECT_EQ(call_as_user(kOwner, [&] { return chmod((untraced / "new").c_str(), 0700); }), 0);
}

TEST_P(DefaultMountAuthorizationTest, UntraceableCallerReadsCurrentAclAfterChownAndRename) {
  const fs::path untraced =
      add_mount("untraced", get_options(), {"setpriv", "--bounding-set", "-sys_ptrace"});
  const auto read_acl_size = [](const fs::path& path) {
    return check_system_call(getxattr(path.c_str(), "system.posix_acl_default", nullptr, 0), "ACL");
  };
  run_script(second, "mkdir old; setfacl -dm u:4002:r old");
  const fs::path incapable = add_mount(
      "incapable", get_options(), {"setpriv", "--bounding-set", "-sys_ptrace,-dac_read_search"});
  // Keeps the inodes from eviction.
  const std::array pinned{open_file(untraced / "old", O_PATH),
                          open_file(incapable / "old", O_PATH)};
  for (const fs::path& mount : {untraced, incapable}) read_acl_size(mount / "old");
  run_script(second, "setfacl -dm u:4003:r old; chown 4001 old; mv old new");
  const auto expected_size = read_acl_size(second / "new");
  EXPECT_EQ(read_acl_size(untraced / "new"), expected_size);
  EXPECT_KNOWN_BUG(EXPECT_EQ(read_acl_size(incapable / "new"), expected_size));
}

// The kernel checks the cached owner, and sends no request.
TEST_P(DefaultMountAuthorizationTest, NewOwnerCanChangeAnOpenFile) {
  write_text(second / "file", "");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  ASSERT_EQ(chown((second / "file").c_str(), kOwner, kOwner), 0);
  const auto change_mode = [&] { return fchmod(file.get(), 0640); };
  EXPECT_KNOWN_BUG(EXPECT_EQ(call_as_user(kOwner, change_mode), 0));
  ASSERT_EQ(read_attributes(first / "file").st_uid, kOwner);
  EXPECT_EQ(call_as_user(kOwner, change_mode), 0);
}

// The kernel discards the replies with the new mode. The set-up is a race, so it is repeated.
TEST_P(DefaultMountAuthorizationTest, RemoteChmodGrantsAccessWhileTheFileIsWritten) {
  const FileDescriptor file = open_file(first / "file", O_CREAT | O_WRONLY);
  const auto is_open_refused = [&] {
    check_system_call(fchmod(file.get(), 0600), "fchmod");
    const std::jthread writer = start_writer(file);
    check_system_call(chmod((second / "file").c_str(), 0644), "chmod");
    return open_as_user(kOtherUser, first / "file", O_RDONLY) == EACCES;
  };
  for (int round = 0; round < 50; ++round) ASSERT_FALSE(is_open_refused()) << "round=" << round;
}

TEST_P(DefaultMountAuthorizationTest, RemoteChmodDeniesAWatchWhileTheFileIsWritten) {
  const FileDescriptor file = open_file(first / "file", O_CREAT | O_WRONLY);
  const FileDescriptor watcher(inotify_init1(IN_CLOEXEC));
  const auto add_watch = [&] {
    return inotify_add_watch(watcher.get(), (first / "file").c_str(), IN_ATTRIB);
  };
  const auto is_watch_permitted = [&] {
    check_system_call(fchmod(file.get(), 0604), "fchmod");
    const std::jthread writer = start_writer(file);
    check_system_call(chmod((second / "file").c_str(), 0600), "chmod");
    return call_as_user(kOtherUser, add_watch) == 0;
  };
  for (int round = 0; round < 20; ++round) EXPECT_FALSE(is_watch_permitted());
}

TEST_P(DefaultMountAuthorizationTest, UntraceableChownWithoutIdsOfAnotherUsersSetIdFileFails) {
  run_script(second, "touch file; chown 4001:4001 file; chmod 4777 file");
  const fs::path path =
      add_mount("untraced", get_options(), {"setpriv", "--bounding-set", "-sys_ptrace"}) / "file";
  const int error = call_as_user(kOtherUser, [&] { return chown(path.c_str(), -1, -1); });
  EXPECT_EQ(error, EPERM);
  const FileDescriptor writer = open_file(path, O_WRONLY);
  EXPECT_KNOWN_BUG(
      EXPECT_EQ(call_as_user(kOtherUser, [&] { return chown(path.c_str(), -1, -1); }), EPERM));
  EXPECT_EQ(read_attributes(path).st_mode, S_IFREG | 04777);
}

// The setting belongs to the whole machine, so the test does not change it.
TEST_P(DefaultMountAuthorizationTest, LinkOfChangedFileFollowsProtectedHardlinks) {
  const fs::path local = get_scratch().get_path() / "local";
  fs::create_directory(local);
  const auto link_file = [&](const fs::path& root, const fs::path& changing_root) {
    run_script(root, "mkdir -m 777 links; touch links/file");
    run_script(changing_root, "chown 4001 links/file; chmod 600 links/file");
    return call_as_user(kOtherUser, [&] {
      return link((root / "links/file").c_str(), (root / "links/new").c_str());
    });
  };
  EXPECT_EQ(link_file(first, second), link_file(local, local));
}

TEST_P(DefaultMountAuthorizationTest, StatfsOfIdleMountPointShowsItsFirstQuota) {
  check_canopy({"quota", "set", "/", "--files", "1000"});
  struct statvfs usage {};
  ASSERT_EQ(statvfs(first.c_str(), &usage), 0);
  EXPECT_EQ(usage.f_files, 1000);
}

}  // namespace
}  // namespace canopy
