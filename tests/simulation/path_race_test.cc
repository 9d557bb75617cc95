// Races between path resolution through cached directories and changes to those directories.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

struct PathRaceTest : ScriptedTest {
  PathRaceTest() { require_success(make_create("/b/f")); }

  // kShardB answers this from its grant of /b.
  int stat_as_other_user() { return get_error(drop_privileges(make_stat("/b/f"))); }
};

TEST_F(PathRaceTest, ChmodOfAnAncestorWaitsForEverySharer) {
  hold_shard_messages(kRootShard, kShardB);
  const auto chmod = start_request(make_chmod("/b", 0700));
  EXPECT_TRUE(is_blocked(chmod));
  EXPECT_EQ(stat_as_other_user(), 0);
  release_messages();
  EXPECT_EQ(wait_for_error(chmod), 0);
  EXPECT_EQ(stat_as_other_user(), EACCES);
}

TEST_F(PathRaceTest, ListingWithAttributesNeedsSearchPermission) {
  const Request plain = drop_privileges(make_request(Operation::kReaddir, "/b"));
  const Request with_attributes =
      drop_privileges(make_request(Operation::kReaddir, "/b", kWithAttributes));
  EXPECT_EQ(get_error(with_attributes), 0);
  require_success(make_chmod("/b", 0744));
  EXPECT_EQ(stat_as_other_user(), EACCES);
  EXPECT_EQ(get_error(with_attributes), EACCES);
  const Response page = require_success(plain);
  ASSERT_EQ(page.entries.size(), 1U);
  EXPECT_EQ(page.entries[0].name, "f");
  EXPECT_TRUE(page.entries[0].handle.empty());
  EXPECT_FALSE(page.entries[0].attributes);
}

TEST_F(PathRaceTest, CachedResolutionEndsWithALocalWriteOrAnExport) {
  require_success(make_mkdir("/b/d"));
  require_success(make_create("/b/d/f"));
  const Request stat = drop_privileges(make_stat("/b/d/f"));
  for (const ShardId entry_owner : {kShardB, kSpareShard}) {
    require_success(make_chmod("/b/d", 0755));
    EXPECT_EQ(get_error(stat), 0);
    move_range(fetch_entry_range("/b/d"), entry_owner);
    require_success(make_chmod("/b/d", 0700));
    EXPECT_EQ(get_error(stat), EACCES);
  }
}

TEST_F(PathRaceTest, SharerSetSurvivesMigrationAndFailover) {
  move_range(fetch_entry_range("/b"), kSpareShard);
  crash_server(kSpareShard);
  require_success(make_rename("/b", "/renamed"));
  EXPECT_EQ(stat_as_other_user(), ENOENT);
}

TEST_F(PathRaceTest, RevocationOvertakesGrantReply) {
  const KeyRange entry = fetch_entry_range("/b");
  require_success(make_chmod("/b", 0755));
  hold_shard_messages(kRootShard, kShardB);
  const auto stat = start_request(make_stat("/b/f"));
  wait_for_trace_point("grant.issued");
  move_range(entry, kSpareShard);
  const auto chmod = start_request(make_chmod("/b", 0700));
  wait_for_trace_point("grant.revoked_during_fetch");
  // The outdated reply arrives before that of the repeated request.
  release_messages();
  hold_shard_messages(kSpareShard, kShardB);
  wait_for_trace_point("grant.discarded_reply");
  EXPECT_EQ(wait_for_error(chmod), 0);
  release_messages();
  EXPECT_EQ(stat_as_other_user(), EACCES);
  EXPECT_EQ(wait_for_error(stat), 0);
}

