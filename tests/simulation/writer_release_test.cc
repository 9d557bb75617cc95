// A closed file has no writer.
#include "simulation/mount_fixture.h"

namespace canopy::simulation {
namespace {

class WriterReleaseTest : public SimulatedMountTest {
 protected:
  static constexpr uint32_t kUserId = 1000;

  WriterReleaseTest() {
    require_success(make_create("/a/file"));
    set_owner(kUserId);
    file = require_value(squashed.open_file(make_stat("/a/file")));
  }

  void set_owner(uint32_t uid) {
    Request request{Operation::kSetattr, {{}, "/a/file"}};
    request.flags = kSetUid;
    request.uid = uid;
    require_success(request);
  }

  SimulatedMount squashed{*this, add_client(Role::kClient), data};
  OpenFilePointer file;
};

TEST_F(WriterReleaseTest, CloseSettlesWritesThatPrecedeChownToRoot) {
  ASSERT_EQ(squashed.write_text(*file, "text", 0, {.uid = kUserId}).error, 0);
  set_owner(0);
  ASSERT_EQ(squashed.files.settle_open_files(squashed).error, 0);
  ASSERT_EQ(squashed.files.close_file(squashed, file).error, 0);
  EXPECT_EQ(fetch_attributes("/a/file").writer_count, 0);
  EXPECT_EQ(fetch_attributes("/a/file").size, 4);
}

TEST_F(WriterReleaseTest, CloseRemovesIdleWriterAfterChownToRoot) {
  ASSERT_EQ(file->prepare_writing(squashed).error, 0);
  set_owner(0);
  ASSERT_EQ(fetch_attributes("/a/file").writer_count, 1);
  ASSERT_EQ(squashed.files.close_file(squashed, file).error, 0);
  EXPECT_EQ(fetch_attributes("/a/file").writer_count, 0);
}

}  // namespace
}  // namespace canopy::simulation
