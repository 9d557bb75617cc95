// Eviction and expiry must not erase a removal because of another user or a wrong clock.
#include "model/removal_flags.h"
#include "simulation/fault_injector.h"
#include "simulation/trash_fixture.h"

namespace canopy::simulation {
namespace {

// /a and /b are in one tree. Root churns.
class TrashEvictionTest : public ScriptedTest {
 protected:
  static constexpr uint64_t kLimitBytes = 64 << 10;
  static constexpr uint64_t kMaxRecordCount = 3 * kLimitBytes / 2 / 80;

  TrashEvictionTest() : ScriptedTest(make_options()) {
    set_trash_policy(root, "/", kRetentionSeconds);
  }

  static ClusterOptions make_options() {
    ClusterOptions options = make_mount_test_options();
    options.server.shard.file_system.trash_limit_bytes = kLimitBytes;
    return options;
  }
  void execute_as(const Credentials& user, const std::vector<Request>& requests) {
    for (const Request& request : requests) require_success(set_credentials(request, user));
  }
  void churn_files(const std::string& prefix, size_t file_count, const Credentials& user = {}) {
    create_files(prefix, file_count);
    for (size_t index = 0; index < file_count; ++index)
      execute_as(user, {make_unlink(prefix + std::to_string(index))});
  }

  BlockingClient client = add_client().make_blocking_client();
  const TrashContext root{client, {}, fail_on_error};
};

TEST_F(TrashEvictionTest, KeepsInodeThatAnotherUserRemovedToo) {
  execute_as({}, {make_create("/a/input"), make_link("/a/input", "/a/result")});
  execute_as(kOwner, {make_unlink("/a/result")});
  execute_as({}, {make_unlink("/a/input")});
  churn_files("/a/", 2000);
  EXPECT_THAT(list_trash(root, "/a/input"), IsEmpty());
  EXPECT_EQ(restore_from_trash(root, "/a/result").restored_count, 1);
}

TEST_F(TrashEvictionTest, ChurnOfSharedInodesKeepsThatOfThirdUser) {
  const auto remove_shared_file = [&](const std::string& path, const Credentials& user) {
    execute_as({}, {make_create("/a/input"), make_link("/a/input", path)});
    execute_as(user, {make_unlink(path)});
    execute_as({}, {make_unlink("/a/input")});
  };
  remove_shared_file("/a/result", kOwner);
  for (int round = 0; round < 1000; ++round) remove_shared_file("/a/temporary", kOtherUser);
  EXPECT_LT(count_records(kShardA, Table::kInode), kMaxRecordCount);
  const TrashContext context{client, {}, [](const std::string&, int) {}};
  EXPECT_EQ(restore_from_trash(context, "/a/result").restored_count, 1);
}

TEST_F(TrashEvictionTest, CountsAndOmitsRemovalWhoseInodeAnotherShardEvicts) {
  execute_as({}, {make_create("/a/input"), make_link("/a/input", "/b/result")});
  require_success(
      {.operation = Operation::kUnlink, .location = {{}, "/a/input"}, .flags = kBypassTrash});
  require_success(make_unlink("/b/result"));
  ASSERT_EQ(list_trash(root, "/b").size(), 1);
  constexpr size_t kFileCount = 1000;
  churn_files("/a/", kFileCount);
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_trash(root, "/b"), IsEmpty());
  const uint64_t eviction_count =
      client.call_all_shards(GetShardStatus{}).at(kShardA).counters.trash_eviction_count;
  const size_t lost_count = 1 + kFileCount - list_trash(root, "/a").size();
  EXPECT_EQ(eviction_count, lost_count);
}

TEST_F(TrashEvictionTest, CountsRemovalOnceIfTwoShardsEvictItsRecords) {
  constexpr size_t kFileCount = 2000;
  create_files("/a/", kFileCount);
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/a/{}", index);
    const std::string link_path = fmt::format("/b/{}", index);
    require_success(make_link(path, link_path));
    require_success(
        {.operation = Operation::kUnlink, .location = {{}, path}, .flags = kBypassTrash});
    require_success(make_unlink(link_path));
  }
  run_for(3 * kSweepIntervalNs);
  uint64_t eviction_count = 0;
  for (const ShardStatus& status : client.call_all_shards(GetShardStatus{}))
    eviction_count += status.counters.trash_eviction_count;
  const size_t lost_count = kFileCount - list_trash(root, "/").size();
  ASSERT_GT(lost_count, 0);
  EXPECT_EQ(eviction_count, lost_count);
}

