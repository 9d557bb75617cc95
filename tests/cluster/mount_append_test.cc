// Appends whose flags or parts the mount must recognize.
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <future>
#include <thread>

#include "cluster/mount_fixture.h"
#include "cluster/shared_mapping.h"
#include "support/known_bug.h"

namespace canopy {
namespace {

constexpr size_t kAppendSize = 8 << 20;

// Its write ends after kAppendSize bytes, as that of a killed process can.
class PartlyReadableBuffer {
 public:
  PartlyReadableBuffer() {
    check_system_call(mprotect(address_, kAppendSize, PROT_READ), "mprotect");
  }
  ~PartlyReadableBuffer() { munmap(address_, 2 * kAppendSize); }

  ssize_t write_bytes(const FileDescriptor& file) const {
    return syscall(SYS_write, file.get(), address_, 2 * kAppendSize);
  }

 private:
  void* address_ = mmap(nullptr, 2 * kAppendSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
};

class MountAppendTest : public MountTest {
 protected:
  void SetUp() override {
    if (geteuid() != 0) GTEST_SKIP() << "only root's mount can always trace the caller";
    MountTest::SetUp();
  }

  // Calls `pause` between two parts of an append through `mount`, and then appends on another
  // mount. The last buffer maps a file of a stopped mount.
  void check_stalled_append(const std::filesystem::path& mount, const std::function<void()>& pause,
                            bool uses_flag = false) {
    write_text(first / "source", "z");
    const std::filesystem::path source = add_mount("source");
    const SharedMapping mapping(source / "source", 1);
    std::string text(3 << 19, 'a');
    const std::array buffers{iovec{text.data(), text.size()}, iovec{mapping.get_address(), 1}};
    const FileDescriptor file =
        open_file(mount / "log", O_WRONLY | O_CREAT | (uses_flag ? 0 : O_APPEND));
    const FileDescriptor remote = open_file(second / "log", O_WRONLY | O_APPEND);
    signal_mount(source, SIGSTOP);
    auto size = std::async(std::launch::async, [&] {
      return pwritev2(file.get(), buffers.data(), buffers.size(), -1, uses_flag ? RWF_APPEND : 0);
    });
    EXPECT_TRUE(wait_until([&] { return read_attributes(second / "log").st_size > 0; }));
    pause();
    auto other = std::async(std::launch::async, [&] { write_text(remote, "b"); });
    other.wait_for(std::chrono::milliseconds(500));
    signal_mount(source, SIGCONT);
    EXPECT_EQ(size.get(), text.size() + 1);
    other.get();
    EXPECT_EQ(read_small_file(second / "log", SIZE_MAX).find('b'), text.size() + 1);
  }
};

// After the fsync, the append waits for a new registration.
TEST_F(MountAppendTest, AppendFlagAfterPlainWriteKeepsConcurrentAppend) {
  for (int round = 0; round < 100; ++round) {
    const std::string name = std::to_string(round);
    const FileDescriptor file = open_file(first / name, O_WRONLY | O_CREAT);
    write_text(file, "header;");
    ASSERT_EQ(fsync(file.get()), 0);
    const FileDescriptor remote = open_file(second / name, O_WRONLY | O_APPEND);
    auto other = std::async(std::launch::async, [&] { write_text(remote, "b;"); });
    std::string text = "a;";
    const iovec buffer{text.data(), text.size()};
    ASSERT_EQ(pwritev2(file.get(), &buffer, 1, 0, RWF_APPEND), text.size());
    other.get();
    ASSERT_THAT(read_small_file(first / name), testing::AnyOf("header;a;b;", "header;b;a;"));
  }
}

iocb make_write(const FileDescriptor& file, std::string_view text, int flags) {
  iocb request{};
  request.aio_lio_opcode = IOCB_CMD_PWRITE;
  request.aio_rw_flags = flags;
  request.aio_fildes = file.get();
  request.aio_buf = reinterpret_cast<uintptr_t>(text.data());
  request.aio_nbytes = text.size();
  return request;
}

void submit_writes(std::vector<iocb> writes) {
  std::vector<iocb*> requests(writes.size());
  std::ranges::transform(writes, requests.begin(), [](iocb& write) { return &write; });
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, requests.size(), &context), 0);
  EXPECT_EQ(syscall(SYS_io_submit, context, requests.size(), requests.data()), requests.size());
  ASSERT_EQ(syscall(SYS_io_destroy, context), 0);  // Waits for the writes.
}

void submit_writes(iocb first_write, iocb second_write, size_t first_write_count = 1) {
  std::vector writes(first_write_count, first_write);
  writes.push_back(second_write);
  submit_writes(std::move(writes));
}

TEST_F(MountAppendTest, AsynchronousAppendFollowsRemoteAppend) {
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  write_text(file, "header;");
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), "b;");
  submit_writes(make_write(file, "H", 0), make_write(file, "a;", RWF_APPEND));
  EXPECT_EQ(read_small_file(second / "log"), "Header;b;a;");
}

