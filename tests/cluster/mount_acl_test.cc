// Compares POSIX ACLs on mounts with those of the local file system.
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <sys/xattr.h>

#include "client/client_runtime.h"
#include "cluster/mount_fixture.h"
#include "support/known_bug.h"
#include "support/random_acl.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

// Takes the directory below which it acts, and returns the result of a system call.
using Call = std::function<int(const fs::path&)>;

const std::vector<uint32_t> kUids = {4001, 4002, 4003};
const std::vector<uint32_t> kGids = {5001, 5002, 5003};

// Returns 0 or an errno value. Changes the ids of this thread only.
int call_as_user(const Credentials& user, const Call& call, const fs::path& root) {
  check_system_call(syscall(SYS_setgroups, user.groups.size(), user.groups.data()), "setgroups");
  setfsgid(user.gid);
  setfsuid(user.uid);
  const int error = get_errno(call(root));
  setfsuid(0);
  setfsgid(0);
  return error;
}

int open_for_reading(const fs::path& path) {
  return FileDescriptor(open(path.c_str(), O_RDONLY)).get();
}

std::string describe_permissions(const fs::path& path) {
  struct stat attributes {};
  if (lstat(path.c_str(), &attributes) != 0) return "absent";
  std::string text =
      fmt::format("{:o} {}:{}", attributes.st_mode, attributes.st_uid, attributes.st_gid);
  for (const std::string_view name : {kAccessAclXattr, kDefaultAclXattr}) {
    std::string value(256, '\0');
    value.resize(
        std::max<ssize_t>(lgetxattr(path.c_str(), name.data(), value.data(), value.size()), 0));
    text += " " + format_key(value);
  }
  return text;
}

struct RandomCall {
  std::string name;
  Call call;
  bool needs_owner = false;
};

RandomCall draw_call(std::mt19937_64& random, const std::string& path,
                     const std::string& other_path) {
  const mode_t mode = random() % 2 == 0 ? 0777 : random() % 04000;
  const int access_mode = 1 + random() % 7;
  const int open_flags = random() % 3;
  const gid_t gid = kGids[random() % kGids.size()];
  Request change{.operation = Operation::kSetXattr};
  draw_acl_arguments(random, kUids, kGids, change);
  const auto bind_path = [&](auto call) -> Call {
    return [=](const fs::path& root) -> int { return call((root / path).c_str()); };
  };
  const auto bind_paths = [&](auto call) -> Call {
    return [=](const fs::path& root) {
      return call((root / path).c_str(), (root / other_path).c_str());
    };
  };
  const RandomCall set_acl{"set ACL", bind_path([=](const char* target) {
                             return setxattr(target, change.name.c_str(), change.value.data(),
                                             change.value.size(), 0);
                           }),
                           true};
  const std::vector<RandomCall> calls = {
      set_acl,
      set_acl,
      set_acl,
      {"remove ACL",
       bind_path([=](const char* target) { return removexattr(target, change.name.c_str()); }),
       true},
      {"chmod", bind_path([=](const char* target) { return chmod(target, mode); }), true},
      {"chgrp", bind_path([=](const char* target) { return chown(target, -1, gid); }), true},
      {"mkdir", bind_path([=](const char* target) { return mkdir(target, mode); })},
      {"mknod", bind_path([=](const char* target) { return mknod(target, S_IFREG | mode, 0); })},
      {"creat",
       bind_path([=](const char* target) { return FileDescriptor(creat(target, mode)).get(); })},
      {"open", bind_path([=](const char* target) {
         return FileDescriptor(open(target, open_flags)).get();
       })},
      {"access", bind_path([=](const char* target) {
         return syscall(SYS_faccessat2, AT_FDCWD, target, access_mode, AT_EACCESS);
       })},
      {"truncate", bind_path([](const char* target) { return truncate(target, 0); })},
      {"touch",
       bind_path([](const char* target) { return utimensat(AT_FDCWD, target, nullptr, 0); })},
      {"setxattr",
       bind_path([](const char* target) { return setxattr(target, "user.a", "", 0, 0); })},
      {"getxattr",
       bind_path([](const char* target) { return getxattr(target, "user.a", nullptr, 0); })},
      {"unlink", bind_path(unlink)},
      {"rmdir", bind_path(rmdir)},
      {"rename", bind_paths(rename)},
  };
  return calls[random() % calls.size()];
}

