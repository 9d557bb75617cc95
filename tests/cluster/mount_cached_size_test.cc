// Calls that the kernel serves from its cached size and pages, after another mount's write.
#include <sys/file.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include <csignal>
#include <future>
#include <thread>

#include "cluster/mount_object_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

namespace fs = std::filesystem;
using testing::AnyOf;

void set_lock(int descriptor, int16_t type, off_t offset, off_t length = 1) {
  const struct flock lock { .l_type = type, .l_start = offset, .l_len = length };
  check_system_call(fcntl(descriptor, F_OFD_SETLKW, &lock), "F_OFD_SETLKW");
}

class MountCachedSizeTest : public MountObjectTest {
 protected:
  void SetUp() override {
    MountObjectTest::SetUp();
    if (!IsSkipped()) write_text(second / "file", "aaaa");
  }

  fs::path add_mount_without_ptrace() {
    return add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"});
  }
  // It gets no announcements, as if each came too late.
  FileDescriptor open_untraceable_file() {
    FileDescriptor file = open_file(add_mount_without_ptrace() / "file", O_WRONLY | O_APPEND);
    check_system_call(fcntl(file.get(), F_SETFL, 0), "F_SETFL");
    return file;
  }
  // Writes `text` at the size 4, concurrently with another mount's write of "b" at `remote_offset`.
  void write_during_remote_growth(const FileDescriptor& file, const fs::path& mount,
                                  std::string_view text, off_t remote_offset) const {
    const FileDescriptor remote = open_file(second / "file", O_WRONLY);
    const fs::path object = find_object(second / "file");
    signal_mount(mount, SIGSTOP);
    auto local_write = std::async(std::launch::async,
                                  [&] { return pwrite(file.get(), text.data(), text.size(), 4); });
    local_write.wait_for(std::chrono::milliseconds(100));
    auto remote_write =
        std::async(std::launch::async, [&] { return pwrite(remote.get(), "b", 1, remote_offset); });
    EXPECT_TRUE(wait_until([&] { return fs::file_size(object) > 4; }));
    signal_mount(mount, SIGCONT);
    EXPECT_EQ(remote_write.get(), 1);
    EXPECT_EQ(local_write.get(), text.size());
  }
  // Returns 0 or the errno.
  static int write_with_flag(const FileDescriptor& file, std::string text, off_t offset, int flag) {
    const iovec buffer{text.data(), text.size()};
    return get_errno(pwritev2(file.get(), &buffer, 1, offset, flag));
  }
  void append_remotely() const {
    write_text(open_file(second / "file", O_WRONLY | O_APPEND), "bbbb");
  }
  // Locks the last byte, and stores `text` through a mapping after another mount has overwritten
  // it. Returns the file's contents.
  std::string store_beside_lock(int16_t lock_type, std::string_view text, bool has_flock = false) {
    const SharedMapping mapping(first / "file");
    if (has_flock) check_system_call(flock(mapping.get_descriptor(), LOCK_EX), "flock");
    set_lock(mapping.get_descriptor(), lock_type, 3);
    EXPECT_EQ(mapping.load_byte(), 'a');
    write_text(open_file(second / "file", O_WRONLY), "BB");
    std::ranges::copy(text, static_cast<char*>(mapping.get_address()));
    check_system_call(msync(mapping.get_address(), 4, MS_SYNC), "msync");
    return read_small_file(second / "file");
  }
};

TEST_F(MountCachedSizeTest, UntraceableAppendFlagKeepsRemoteAppend) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_file(add_mount_without_ptrace() / "file", O_WRONLY);
  append_remotely();
  std::string text = "cc";
  const iovec buffer{text.data(), text.size()};
  ASSERT_EQ(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND), text.size());
  const std::string contents = read_small_file(second / "file");
  EXPECT_EQ(contents, "aaaabbbbcc");
}

TEST_F(MountCachedSizeTest, UntraceableCallAtOutdatedSizeDestroysNothing) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  append_remotely();
  std::string text = "cc";
  const iovec buffer{text.data(), text.size()};
  EXPECT_EQ(get_errno(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND)), ESTALE);
  EXPECT_EQ(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND), text.size());
  append_remotely();
  EXPECT_EQ(get_errno(ftruncate(file.get(), 10)), ESTALE);
  EXPECT_EQ(read_small_file(second / "file"), "aaaabbbbccbbbb");
  EXPECT_EQ(ftruncate(file.get(), 10), 0);
  EXPECT_EQ(read_small_file(second / "file"), "aaaabbbbcc");
}