TEST_F(MountAppendTest, AsynchronousAppendInsideRangeOfAnotherRequestIsAppended) {
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  const FileDescriptor other_file = open_file(first / "other", O_WRONLY | O_CREAT);
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), "b;");
  submit_writes(make_write(other_file, "a;", 0), make_write(file, "a;", RWF_APPEND));
  EXPECT_EQ(read_small_file(second / "log"), "b;a;");
}

TEST_F(MountAppendTest, AsynchronousAppendPrecedesOverwriteOfItsOffset) {
  for (const std::string_view text : {"a;", "c;"}) {
    const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_TRUNC);
    write_text(open_file(second / "log", O_WRONLY | O_APPEND), "bbb;");
    submit_writes(make_write(file, "a;", RWF_APPEND), make_write(file, text, 0));
    EXPECT_EQ(read_small_file(second / "log"), std::string(text) + "b;a;");
  }
}

TEST_F(MountAppendTest, AsynchronousAppendAfterManyRequestsIsAppended) {
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  const FileDescriptor sink = open_file("/dev/null", O_WRONLY);
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), "b;");
  submit_writes(make_write(sink, "a;", 0), make_write(file, "a;", RWF_APPEND), 1500);
  EXPECT_EQ(read_small_file(second / "log"), "b;a;");
}

TEST_F(MountAppendTest, LargeAsynchronousAppendPrecedesWriteOfSameBytes) {
  const std::string text(2 << 20, 'a');
  const std::string remote_text(3 << 20, 'b');
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), remote_text);
  submit_writes(make_write(file, text, RWF_APPEND), make_write(file, text, 0));
  const std::string log = read_small_file(second / "log", SIZE_MAX);
  ASSERT_EQ(log.size(), remote_text.size() + text.size());
  EXPECT_TRUE(log == text + remote_text.substr(text.size()) + text);
}

TEST_F(MountAppendTest, AsynchronousAppendsOfTwoSizesPrecedeWriteOfSameBytes) {
  if (!has_kernel_version("6.6")) GTEST_SKIP() << "each part of a cached write raises the size";
  const std::string text(2 << 20, 'a');
  const std::string remote_text(3 << 20, 'b');
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), remote_text);
  submit_writes({make_write(file, text, RWF_APPEND), make_write(file, "c", RWF_APPEND),
                 make_write(file, text, 0)});
  const size_t size = std::filesystem::file_size(second / "log");
  ASSERT_GT(size, remote_text.size());
  EXPECT_EQ(size, remote_text.size() + text.size() + 1);
}

TEST_F(MountAppendTest, AsynchronousWriteOfChangingBufferKeepsItsOffset) {
  constexpr size_t kRoundCount = 20;
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT);
  std::atomic<uint64_t> counter = 0;
  const std::string_view header(reinterpret_cast<const char*>(&counter), sizeof counter);
  const std::string record(header.size(), 'a');
  write_text(file, header);
  const std::jthread incrementer([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) ++counter;
  });
  for (size_t round = 0; round < kRoundCount; ++round)
    submit_writes(make_write(file, header, 0), make_write(file, record, RWF_APPEND));
  EXPECT_EQ(read_small_file(second / "log").substr(header.size()),
            std::string(kRoundCount * record.size(), 'a'));
}

