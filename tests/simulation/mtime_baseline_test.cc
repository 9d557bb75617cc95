// Another mount's settlement detects a change by the object's mtime, which the inode must know.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class MtimeBaselineTest : public SimulatedMountTest {
 protected:
  void expect_later_mtime(const OpenFilePointer& file, const std::string& path,
                          Nanoseconds old_mtime_ns) {
    EXPECT_GT(require_value(second.stat_file(path)).mtime_ns, old_mtime_ns);
    ASSERT_EQ(first.files.close_file(first, file).error, 0);
    EXPECT_GT(fetch_attributes(path).mtime_ns, old_mtime_ns);
  }
};

TEST_F(MtimeBaselineTest, TruncationOfEmptyFileWithoutObjectSetsMtime) {
  const auto file = require_value(first.open_file(make_create("/a/f")));
  const Nanoseconds old_mtime_ns = fetch_attributes("/a/f").mtime_ns;
  ASSERT_EQ(first.set_size(*file, 0).error, 0);
  expect_later_mtime(file, "/a/f", old_mtime_ns);
}

TEST_F(MtimeBaselineTest, OverwriteAndRenameAfterPredictedSettlementSetMtime) {
  Request creation = make_create("/a/f");
  creation.flags |= kWithContents;
  const Response created = require_value(first.execute_request(first, creation));
  const FileDescriptor object =
      require_value(data.create_object(fuse::get_object_name(created.attributes), 0));
  ASSERT_EQ(write(object.get(), "old", 3), 3);
  const std::array<timespec, 2> times{{{1}, {1}}};  // Before the simulation's clock.
  ASSERT_EQ(futimens(object.get(), times.data()), 0);
  SettleContents prediction;
  prediction.object = ObjectState{3, 1};
  prediction.is_object_predicted = true;
  require_value(first.execute_call(first, created.handle, prediction));
  const Nanoseconds old_mtime_ns = fetch_attributes("/a/f").mtime_ns;

  const auto file = require_value(first.open_file(make_stat("/a/f")));
  ASSERT_EQ(first.write_text(*file, "new").error, 0);
  require_value(first.execute_request(first, make_rename("/a/f", "/a/g")));
  expect_later_mtime(file, "/a/g", old_mtime_ns);
}

}  // namespace
}  // namespace canopy::simulation