// The parameter selects how `first` is mounted.
class MountAclTest : public MountTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root can act as other users";
    fs::create_directory(local);
    if (get_errno(getxattr(local.c_str(), kAccessAclXattr.data(), nullptr, 0)) != ENODATA)
      GTEST_SKIP() << "the temporary directory does not support ACLs";
    MountTest::SetUp();
    if (IsSkipped()) return;
    fs::permissions(get_scratch().get_path(), fs::perms::others_exec, fs::perm_options::add);
    Arguments options;
    remove_mount(first);
    if (GetParam() == "ClientKey")
      options.insert(options.end(),
                     {"--config", get_cluster_directory() / "unprivileged-client.toml"});
    add_mount("first", options,
              GetParam() == "NoTracing" ? Arguments{"setpriv", "--bounding-set", "-sys_ptrace"}
                                        : Arguments{});
  }

  void compare_random_calls(uint64_t seed) {
    std::mt19937_64 random(seed);
    const std::string top = std::to_string(seed);
    for (const fs::path& root : {local, second}) {
      fs::create_directory(root / top);
      fs::permissions(root / top, fs::perms::all);
    }
    const auto draw_path = [&] {
      return top + std::array{"", "/a", "/b", "/a/a", "/b/a"}[random() % 5];
    };
    for (int index = 0; index < 150; ++index) {
      const std::string path = draw_path();
      const std::string other_path = draw_path();
      const RandomCall drawn = draw_call(random, path, other_path);
      Credentials user{kUids[random() % 3], kGids[random() % 3], {kGids[random() % 3]}};
      if (std::error_code error;
          drawn.needs_owner && random() % 8 != 0 && fs::exists(local / path, error))
        user.uid = read_attributes(local / path).st_uid;
      const bool uses_first = user.uid != 0 && random() % 4 != 0;
      SCOPED_TRACE(fmt::format("seed {} call {}: {} {} as {}:{}+{}, uses_first={}, {}", seed, index,
                               drawn.name, path, user.uid, user.gid, user.groups[0], uses_first,
                               describe_permissions(local / path)));
      const mode_t previous_umask = umask(random() % 0100);
      const int error = call_as_user(user, drawn.call, uses_first ? first : second);
      const int expected_error = call_as_user(user, drawn.call, local);
      umask(previous_umask);
      ASSERT_EQ(error == 0, expected_error == 0) << error << ", expected " << expected_error;
      // A rename can be invalid in two ways (docs/mount.md).
      ASSERT_TRUE(error == expected_error || drawn.name == "rename")
          << error << ", expected " << expected_error;
      ASSERT_EQ(describe_permissions(second / path), describe_permissions(local / path));
    }
  }

  const fs::path local = get_scratch().get_path() / "local";
};

class MountAclToolTest : public MountAclTest {};

std::string get_instance_name(const testing::TestParamInfo<std::string>& instance) {
  return instance.param;
}

INSTANTIATE_TEST_SUITE_P(Mount, MountAclTest, testing::Values("Full", "ClientKey", "NoTracing"),
                         get_instance_name);
INSTANTIATE_TEST_SUITE_P(Mount, MountAclToolTest, testing::Values("Full"), get_instance_name);

TEST_P(MountAclTest, RandomCallsAgreeWithLocalFileSystem) {
  const char* seed_count = std::getenv("CANOPY_ACL_SEED_COUNT");
  for (int seed = 0; seed < std::stoi(seed_count == nullptr ? "8" : seed_count) && !HasFailure();
       ++seed)
    compare_random_calls(seed);
}

