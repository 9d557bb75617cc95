// Directory times after the correction of clocks that ran ahead.
#include "client/snapshots.h"
#include "simulation/scripted_fixture.h"
#include "transaction/directory_time.h"

namespace canopy::simulation {
namespace {

class CorrectedClockTest : public ScriptedTest {
 protected:
  static constexpr Nanoseconds kDay = 24 * 3600 * kSecond;

  void shift_clocks(Nanoseconds offset_ns) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    run_for(3 * kSecond);  // Until every server has new samples.
  }

  // Returns the mtime of "/a" after the create.
  Nanoseconds shift_clocks_and_create(Nanoseconds offset_ns, const std::string& path) {
    shift_clocks(offset_ns);
    require_success(make_create(path));
    return fetch_attributes("/a").mtime_ns;
  }

  // Creates and removes "/a/old" and "/a/new" in turn. Each change must raise the mtime of "/a",
  // and no stat may change it.
  void expect_changes_raise_mtime() {
    Attributes previous = fetch_attributes("/a");
    for (const Request& request :
         {make_unlink("/a/old"), make_unlink("/a/new"), make_create("/a/new"),
          make_create("/a/old"), make_unlink("/a/new"), make_create("/a/new")}) {
      require_success(request);
      const Attributes current = fetch_attributes("/a");
      EXPECT_GT(current.mtime_ns, previous.mtime_ns) << request.location.path;
      EXPECT_GE(current.ctime_ns, previous.ctime_ns) << request.location.path;
      run_for(kSecond);
      EXPECT_EQ(fetch_attributes("/a").mtime_ns, current.mtime_ns) << request.location.path;
      previous = current;
    }
  }
};

// Each call has its own client, because a client passes on the times that it has seen.
TEST(SkewedClockTest, ChangeOnShardWithEarlierClockRaisesTimesOfDividedDirectory) {
  constexpr ShardId kLeadingShard = 6;
  for (const Nanoseconds skew_ns : {Nanoseconds{0}, 20 * kMillisecond, 500 * kMillisecond}) {
    ClusterOptions options = make_scripted_options();
    options.server_count = 8;
    ScriptedCluster cluster(options);
    cluster.move_range(cluster.fetch_entry_range("/a/first"), kLeadingShard);
    for (ServerId server = 4; server < 8; ++server)
      cluster.get_host(make_server_node(server)).shift_wall_clock(skew_ns);
    SimulatedClient& first = cluster.add_client();
    SimulatedClient& second = cluster.add_client();
    cluster.run_for(3 * kSecond);
    for (int round = 0; round < 6; ++round) {
      const auto make_change = [&](const std::string& path) {
        return round % 2 == 0 ? make_create(path) : make_unlink(path);
      };
      ASSERT_EQ(first.execute_request(make_change("/a/first")).error, 0);
      const Attributes before = cluster.fetch_attributes("/a");
      ASSERT_EQ(second.execute_request(make_change("/a/second")).error, 0);
      const Attributes after = cluster.fetch_attributes("/a");
      EXPECT_GT(after.mtime_ns, before.mtime_ns) << "skew_ns=" << skew_ns;
      EXPECT_GT(after.ctime_ns, before.ctime_ns) << "skew_ns=" << skew_ns;
      cluster.run_for(kSecond);
    }
    EXPECT_EQ(cluster.get_trace_point_count("probe.propagated_time") > 0, skew_ns > 0);
  }
}

TEST_F(CorrectedClockTest, CreateChangesMtimeOfDividedDirectory) {
  move_range(fetch_entry_range("/a/new"), kShardB);
  const Nanoseconds old_mtime_ns = shift_clocks_and_create(kDay, "/a/old");
  const Nanoseconds new_mtime_ns = shift_clocks_and_create(-kDay, "/a/new");
  ASSERT_GT(old_mtime_ns, fetch_attributes("/a/new").mtime_ns + kDay / 2);
  EXPECT_NE(new_mtime_ns, old_mtime_ns);
  EXPECT_GE(new_mtime_ns, fetch_attributes("/a/new").mtime_ns);
  EXPECT_EQ(fetch_attributes("/a").ctime_ns, old_mtime_ns);
  expect_changes_raise_mtime();
  EXPECT_LT(fetch_attributes("/a").mtime_ns, old_mtime_ns - kDay / 2);
}

TEST_F(CorrectedClockTest, ChangesRaiseMtimeOfDirectoryWhoseInodeIsInTheFuture) {
  move_range(fetch_entry_range("/a/new"), kShardB);
  shift_clocks_and_create(kDay, "/a/old");
  const Request set_mtime{
      .operation = Operation::kSetattr, .location = {{}, "/a"}, .flags = kSetMtime, .mtime_ns = 1};
  require_success(set_mtime);
  EXPECT_GT(shift_clocks_and_create(-kDay, "/a/new"), 1);
  expect_changes_raise_mtime();
  require_success(set_mtime);
  EXPECT_EQ(fetch_attributes("/a").mtime_ns, 1);
  expect_changes_raise_mtime();
}

TEST_F(CorrectedClockTest, MtimeGoesBackOnlyOnceDespiteMoves) {
  const KeyRange range = fetch_entry_range("/a/new");
  move_range(range, kShardB);
  const Nanoseconds future_ns = shift_clocks_and_create(kDay, "/a/old");
  shift_clocks_and_create(-kDay, "/a/new");
  for (const ShardId shard : {kShardC, kShardA, kShardB}) {
    const Nanoseconds expected_ns = fetch_attributes("/a").mtime_ns;
    move_range(range, shard);
    EXPECT_EQ(fetch_attributes("/a").mtime_ns, expected_ns) << shard;
    expect_changes_raise_mtime();
  }
  EXPECT_LT(fetch_attributes("/a").mtime_ns, future_ns - kDay / 2);
}

TEST_F(CorrectedClockTest, MergeBeforeTheFirstStatHidesNoChange) {
  const KeyRange range = fetch_entry_range("/a/new");
  move_range(range, kShardB);
  const Nanoseconds future_ns = shift_clocks_and_create(kDay, "/a/old");
  shift_clocks(-kDay);
  require_success(make_create("/a/new"));
  move_range(range, kShardA);
  EXPECT_NE(fetch_attributes("/a").mtime_ns, future_ns);
  expect_changes_raise_mtime();
}

TEST(DirectoryTimeTest, ChangeSupersedesRestoredPartInTheFuture) {
  const DirectoryTimePart restored{.time_ns = 100, .restore_count = 1};
  const DirectoryTimePart expected{.time_ns = 100, .corrected_ns = 5};
  EXPECT_EQ(merge_directory_times({}, restored), restored);
  EXPECT_EQ(merge_directory_times(restored, {5}), expected);
  EXPECT_EQ(merge_directory_times({5}, restored), expected);
  EXPECT_EQ(merge_directory_times(expected, restored), expected);
  EXPECT_EQ(merge_directory_times(restored, {200}), DirectoryTimePart{200});
  for (const DirectoryTimePart& part : {restored, expected, {1, 2, 3}, {1, 0, 0}})
    EXPECT_EQ(decode_directory_time(encode_directory_time(part)), part);
}

TEST_F(CorrectedClockTest, ChangesRaiseMtimeWhileTheClocksReachIt) {
  move_range(fetch_entry_range("/a/new"), kShardB);
  const Nanoseconds future_ns = shift_clocks_and_create(8 * kSecond, "/a/old");
  ASSERT_LT(shift_clocks_and_create(-8 * kSecond, "/a/new"), future_ns);
  for (Nanoseconds previous_ns = 0; previous_ns < future_ns + kSecond;) {
    run_for(200 * kMillisecond);
    previous_ns = fetch_attributes("/a").mtime_ns;
    require_success(make_unlink("/a/new"));
    require_success(make_create("/a/new"));
    ASSERT_GT(fetch_attributes("/a").mtime_ns, previous_ns);
  }
}

TEST_F(CorrectedClockTest, MtimeReturnsAfterClocksThatWereBehind) {
  move_range(fetch_entry_range("/a/new"), kShardB);
  const Nanoseconds expected_ns = shift_clocks_and_create(0, "/a/old");
  ASSERT_LT(shift_clocks_and_create(-kDay, "/other"), expected_ns);
  EXPECT_EQ(shift_clocks_and_create(kDay, "/third"), expected_ns);
}

TEST_F(CorrectedClockTest, MergeOfDividedDirectoryKeepsItsMtime) {
  const KeyRange range = fetch_entry_range("/a/new");
  move_range(range, kShardB);
  shift_clocks_and_create(kDay, "/a/old");
  const Nanoseconds expected_ns = shift_clocks_and_create(-kDay, "/a/new");
  move_range(range, kShardA);
  EXPECT_EQ(fetch_attributes("/a").mtime_ns, expected_ns);
}

class CorrectedClockSnapshotTest : public CorrectedClockTest {
 protected:
  CorrectedClockSnapshotTest() {
    move_range(fetch_entry_range("/a/new"), kShardB);  // Which gets no time of "/a".
    require_success(make_mkdir("/a/child"));
    shift_clocks_and_create(kDay, "/a/old");
    move_subtree("/a/child", kShardC);  // With the uncorrected time of "/a".
    corrected_ns = shift_clocks_and_create(-kDay, "/a/other");
    create_snapshot(client, "s");
  }
  Nanoseconds fetch_snapshot_mtime() {
    return client.execute_request(make_stat("/.snapshots/s/a")).attributes.mtime_ns;
  }

