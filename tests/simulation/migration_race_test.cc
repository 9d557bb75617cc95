// Requests and operator commands in the middle of a move, one file per handoff.
#include "simulation/request_generator.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

struct MigrationRaceTest : ScriptedTest {
  MigrationRaceTest()
      : ScriptedTest(make_scripted_options(
            {.migration = {.handoff_record_count = 1, .handoff_window_bytes = 1}})) {
    create_files("/a/", 6);
    for (const DirectoryEntry& entry :
         require_success(make_request(Operation::kReaddir, "/a")).entries) {
      paths.push_back("/a/" + entry.name);
    }
  }

  // Leaves paths[0] and paths[1] on kShardB, paths[2] in flight, and the rest on kShardA.
  void hold_third_handoff() {
    start_move(range, kShardB);
    for (int count = 0; count < 3; ++count) wait_for_trace_point("migration.exported");
    hold_shard_messages(kShardA, kShardB);
    ASSERT_EQ(count_records(kShardB, Table::kEntry), 2);
    ASSERT_EQ(count_records(kShardA, Table::kEntry), 3);
  }

  KeyRange range = fetch_subtree_range("/a");
  std::vector<std::string> paths;  // In key order.
};

TEST_F(MigrationRaceTest, ExporterServesAheadOfTheCursorAndRequestsFollowTheBatch) {
  hold_third_handoff();
  EXPECT_EQ(get_error(make_unlink(paths[5])), 0);
  const auto unlink = start_request(make_unlink(paths[2]));
  const auto rename = start_request(make_rename(paths[4], paths[0]));
  EXPECT_TRUE(is_blocked(unlink));
  release_messages();
  EXPECT_EQ(wait_for_error(unlink), 0);
  EXPECT_EQ(wait_for_error(rename), 0);
  wait_until_quiescent(*this);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), 3);
}

TEST_F(MigrationRaceTest, ExporterServesBelowADirectoryWhoseEntryIsInFlight) {
  require_success(make_mkdir("/c/d"));
  create_files("/c/d/", 6);
  const std::string last_path =
      "/c/d/" + require_success(make_request(Operation::kReaddir, "/c/d")).entries.back().name;
  hold_shard_messages(kShardC, kShardB);
  start_move(fetch_subtree_range("/c"), kShardB);
  wait_for_trace_point("migration.retained_grant");
  const auto unlink = start_request(make_unlink(last_path));
  EXPECT_FALSE(is_blocked(unlink));
  release_messages();
  EXPECT_EQ(wait_for_error(unlink), 0);
}

TEST_F(MigrationRaceTest, NewerExportsToAnUnavailableImporterDoNotBlockAnOlderOne) {
  const std::string placement = fetch_subtree_range("/c").begin;
  move_range(get_prefix_range(placement), kShardA);
  hold_third_handoff();
  for (uint32_t hash32 = 0; hash32 < 40; ++hash32) {
    get_client().execute_admin_request(
        kShardA, MoveRange{get_prefix_range(make_slot(placement, hash32)), kSpareShard});
    if (hash32 == 0) hold_shard_messages(kShardA, kSpareShard);
  }
  release_messages();
  hold_shard_messages(kShardA, kSpareShard);
  run_for(200 * kMillisecond);
  ASSERT_GT(fetch_shard_status(kShardA).exports.size(), 32);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), 6);
}

TEST_F(MigrationRaceTest, CancellingStopsTheCursor) {
  hold_third_handoff();
  get_client().execute_admin_request(kShardA, MoveRange{range, kShardA});
  release_messages();
  wait_until_quiescent(*this);
  EXPECT_EQ(count_records(kShardA, Table::kEntry), 3);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), 3);
}

TEST_F(MigrationRaceTest, MoveIsReversedWhileABatchIsInFlight) {
  hold_third_handoff();
  start_move(range, kShardA);
  run_for(20 * kMillisecond);
  release_messages();
  move_range(range, kShardA);
  EXPECT_EQ(count_records(kShardA, Table::kEntry), 6);
}

TEST_F(MigrationRaceTest, FileThatExistsOnlyInTheOutboxSurvivesPowerLoss) {
  hold_third_handoff();
  cycle_all_power();
  wait_until_quiescent(*this);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), 6);
  EXPECT_GT(get_trace_point_count("migration.recovered"), 0);
}

TEST_F(MigrationRaceTest, RmdirSeesAFileThatIsInFlight) {
  for (size_t index = 1; index < paths.size(); ++index) require_success(make_unlink(paths[index]));
  hold_shard_messages(kShardA, kShardB);
  start_move(range, kShardB);
  wait_for_trace_point("migration.exported");
  const auto rmdir = start_request(make_rmdir("/a"));
  EXPECT_TRUE(is_blocked(rmdir));
  release_messages();
  EXPECT_EQ(wait_for_error(rmdir), ENOTEMPTY);
}

TEST_F(MigrationRaceTest, HandoffNeverDividesASlot) {
  for (const std::string name : kCollidingNames) require_success(make_create("/c/" + name));
  start_move(fetch_subtree_range("/c"), kShardB);
  wait_for_trace_point("migration.imported");
  hold_shard_messages(kShardC, kShardB);
  EXPECT_EQ(count_records(kShardB, Table::kEntry), 2);
}

TEST_F(MigrationRaceTest, MoveNeedsNoControllerAndChangesNoAttribute) {
  require_success(make_link("/a/0", paths.emplace_back("/a/link")));
  require_success(make_symlink("target", paths.emplace_back("/a/symlink")));
  require_success(make_mkdir(paths.emplace_back("/a/d")));
  require_success(make_create(paths.emplace_back("/a/d/f")));
  paths.emplace_back("/a");
  Request xattr{
      .operation = Operation::kSetXattr, .location = {{}, "/a/1"}, .name = "user.a", .value = "v"};
  require_success(xattr);
  std::map<std::string, Attributes> expected;
  for (const std::string& path : paths) expected[path] = fetch_attributes(path);

  crash_controller(0);
  move_range(range, kShardB);
  for (const std::string& path : paths) EXPECT_EQ(fetch_attributes(path), expected[path]) << path;
  xattr.operation = Operation::kGetXattr;
  EXPECT_EQ(require_success(xattr).value, "v");
}

}  // namespace
}  // namespace canopy::simulation