TEST_P(MountAclTest, CachedSealedTreeDeniesWhatItsAclsDeny) {
  run_script(second, R"(mkdir -p ancestor/tree/directory; cd ancestor/tree
    python3 -c 'import os; os.mknod("directory/file", 0o644)'
    setfacl -m u:4001:- ..; setfacl -m g:5002:- directory; setfacl -m u:4003:- directory/file)");
  check_canopy({"subtree", "seal", "/ancestor/tree"});
  const fs::path file = first / "ancestor/tree/directory/file";
  for (const Credentials& denied :
       std::vector<Credentials>{{4001, 5001}, {4002, 5001, {5002}}, {4003, 5001}}) {
    for (int round = 0; round < 4; ++round)
      EXPECT_EQ(call_as_user({4004, 5001}, open_for_reading, file), 0);
    EXPECT_EQ(call_as_user(denied, open_for_reading, file), EACCES) << denied.uid;
  }
}

TEST_P(MountAclToolTest, CopiesKeepAcls) {
  run_script(local, R"(mkdir -p tree/shared tree/plain; touch tree/plain/file tree/shared/earlier
    echo secret >tree/file; chown 4001:5001 tree/file; setfacl -m g::-,g:5002:rw,o::- tree/file
    setfacl -m u:4002:rwx,d:g:5002:rwx tree/shared; mkdir tree/shared/later; mkfifo tree/shared/fifo)");
  const std::string list_acls = "find tree | sort | xargs getfacl -n";
  int index = 0;
  for (const std::string command :
       {"rsync -aA $source/tree .", "cp -a $source/tree .",
        "tar --acls -C $source -c tree | tar --acls -x",
        "cp -r $source/tree .; (cd $source; getfacl -R tree) | setfacl --restore=-"}) {
    // Into the mount, and back out of it.
    fs::path source = local;
    for (const fs::path& root : {first, local}) {
      const fs::path destination = root / std::to_string(++index);
      fs::create_directory(destination);
      EXPECT_EQ(run_script(destination,
                           fmt::format("exec 2>&1; source={}; {}", source.native(), command)),
                "");
      EXPECT_EQ(run_script(destination, list_acls), run_script(local, list_acls)) << command;
      EXPECT_EQ(call_as_user({4002, 5001}, open_for_reading, destination / "tree/file"), EACCES);
      source = destination;
    }
  }
  EXPECT_EQ(call_as_user({4002, 5002}, open_for_reading, first / "1/tree/file"), 0);
  EXPECT_EQ(run_script(second,
                       "setpriv --reuid 4002 --regid 5001 --clear-groups --inh-caps +dac_override "
                       "--ambient-caps +dac_override cat 1/tree/file"),
            "secret\n");
}

TEST_P(MountAclToolTest, DescriptorSeesOwnChangeAtOnceAndThatOfAnotherMountAfterStat) {
  write_text(first / "file", "");
  const FileDescriptor file = open_file(first / "file", O_RDONLY);
  const char* name = kAccessAclXattr.data();
  const auto read_acl_size = [&] { return fgetxattr(file.get(), name, nullptr, 0); };
  const std::string acl =
      encode_acl({{AclTag::kOwner}, {AclTag::kOwningGroup}, {AclTag::kMask}, {AclTag::kOther}});
  EXPECT_EQ(read_acl_size(), -1);
  EXPECT_EQ(fsetxattr(file.get(), name, acl.data(), acl.size(), 0), 0);
  EXPECT_EQ(read_acl_size(), acl.size());
  run_script(second, "setfacl -b file");
  struct stat attributes {};
  EXPECT_EQ(fstat(file.get(), &attributes), 0);
  EXPECT_EQ(read_acl_size(), -1);
}

