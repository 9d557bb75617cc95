// Writes from io_uring, whose threads show no arguments in /proc.
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <atomic>

#include "cluster/mount_fixture.h"

namespace canopy {
namespace {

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

  // Returns the result of `entry`.
  int execute_entry(const io_uring_sqe& entry) {
    const uint32_t index = submission_count_++;
    entries_[index] = entry;
    reinterpret_cast<uint32_t*>(queues_ + parameters_.sq_off.array)[index] = index;
    std::atomic_ref(*reinterpret_cast<uint32_t*>(queues_ + parameters_.sq_off.tail))
        .store(submission_count_);
    // The head of the completion queue stays 0.
    check_system_call(syscall(SYS_io_uring_enter, ring_.get(), 1, submission_count_,
                              IORING_ENTER_GETEVENTS, nullptr, 0),
                      "io_uring_enter");
    return reinterpret_cast<io_uring_cqe*>(queues_ + parameters_.cq_off.cqes)[index].res;
  }

  void register_file() const {
    const int descriptor = file.get();
    check_system_call(
        syscall(SYS_io_uring_register, ring_.get(), IORING_REGISTER_FILES, &descriptor, 1),
        "io_uring_register");
  }

  void append_remotely(std::string_view text) const {
    write_text(open_file(second / "log", O_WRONLY | O_APPEND), text);
  }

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
  EXPECT_EQ(read_small_file(second / "log"), "header;b;a;");
}

// With O_DIRECT, the submitting thread itself can execute the write.
TEST_F(MountIoUringTest, DirectAppendKeepsRemoteAppend) {
  ASSERT_EQ(fcntl(file.get(), F_SETFL, O_DIRECT | O_NONBLOCK), 0);
  append_remotely("b;");
  EXPECT_EQ(execute_entry(make_write("a;", RWF_APPEND)), 2);
  EXPECT_EQ(read_small_file(second / "log"), "header;b;a;");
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
  EXPECT_TRUE(read_small_file(second / "log", SIZE_MAX) == "header;b;" + text);
}

TEST_F(MountIoUringTest, WriteOfAppendedBufferKeepsItsOffset) {
  const std::string_view text = "a;";
  EXPECT_EQ(execute_entry(make_write(text, RWF_APPEND)), 2);
  append_remotely("bbb;");
  EXPECT_EQ(execute_entry(make_write(text, 0, 9)), 2);
  EXPECT_EQ(execute_entry(make_write(text, 0, 0)), 2);
  EXPECT_EQ(read_small_file(second / "log"), "a;ader;a;a;b;");
}

}  // namespace
}  // namespace canopy