TEST_F(TrashEvictionTest, DividesLimitAmongUsersBeforeTrees) {
  churn_files("/a/result", 100, kOwner);
  for (int index = 0; index < 50; ++index) {
    const std::string path = fmt::format("/a/run{}", index);
    require_success(make_mkdir(path));
    set_trash_policy(root, path, kRetentionSeconds);
    churn_files(path + "/", 40);
  }
  EXPECT_LT(count_records(kShardA, Table::kInode), kMaxRecordCount);
  EXPECT_EQ(std::ranges::count(list_trash(root, "/a"), kOwner.uid,
                               [](const TrashItem& item) { return item.entry.removal.uid; }),
            100);
}

TEST_F(TrashEvictionTest, KeepsDirectoriesThatHoldRemovalsOfAnotherUser) {
  execute_as(kOwner, {make_mkdir("/a/run"), make_mkdir("/a/run/local"), make_mkdir("/a/run/split"),
                      make_mkdir("/b/renamed"), make_rename("/b/renamed", "/a/run/renamed")});
  split_directory("/a/run/split", {kShardC, kSpareShard});
  const std::vector<std::string> paths{"/a/run/local", "/a/run/split", "/a/run/renamed"};
  for (const std::string& path : paths) {
    execute_as(kOwner, {make_create(path + "/result"), make_unlink(path + "/result")});
    require_success(make_rmdir(path));
  }
  require_success(make_rmdir("/a/run"));
  for (const char* prefix : {"/a/", "/b/"}) churn_files(prefix, 2000);
  for (const std::string& path : paths)
    EXPECT_GE(restore_from_trash(root, path + "/result").restored_count, 2);
}

TEST_F(TrashEvictionTest, EvictsDeepAndRenamedDirectories) {
  for (int round = 0; round < 100; ++round) {
    std::string path = fmt::format("/a/deep{}", round);
    for (int depth = 0; depth < 20; ++depth, path += "/d") require_success(make_mkdir(path));
    remove_tree(client, {}, fmt::format("/a/deep{}", round),
                {[](const std::string&, uint32_t) {}, fail_on_error});
  }
  EXPECT_LT(count_records(kShardA, Table::kInode), kMaxRecordCount);
  for (int round = 0; round < 2000; ++round) {
    execute_as({}, {make_mkdir("/b/output"), make_rename("/b/output", "/a/output"),
                    make_rmdir("/a/output")});
  }
  run_for(3 * kSweepIntervalNs);  // Only the deciding shard starts a pass early.
  for (const ShardId shard : {kShardA, kShardB})
    EXPECT_LT(count_records(shard, Table::kInode), kMaxRecordCount);
}

TEST_F(TrashTest, ErasesOnlyEmptyDirectoriesDuringFaultsAndMoves) {
  const std::string placement = fetch_placement("/a/top/sub");
  execute_as_owner({make_mkdir("/a/top/sub/empty"), make_mkdir("/a/top/sub/used"),
                    make_create("/a/top/sub/used/file"), make_unlink("/a/top/sub/used/file")});
  set_trash_policy(owner, "/a/top", 1);
  remove_as_owner("/a/top");
  {
    FaultInjector faults(*this, 1);
    for (uint32_t round = 0; round < 8; ++round) {
      ASSERT_TRUE(run_until_trace_point("trash.kept_directory", 4 * kSweepIntervalNs));
      start_move(make_slice_range(placement, round << 28, kSlotCount), round % get_server_count());
      faults.start_round(kSecond);
      run_for(kSecond);
      faults.stop_faults();
    }
  }
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"),
              ElementsAre("/a/top", "/a/top/sub", "/a/top/sub/used", "/a/top/sub/used/file"));
}

