// The order of the library's change of an mtime and a mount's store to a mapping.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using LibraryMtimeTest = SimulatedMountTest;

TEST_F(LibraryMtimeTest, StoreRightAfterUtimeChangesMtime) {
  const auto file = require_value(first.create_file("/a/f"));
  ASSERT_EQ(file->writer.register_mappable(first).error, 0);
  require_success({.operation = Operation::kSetattr,
                   .location = {{}, "/a/f"},
                   .flags = kSetMtime,
                   .mtime_ns = 5});
  // The kernel dates a store with the last tick of its clock.
  ASSERT_EQ(file->object.set_mtime(first.get_clock().get_wall_ns() - kObjectClockTickNs).error, 0);
  ASSERT_EQ(file->writer.settle_writes(first, fuse::WriterRelease::kNever).error, 0);
  EXPECT_NE(fetch_attributes("/a/f").mtime_ns, 5);
}

}  // namespace
}  // namespace canopy::simulation