TEST_F(MountAppendTest, AsynchronousWriteWithNoAppendFlagKeepsItsOffset) {
  constexpr int kNoAppend = 0x20;  // RWF_NOAPPEND.
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(file, "0123");
  submit_writes(make_write(file, "X", kNoAppend), make_write(file, "X", kNoAppend));
  EXPECT_EQ(read_small_file(second / "log"), "X123");
}

TEST_F(MountAppendTest, StatBetweenThePartsOfAnAppendByFlagKeepsItAtomic) {
  check_stalled_append(
      first, [&] { read_attributes(first / "log"); }, /*uses_flag=*/true);
}

TEST_F(MountAppendTest, LargeAppendAfterAnIncompleteOneIsAtomic) {
  const PartlyReadableBuffer buffer;
  for (int round = 0; round < 10; ++round) {
    const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_TRUNC | O_APPEND);
    const FileDescriptor remote = open_file(second / "log", O_WRONLY | O_APPEND);
    {
      const std::jthread appender([&](const std::stop_token& stop) {
        while (!stop.stop_requested()) write_text(remote, "b");
      });
      EXPECT_EQ(buffer.write_bytes(file), kAppendSize);
      write_text(file, std::string(kAppendSize, 'a'));
    }
    const std::string log = read_small_file(first / "log", SIZE_MAX);
    ASSERT_EQ(log.rfind('a') + 1 - log.find('a'), kAppendSize);
  }
}

TEST_F(MountAppendTest, FileOffsetFollowsRemoteAppend) {
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(open_file(second / "log", O_WRONLY | O_APPEND), "remote");
  write_text(file, "x");
  const off_t offset = lseek(file.get(), 0, SEEK_CUR);
  ASSERT_EQ(read_small_file(second / "log"), "remotex");
  ASSERT_THAT(offset, testing::AnyOf(1, 7));
  EXPECT_KNOWN_BUG(EXPECT_EQ(offset, 7));
}

// The set-up is repeated, because a late SIGSTOP can leave the lease valid.
TEST_F(MountAppendTest, UntraceableAppendAfterLeaseExpiryIsNotInterrupted) {
  const std::filesystem::path mount = add_mount("untraced", {"--session-timeout", "2"},
                                                {"setpriv", "--bounding-set", "-sys_ptrace"});
  const FileDescriptor file = open_file(mount / "log", O_WRONLY | O_CREAT | O_APPEND);
  const FileDescriptor remote = open_file(second / "log", O_WRONLY | O_APPEND);
  alignas(4096) static std::array<char, 1 << 20> bytes;  // Fills exactly one request.
  for (int round = 0; round < 3; ++round) {
    EXPECT_EQ(write(file.get(), bytes.data(), bytes.size()), bytes.size());
    write_text(remote, "b");
    signal_mount(mount, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::milliseconds(1500));  // The lease is 1 s.
    signal_mount(mount, SIGCONT);
    EXPECT_EQ(get_errno(write(file.get(), "c", 1)), 0);
  }
}

TEST_F(MountAppendTest, StalledUntraceableAppendIsAtomic) {
  check_stalled_append(add_mount("untraced", {}, {"setpriv", "--bounding-set", "-sys_ptrace"}),
                       [] {});
}

TEST_F(MountAppendTest, LongPauseOfTheMountDoesNotSplitAppend) {
  const std::filesystem::path paused = add_mount("paused", {"--session-timeout", "60"});
  check_stalled_append(paused, [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));  // Lets the first part finish.
    signal_mount(paused, SIGSTOP);
    std::this_thread::sleep_for(std::chrono::seconds(10));  // The timeout for the next part.
    signal_mount(paused, SIGCONT);
  });
}

// The incomplete append leaves its capability to a next part that never comes.
TEST_F(MountAppendTest, KilledMountLosesItsCapabilityWithItsSession) {
  const PartlyReadableBuffer buffer;
  const std::filesystem::path killed = add_mount("killed", {"--session-timeout", "2"});
  const FileDescriptor file = open_file(killed / "log", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(buffer.write_bytes(file), kAppendSize);
  signal_mount(killed, SIGKILL);
  run_script(second, "timeout 30 bash -c 'printf b >> log'");
  EXPECT_EQ(read_attributes(second / "log").st_size, kAppendSize + 1);
}

}  // namespace
}  // namespace canopy