TEST_F(MountCachedSizeTest, UntraceableAppendFlagKeepsRemoteZerosAndLeavesNoGap) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  const std::string zeros(10'000, '\0');
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), zeros);
  ASSERT_EQ(write_with_flag(file, "cc", 0, RWF_APPEND), ESTALE);
  ASSERT_EQ(write_with_flag(file, "cc", 0, RWF_APPEND), 0);
  EXPECT_TRUE(read_small_file(second / "file") == "aaaa" + zeros + "cc");
  fs::resize_file(second / "file", 2);
  ASSERT_EQ(write_with_flag(file, "dd", 0, RWF_APPEND), ESTALE);
  ASSERT_EQ(write_with_flag(file, "dd", 0, RWF_APPEND), 0);
  EXPECT_EQ(read_small_file(second / "file"), "aadd");
}

TEST_F(MountCachedSizeTest, UntraceableWriteAtOutdatedSizeFillsAHole) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const fs::path mount = add_mount_without_ptrace();
  write_during_remote_growth(open_file(mount / "file", O_RDWR), mount, "c", 8 << 20);
  EXPECT_EQ(read_text(open_file(second / "file", O_RDONLY)).substr(0, 5), "aaaac");
}

// The storage reports no hole within a block.
TEST_F(MountCachedSizeTest, UntraceableWriteAtOutdatedSizeFillsAGapButNoAppendedZeros) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const fs::path mount = add_mount_without_ptrace();
  write_during_remote_growth(open_file(mount / "file", O_RDWR), mount, "cccc", 8);
  remove_mount(mount);
  const FileDescriptor file = open_untraceable_file();
  std::string expected = "aaaaccccb";
  for (const size_t zero_count : {4, 2}) {
    ASSERT_EQ(ftruncate(file.get(), expected.size() + 1), 0);
    const std::string record = std::string(zero_count, '\0') + 'b';
    write_text(open_file(second / "file", O_WRONLY | O_APPEND), record);
    EXPECT_EQ(write_with_flag(file, std::string(zero_count, 'd'), 0, RWF_APPEND), ESTALE);
    expected += '\0' + record;
  }
  EXPECT_EQ(read_small_file(second / "file"), expected);
}

// A stat that overlaps a large append caches such a size too.
TEST_F(MountCachedSizeTest, UntraceableAppendFlagKeepsZerosInsideARemoteWrite) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  std::string expected = "aaaa";
  // The first cached size is among the last three bytes, and the second before four zeros.
  for (const std::string& tail : {std::string(1, '\0'), std::string(4, '\0') + 'b'}) {
    ASSERT_EQ(ftruncate(file.get(), expected.size()), 0);
    const std::string record = "bb" + tail;
    const size_t offset = expected.size() - 2;
    ASSERT_EQ(
        pwrite(open_file(second / "file", O_WRONLY).get(), record.data(), record.size(), offset),
        record.size());
    expected.replace(offset, 2, record);
    EXPECT_EQ(write_with_flag(file, "cccc", 0, RWF_APPEND), ESTALE);
  }
  EXPECT_EQ(read_small_file(second / "file"), expected);
}

// The fsync ends the registration, and the mount renews it only within a second.
TEST_F(MountCachedSizeTest, UntraceableAppendFlagKeepsZerosAppendedAfterItsSync) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  write_text(file, "a");
  ASSERT_EQ(fsync(file.get()), 0);
  write_text(open_file(second / "file", O_WRONLY | O_APPEND), std::string(4, '\0'));
  EXPECT_THAT(write_with_flag(file, "cccc", 0, RWF_APPEND), AnyOf(0, ESTALE));
  EXPECT_EQ(read_small_file(second / "file").substr(0, 8), "aaaa" + std::string(4, '\0'));
}