TEST_F(PathRaceTest, GrantReplyForAnEarlierEpochIsDiscarded) {
  require_success(make_mkdir("/c/e"));
  require_success(make_create("/c/e/f"));
  move_subtree("/c/e", kShardA);
  refresh_hints("/c/e/f");
  require_success(make_chmod("/c/e", 0755));
  const Request request = drop_privileges(make_stat("/c/e/f"));
  hold_shard_messages(kShardC, kShardA);
  const auto first = get_client().start_request(request);
  ASSERT_TRUE(is_blocked(first));

  // The server loses its shard and regains it, while its connection keeps the reply.
  get_host(make_server_node(kShardA)).set_paused(true);
  EXPECT_EQ(wait_for_error(first), 0);
  require_success(make_chmod("/c/e", 0700));
  get_host(make_server_node(kShardA)).set_paused(false);
  ASSERT_TRUE(run_until([&] { return get_cluster_map().shards[kShardA].primary == kShardA; }));
  run_for(kSecond);
  const auto second = get_client().start_request(request);
  ASSERT_TRUE(is_blocked(second));
  release_messages();
  EXPECT_EQ(wait_for_error(second), EACCES);
}

TEST_F(PathRaceTest, LateAcknowledgementDoesNotReleaseANewerGrant) {
  const KeyRange entry = fetch_entry_range("/b");
  hold_shard_messages(kShardB, kRootShard);
  const auto chmod = start_request(make_chmod("/b", 0755));
  wait_for_trace_point("grant.dropped");
  move_range(entry, kSpareShard);
  EXPECT_EQ(wait_for_error(chmod), 0);
  EXPECT_EQ(stat_as_other_user(), 0);

  release_messages();
  wait_for_trace_point("router.forwarded");
  wait_until_quiescent(*this);
  run_for(10 * kMillisecond);
  EXPECT_EQ(count_records(kSpareShard, Table::kSharers), 1);
  require_success(make_chmod("/b", 0700));
  EXPECT_EQ(stat_as_other_user(), EACCES);
}

TEST_F(PathRaceTest, DeposedSharerNeverAnswersFromItsOldCache) {
  const NodeId sharer = make_server_node(kShardB);
  for (const NodeId node : list_nodes()) {
    if (node == get_subject_client().get_node()) continue;
    get_network().block_link(node, sharer);
    get_network().block_link(sharer, node);
    if (node != sharer) get_network().block_link(node, get_subject_client().get_node());
  }
  require_success(make_chmod("/b", 0700));
  const auto stat = start_request(drop_privileges(make_stat("/b/f")));
  EXPECT_TRUE(is_blocked(stat));

  get_network().heal_partitions();
  EXPECT_EQ(wait_for_error(stat), EACCES);
  ASSERT_TRUE(run_until([&] { return get_cluster_map().shards[kShardB].primary == kShardB; }));
  EXPECT_EQ(stat_as_other_user(), EACCES);
}

TEST_F(PathRaceTest, UnresponsiveSharerDoesNotStallTheTree) {
  hold_shard_messages(kRootShard, kShardB);
  const auto chmod = start_request(make_chmod("/", 0700));
  wait_for_trace_point("grant.revocation_timeout");
  EXPECT_EQ(get_error(drop_privileges(make_create("/a/f"))), 0);
  run_for(500 * kMillisecond);
  EXPECT_EQ(count_records(kRootShard, Table::kLock), 0);
  EXPECT_FALSE(chmod->has_value());
  release_messages();
  EXPECT_EQ(wait_for_error(chmod), 0);
  EXPECT_EQ(stat_as_other_user(), EACCES);
}

TEST_F(PathRaceTest, CallThatMustFailRevokesNothing) {
  EXPECT_EQ(get_error(make_rmdir("/b")), ENOTEMPTY);
  EXPECT_EQ(get_error(make_mkdir("/b")), EEXIST);
  EXPECT_EQ(get_error(make_rename("/b", "/b/inside")), EINVAL);
  EXPECT_EQ(get_error(drop_privileges(make_rmdir("/a"))), EACCES);
  EXPECT_EQ(get_error(drop_privileges(make_chmod("/b", 0700))), EPERM);
  EXPECT_EQ(get_error(drop_privileges(make_rename("/b", "/a/d"))), EACCES);
  EXPECT_EQ(get_trace_point_count("grant.sent_revocation"), 0);
}

