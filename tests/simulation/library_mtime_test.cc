// The order of the library's change of an mtime and a write that another mount settles.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using LibraryMtimeTest = SimulatedMountTest;

TEST_F(LibraryMtimeTest, WriteRightAfterUtimeChangesMtime) {
  const auto file = require_value(first.create_file("/a/f"));
  require_success({.operation = Operation::kSetattr,
                   .location = {{}, "/a/f"},
                   .flags = kSetMtime,
                   .mtime_ns = 5});
  // A network file system dates a write with the last tick of its clock.
  ASSERT_EQ(file->object.set_mtime(first.get_clock().get_wall_ns() - kObjectClockTickNs).error, 0);
  require_value(second.stat_file("/a/f"));
  EXPECT_NE(fetch_attributes("/a/f").mtime_ns, 5);
}

TEST_F(LibraryMtimeTest, ObjectFromALaterClockKeepsTheMtimeOfAnUnchangedFile) {
  data = {directory.get_path(), 0, /*creates_subdirectory=*/true, fuse::StorageKind::kOther};
  const auto file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(first.write_text(*file, "text").error, 0);
  ASSERT_EQ(file->object.set_mtime(first.get_clock().get_wall_ns() + 100 * kSecond).error, 0);
  const Request utimes{.operation = Operation::kSetattr, .flags = kSetMtime, .mtime_ns = 5};
  ASSERT_EQ(file->writer.set_attributes(first, utimes).error, 0);
  ASSERT_EQ(file->writer.register_writer(first, nullptr).error, 0);
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  EXPECT_EQ(fetch_attributes("/a/f").mtime_ns, 5);
}

TEST_F(LibraryMtimeTest, CopyWithoutTheFractionKeepsTheMtimeOfAnUnchangedFile) {
  const auto file = require_value(first.create_empty_file("/a/f"));
  ASSERT_EQ(first.write_text(*file, "text").error, 0);
  const Nanoseconds second_ns = first.get_clock().get_wall_ns() / kSecond * kSecond;
  ASSERT_EQ(file->object.set_mtime(second_ns + kMillisecond).error, 0);
  const Request utimes{.operation = Operation::kSetattr, .flags = kSetMtime, .mtime_ns = 5};
  ASSERT_EQ(file->writer.set_attributes(first, utimes).error, 0);
  ASSERT_EQ(file->object.set_mtime(second_ns).error, 0);
  ASSERT_EQ(file->writer.register_writer(first, nullptr).error, 0);
  ASSERT_EQ(second.stat_file("/a/f").get_status().error, 0);
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  EXPECT_EQ(fetch_attributes("/a/f").mtime_ns, 5);
}

}  // namespace
}  // namespace canopy::simulation
