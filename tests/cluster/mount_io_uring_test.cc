// Writes from io_uring, whose threads show no arguments in /proc.
#include <grp.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/wait.h>

#include <atomic>

#include "cluster/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

constexpr int kNoAppend = 0x20;  // RWF_NOAPPEND.

class MountIoUringTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always trace the caller";
    ring_ = FileDescriptor(static_cast<int>(syscall(SYS_io_uring_setup, 8, &parameters_)));
    if (!ring_.is_open()) GTEST_SKIP() << "io_uring_setup failed with errno " << errno;
    MountTest::SetUp();
    if (IsSkipped()) return;
    queues_ = static_cast<char*>(map_region(IORING_OFF_SQ_RING));
    entries_ = static_cast<io_uring_sqe*>(map_region(IORING_OFF_SQES));
    file = open_file(first / "log", O_WRONLY | O_CREAT);
    write_text(file, "header;");
  }

  void TearDown() override {
    munmap(queues_, kRegionSize);
    munmap(entries_, kRegionSize);
    ring_ = {};
    file = {};
    MountTest::TearDown();
  }

  io_uring_sqe make_write(std::string_view text, int flags, uint64_t offset = 0) const {
    io_uring_sqe entry{};
    entry.opcode = IORING_OP_WRITE;
    entry.fd = file.get();
    entry.addr = reinterpret_cast<uintptr_t>(text.data());
    entry.len = text.size();
    entry.off = offset;
    entry.rw_flags = flags;
    return entry;
  }

  // Returns the index of `entry` in both queues.
  uint32_t submit_entry(const io_uring_sqe& entry) {
    const uint32_t index = submission_count_++;
    set_entry(index, entry);
    reinterpret_cast<uint32_t*>(queues_ + parameters_.sq_off.array)[index] = index;
    std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_ + parameters_.sq_off.tail))
        .store(submission_count_);
    check_system_call(syscall(SYS_io_uring_enter, ring_.get(), 1, 0, 0, nullptr, 0),
                      "io_uring_enter");
    return index;
  }

  void set_entry(uint32_t index, const io_uring_sqe& entry) { entries_[index] = entry; }

  int wait_for_result(uint32_t index) const {
    // The head of the completion queue stays 0.
    check_system_call(
        syscall(SYS_io_uring_enter, ring_.get(), 0, index + 1, IORING_ENTER_GETEVENTS, nullptr, 0),
        "io_uring_enter");
    return reinterpret_cast<io_uring_cqe*>(queues_ + parameters_.cq_off.cqes)[index].res;
  }

  // Returns the result of `entry`.
  int execute_entry(const io_uring_sqe& entry) { return wait_for_result(submit_entry(entry)); }

  void register_file() const {
    const int descriptor = file.get();
    check_system_call(
        syscall(SYS_io_uring_register, ring_.get(), IORING_REGISTER_FILES, &descriptor, 1),
        "io_uring_register");
  }

  void append_remotely(std::string_view text) const {
    write_text(open_file(second / "log", O_WRONLY | O_APPEND), text);
  }

  io_uring_sqe make_read(std::string& buffer, uint64_t offset) const {
    io_uring_sqe entry = make_write(buffer, 0, offset);
    entry.opcode = IORING_OP_READ;
    return entry;
  }

  // Reopens `file` on a mount that cannot trace its callers, and fails appends beyond 1 MiB.
  void reopen_on_limited_mount() {
    const std::filesystem::path limited =
        add_mount("limited", {},
                  {"setpriv", "--bounding-set", "-sys_ptrace", "prlimit", "--fsize=1048576", "env",
                   "--ignore-signal=XFSZ"});
    file = open_file(limited / "log", O_WRONLY | O_APPEND);
    append_remotely(std::string(1 << 20, 'b'));
  }

  // Returns the result of a write whose buffer is not readable.
  int write_unreadable_buffer() {
    io_uring_sqe entry = make_write("a;", 0, 7);
    entry.addr = 1;
    return execute_entry(entry);
  }

  off_t read_remote_size() const { return read_attributes(second / "log").st_size; }

  FileDescriptor file;

 private:
  static constexpr size_t kRegionSize = 4096;

  void* map_region(off_t offset) const {
    void* address =
        mmap(nullptr, kRegionSize, PROT_READ | PROT_WRITE, MAP_SHARED, ring_.get(), offset);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
    return address;
  }

  FileDescriptor ring_;
  io_uring_params parameters_{};
  char* queues_ = nullptr;
  io_uring_sqe* entries_ = nullptr;
  uint32_t submission_count_ = 0;
};

TEST_F(MountIoUringTest, AppendFlagKeepsRemoteAppend) {
  append_remotely("b;");
  EXPECT_EQ(execute_entry(make_write("a;", RWF_APPEND)), 2);
  const std::string contents = read_small_file(second / "log");
  EXPECT_EQ(contents, "header;b;a;");
}

