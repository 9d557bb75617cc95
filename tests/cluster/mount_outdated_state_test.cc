// File handles, mappings and keys that outlast their mount or its session.
#include <linux/capability.h>
#include <sys/file.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include <thread>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;

using MountOutdatedStateTest = MountObjectTest;

TEST_F(MountOutdatedStateTest, FileHandleOfAnotherMountProcessIsStale) {
  if (geteuid() != 0) GTEST_SKIP() << "open_by_handle_at requires CAP_DAC_READ_SEARCH";
  const FileDescriptor file = open_file(first / "one", O_WRONLY | O_CREAT);
  const FileDescriptor other = open_file(second / "two", O_WRONLY | O_CREAT);
  alignas(file_handle) std::array<char, sizeof(file_handle) + MAX_HANDLE_SZ> storage{};
  auto* handle = reinterpret_cast<file_handle*>(storage.data());
  handle->handle_bytes = MAX_HANDLE_SZ;
  int mount_id = 0;
  ASSERT_EQ(name_to_handle_at(file.get(), "", handle, &mount_id, AT_EMPTY_PATH), 0);
  const auto open_handle = [&](const FileDescriptor& mount_file) {
    return get_errno(FileDescriptor(open_by_handle_at(mount_file.get(), handle, O_PATH)).get());
  };
  EXPECT_EQ(open_handle(file), 0);
  EXPECT_EQ(open_handle(other), ESTALE);
}

TEST_F(MountOutdatedStateTest, ExpiredHolderIsNotWrittenBackThroughAnotherMapping) {
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"});
  write_text(first / "file", "aaaa");
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const SharedMapping expired(paused / "file");
  ASSERT_EQ(flock(expired.get_descriptor(), LOCK_EX), 0);
  signal_mount(paused, SIGSTOP);
  EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
  signal_mount(paused, SIGCONT);
  write_text(contender, "bbbb");
  const SharedMapping current(paused / "file");
  ASSERT_EQ(current.load_byte(), 'b');
  // A store that fails with EFAULT instead of SIGBUS.
  std::ignore = read(open_file("/dev/zero", O_RDONLY).get(), expired.get_address(), 1);
  std::ignore = msync(expired.get_address(), 1, MS_SYNC);
  current.store_byte('c', 1);
  EXPECT_EQ(msync(current.get_address(), 2, MS_SYNC), 0);
  EXPECT_EQ(read_text(contender), "bcbb");
}

// Like a bind mount, a path through an O_PATH descriptor has no lookup that the kernel can repeat.
TEST_F(MountOutdatedStateTest, PinnedFileCanBeOpenedAfterItsLockHasExpired) {
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"});
  write_text(first / "file", "aaaa");
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const FileDescriptor pinned = open_file(paused / "file", O_PATH);
  const fs::path path = fmt::format("/proc/self/fd/{}", pinned.get());
  const auto get_open_error = [&] {
    return get_errno(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)).get());
  };
  {
    const SharedMapping expired(path);
    ASSERT_EQ(flock(expired.get_descriptor(), LOCK_EX), 0);
    ASSERT_EQ(expired.load_byte(), 'a');
    signal_mount(paused, SIGSTOP);
    EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
    signal_mount(paused, SIGCONT);
    write_text(contender, "bbbb");
    const int error = get_open_error();
    ASSERT_THAT(error, testing::AnyOf(0, ESTALE));
    EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
  }
  ASSERT_TRUE(wait_until([&] { return get_open_error() == 0; }));
  EXPECT_EQ(SharedMapping(path).load_byte(), 'b');
}

// The kernel reports a failed write-back of a node to the first description that syncs afterwards.
TEST_F(MountOutdatedStateTest, NewDescriptorDoesNotInheritErrorOfExpiredHolder) {
  const fs::path paused = add_mount("paused", {"--session-timeout", "4"});
  write_text(first / "file", "aaaa");
  const FileDescriptor contender = open_file(first / "file", O_RDWR);
  const FileDescriptor pinned = open_file(paused / "file", O_PATH);
  const fs::path path = fmt::format("/proc/self/fd/{}", pinned.get());
  {
    const SharedMapping expired(path);
    ASSERT_EQ(flock(expired.get_descriptor(), LOCK_EX), 0);
    ASSERT_EQ(expired.load_byte(), 'a');
    signal_mount(paused, SIGSTOP);
    EXPECT_EQ(flock(contender.get(), LOCK_EX), 0);
    signal_mount(paused, SIGCONT);
    // A store that fails with EFAULT instead of SIGBUS.
    const auto store_zero = [&] {
      std::ignore = read(open_file("/dev/zero", O_RDONLY).get(), expired.get_address(), 1);
    };
    store_zero();
    EXPECT_EQ(get_errno(msync(expired.get_address(), 1, MS_SYNC)), EIO);
    store_zero();
    EXPECT_EQ(get_errno(close(dup(expired.get_descriptor()))), EIO);
  }
  FileDescriptor current;
  ASSERT_TRUE(wait_until([&] {
    current = FileDescriptor(open(path.c_str(), O_RDWR | O_CLOEXEC));
    return current.is_open();
  }));
  ASSERT_EQ(pwrite(current.get(), "b", 1, 1), 1);
  EXPECT_EQ(get_errno(fsync(current.get())), 0);
  EXPECT_EQ(read_text(contender), "abaa");
}