TEST_P(MountAclToolTest, DescriptorAndMountPointShowAclOfAnotherMount) {
  fs::create_directory(second / "directory");
  const FileDescriptor directory = open_file(second / "directory", O_RDONLY);
  const char* name = kAccessAclXattr.data();
  ASSERT_EQ(get_errno(fgetxattr(directory.get(), name, nullptr, 0)), ENODATA);
  ASSERT_EQ(get_errno(getxattr(second.c_str(), name, nullptr, 0)), ENODATA);
  run_script(first, "setfacl -m u:4001:r directory .");
  EXPECT_EQ(get_errno(fgetxattr(directory.get(), name, nullptr, 0)), 0);
  EXPECT_EQ(get_errno(getxattr(second.c_str(), name, nullptr, 0)), 0);
  run_script(first, "setfacl -b directory .; setfacl -m d:u:4001:r directory");
  EXPECT_EQ(get_errno(fgetxattr(directory.get(), name, nullptr, 0)), ENODATA);
  EXPECT_EQ(get_errno(getxattr(second.c_str(), name, nullptr, 0)), ENODATA);
  EXPECT_EQ(get_errno(fgetxattr(directory.get(), kDefaultAclXattr.data(), nullptr, 0)), 0);
}

TEST_P(MountAclToolTest, DescriptorShowsAclOfAnotherMountWithoutCapability) {
  write_text(first / "file", "");
  const FileDescriptor file = open_file(
      add_mount("incapable", {}, {"setpriv", "--bounding-set", "-dac_read_search"}) / "file",
      O_RDONLY);
  const char* name = kAccessAclXattr.data();
  ASSERT_EQ(get_errno(fgetxattr(file.get(), name, nullptr, 0)), ENODATA);
  run_script(first, "setfacl -m u:4001:r file");
  EXPECT_KNOWN_BUG(EXPECT_EQ(get_errno(fgetxattr(file.get(), name, nullptr, 0)), 0));
}

TEST_P(MountAclToolTest, CapabilityDecidesWhetherAnAclKeepsSetGroupId) {
  const std::string script = R"(
    touch file; mkdir directory
    for uid in 0 4001; do
      for groups in 5002 5001; do
        for capability in +fsetid -fsetid; do
          options="--bounding-set $capability --inh-caps $capability --ambient-caps $capability"
          for entry in u:4002:r d:u:4002:r; do
            setfacl -b file directory; chown $uid:5001 file directory; chmod 2750 file directory
            setpriv --reuid $uid --regid 5003 --groups $groups $options setfacl -R -m $entry *
            stat -c "$uid $groups $capability $entry %n: %a" file directory
          done
        done
      done
    done)";
  EXPECT_EQ(run_script(first, script), run_script(local, script));
}

TEST_P(MountAclToolTest, PathWithAclsTakesOneRequest) {
  run_script(second,
             "mkdir -p 1/2/3/4/5/6; setfacl -m u:4001:rx 1 1/2; setfacl -m g:5001:rx 1/2/3");
  const auto configuration = load_client_configuration(get_client_configuration());
  ClientRuntime runtime(configuration, TlsContext(configuration.tls));
  BlockingClient client(runtime.get_core(), runtime.get_clock(),
                        std::bind_front(&ClientRuntime::run_until, &runtime));
  const auto count_requests = [&] {
    return client.call_all_shards(GetShardStatus{}).front().counters.operation_count;
  };
  const Call read_acl = [](const fs::path& path) {
    return getxattr(path.c_str(), kAccessAclXattr.data(), nullptr, 0);
  };
  // Sessions cause requests too, and so does a caller that is preempted.
  constexpr uint64_t kCallCount = 50;
  EXPECT_TRUE(wait_until([&] {
    const uint64_t initial_count = count_requests();
    for (uint64_t index = 0; index < kCallCount; ++index)
      call_as_user({4001, 5001}, read_acl, first / "1/2/3/4/5/6");
    return count_requests() - initial_count < 2 * kCallCount;
  }));
}

}  // namespace
}  // namespace canopy
