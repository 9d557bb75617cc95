// The log writes for which FileDisk polls.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <future>
#include <thread>

#include "io/file_descriptor.h"
#include "io/file_disk.h"
#include "io/polled_writer.h"
#include "support/fake_host.h"

namespace canopy {
namespace {

class PolledWriteTest : public testing::Test {
 protected:
  FileDescriptor open_file(int flags) const {
    return FileDescriptor(check_system_call(
        open((directory_.get_path() / "file").c_str(), flags | O_CREAT | O_CLOEXEC, 0600), "open"));
  }
  std::unique_ptr<FileDisk> open_disk() const {
    auto disk = std::make_unique<FileDisk>(
        directory_.get_path(), [](const std::function<void()>& task) { task(); }, host_.get_path());
    disk->set_poll_deadline(kNoDeadline);
    return disk;
  }
  static void write_and_wait(FileDisk& disk, uint64_t offset, const std::string& bytes) {
    const auto completion = std::make_shared<std::promise<void>>();
    const std::future<void> future = completion->get_future();
    disk.write_durably(DiskQueue::kLog, "file", offset, bytes);
    disk.add_completion(DiskQueue::kLog, [completion] { completion->set_value(); });
    future.wait();
  }
  bool is_file_locked() const { return flock(open_file(O_RDONLY).get(), LOCK_SH | LOCK_NB) != 0; }

  const FakeHost host_{1};
  const TemporaryDirectory directory_;
};

TEST_F(PolledWriteTest, ExtendsAndOverwritesALockedFile) {
  if (!host_.can_be_idle()) GTEST_SKIP() << "needs two cores";
  const auto disk = open_disk();
  std::string expected;
  for (const size_t block_count : {1, 3, 300, 2}) {
    const std::string bytes(block_count * kDiskBlockSize, static_cast<char>(block_count));
    const size_t offset = std::min(expected.size(), kDiskBlockSize);
    write_and_wait(*disk, offset, bytes);
    expected.replace(offset, bytes.size(), bytes);
    EXPECT_TRUE(disk->read_file("file", 0, expected.size() + 1) == expected) << block_count;
  }
  EXPECT_TRUE(is_file_locked());
}

TEST_F(PolledWriteTest, BusyHostUsesBlockingWrites) {
  host_.set_runnable_count(100'000);
  const auto disk = open_disk();
  write_and_wait(*disk, 0, std::string(kDiskBlockSize, 'a'));
  EXPECT_EQ(disk->read_file("file", 0, 1), "a");
  EXPECT_FALSE(is_file_locked());
}

// The lock represents a polled write of a killed process, which must not complete after a write of
// its successor.
TEST_F(PolledWriteTest, StartWaitsForTheLockOfAFile) {
  FileDescriptor file = open_file(O_WRONLY);
  ASSERT_EQ(flock(file.get(), LOCK_EX), 0);
  auto disk = std::async(std::launch::async, [&] { return open_disk(); });
  EXPECT_EQ(disk.wait_for(std::chrono::milliseconds(100)), std::future_status::timeout);
  file = FileDescriptor();
  EXPECT_NE(disk.get(), nullptr);
}

TEST_F(PolledWriteTest, WriterReturnsTheResultAfterPollingHasEnded) {
  PolledWriter writer;
  std::string bytes = "bytes";
  const iovec buffer{bytes.data(), bytes.size()};
  const auto skip_polling = [](absl::FunctionRef<bool()> /*is_complete*/) {};
  EXPECT_EQ(writer.write_buffer(open_file(O_WRONLY).get(), buffer, 2, RWF_DSYNC, skip_polling), 5);
  EXPECT_EQ(file_size(directory_.get_path() / "file"), 7);

  const FileDescriptor read_only_file = open_file(O_RDONLY);
  EXPECT_EQ(writer.write_buffer(read_only_file.get(), buffer, 0, RWF_DSYNC, skip_polling), -1);
  EXPECT_EQ(errno, EBADF);
}

}  // namespace
}  // namespace canopy
