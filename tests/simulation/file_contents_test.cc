// Reads, write-backs and failed changes of an open file.
#include <future>
#include <latch>

#include "simulation/mount_fixture.h"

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