// With O_DIRECT, the submitting thread itself can execute the write.
TEST_F(MountIoUringTest, DirectAppendKeepsRemoteAppend) {
  ASSERT_EQ(fcntl(file.get(), F_SETFL, O_DIRECT | O_NONBLOCK), 0);
  append_remotely("b;");
  EXPECT_EQ(execute_entry(make_write("a;", RWF_APPEND)), 2);
  const std::string contents = read_small_file(second / "log");
  EXPECT_EQ(contents, "header;b;a;");
}

TEST_F(MountIoUringTest, LargeAppendToFixedFileKeepsRemoteAppend) {
  std::string text;
  for (int number = 0; text.size() < 3 << 20; ++number) text += std::to_string(number);
  register_file();
  append_remotely("b;");
  const std::array buffers{iovec{text.data(), 5}, iovec{&text[5], text.size() - 5}};
  io_uring_sqe entry = make_write({}, RWF_APPEND);
  entry.opcode = IORING_OP_WRITEV;
  entry.flags = IOSQE_FIXED_FILE;
  entry.fd = 0;
  entry.addr = reinterpret_cast<uintptr_t>(buffers.data());
  entry.len = buffers.size();
  EXPECT_EQ(execute_entry(entry), text.size());
  const std::string contents = read_small_file(second / "log", SIZE_MAX);
  EXPECT_TRUE(contents == "header;b;" + text);
}

TEST_F(MountIoUringTest, WriteKeepsItsOffsetAfterReuseOfItsEntry) {
  const std::string_view text = "H";
  io_uring_sqe overwrite = make_write(text, 0);
  overwrite.flags = IOSQE_ASYNC;
  io_uring_sqe other_append = make_write(text, RWF_APPEND);
  other_append.flags = IOSQE_FIXED_FILE;
  other_append.fd = 1;
  signal_mount(first, SIGSTOP);
  const uint32_t index = submit_entry(overwrite);
  set_entry(index, other_append);
  signal_mount(first, SIGCONT);
  EXPECT_EQ(wait_for_result(index), 1);
  EXPECT_EQ(read_small_file(second / "log"), "Header;");
}

TEST_F(MountIoUringTest, AppendIgnoresUnrelatedEntryWithNoAppendFlag) {
  const std::string_view text = "a;";
  file = open_file(first / "log", O_WRONLY | O_APPEND);
  append_remotely("b;");
  io_uring_sqe append = make_write(text, 0);
  append.flags = IOSQE_ASYNC;
  io_uring_sqe other_overwrite = make_write(text, kNoAppend, 7);
  other_overwrite.flags = IOSQE_FIXED_FILE;
  other_overwrite.fd = 1;
  signal_mount(first, SIGSTOP);
  const uint32_t index = submit_entry(append);
  set_entry(index, other_overwrite);
  signal_mount(first, SIGCONT);
  EXPECT_EQ(wait_for_result(index), 2);
  EXPECT_EQ(read_small_file(second / "log"), "header;b;a;");
}

TEST_F(MountIoUringTest, WriteOfAppendedBufferKeepsItsOffset) {
  const std::string_view text = "a;";
  EXPECT_EQ(execute_entry(make_write(text, RWF_APPEND)), 2);
  append_remotely("bbb;");
  EXPECT_EQ(execute_entry(make_write(text, 0, 9)), 2);
  EXPECT_EQ(execute_entry(make_write(text, 0, 0)), 2);
  EXPECT_EQ(read_small_file(second / "log"), "a;ader;a;a;b;");
}

TEST_F(MountIoUringTest, FailedAppendKeepsRemoteAppend) {
  reopen_on_limited_mount();
  EXPECT_EQ(execute_entry(make_write("a;", 0)), -EFBIG);
  EXPECT_EQ(read_remote_size(), 7 + (1 << 20));
}

TEST_F(MountIoUringTest, TruncationAfterFailedWriteIsExecuted) {
  reopen_on_limited_mount();
  ASSERT_EQ(get_errno(write(file.get(), "a;", 2)), EFBIG);
  EXPECT_EQ(get_errno(ftruncate(file.get(), 7)), 0);
  EXPECT_EQ(read_remote_size(), 7);
}

TEST_F(MountIoUringTest, WriteOfUnreadableBufferKeepsRemoteAppend) {
  append_remotely("b;");
  EXPECT_EQ(write_unreadable_buffer(), -EFAULT);
  EXPECT_EQ(read_small_file(second / "log"), "header;b;");
}

TEST_F(MountIoUringTest, UntraceableWriteOfUnreadableBufferKeepsRemoteAppend) {
  if (!has_kernel_version("7.3")) GTEST_SKIP() << "an older kernel may not truncate the file";
  reopen_on_limited_mount();
  ASSERT_EQ(write_unreadable_buffer(), -EFAULT);
  EXPECT_NE(read_remote_size(), 7);
}