TEST_F(MountCachedSizeTest, UntraceableAppendFlagKeepsZerosOfCrashedMount) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  const fs::path crashed = add_mount("crashed", {"--session-timeout", "2"});
  const FileDescriptor remote = open_file(crashed / "file", O_WRONLY | O_APPEND);
  write_text(remote, std::string(2, '\0'));
  signal_mount(crashed, SIGKILL);
  EXPECT_EQ(write_with_flag(file, "cccc", 0, RWF_APPEND), ESTALE);
  EXPECT_EQ(read_small_file(second / "file"), std::string("aaaa\0\0", 6));
}

TEST_F(MountCachedSizeTest, UntraceableAppendFlagDoesNotFillAnUnannouncedHole) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  constexpr size_t kSize = 8 << 20;
  const FileDescriptor file = open_untraceable_file();
  fs::resize_file(second / "file", kSize);
  ASSERT_EQ(write_with_flag(file, "c", 0, RWF_APPEND), ESTALE);
  ASSERT_EQ(write_with_flag(file, "c", 0, RWF_APPEND), 0);
  EXPECT_EQ(fs::file_size(second / "file"), kSize + 1);
}

TEST_F(MountCachedSizeTest, UntraceableAppendFlagDoesNotFillAHoleWhoseAnnouncementIsLate) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  constexpr size_t kSize = 8 << 20;
  const fs::path mount = add_mount_without_ptrace();
  const FileDescriptor file = open_file(mount / "file", O_RDWR);
  signal_mount(mount, SIGSTOP);
  fs::resize_file(second / "file", kSize);
  auto append = std::async(std::launch::async, [&] {
    const int error = write_with_flag(file, "c", 0, RWF_APPEND);
    return error == ESTALE ? write_with_flag(file, "c", 0, RWF_APPEND) : error;
  });
  append.wait_for(std::chrono::milliseconds(100));
  signal_mount(mount, SIGCONT);
  EXPECT_EQ(append.get(), 0);
  EXPECT_EQ(fs::file_size(second / "file"), kSize + 1);
}

// Its request equals that of a plain append to a shared log.
TEST_F(MountCachedSizeTest, UntraceableFlagAtOutdatedSizeDecidesTheOffset) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  const FileDescriptor file = open_untraceable_file();
  ASSERT_EQ(fcntl(file.get(), F_SETFL, O_APPEND), 0);
  append_remotely();
  ASSERT_EQ(write_with_flag(file, "c", 4, /*flag=*/0x20), 0);  // RWF_NOAPPEND.
  const std::string contents = read_small_file(second / "file");
  ASSERT_THAT(contents, AnyOf("aaaacbbb", "aaaabbbbc"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(contents, "aaaacbbb"));
}

TEST_F(MountCachedSizeTest, UntraceableWriteAtOutdatedSizeSucceeds) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_untraceable_file();
  append_remotely();
  const int error = get_errno(pwrite(file.get(), "c", 1, 4));
  ASSERT_THAT(error, AnyOf(0, ESTALE));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, 0));
  ASSERT_EQ(pwrite(file.get(), "c", 1, 4), 1);
  EXPECT_EQ(read_small_file(second / "file"), "aaaacbbb");
}

TEST_F(MountCachedSizeTest, SplicingCallsWriteAtOutdatedSize) {
  if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always read the caller's system call";
  write_text(first / "source", "c");
  const FileDescriptor source = open_file(first / "source", O_RDONLY);
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const std::array pipe_ends{FileDescriptor(ends[0]), FileDescriptor(ends[1])};
  write_text(pipe_ends[1], "c");
  for (const std::string_view call : {"copy_file_range", "sendfile", "splice"}) {
    write_text(second / "file", "aaaa");
    // It gets no announcements.
    const FileDescriptor file = open_file(first / "file", O_WRONLY | O_APPEND);
    ASSERT_EQ(fcntl(file.get(), F_SETFL, 0), 0);
    ASSERT_EQ(lseek(file.get(), 4, SEEK_SET), 4);
    append_remotely();
    off_t offset = 0;
    const ssize_t size = call == "splice" ? splice(ends[0], nullptr, file.get(), nullptr, 1, 0)
                         : call == "sendfile"
                             ? sendfile(file.get(), source.get(), &offset, 1)
                             : copy_file_range(source.get(), &offset, file.get(), nullptr, 1, 0);
    EXPECT_EQ(get_errno(size), 0) << call;
    EXPECT_EQ(read_small_file(second / "file"), "aaaacbbb") << call;
  }
}

