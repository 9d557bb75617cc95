// State that must not grow with the number of operations, failovers or retransmissions.
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ResourceBoundsTest = ScriptedTest;

TEST_F(ResourceBoundsTest, RmdirErasesTheDirectoryTimeOnEveryShard) {
  require_success(make_mkdir("/a/d"));
  split_directory("/a/d", {kShardB, kSpareShard, kShardC});
  create_files("/a/d/f", 30);
  for (const std::string& name : list_directory("/a/d"))
    require_success(make_unlink("/a/d/" + name));
  ASSERT_EQ(count_records(kSpareShard, Table::kDirectoryTime), 3);  // Of /, /a and /a/d.
  require_success(make_rmdir("/a/d"));
  require_success(make_rmdir("/a"));
  run_for(kSecond);
  for (const ShardId shard : {kShardA, kShardB, kShardC, kSpareShard}) {
    EXPECT_EQ(count_records(shard, Table::kDirectoryTime), 1) << "shard=" << shard;
  }
}

TEST_F(ResourceBoundsTest, LateRemovalKeepsTheTimeOfARecreatedDirectory) {
  require_success(make_mkdir("/a/d"));
  split_directory("/a/d", {kShardB, kShardC});
  move_range(fetch_entry_range("/a/d/f"), kSpareShard);
  hold_shard_messages(kShardB, kSpareShard);
  hold_shard_messages(kShardC, kSpareShard);
  require_success(make_rmdir("/a/d"));
  require_success(make_mkdir("/a/d"));
  const Nanoseconds created_ns = require_success(make_create("/a/d/f")).attributes.mtime_ns;
  release_messages();
  run_for(kSecond);
  EXPECT_EQ(fetch_attributes("/a/d").mtime_ns, created_ns);
}

// No write ever revokes the grant of a name that stays absent.
TEST_F(ResourceBoundsTest, GrantsOfAReplacedPrimaryAreReleased) {
  const uint64_t initial_count = count_records(kShardB, Table::kSharers);
  for (int index = 0; index < 20; ++index) {
    ASSERT_EQ(get_error(make_rename("/a/f", fmt::format("/b/absent-{}/f", index))), ENOENT);
  }
  run_for(70 * kSecond);
  ASSERT_EQ(count_records(kShardB, Table::kSharers), initial_count + 20);
  crash_server(kShardA);
  restart_server(kShardA);
  run_for(70 * kSecond);
  EXPECT_EQ(count_records(kShardB, Table::kSharers), initial_count);
}

// At its limit of waiting requests, a server stops reading from all clients.
TEST_F(ResourceBoundsTest, RetransmissionsDoNotAccumulateBehindAnUnreachableShard) {
  constexpr size_t kRequestCount = 20;
  cache_all_paths();
  create_files("/a/f", kRequestCount);
  filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  std::vector<Future<Response>> renames;
  for (size_t index = 0; index < kRequestCount; ++index) {
    renames.push_back(
        start_request(make_rename(fmt::format("/a/f{}", index), fmt::format("/b/f{}", index))));
  }
  run_for(100 * kSecond);
  // The client retransmits every 4 s, and a waiting attempt expires within 7 s.
  EXPECT_LE(fetch_shard_status(kShardA).waiting_count, 3 * kRequestCount);
  EXPECT_GE(get_trace_point_count("transaction.erased_stale_waiter") + 3 * kRequestCount,
            get_trace_point_count("retry.found_pending"));
  release_messages();
  for (const auto& rename : renames) EXPECT_EQ(wait_for_error(rename), 0);
}

// A rename to an unreachable shard holds its lock for the whole outage.
TEST_F(ResourceBoundsTest, QueriesDoNotAccumulateBehindALock) {
  cache_all_paths();
  require_success(make_mkdir("/a/d"));
  filter_shard_messages(FilterAction::kDrop, kShardA, kShardB);
  const Future<Response> rename = start_request(make_rename("/a/d", "/b/d"));
  ASSERT_TRUE(is_blocked(rename));
  const Future<Response> grant_user = start_request(make_rename("/c/f", "/a/d/f"));
  const Future<Response> listing = start_request(Request{Operation::kReaddir, {.path = "/a"}});
  run_for(100 * kSecond);
  ASSERT_GT(get_trace_point_count("grant.blocked"), 30);
  ASSERT_GT(get_trace_point_count("probe.blocked"), 30);
  // Three attempts each of the rename and the listing, one grant request and three probes.
  EXPECT_LE(fetch_shard_status(kShardA).waiting_count, 10);
  release_messages();
  EXPECT_EQ(wait_for_error(rename), 0);
  EXPECT_EQ(wait_for_error(grant_user), ENOENT);
  EXPECT_EQ(wait_for_error(listing), 0);
}

TEST_F(ResourceBoundsTest, QueriesOfExpiredTasksAreNoLongerRetransmitted) {
  cache_all_paths();
  require_success(make_mkdir("/a/d"));
  split_directory("/a/d", {kShardA, kShardB});
  refresh_hints("/a/d");
  filter_shard_messages(FilterAction::kDrop, kShardB, kShardA);
  get_subject_client().start_request(make_stat("/a/d"));
  run_for(200 * kSecond);  // The client gives up after 120 s.
  const uint64_t retransmission_count = get_trace_point_count("probe.retransmitted");
  ASSERT_GT(retransmission_count, 0);
  run_for(60 * kSecond);
  EXPECT_EQ(get_trace_point_count("probe.retransmitted"), retransmission_count);
}

}  // namespace
}  // namespace canopy::simulation