TEST_F(TrashTest, ExpiresRemovalWhoseInodeIsOnAnIdleShard) {
  set_trash_policy(owner, "/a/top", 3 * kSweepIntervalNs / kSecond);
  execute_as_owner({make_create("/b/file"), make_link("/b/file", "/a/top/file"),
                    make_unlink("/b/file"), make_unlink("/a/top/file")});
  run_for(5 * kSweepIntervalNs);
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, ExpiryThatWaitsForAShardBlocksNoOtherExpiryOrListing) {
  constexpr int kFileCount = 1000;
  set_trash_policy(owner, "/a/top", 1);
  create_files("/b/", kFileCount);
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/a/top/{}", index);
    require_success(make_link(fmt::format("/b/{}", index), path));
    require_success(make_unlink(path));
    execute_as_owner({make_create(path), make_unlink(path)});
  }
  wait_until_quiescent(*this);
  const uint64_t expired_count = get_trace_point_count("trash.expired");
  ASSERT_EQ(expired_count, 0);
  hold_shard_messages(kShardA, kShardB);
  run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(get_trace_point_count("trash.expired"), kFileCount);
  EXPECT_EQ(list_paths("/a/top").size(), kFileCount);
  release_messages();
  run_for(2 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/a/top"), IsEmpty());
}

class TrashClockTest : public TrashTest {
 protected:
  static constexpr Nanoseconds kClockStepNs = 8 * kSecond * kSecondsPerDay;

  TrashClockTest() { set_trash_policy(owner, "/a/top", 10 * kSweepIntervalNs / kSecond); }

  void shift_wall_clocks(Nanoseconds offset_ns) {
    for (ServerId server = 0; server < get_server_count(); ++server)
      get_host(make_server_node(server)).shift_wall_clock(offset_ns);
  }
};

TEST_F(TrashClockTest, PurgeErasesInodeWhoseOtherRemovalHasExpired) {
  execute_as_owner({make_create("/a/top/first"), make_link("/a/top/first", "/a/top/second"),
                    make_unlink("/a/top/first")});
  run_for(8 * kSweepIntervalNs);
  execute_as_owner({make_unlink("/a/top/second")});
  run_for(4 * kSweepIntervalNs);
  ASSERT_THAT(list_paths("/"), ElementsAre("/a/top/second"));
  const uint64_t record_count = count_inode_records();
  ASSERT_EQ(purge_trash(root, "/"), 1);
  run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(count_inode_records(), record_count - 3);  // The entry, its link and the inode.
}

TEST_F(TrashClockTest, PurgeOfLaterRemovalsKeepsTheInodeForTheEarlierOne) {
  execute_as_owner({make_create("/a/top/0")});
  for (const char* path : {"/a/top/1", "/a/top/2", "/a/top/3"})
    execute_as_owner({make_link("/a/top/0", path)});
  for (const char* path : {"/a/top/0", "/a/top/1", "/a/top/2", "/a/top/3"}) {
    execute_as_owner({make_unlink(path)});
    run_for(3 * kSweepIntervalNs);
  }
  for (const char* path : {"/a/top/1", "/a/top/3"}) ASSERT_EQ(purge_trash(root, path), 1);
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/2"));
  EXPECT_EQ(restore_from_trash(root, "/a/top/2").restored_count, 1);
}

TEST_F(TrashClockTest, ForwardStepAtRestartErasesNothing) {
  execute_as_owner({make_create("/a/top/file"), make_unlink("/a/top/file")});
  shift_wall_clocks(kClockStepNs);
  cycle_all_power();
  run_for(3 * kSweepIntervalNs);
  shift_wall_clocks(-kClockStepNs);
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/file"));
  run_for(6 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), IsEmpty());
}

TEST_F(TrashClockTest, RemovalUnderLateClockLastsItsPeriod) {
  shift_wall_clocks(-kClockStepNs);
  run_for(10 * kSecond);
  execute_as_owner({make_create("/a/top/file"), make_unlink("/a/top/file")});
  shift_wall_clocks(kClockStepNs);
  run_for(9 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/file"));
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), IsEmpty());
}

TEST_F(TrashClockTest, RemovalUnderLateClockSurvivesMoveToAddedServer) {
  shift_wall_clocks(-kClockStepNs);
  run_for(10 * kSecond);
  execute_as_owner({make_create("/a/top/file"), make_unlink("/a/top/file")});
  shift_wall_clocks(kClockStepNs);
  run_for(10 * kSecond);
  const ShardId added_shard = add_server();
  run_for(2 * kSweepIntervalNs);
  ASSERT_THAT(list_paths("/"), ElementsAre("/a/top/file"));
  move_subtree("/a/top", added_shard);
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/file"));
  cycle_all_power();
  run_for(2 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/file"));
  run_for(5 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
