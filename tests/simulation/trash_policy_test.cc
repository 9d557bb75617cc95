// A trash policy is stored in its top directory, and applies at once to whatever lies below.
#include "client/trash_requests.h"
#include "namespace/policy_lookup.h"
#include "simulation/trash_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

class TrashPolicyTest : public TrashTest {
 protected:
  Future<Response> start_enable(const std::string& path) {
    return start_request(trash_requests::make_call({{}, path}, SetTrashPolicy{kRetentionSeconds}));
  }
  // Whether the trash keeps a removal by handle, which resolves no ancestor, in `directory`.
  bool keeps_removal(const std::string& directory) {
    const std::string name = fmt::format("file{}", ++file_count_);
    const Location location{require_success(make_stat(directory)).handle, name};
    require_success(make_create(directory + "/" + name));
    require_success({.operation = Operation::kUnlink, .location = location});
    return !list_paths(directory + "/" + name).empty();
  }

 private:
  int file_count_ = 0;
};

TEST_F(TrashPolicyTest, RenamedDirectoryGetsThePolicyOfItsNewAncestors) {
  execute_as_owner({make_mkdir("/b/run"), make_mkdir("/b/run/one"), make_mkdir("/b/run/one/two")});
  move_subtree("/b/run/one/two", kShardC);
  EXPECT_FALSE(keeps_removal("/b/run/one/two"));
  execute_as_owner({make_rename("/b/run", "/a/top/run")});
  EXPECT_TRUE(keeps_removal("/a/top/run/one/two"));
  execute_as_owner({make_create("/b/file"), make_rename("/b/file", "/a/top/run", kExchange)});
  EXPECT_FALSE(keeps_removal("/b/file/one/two"));
  EXPECT_THAT(list_paths("/"), ElementsAre("/b/file/one/two/file2"));
}

TEST_F(TrashPolicyTest, EnableAndDisableApplyAtOnceOnOtherShards) {
  execute_as_owner(
      {make_mkdir("/b/tree"), make_mkdir("/b/tree/one"), make_mkdir("/b/tree/one/two")});
  move_subtree("/b/tree/one/two", kShardC);
  for (const uint32_t seconds : {0U, kRetentionSeconds, 0U}) {
    set_trash_policy(owner, "/b/tree", seconds);
    EXPECT_EQ(keeps_removal("/b/tree/one/two"), seconds > 0);
  }
}

TEST_F(TrashPolicyTest, EnableReachesDirectoriesThatTheCallerCannotList) {
  execute_as_owner({make_mkdir("/b/tree", 01777)});
  for (const char* path : {"/b/tree/private", "/b/tree/private/old"})
    require_success(set_credentials(make_mkdir(path, 0700), kOtherUser));
  EXPECT_TRUE(set_trash_policy(owner, "/b/tree", kRetentionSeconds));
  EXPECT_TRUE(keeps_removal("/b/tree/private/old"));
}

TEST_F(TrashPolicyTest, RenamesSucceedDuringEnable) {
  for (int delay_us = 0; delay_us < 6000; delay_us += 250) {
    const std::string top = fmt::format("/b/{}", delay_us);
    execute_as_owner({make_mkdir(top), make_mkdir(top + "/old"), make_mkdir(top + "/old/job"),
                      make_mkdir(top + "/first")});
    move_subtree(top + "/old", kShardC);
    const Future<Response> enable = start_enable(top);
    run_for(delay_us * kMicrosecond);
    for (const Future<Response>& response :
         {start_request(make_rename(top + "/first", top + "/second")),
          start_request(make_rename(top + "/old/job", top + "/job")), enable}) {
      EXPECT_EQ(wait_for_error(response), 0);
    }
    EXPECT_TRUE(keeps_removal(top + "/second"));
    EXPECT_TRUE(keeps_removal(top + "/job"));
  }
}

TEST_F(TrashPolicyTest, EnableDoesNotWaitForShardThatOwnsASubdirectory) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/sub")});
  move_subtree("/b/tree/sub", kShardA);
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardA);
  EXPECT_TRUE(set_trash_policy(owner, "/b/tree", kRetentionSeconds));
  release_messages();
  EXPECT_TRUE(keeps_removal("/b/tree/sub"));
}