// The set-up is a race, so it is repeated.
TEST_F(MountCachedSizeTest, UntraceableAppendOfManyBuffersIsAtomic) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_file(add_mount_without_ptrace() / "file", O_WRONLY | O_APPEND);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY | O_APPEND);
  char byte = 'c';
  const std::vector buffers(IOV_MAX, iovec{&byte, 1});
  const std::jthread appender([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) write_text(remote, "b");
  });
  const auto is_append_split = [&] {
    check_system_call(ftruncate(file.get(), 0), "ftruncate");
    if (writev(file.get(), buffers.data(), IOV_MAX) != IOV_MAX)
      throw std::runtime_error("writev did not write IOV_MAX bytes");
    const std::string contents = read_small_file(first / "file", SIZE_MAX);
    return contents.rfind(byte) - contents.find(byte) >= buffers.size();
  };
  for (int round = 0; round < 100; ++round) ASSERT_FALSE(is_append_split()) << round;
}

TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteWrite) {
  const SharedMapping mapping(first / "file");
  mapping.store_byte('A');
  ASSERT_EQ(pwrite(open_file(second / "file", O_WRONLY).get(), "B", 1, 1), 1);
  mapping.store_byte('A');  // A background write-back may have cleaned the page.
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "ABaa");
}

TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteWriteToAnotherLockedRange) {
  const SharedMapping mapping(first / "file");
  ASSERT_EQ(mapping.load_byte(), 'a');
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(remote.get(), F_WRLCK, 1);
  for (const std::string expected : {"ABaa", "aCaa", "ADaa"}) {
    mapping.store_byte('x');
    ASSERT_EQ(pwrite(remote.get(), &expected[1], 1, 1), 1);
    mapping.store_byte(expected[0]);
    ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
    EXPECT_EQ(read_small_file(second / "file"), expected);
  }
  ASSERT_EQ(pwrite(mapping.get_descriptor(), "y", 1, 0), 1);
  mapping.store_byte('A');
  set_lock(mapping.get_descriptor(), F_UNLCK, 0);
  EXPECT_EQ(read_small_file(second / "file"), "ADaa");
}

TEST_F(MountCachedSizeTest, PageCachedBeforeLockKeepsRemoteLockedWrite) {
  const SharedMapping mapping(first / "file");
  ASSERT_EQ(mapping.load_byte(), 'a');
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(remote.get(), F_WRLCK, 1);
  ASSERT_EQ(pwrite(remote.get(), "B", 1, 1), 1);
  mapping.store_byte('A');
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "ABaa");
}

TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteLockedWriteAfterTruncation) {
  const SharedMapping mapping(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  set_lock(remote.get(), F_WRLCK, 1);
  ASSERT_EQ(mapping.load_byte(), 'a');
  ASSERT_EQ(ftruncate(mapping.get_descriptor(), 4), 0);
  mapping.store_byte('A');
  ASSERT_EQ(pwrite(remote.get(), "B", 1, 1), 1);
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "ABaa");
}

TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteLockedWriteAfterHolePunch) {
  const SharedMapping mapping(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  set_lock(remote.get(), F_WRLCK, 1);
  ASSERT_EQ(mapping.load_byte(), 'a');
  ASSERT_EQ(fallocate(mapping.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 1),
            0);
  ASSERT_EQ(pwrite(remote.get(), "B", 1, 1), 1);
  mapping.store_byte('a');  // The value before the hole punch.
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "aBaa");
}

TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteLockedWriteAfterFailedHolePunch) {
  const SharedMapping mapping(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  set_lock(remote.get(), F_WRLCK, 1);
  ASSERT_EQ(mapping.load_byte(), 'a');
  if (fallocate(mapping.get_descriptor(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 4,
                off_t{1} << 62) == 0) {
    GTEST_SKIP() << "the data directory allows files of 2^62 bytes";
  }
  mapping.store_byte('A');
  ASSERT_EQ(pwrite(remote.get(), "B", 1, 1), 1);
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "ABaa");
}

TEST_F(MountCachedSizeTest, ExtendingTruncationKeepsRemoteLockedAppend) {
  const SharedMapping mapping(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_WRONLY);
  set_lock(mapping.get_descriptor(), F_WRLCK, 0);
  set_lock(remote.get(), F_WRLCK, 4);
  ASSERT_EQ(pwrite(remote.get(), "B", 1, 4), 1);
  ASSERT_EQ(fsync(remote.get()), 0);
  mapping.store_byte('A');
  ASSERT_EQ(ftruncate(mapping.get_descriptor(), 5), 0);
  ASSERT_EQ(fsync(mapping.get_descriptor()), 0);
  EXPECT_EQ(read_small_file(second / "file"), "AaaaB");
}

// The load must fault during the unlock, so the sequence is repeated.
TEST_F(MountCachedSizeTest, DirtyPageKeepsRemoteLockedWriteAfterPartialUnlock) {
  const SharedMapping mapping(first / "file");
  const FileDescriptor remote = open_file(second / "file", O_RDWR);
  const std::jthread reader([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ASSERT_EQ(mapping.load_byte(3), 'a');
  });
  for (char expected = 'A'; expected <= 'Z'; ++expected) {
    set_lock(mapping.get_descriptor(), F_WRLCK, 0, /*length=*/0);
    set_lock(mapping.get_descriptor(), F_UNLCK, 1, /*length=*/0);
    set_lock(remote.get(), F_WRLCK, 1);
    ASSERT_EQ(pwrite(remote.get(), &expected, 1, 1), 1);
    mapping.store_byte(expected);
    set_lock(mapping.get_descriptor(), F_UNLCK, 0, /*length=*/0);
    ASSERT_EQ(read_small_file(second / "file"), std::string(2, expected) + "aa");
    set_lock(remote.get(), F_UNLCK, 1);
  }
}

TEST_F(MountCachedSizeTest, StoreBesideSharedLockIsWrittenBack) {
  EXPECT_EQ(store_beside_lock(F_RDLCK, "aa"), "aaaa");
}

TEST_F(MountCachedSizeTest, StoreBesideExclusiveLockIsWrittenBack) {
  EXPECT_EQ(store_beside_lock(F_WRLCK, "aX"), "aXaa");
}

TEST_F(MountCachedSizeTest, StoreBesideExclusiveLockIsWrittenBackUnderFlock) {
  EXPECT_EQ(store_beside_lock(F_WRLCK, "aX", /*has_flock=*/true), "aXaa");
}

TEST_F(MountCachedSizeTest, StoreOfCachedBytesBesideExclusiveLockIsWrittenBack) {
  EXPECT_EQ(store_beside_lock(F_WRLCK, "aa"), "aaaa");
}

TEST_F(MountCachedSizeTest, StoreOfCachedByteFollowsRemoteStore) {
  const SharedMapping remote(second / "file");
  const SharedMapping mapping(first / "file");
  ASSERT_EQ(mapping.load_byte(), 'a');
  remote.store_byte('B');
  ASSERT_EQ(msync(remote.get_address(), 4, MS_SYNC), 0);
  mapping.store_byte('a');
  ASSERT_EQ(msync(mapping.get_address(), 4, MS_SYNC), 0);
  EXPECT_EQ(remote.load_byte(), 'a');
}

// The mount cannot read where such a call ends, but must not keep its lock for the whole stream.
TEST_F(MountCachedSizeTest, UntraceableAppendsDoNotStarveAnotherMount) {
  if (geteuid() != 0) GTEST_SKIP() << "only root can drop CAP_SYS_PTRACE";
  const FileDescriptor file = open_file(add_mount_without_ptrace() / "file", O_WRONLY | O_APPEND);
  const std::jthread appender([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) write_text(file, std::string(256, 'c'));
  });
  run_script(second, "timeout 60 bash -c 'for index in {1..20}; do printf b >> file; done'");
}

TEST_F(MountCachedSizeTest, StoreBeyondCachedSizeIsWrittenBack) {
  const SharedMapping mapping(first / "file");
  ASSERT_EQ(mapping.load_byte(), 'a');
  append_remotely();
  mapping.store_byte('X', 6);
  ASSERT_EQ(msync(mapping.get_address(), 8, MS_SYNC), 0);
  EXPECT_EQ(read_small_file(second / "file"), "aaaabbXb");
}