TEST_F(MountIoUringTest, TruncationIsExecuted) {
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "IORING_OP_FTRUNCATE requires Linux 6.9";
  append_remotely("b;");
  io_uring_sqe entry{};
  entry.opcode = 55;  // IORING_OP_FTRUNCATE.
  entry.fd = file.get();
  entry.off = 7;
  EXPECT_EQ(execute_entry(entry), 0);
  EXPECT_EQ(read_small_file(second / "log"), "header;");
}

TEST_F(MountIoUringTest, WriteWithNoAppendFlagKeepsItsOffset) {
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  file = open_file(first / "log", O_WRONLY | O_APPEND);
  EXPECT_EQ(execute_entry(make_write("H", kNoAppend)), 1);
  const std::string contents = read_small_file(second / "log");
  EXPECT_EQ(contents, "Header;");
  // The earlier write had the offset and the bytes of this append.
  ASSERT_EQ(ftruncate(file.get(), 0), 0);
  append_remotely("b;");
  EXPECT_EQ(execute_entry(make_write("H", 0)), 1);
  EXPECT_EQ(read_small_file(second / "log"), "b;H");
}

TEST_F(MountIoUringTest, WriteWithNoAppendFlagKeepsTheFilePosition) {
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  file = open_file(first / "log", O_WRONLY | O_APPEND);
  ASSERT_EQ(execute_entry(make_write("H", kNoAppend, UINT64_MAX)), 1);
  const std::string contents = read_small_file(second / "log");
  EXPECT_EQ(contents, "Header;");
}

TEST_F(MountIoUringTest, ReadShowsOwnAppendAfterRemoteAppend) {
  file = open_file(first / "log", O_RDWR | O_APPEND);
  append_remotely("bbb;");
  write_text(file, "a;");
  std::string buffer = "..";
  EXPECT_EQ(execute_entry(make_read(buffer, 11)), 2);
  EXPECT_EQ(buffer, "a;");
}

TEST_F(MountIoUringTest, ReadShowsRemoteAppend) {
  const auto read_after_append = [&](int flags) {
    const std::string name = std::to_string(flags);
    write_text(second / name, "header;");
    file = open_file(first / name, flags);
    write_text(open_file(second / name, O_WRONLY | O_APPEND), "b;");
    std::string buffer = "..";
    return execute_entry(make_read(buffer, 7));
  };
  EXPECT_EQ(read_after_append(O_RDWR), 2);
  if (!has_kernel_version("7.3")) GTEST_SKIP() << "an older kernel may send the request";
  const int size = read_after_append(O_RDONLY);
  ASSERT_THAT(size, testing::AnyOf(0, 2));
  EXPECT_KNOWN_BUG(EXPECT_EQ(size, 2));
}

TEST_F(MountIoUringTest, WorkerHasCurrentGroupsOfItsSubmitter) {
  constexpr gid_t kGroup = 2000;
  run_script(first, "mkdir shared; chgrp 2000 shared; chmod 770 shared");
  const FileDescriptor directory = open_file(first / "shared", O_RDONLY);
  const auto make_directory = [&](const char* name) {
    io_uring_sqe entry{};
    entry.opcode = IORING_OP_MKDIRAT;
    entry.fd = directory.get();
    entry.addr = reinterpret_cast<uintptr_t>(name);
    entry.len = 0755;
    return execute_entry(entry);
  };
  const pid_t child = fork();
  if (child == 0) {
    const bool is_prepared = make_directory("by_root") == 0 && setgroups(1, &kGroup) == 0 &&
                             setgid(1000) == 0 && setuid(1000) == 0;
    _exit(is_prepared ? -make_directory("by_user") : 255);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

TEST_F(MountIoUringTest, ClientKeySquashesRootInOpenOfFifo) {
  run_script(first, "chmod 755 .; mkfifo -m 600 fifo");
  const std::filesystem::path path =
      add_mount("squashing", {"--config", get_cluster_directory() / "unprivileged-client.toml"}) /
      "fifo";
  io_uring_sqe entry{};
  entry.opcode = IORING_OP_OPENAT;
  entry.fd = AT_FDCWD;
  entry.addr = reinterpret_cast<uintptr_t>(path.c_str());
  entry.open_flags = O_RDWR | O_CLOEXEC;
  const int result = execute_entry(entry);
  const FileDescriptor fifo(std::max(result, -1));
  EXPECT_EQ(result, -EACCES);
  struct statx attributes {};
  entry.opcode = IORING_OP_STATX;
  entry.statx_flags = 0;
  entry.len = STATX_BASIC_STATS;
  entry.off = reinterpret_cast<uintptr_t>(&attributes);
  EXPECT_EQ(execute_entry(entry), 0);
}

}  // namespace
}  // namespace canopy
