// How a mount tells a passthrough mapping from the descriptors of other mounts on its host.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

using MappingDetectionTest = SimulatedMountTest;

TEST_F(MappingDetectionTest, ReaderThatOutlivesWriterIsNoMapping) {
  const auto writer = require_value(first.create_file("/a/f"));
  const auto reader = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.files.close_file(first, writer).error, 0);
  ASSERT_TRUE(require_value(first.verify_contents(*reader)));
  const auto remote = require_value(second.open_file(make_stat("/a/f")));
  ASSERT_EQ(remote->open_writable_object(second).error, 0);
  EXPECT_FALSE(remote->object.is_writable_elsewhere());
  EXPECT_EQ(first.write_text(*reader, "x").error, 0);
}

}  // namespace
}  // namespace canopy::simulation