TEST_F(PathRaceTest, RenameBelowADistantDescendantOnAnotherShardFails) {
  require_success(make_mkdir("/c/d"));
  require_success(make_rename("/c", "/b/c"));
  require_success(make_rename("/b", "/a/b"));
  EXPECT_EQ(get_error(make_rename("/a", "/a/b/c/d/a")), EINVAL);
}

TEST_F(PathRaceTest, RmdirSeesACreateInASegmentThatItHasAlreadyRead) {
  require_success(make_mkdir("/b/d"));
  move_range(fetch_entry_range("/b/d/remote"), kSpareShard);
  hold_shard_messages(kSpareShard, kShardB);
  const auto rmdir = start_request(make_rmdir("/b/d"));
  ASSERT_TRUE(is_blocked(rmdir));
  require_success(make_create("/b/d/f"));  // On the inode's owner, so it leaves no grant to revoke.
  release_messages();
  EXPECT_EQ(wait_for_error(rmdir), ENOTEMPTY);
}

TEST_F(PathRaceTest, RmdirKeepsTheOtherRecordsInItsInterval) {
  const Response renamed = require_success(make_create("/a/renamed"));
  require_success(make_rename("/a/renamed", "/c/renamed"));
  require_success(make_create("/a/linked"));
  require_success(make_link("/a/linked", "/c/linked"));
  const auto unlink = execute_and_lose_reply(make_unlink("/a/linked"));
  EXPECT_EQ(get_error(make_rmdir("/a")), 0);

  release_messages();
  EXPECT_EQ(wait_for_error(unlink), 0);
  EXPECT_EQ(fetch_attributes("/c/linked").link_count, 1);
  EXPECT_EQ(require_success({Operation::kStat, {renamed.handle, ""}}).attributes.inode_number,
            renamed.attributes.inode_number);
}

TEST_F(PathRaceTest, NewDirectoryDoesNotShareThePlacementOfARenamedOne) {
  require_success(make_rename("/b", "/a/d"));
  require_success(make_mkdir("/b"));
  require_success(make_create("/b/g"));
  EXPECT_THAT(list_directory("/b"), ElementsAre("g"));
  EXPECT_THAT(list_directory("/a/d"), ElementsAre("f"));
}

TEST_F(PathRaceTest, DirectoryTimeIsTheLatestPartUnlessAssignedSince) {
  split_directory("/b", {kShardA, kShardB, kShardC});
  for (int index = 0; index < 8; ++index) {
    const Response created = require_success(make_create(fmt::format("/b/{}", index)));
    EXPECT_EQ(fetch_attributes("/b").mtime_ns, created.attributes.mtime_ns);
  }
  Request assignment = make_request(Operation::kSetattr, "/b", kSetMtime);
  assignment.mtime_ns = 42;
  require_success(assignment);
  move_subtree("/b", kSpareShard);
  EXPECT_EQ(fetch_attributes("/b").mtime_ns, 42);
  const Response created = require_success(make_create("/b/last"));
  EXPECT_EQ(fetch_attributes("/b").mtime_ns, created.attributes.mtime_ns);
}

TEST_F(PathRaceTest, ListingReportsTheSameDirectoryTimesAsStat) {
  const Response page = require_success(make_request(Operation::kReaddir, "/", kWithAttributes));
  ASSERT_EQ(page.entries.size(), 3);
  for (const DirectoryEntry& entry : page.entries) {
    EXPECT_EQ(entry.attributes, fetch_attributes("/" + entry.name)) << entry.name;
  }
}

TEST(GrantCacheTest, PathWithMoreRemoteRecordsThanTheCapacityNeedsNoLock) {
  ScriptedCluster cluster(make_scripted_options({.transaction = {.grant_cache_capacity = 1}}));
  std::string path = "/a";
  for (ShardId depth = 0; depth < 12; ++depth) {
    cluster.require_success(make_mkdir(path += "/d"));
    cluster.move_subtree(path, depth % kSpareShard);
  }
  EXPECT_GT(cluster.get_trace_point_count("grant.evicted"), 0);
  EXPECT_EQ(cluster.get_trace_point_count("transaction.required_lock"), 0);
  cluster.repair_and_verify();
}

}  // namespace
}  // namespace canopy::simulation