// The link gives kShardA a grant for /b/tree, which a change of the policy must revoke.
TEST_F(TrashPolicyTest, EnableDoesNotWaitForShardOfLinkedInode) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/other")});
  require_success(make_create("/a/file"));
  require_success(make_link("/a/file", "/b/tree/file"));
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardA);
  ASSERT_FALSE(is_blocked(start_enable("/b/other")));
  const Future<Response> enable = start_enable("/b/tree");
  const bool is_enable_blocked = is_blocked(enable);
  release_messages();
  EXPECT_EQ(wait_for_error(enable), 0);
  EXPECT_KNOWN_BUG(EXPECT_FALSE(is_enable_blocked));
}

// The owner of /b/tree cannot tell this holder of a grant from that of the previous test.
TEST_F(TrashPolicyTest, EnableWaitsForUnreachableShardThatStillDecidesRemovals) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/sub")});
  move_subtree("/b/tree/sub", kShardA);
  create_files("/b/tree/sub/", 2);
  require_success(make_unlink("/b/tree/sub/0"));
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardA);
  const Future<Response> enable = start_enable("/b/tree");
  EXPECT_TRUE(is_blocked(enable));
  require_success(make_unlink("/b/tree/sub/1"));
  release_messages();
  EXPECT_EQ(wait_for_error(enable), 0);
  EXPECT_THAT(list_paths("/b/tree"), IsEmpty());
}

// The parameter is the period that the tree has when its shard returns; 0 disables the trash.
class OutageRemovalTest : public TrashPolicyTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(OutageRemovalTest, KeepsItsPeriodAfterAChangeOfThePolicy) {
  execute_as_owner({make_mkdir("/b/tree"), make_mkdir("/b/tree/sub")});
  set_trash_policy(owner, "/b/tree", kRetentionSeconds);
  create_files("/b/tree/sub/", 1);
  const Location location{require_success(make_stat("/b/tree/sub")).handle, "0"};
  move_subtree("/b/tree/sub", kShardC);
  refresh_hints("/b/tree/sub/0");
  set_trash_policy(owner, "/b/tree", kRetentionSeconds + 1);  // Revokes any grant of the top.
  wait_until_quiescent(*this);
  hold_shard_messages(kShardB, kShardC);
  hold_shard_messages(kShardC, kShardB);
  run_for(6 * kSecond);  // kShardB now counts as silent.
  require_success({.operation = Operation::kUnlink, .location = location});
  ASSERT_EQ(get_trace_point_count("trash.skipped_lookup"), 1);
  set_trash_policy(owner, "/b/tree", GetParam());
  release_messages();
  run_for(4 * kSweepIntervalNs);
  const std::vector<TrashItem> items = list_trash(root, "/b/tree", {});
  ASSERT_EQ(items.size(), 1);
  EXPECT_EQ(items[0].entry.removal.policy.retention_seconds, kRetentionSeconds + 1);
}

INSTANTIATE_TEST_SUITE_P(Periods, OutageRemovalTest, testing::Values(0, 1));

TEST_F(TrashPolicyTest, KeepsRemovalBeyondTheDepthOfTheLookup) {
  Handle directory = require_success(make_stat("/a/top")).handle;
  for (uint32_t depth = 0; depth <= kMaxPolicyDepth; ++depth) {
    directory = require_success(
                    {.operation = Operation::kMkdir, .location = {directory, "d"}, .mode = 0755})
                    .handle;
  }
  require_success({.operation = Operation::kCreate, .location = {directory, "file"}});
  require_success({.operation = Operation::kUnlink, .location = {directory, "file"}});
  EXPECT_EQ(get_trace_point_count("trash.added_entry"), 1);
}

TEST_F(TrashPolicyTest, RemovalsOutsideTheTrashStayOnOneShardAndLeaveNothing) {
  create_files("/b/", 20);
  execute_as_owner({make_mkdir("/b/directory")});
  const uint64_t moved_count = get_trace_point_count("transaction.moved");
  const uint64_t required_count = get_trace_point_count("transaction.required_lock");
  for (int index = 0; index < 20; ++index)
    require_success(make_unlink(fmt::format("/b/{}", index)));
  require_success(make_rmdir("/b/directory"));
  EXPECT_EQ(get_trace_point_count("transaction.moved"), moved_count);
  EXPECT_EQ(get_trace_point_count("transaction.required_lock"), required_count);
  EXPECT_EQ(count_inode_records(), 0);
}

}  // namespace
}  // namespace canopy::simulation