  BlockingClient client = get_client().make_blocking_client();
  Nanoseconds corrected_ns = 0;
};

TEST_F(CorrectedClockSnapshotTest, MtimeStaysWhenTheOwnerOfASubtreeImportsEntries) {
  ASSERT_EQ(fetch_snapshot_mtime(), corrected_ns);
  move_range(fetch_entry_range("/a/new"), kShardC);
  EXPECT_EQ(fetch_snapshot_mtime(), corrected_ns);
}

TEST_F(CorrectedClockSnapshotTest, MtimeStaysWhenTheOwnerOfEntriesImportsASubtree) {
  ASSERT_EQ(fetch_snapshot_mtime(), corrected_ns);
  move_subtree("/a/child", kShardA);
  EXPECT_EQ(fetch_snapshot_mtime(), corrected_ns);
}

TEST_F(CorrectedClockTest, StatDoesNotNeedAShardThatHasOnlyCachedTheDirectory) {
  require_success(make_mkdir("/a/child"));
  move_subtree("/a/child", kShardC);
  shift_clocks_and_create(kDay, "/a/old");
  shift_clocks_and_create(-kDay, "/a/new");
  require_success(make_create("/a/child/file"));  // Gives kShardC a grant of "/a".
  crash_controller(0);
  crash_server(kShardC);
  require_success(make_create("/a/last"));
  EXPECT_FALSE(is_blocked(start_request(make_stat("/a"))));
}

}  // namespace
}  // namespace canopy::simulation
