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
  ASSERT_EQ(squashed.open_for_writing(*file).error, 0);
  set_owner(0);
  ASSERT_EQ(fetch_attributes("/a/file").writer_count, 1);
  ASSERT_EQ(squashed.files.close_file(squashed, file).error, 0);
  EXPECT_EQ(fetch_attributes("/a/file").writer_count, 0);
}

TEST_F(WriterReleaseTest, CloseAfterChownToRootDoesNotHideAStore) {
  const OpenFilePointer initial = require_value(first.open_file(make_stat("/a/file")));
  ASSERT_EQ(first.write_text(*initial, "aaaa", 0, {}).error, 0);
  ASSERT_EQ(first.files.close_file(first, initial).error, 0);
  ASSERT_EQ(squashed.change_object(*file, [] { return Status{}; }).error, 0);
  ASSERT_EQ(file->writer.settle_writes(squashed, fuse::WriterRelease::kNever).error, 0);
  set_owner(0);
  const Nanoseconds previous_mtime_ns = fetch_attributes("/a/file").mtime_ns;
  run_for(kSecond);
  ASSERT_EQ(require_value(file->object.write_bytes(squashed, "bbbb", 0)), 4);
  ASSERT_EQ(file->object.set_mtime(previous_mtime_ns + kSecond).error, 0);
  ASSERT_EQ(file->writer.release_writer(squashed).error, 0);
  const Attributes attributes = fetch_attributes("/a/file");
  EXPECT_GT(attributes.mtime_ns, previous_mtime_ns);
  EXPECT_EQ(attributes.writer_count, 0);
}

TEST_F(WriterReleaseTest, CloseRemovesIdleWriterDuringAppendOfRoot) {
  ASSERT_EQ(squashed.open_for_writing(*file).error, 0);
  set_owner(0);
  const OpenFilePointer appended = require_value(first.open_file(make_stat("/a/file")));
  ASSERT_EQ(first.write_text(*appended, "text", 0, {}).error, 0);
  ASSERT_EQ(squashed.files.close_file(squashed, file).error, 0);
  ASSERT_EQ(first.files.close_file(first, appended).error, 0);
  EXPECT_EQ(fetch_attributes("/a/file").writer_count, 0);
}

TEST_F(WriterReleaseTest, KeyWithoutAWriterCannotResizeAFileThatRootHasTakenOver) {
  ASSERT_EQ(squashed.write_text(*file, "text", 0, {.uid = kUserId}).error, 0);
  set_owner(0);
  const Response before = require_success(make_stat("/a/file"));
  const SettleContents call{before.attributes.content_version, ObjectState{.size = 1000}};
  BlockingClient client = add_client(Role::kClient).make_blocking_client();
  ASSERT_EQ(client.execute_request(make_mount_request(before.handle, call)).error, 0);
  EXPECT_EQ(fetch_attributes("/a/file"), before.attributes);
}

}  // namespace
}  // namespace canopy::simulation
