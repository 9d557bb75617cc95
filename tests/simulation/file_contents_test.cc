// Reads, write-backs and failed changes of an open file.
#include <future>
#include <latch>

#include "simulation/mount_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using FileContentsTest = SimulatedMountTest;

// A read without an object sends no request, so it can run beside the simulation.
TEST_F(FileContentsTest, ReadDuringFirstWriteReturnsNoZeros) {
  std::vector<char> buffer(64 << 20);  // Filling it would outlast the write and its settlement.
  for (int round = 0; round < 20; ++round) {
    const auto file = require_value(first.open_file(make_create(fmt::format("/a/{}", round))));
    std::latch started(1);
    auto text = std::async(std::launch::async, [&] {
      started.count_down();
      size_t size = 0;
      while (size == 0) size = require_value(file->read_bytes(first, buffer, 0));
      return std::string(buffer.data(), size);
    });
    started.wait();
    EXPECT_EQ(first.write_text(*file, "text").error, 0);
    EXPECT_EQ(first.files.close_file(first, file).error, 0);
    ASSERT_EQ(text.get(), "text");
  }
}

TEST_F(FileContentsTest, FailedWritebackFailsEverySync) {
  const auto file = require_value(first.create_file("/a/f"));
  const int descriptor = file->object.get_descriptor();
  const FileDescriptor writable(dup(descriptor));
  ASSERT_EQ(dup2(require_value(data.open_object(file->get_inode_number())).get(), descriptor),
            descriptor);
  ASSERT_EQ(file->write_bytes(first, {}, {"x", 0, fuse::WritePath::kWriteback}).get_status().error,
            EBADF);
  ASSERT_EQ(dup2(writable.get(), descriptor), descriptor);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(file->sync_contents(first).error, EBADF);
}

TEST_F(FileContentsTest, StatShowsSizeAfterChangeThatFailedPartway) {
  const auto file = require_value(first.create_file("/a/f"));
  const auto extend_and_fail = [&] {
    RETURN_IF_ERROR(file->object.set_size(1000));
    return Status{ENOSPC};
  };
  ASSERT_EQ(file->writer.change_object(first, nullptr, extend_and_fail).error, ENOSPC);
  EXPECT_EQ(require_value(first.stat_file("/a/f")).size, 1000);
  EXPECT_FALSE(require_value(file->writer.has_unsettled_writes()));
}

// A simulated mount's wait for the lease fails with EINTR.
TEST_F(FileContentsTest, OnlyFirstPartOfAnAppendWaitsForTheLease) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  const auto append_part = [&](fuse::CallPart part) {
    const fuse::KernelWrite write{
        .bytes = "x", .is_append = true, .is_continued = !part.is_last, .part = part};
    return file->write_bytes(first, {}, write).get_status().error;
  };
  ASSERT_EQ(append_part({.is_last = false}), 0);
  EXPECT_EQ(require_value(first.stat_file("/a/f")).writer_count, 1);
  run_for(kSessionTimeout / 2);
  EXPECT_EQ(append_part({.is_first = false, .is_last = false}), 0);
  EXPECT_EQ(append_part({.is_first = false}), 0);
  EXPECT_EQ(append_part({}), EINTR);
}

// The mount cannot tell the next part of such an append from the next call.
class UntraceableAppendTest : public FileContentsTest {
 protected:
  // Returns the error of the request that follows one of `size` bytes and another mount's append.
  int append_around_remote_append(size_t size, Nanoseconds delay_ns) {
    const auto file = require_value(first.create_empty_file("/a/f"));
    const auto remote = require_value(second.open_file(make_stat("/a/f")));
    const std::string bytes(size, 'x');
    fuse::KernelWrite write{.bytes = bytes, .is_append = true, .is_continued = true};
    EXPECT_EQ(first.session.renew_session(first).error, 0);
    require_value(file->write_bytes(first, {}, write));
    file->append_lock.end_retention();
    run_for(delay_ns);
    for (SimulatedMount* mount : {&first, &second})
      EXPECT_EQ(mount->session.renew_session(*mount).error, 0);
    require_value(remote->write_bytes(second, {}, {.bytes = "y", .is_append = true}));
    write.may_follow_full_part = size >= fuse::kMinFullPartSize;
    return file->write_bytes(first, {}, write).get_status().error;
  }
};

TEST_F(UntraceableAppendTest, PartitionDoesNotSplitLargeAppend) {
  EXPECT_EQ(append_around_remote_append(1 << 20, kSessionTimeout / 2), EINTR);
}

TEST_F(UntraceableAppendTest, NextCallFollowsRemoteAppend) {
  EXPECT_EQ(append_around_remote_append(1 << 20, 0), 0);
}

// A writev(2) of over 256 buffers of 4 bytes.
TEST_F(UntraceableAppendTest, PartitionDoesNotSplitAppendOfManyBuffers) {
  const int error = append_around_remote_append(1024, kSessionTimeout / 2);
  ASSERT_THAT(error, testing::AnyOf(0, EINTR));
  EXPECT_KNOWN_BUG(EXPECT_EQ(error, EINTR));
}

TEST_F(FileContentsTest, AppendEndsIfAnotherMountAppendsAfterItsLockExpired) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  const auto remote = require_value(second.open_file(make_stat("/a/f")));
  const auto append_part_and_expire = [&](fuse::CallPart part) {
    const fuse::KernelWrite write{
        .bytes = "x", .is_append = true, .is_continued = true, .part = part};
    Result<fuse::WriteOutcome> result = file->write_bytes(first, {}, write);
    file->append_lock.end_retention();
    return result.get_status().error;
  };
  ASSERT_EQ(append_part_and_expire({.is_last = false}), 0);
  ASSERT_EQ(append_part_and_expire({.is_first = false, .is_last = false}), 0);
  require_value(remote->write_bytes(second, {}, {.bytes = "y", .is_append = true}));
  EXPECT_EQ(append_part_and_expire({.is_first = false, .is_last = false}), EINTR);
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, 3);
}

}  // namespace
}  // namespace canopy::simulation
