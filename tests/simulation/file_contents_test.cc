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
      // OpenFile::read_bytes can send a request, which only the main thread may do.
      while (size == 0) size = require_value(file->object.read_bytes(first, buffer, 0));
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
  ASSERT_EQ(file->write_back_pages(first, "x", 0).error, EIO);  // No grant has filled the page.
  for (int count = 0; count < 2; ++count) EXPECT_EQ(file->sync_contents(first).error, EIO);
}

TEST_F(FileContentsTest, StatShowsSizeAfterChangeThatFailedPartway) {
  const auto file = require_value(first.create_file("/a/f"));
  const auto extend_and_fail = [&] {
    RETURN_IF_ERROR(file->object.set_size(1000));
    return Status{ENOSPC};
  };
  ASSERT_EQ(first.change_object(*file, extend_and_fail).error, ENOSPC);
  EXPECT_EQ(require_value(first.stat_file("/a/f")).size, 1000);
  EXPECT_FALSE(file->writer.has_unsettled_writes());
}

// The mount cannot tell the next part of such an append from the next call.
class UntraceableAppendTest : public FileContentsTest {
 protected:
  int append_part(size_t size) {
    const std::string bytes(size, 'x');
    const fuse::KernelWrite write{.bytes = bytes,
                                  .offset = end_offset,
                                  .has_append_mode = true,
                                  .thread = 1,
                                  .read_call = [] { return std::nullopt; }};
    end_offset += size;
    return file->write_bytes(first, {}, write).get_status().error;
  }
  void append_remotely() {
    ASSERT_EQ(second.session.renew_session(second).error, 0);
    require_value(remote->write_bytes(second, {}, {.bytes = "y", .has_append_mode = true}));
    std::ignore = remote->end_unused_grant(second);
  }
  // Returns the error of the request that follows one of `size` bytes and another mount's takeover.
  int append_around_takeover(size_t size) {
    EXPECT_EQ(append_part(size), 0);
    first.drops_notices = true;
    append_remotely();
    first.drops_notices = false;
    EXPECT_EQ(first.session.renew_session(first).error, 0);
    const int error = append_part(size);
    EXPECT_EQ(require_value(second.stat_file("/a/f")).size, size + 1);
    return error;
  }

  const OpenFilePointer file = require_value(first.create_empty_file("/a/f"));
  const OpenFilePointer remote = require_value(second.open_file(make_stat("/a/f")));
  uint64_t end_offset = 0;
};

TEST_F(UntraceableAppendTest, PartitionDoesNotSplitLargeAppend) {
  EXPECT_EQ(append_around_takeover(1 << 20), EIO);
}

// A writev(2) of over 256 buffers of 4 bytes.
TEST_F(UntraceableAppendTest, PartitionDoesNotSplitAppendOfManyBuffers) {
  EXPECT_EQ(append_around_takeover(1024), EIO);
}

TEST_F(UntraceableAppendTest, NextCallFollowsRemoteAppend) {
  ASSERT_EQ(append_part(1 << 20), 0);
  std::ignore = file->end_unused_grant(first);  // The call has ended.
  append_remotely();
  EXPECT_EQ(append_part(1 << 20), 0);
}

TEST_F(UntraceableAppendTest, AppendContinuesAfterAnExpiryWithoutATakeover) {
  ASSERT_EQ(append_part(1 << 20), 0);
  run_mounts({&second});
  ASSERT_EQ(first.session.renew_session(first).error, 0);
  EXPECT_EQ(append_part(1), 0);
  EXPECT_EQ(require_value(second.stat_file("/a/f")).size, end_offset);
}

}  // namespace
}  // namespace canopy::simulation