class MountOutdatedNameTest : public MountTest {
 protected:
  // Returns whether the link of a descriptor has made `mount` look up the file's former name. That
  // lookup unhashes the dentry, and then waits for the directory lock that the link holds.
  // The caller has `uid` and no capabilities, and does not own the file.
  bool does_link_look_up_former_name(const fs::path& mount, uid_t uid = 4001) {
    run_script(second, "mkdir -m 777 links; touch links/old; chown 4002 links/old");
    const FileDescriptor directory = open_file(mount / "links", O_PATH);
    const FileDescriptor file = open_file(mount / "links/old", O_RDWR);
    check_system_call(chmod((second / "links/old").c_str(), 0666), "chmod");
    fs::rename(second / "links/old", second / "links/new");
    const fs::path path = fmt::format("/proc/self/fd/{}", file.get());
    std::thread([&] {
      setfsuid(uid);
      __user_cap_header_struct header{_LINUX_CAPABILITY_VERSION_3, 0};
      const std::array<__user_cap_data_struct, _LINUX_CAPABILITY_U32S_3> capabilities{};
      ASSERT_EQ(syscall(SYS_capset, &header, capabilities.data()), 0);
      EXPECT_EQ(
          get_errno(linkat(AT_FDCWD, path.c_str(), directory.get(), "copy", AT_SYMLINK_FOLLOW)), 0);
    }).join();
    return fs::read_symlink(path).string().ends_with(" (deleted)");
  }
};

TEST_F(MountOutdatedNameTest, LinkOfDescriptorDoesNotLookUpFormerName) {
  if (geteuid() != 0) GTEST_SKIP() << "setfsuid requires root";
  EXPECT_FALSE(does_link_look_up_former_name(first));
}

TEST_F(MountOutdatedNameTest, UntraceableLinkOfDescriptorDoesNotLookUpFormerName) {
  if (geteuid() != 0) GTEST_SKIP() << "setfsuid requires root";
  if (!read_text(open_file("/proc/sys/fs/protected_hardlinks", O_RDONLY)).starts_with('1'))
    GTEST_SKIP() << "without fs.protected_hardlinks, a link does not check its source";
  const bool has_lookup = does_link_look_up_former_name(
      add_mount("untracing", {}, {"setpriv", "--bounding-set", "-sys_ptrace"}));
  EXPECT_FALSE(has_lookup);
  fs::remove_all(second / "links");
  const fs::path incapable =
      add_mount("incapable", {}, {"setpriv", "--bounding-set", "-sys_ptrace,-dac_read_search"});
  // That mount serves no other user.
  const bool has_lookup_without_handle = does_link_look_up_former_name(incapable, /*uid=*/0);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(has_lookup_without_handle));
}

TEST_F(MountOutdatedStateTest, RevokedKeyFailsWritesAndIsLogged) {
  const fs::path keys = get_cluster_directory() / "keys";
  const fs::path key = get_scratch().get_path() / "key";
  check_canopy(
      {"key", "issue", "host", "--role", "administrator", "--keys", keys, "--output", key});
  const fs::path revoked =
      add_mount("revoked", {"--session-timeout", "2", "--config", key / "client.toml"});
  FileDescriptor file = open_file(revoked / "file", O_WRONLY | O_CREAT);
  check_canopy({"key", "revoke", "host", "--keys", keys});
  EXPECT_TRUE(wait_until([&] { return get_errno(pwrite(file.get(), "x", 1, 0)) == EIO; }));
  sleep(1);  // The lease ends.
  EXPECT_EQ(get_errno(pwrite(file.get(), "x", 1, 0)), EIO);
  file = {};
  signal_mount(revoked, SIGTERM);
  EXPECT_THAT(wait_for_mount_exit(revoked).errors, testing::HasSubstr("is revoked"));
}

}  // namespace
}  // namespace canopy
