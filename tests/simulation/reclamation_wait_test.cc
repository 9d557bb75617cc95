// Changes that wait for reclamation, and reclamation that does not wait for a registration.
#include "simulation/mount_fixture.h"
#include "simulation/writing_mount.h"

namespace canopy::simulation {
namespace {

// A handoff cuts a slot that has too many records before one of its names.
TEST_F(SimulatedMountTest, ScanForOrphansPassesABoundaryInsideASlot) {
  const KeyRange slot = fetch_entry_range("/a/f");
  move_range({make_hash_boundary(fetch_placement("/a"), hash_name("f")), slot.end}, kSpareShard);
  for (const char* path : {"/a/f", "/a/g"}) {
    const OpenFilePointer file = require_value(first.create_file(path));
    ASSERT_EQ(first.files.close_file(first, file).error, 0);
    require_success(make_unlink(path));
    Handle cursor = get_first_orphan_cursor();
    for (int page = 0; page < 100 && !cursor.empty(); ++page) {
      const Response response = require_success(make_mount_request(cursor, ListOrphans{}));
      cursor = decode<OrphanPage>(response.value).next_cursor;
    }
    ASSERT_TRUE(cursor.empty());
    run_mounts({&first});
    EXPECT_FALSE(has_object(file)) << path;
  }
}

class SpaceWaitTest : public ScriptedTest {
 protected:
  SpaceWaitTest() : ScriptedTest(make_mount_test_options()) {
    mount.run_thread([&] {
      file = require_value(mount.create_file("/a/f"));
      ASSERT_EQ(file->append_bytes("text").get_status().error, 0);
      ASSERT_EQ(file->flush_file().error, 0);
    });
  }

  // The storage is full until the object of `file` is deleted.
  int run_change() {
    int error = 0;
    const Nanoseconds start_ns = get_now_ns();
    const fuse::ObjectName name = fuse::get_object_name(file->calls.get_attributes());
    bool has_returned = false;
    mount.get_threads().start_thread([&] {
      const auto attempt = [&] { return Status{data.find_object_path(name).empty() ? 0 : ENOSPC}; };
      error = mount.services.space->run_with_space(mount, attempt).error;
      has_returned = true;
    });
    EXPECT_TRUE(run_until([&] { return has_returned; }, 120 * kSecond));
    duration_ns = get_now_ns() - start_ns;
    return error;
  }
  void close_and_remove_file() {
    mount.run_thread([&] { ASSERT_EQ(file->close_file().error, 0); });
    require_success(make_unlink("/a/f"));
  }

  TemporaryDirectory directory;
  fuse::DataDirectory data{directory.get_path(), 0};
  std::shared_ptr<WritingFile> file;
  SimulatedClient& client = add_client();
  WritingMount mount{*this, client, client.get_host(), data, kSessionTimeout};
  Nanoseconds duration_ns = 0;
};

TEST_F(SpaceWaitTest, FailsAtOnceWithoutARemovedFile) {
  EXPECT_EQ(run_change(), ENOSPC);
  EXPECT_LT(duration_ns, 100 * kMillisecond);
}

TEST_F(SpaceWaitTest, SucceedsOnceTheRemovedFileIsReclaimed) {
  close_and_remove_file();
  EXPECT_EQ(run_change(), 0);
}

TEST_F(SpaceWaitTest, DoesNotWaitForARemovedFileThatIsOpen) {
  require_success(make_unlink("/a/f"));
  run_for(kSessionTimeout);
  EXPECT_EQ(run_change(), ENOSPC);
  EXPECT_LT(duration_ns, kSecond);
}

TEST_F(SpaceWaitTest, WaitsOnlyOnceForAFileThatIsNotReclaimed) {
  mount.runs_reclaimer = false;
  close_and_remove_file();
  EXPECT_EQ(run_change(), ENOSPC);
  EXPECT_GT(duration_ns, 30 * kSecond);
  EXPECT_EQ(run_change(), ENOSPC);
  EXPECT_LT(duration_ns, 100 * kMillisecond);
}

using UnregisteredFileTest = SimulatedMountTest;

// As if the shard of its last known address were unavailable.
TEST_F(UnregisteredFileTest, DelaysOnlyItsOwnReclamation) {
  struct OmittingCaller : fuse::Caller {
    bool is_interrupted(bool is_repeatable) override { return is_repeatable; }
    Status run_subtasks(std::vector<Subtask> /*subtasks*/) override { return {}; }
  } blocked;
  std::vector<OpenFilePointer> files;
  for (const char* path : {"/a/open", "/b/closed"}) {
    files.push_back(require_value(first.create_file(path)));
    ASSERT_EQ(first.files.close_file(first, files.back()).error, 0);
  }
  const auto reader = require_value(second.open_file(make_stat("/a/open")));
  for (const char* path : {"/a/open", "/b/closed"}) require_success(make_unlink(path));
  for (int round = 0; round < 32; ++round) {
    run_mounts({&first}, kSessionTimeout / 16);
    ASSERT_EQ(second.session.renew_session(second).error, 0);
    ASSERT_EQ(second.files.register_files(blocked, second.session.get_status().sequence).error, 0);
  }
  EXPECT_TRUE(has_object(files[0]));
  EXPECT_FALSE(has_object(files[1]));
  ASSERT_EQ(second.files.close_file(second, reader).error, 0);
  run_mounts({&first, &second});
  EXPECT_FALSE(has_object(files[0]));
}

}  // namespace
}  // namespace canopy::simulation