// Copies `source` from `offset` to its end into a new file of `mount`, and returns that copy.
std::string copy_to_end(const FileDescriptor& source, off_t offset, const fs::path& mount) {
  const FileDescriptor copy = open_file(mount / "copy", O_WRONLY | O_CREAT | O_TRUNC);
  for (ssize_t size = 1; size > 0;) {
    size = copy_file_range(source.get(), &offset, copy.get(), nullptr, 4096, 0);
    check_system_call(size, "copy_file_range");
  }
  return read_small_file(mount / "copy");
}

TEST_F(MountCachedSizeTest, CopyFileRangeShowsRemoteChanges) {
  for (const int flags : {O_RDONLY, O_RDWR}) {
    const std::string name = std::to_string(flags);
    SCOPED_TRACE(name);
    write_text(second / name, "aaaa");
    const FileDescriptor source = open_file(first / name, flags);
    write_text(open_file(second / name, O_WRONLY | O_APPEND), "bbbb");
    EXPECT_EQ(copy_to_end(source, 0, first), "aaaabbbb");
    write_text(open_file(second / name, O_WRONLY), "CC");
    EXPECT_EQ(copy_to_end(source, 0, first), "CCaabbbb");
  }
}

TEST_F(MountCachedSizeTest, CopyFileRangeWithinFileIncludesStoreToMapping) {
  const SharedMapping mapping(first / "file");
  append_remotely();
  mapping.store_byte('X', 0);
  const int file = mapping.get_descriptor();
  off_t source_offset = 0;
  off_t destination_offset = 5;
  EXPECT_EQ(copy_file_range(file, &source_offset, file, &destination_offset, 2, 0), 2);
  EXPECT_EQ(read_small_file(second / "file"), "XaaabXab");
}

TEST_F(MountCachedSizeTest, CopyFileRangeFromCachedSizeIncludesRemoteAppend) {
  const FileDescriptor source = open_file(first / "file", O_RDONLY);
  append_remotely();
  const std::string copy = copy_to_end(source, 4, first);
  ASSERT_THAT(copy, AnyOf("bbbb", ""));
  EXPECT_KNOWN_BUG(EXPECT_EQ(copy, "bbbb"));
}

TEST_F(MountCachedSizeTest, SendfileIncludesRemoteAppend) {
  const auto send_after_append = [&](int flags) {
    write_text(second / "file", "aaaa");
    const FileDescriptor source = open_file(first / "file", flags);
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    append_remotely();
    const ssize_t size = sendfile(copy.get(), source.get(), nullptr, 4096);
    EXPECT_GE(size, 4);
    EXPECT_EQ(sendfile(copy.get(), source.get(), nullptr, 4096), 0);
    return size;
  };
  const ssize_t read_only_size = send_after_append(O_RDONLY);
  EXPECT_EQ(send_after_append(O_RDWR), 8);
  if (has_kernel_version("6.12.124") && !has_kernel_version("6.13"))
    GTEST_SKIP() << "this stable branch has a fix of fuse_splice_read";
  EXPECT_KNOWN_BUG(EXPECT_EQ(read_only_size, 8));
}

TEST_F(MountCachedSizeTest, SendfileShowsRemoteOverwrite) {
  if (has_kernel_version("6.12.124") && !has_kernel_version("6.13"))
    GTEST_SKIP() << "this stable branch has a fix of fuse_splice_read";
  const FileDescriptor source = open_file(first / "file", O_RDONLY);
  const auto send_contents = [&] {
    const FileDescriptor copy(memfd_create("copy", MFD_CLOEXEC));
    off_t offset = 0;
    check_system_call(sendfile(copy.get(), source.get(), &offset, 4096), "sendfile");
    return read_small_file(fmt::format("/proc/self/fd/{}", copy.get()));
  };
  ASSERT_EQ(send_contents(), "aaaa");
  write_text(open_file(second / "file", O_WRONLY), "BB");
  const std::string contents = send_contents();
  ASSERT_THAT(contents, AnyOf("BBaa", "aaaa"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(contents, "BBaa"));
}

}  // namespace
}  // namespace canopy
