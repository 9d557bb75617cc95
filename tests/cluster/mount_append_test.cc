// Appends whose flags or parts the mount must recognize.
#include <linux/aio_abi.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <future>
#include <thread>

#include "cluster/mount_fixture.h"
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

void submit_writes(iocb first_write, iocb second_write) {
  std::array requests{&first_write, &second_write};
  aio_context_t context = 0;
  ASSERT_EQ(syscall(SYS_io_setup, requests.size(), &context), 0);
  EXPECT_EQ(syscall(SYS_io_submit, context, requests.size(), requests.data()), requests.size());
  ASSERT_EQ(syscall(SYS_io_destroy, context), 0);  // Waits for the writes.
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
  EXPECT_KNOWN_BUG(EXPECT_EQ(read_small_file(second / "log"), "b;a;"));
}

TEST_F(MountAppendTest, AsynchronousWriteWithNoAppendFlagKeepsItsOffset) {
  constexpr int kNoAppend = 0x20;  // RWF_NOAPPEND.
  if (!has_kernel_version("6.9")) GTEST_SKIP() << "RWF_NOAPPEND requires Linux 6.9";
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  write_text(file, "0123");
  submit_writes(make_write(file, "X", kNoAppend), make_write(file, "X", kNoAppend));
  EXPECT_KNOWN_BUG(EXPECT_EQ(read_small_file(second / "log"), "X123"));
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

// The incomplete append leaves its lock to a next part that never comes.
TEST_F(MountAppendTest, KilledMountLosesItsAppendLock) {
  const PartlyReadableBuffer buffer;
  const FileDescriptor file = open_file(first / "log", O_WRONLY | O_CREAT | O_APPEND);
  ASSERT_EQ(buffer.write_bytes(file), kAppendSize);
  signal_mount(first, SIGKILL);
  run_script(second, "timeout 30 bash -c 'printf b >> log'");
  EXPECT_EQ(read_attributes(second / "log").st_size, kAppendSize + 1);
}

}  // namespace
}  // namespace canopy
