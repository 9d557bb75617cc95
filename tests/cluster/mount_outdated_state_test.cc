// File handles, mappings and keys that outlast their mount or its session.
#include <sys/file.h>

#include "cluster/mount_object_fixture.h"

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
  const fs::path paused = add_mount("paused", {"--session-timeout", "4", "--passthrough", "off"});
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
