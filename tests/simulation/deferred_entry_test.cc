// Handoffs that leave entries and directory times at the exporter, until the importer needs them.
#include "client/admin/backup.h"
#include "client/admin/fsck.h"
#include "client/admin/record_scanner.h"
#include "simulation/quota_fixture.h"
#include "simulation/recovery_fixture.h"
#include "simulation/scripted_fixture.h"

namespace canopy::simulation {
namespace {

using ::testing::SizeIs;

constexpr size_t kFileCount = 300;
// Only requested entries arrive during a test.
constexpr MigrationSettings kSettings{
    .min_deferred_record_count = 1, .deferred_delay_ns = 15 * kSecond, .defers_all_moves = true};

// kShardB owns /a/d, and kShardA holds its files.
class DeferredEntryTest : public ScriptedTest {
 protected:
  explicit DeferredEntryTest(const MigrationSettings& settings = kSettings)
      : ScriptedTest(make_scripted_options({.migration = settings})) {
    require_success(make_mkdir("/a/d"));
    create_files("/a/d/", kFileCount);
    move_subtree("/a/d", kShardB);
    refresh_hints("/a/d/absent");
  }

  void TearDown() override {
    release_messages();
    ScriptedTest::TearDown();
  }

  uint64_t count_entries(ShardId shard) { return count_records(shard, Table::kEntry); }
  void expect_clean_fsck() {
    BlockingClient client = add_client().make_blocking_client();
    for (const FsckProblem& problem : run_fsck(client).problems)
      ADD_FAILURE() << problem.description;
  }
};

TEST_F(DeferredEntryTest, NewNamesAndDirectoryTimesNeedNoExporter) {
  require_success(make_create("/a/d/first"));  // Fetches the grants of the path.
  hold_shard_messages(kShardA, kShardB);
  create_files("/a/d/new-", 100);
  require_success(make_mkdir("/a/d/subdirectory"));
  EXPECT_EQ(get_error(make_stat("/a/d/absent")), ENOENT);
  EXPECT_EQ(count_entries(kShardA), 1 + kFileCount);
  EXPECT_EQ(get_trace_point_count("migration.requested_slot"), 0);
  release_messages();
  EXPECT_GE(fetch_attributes("/a/d").mtime_ns, fetch_attributes("/a/d/subdirectory").mtime_ns);
  EXPECT_EQ(get_trace_point_count("migration.requested_slot"), 0);
}

TEST_F(DeferredEntryTest, CallCopiesOnlyItsOwnEntry) {
  EXPECT_EQ(get_error(make_create("/a/d/0")), EEXIST);
  require_success(make_stat("/a/d/1"));
  require_success(make_unlink("/a/d/2"));
  EXPECT_EQ(get_error(make_stat("/a/d/2")), ENOENT);
  EXPECT_EQ(get_error(make_stat("/a/d/3/below")), ENOTDIR);
  require_success(make_rename("/a/d/4", "/a/d/5"));
  require_success(make_link("/a/d/6", "/c/link"));
  require_success(make_create("/c/source"));
  EXPECT_EQ(get_error(make_rename("/c/source", "/a/d/7", kNoReplace)), EEXIST);
  EXPECT_EQ(count_entries(kShardB), 8 - 2);  // Without the unlinked and the renamed name.
  EXPECT_EQ(get_trace_point_count("migration.sent_requested_entries"), 0);
  expect_clean_fsck();
}

// Neither many small requests nor too many large ones make a write wait for its reply timeout.
TEST_F(DeferredEntryTest, AnswersEachLargeRequestForAMissingSlot) {
  require_success(make_create("/a/d/first"));
  hold_shard_messages(kShardA, kShardB);
  std::vector<Future<Response>> responses;
  for (size_t index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/a/d/{}", index);
    responses.push_back(
        start_request(index < 150 ? make_chmod(path, 0600) : make_set_xattr(path, 32 << 10)));
    if (index % 10 == 0) run_for(kMillisecond);
  }
  run_for(20 * kMillisecond);
  EXPECT_GT(get_trace_point_count("transaction.refused_over_limit"), 0);
  release_messages();
  const auto is_answered = [](const Future<Response>& response) { return response->has_value(); };
  EXPECT_TRUE(
      run_until([&] { return std::ranges::all_of(responses, is_answered); }, 500 * kMillisecond));
  for (const Future<Response>& response : responses) EXPECT_EQ(wait_for_error(response), 0);
}

TEST_F(DeferredEntryTest, ListingReturnsOldAndNewNames) {
  create_files("/a/d/new-", 1500);
  EXPECT_THAT(list_directory("/a/d"), SizeIs(kFileCount + 1500));
}

TEST_F(DeferredEntryTest, RmdirFailsWhileAnEntryIsDeferred) {
  EXPECT_EQ(get_error(make_rmdir("/a/d")), ENOTEMPTY);
  EXPECT_LE(count_entries(kShardB), 3);
  for (size_t index = 1; index < kFileCount; ++index)
    require_success(make_unlink(fmt::format("/a/d/{}", index)));
  EXPECT_EQ(get_error(make_rmdir("/a/d")), ENOTEMPTY);
  require_success(make_unlink("/a/d/0"));
  require_success(make_rmdir("/a/d"));
}

TEST_F(DeferredEntryTest, LostRequestIsRepeated) {
  require_success(make_create("/a/d/first"));
  filter_shard_messages(FilterAction::kDrop, kShardB, kShardA);
  const Future<Response> response = start_request(make_unlink("/a/d/0"));
  EXPECT_TRUE(is_blocked(response));
  release_messages();
  EXPECT_EQ(wait_for_error(response), 0);
}

TEST_F(DeferredEntryTest, EntriesSurviveLossOfAllPower) {
  require_success(make_unlink("/a/d/0"));
  cycle_all_power();
  EXPECT_EQ(get_error(make_stat("/a/d/0")), ENOENT);
  expect_clean_fsck();
  EXPECT_THAT(list_directory("/a/d"), SizeIs(kFileCount - 1));
}

TEST_F(DeferredEntryTest, RangeMovesOnWithItsDeferredEntries) {
  move_subtree("/a/d", kShardC);
  EXPECT_EQ(count_entries(kShardA), 1);
  expect_clean_fsck();
  move_subtree("/a/d", kShardA);
  expect_clean_fsck();
  EXPECT_THAT(list_directory("/a/d"), SizeIs(kFileCount));
}

TEST_F(DeferredEntryTest, NewSubdirectoryMovesBetweenDeferredEntries) {
  require_success(make_mkdir("/a/d/job"));
  create_files("/a/d/job/", 10);
  for (const ShardId importer : {kShardA, kShardB, kShardA, kShardC}) {
    move_subtree("/a/d/job", importer);
    expect_clean_fsck();
    EXPECT_THAT(list_directory("/a/d/job"), SizeIs(10));
    EXPECT_EQ(count_entries(kShardA), 1 + kFileCount + (importer == kShardA ? 10 : 0));
  }
}

TEST_F(DeferredEntryTest, SeparateInodesAndTheirAncestorsAreNotDeferred) {
  require_success(make_mkdir("/c/tree"));
  require_success(make_mkdir("/c/tree/directory"));
  require_success(make_symlink("directory", "/c/tree/symlink"));
  create_files("/c/tree/directory/", 10);
  require_success(make_link("/c/tree/directory/0", "/b/link"));
  move_subtree("/c/tree", kSpareShard);
  EXPECT_EQ(count_entries(kSpareShard), 2);
  EXPECT_EQ(count_entries(kShardC), 1 + 10);
  EXPECT_EQ(count_records(kShardC, Table::kInode), 0);
}

TEST_F(DeferredEntryTest, QuotaCountsDeferredEntries) {
  BlockingClient client = add_client().make_blocking_client();
  set_quota(client, "/a/d", {.inode_limit = 10 * kFileCount});
  EXPECT_EQ(fetch_counted_usage(*this, "/a/d").inode_count, kFileCount);
}

TEST_F(DeferredEntryTest, RecordScanVisitsDeferredEntries) {
  BlockingClient client = add_client().make_blocking_client();
  size_t entry_count = 0;
  scan_records(client, {{Table::kEntry, get_prefix_range(fetch_placement("/a/d"))}},
               [&](Table, const KeyValue&) { ++entry_count; });
  EXPECT_EQ(entry_count, kFileCount);
}

class RemainingEntryTest : public DeferredEntryTest {
 protected:
  RemainingEntryTest()
      : DeferredEntryTest({.handoff_record_count = 8,
                           .min_deferred_record_count = 1,
                           .deferred_delay_ns = 5 * kSecond,
                           .defers_all_moves = true}) {}
};

TEST_F(RemainingEntryTest, AllEntriesFollowWithoutRequests) {
  ASSERT_EQ(count_entries(kShardA), 1 + kFileCount);
  wait_until_quiescent(*this);
  EXPECT_EQ(count_entries(kShardA), 1);
  EXPECT_EQ(count_entries(kShardB), kFileCount);
  EXPECT_EQ(get_trace_point_count("migration.requested_slot"), 0);
}

TEST_F(RemainingEntryTest, ExporterKeepsRangeThatHasReturned) {
  require_success(make_mkdir("/a/d/job"));
  move_subtree("/a/d/job", kShardA);
  create_files("/a/d/job/", 10);
  wait_until_quiescent(*this);
  EXPECT_EQ(count_entries(kShardA), 1 + 10);
}

// Three directories with three subdirectories of two files each.
constexpr size_t kTreeEntryCount = 3 + 9 + 18;
using DirectoryTimes = std::map<std::string, Nanoseconds>;  // The mtime, by path.

DirectoryTimes create_tree(SimulatedCluster& cluster, const std::string& top) {
  std::vector<std::string> paths = {top};
  for (const char* parent : {"/x", "/y", "/z"}) {
    for (const char* child : {"", "/0", "/1", "/2"}) paths.push_back(top + parent + child);
  }
  for (const std::string& path : paths) cluster.require_success(make_mkdir(path));
  DirectoryTimes times;
  for (const std::string& path : paths) {
    for (const char* name : {"/f", "/g"}) {
      if (std::isdigit(path.back()) != 0) cluster.require_success(make_create(path + name));
    }
    times[path] = cluster.require_success(make_stat(path)).attributes.mtime_ns;
  }
  return times;
}

void expect_directory_times(SimulatedCluster& cluster, const DirectoryTimes& times) {
  for (const auto& [path, mtime_ns] : times)
    EXPECT_EQ(cluster.require_success(make_stat(path)).attributes.mtime_ns, mtime_ns) << path;
}

// kSpareShard owns /c/t, and kShardC holds everything below it.
class DeferredTreeTest : public DeferredEntryTest {
 protected:
  explicit DeferredTreeTest(const MigrationSettings& settings = kSettings)
      : DeferredEntryTest(settings), times(create_tree(*this, "/c/t")) {
    move_subtree("/c/t", kSpareShard);
    refresh_hints("/c/t/absent");
  }

  DirectoryTimes times;
};

TEST_F(DeferredTreeTest, CreateFetchesOnlyItsAncestorsInOneMessage) {
  ASSERT_EQ(count_entries(kShardC), 1 + kTreeEntryCount);
  require_success(make_create("/c/t/x/1/new"));
  EXPECT_EQ(count_entries(kSpareShard), 2 + 1);
  EXPECT_EQ(get_trace_point_count("migration.copied_entries"), 1);
  expect_clean_fsck();

  hold_shard_messages(kShardC, kSpareShard);
  create_files("/c/t/x/1/more-", 20);
  release_messages();
  EXPECT_EQ(get_error(make_create("/c/t/x/1/f")), EEXIST);
  EXPECT_THAT(list_directory("/c/t/x/1"), SizeIs(23));
}

TEST_F(DeferredTreeTest, DirectoryTimesArriveWithTheirDirectories) {
  expect_directory_times(*this, times);
  EXPECT_EQ(count_records(kSpareShard, Table::kDirectoryTime), 2 + times.size());  // With / and /c.
  wait_until_quiescent(*this);
  EXPECT_EQ(count_records(kShardC, Table::kDirectoryTime), 2);
}

TEST_F(DeferredTreeTest, CallsOnDirectoriesSeeTheirDeferredContents) {
  EXPECT_EQ(get_error(make_rmdir("/c/t/x/0")), ENOTEMPTY);
  EXPECT_EQ(get_error(make_mkdir("/c/t/y/0")), EEXIST);
  EXPECT_EQ(get_error(make_rename("/c/t/x/1", "/c/t/z/1")), ENOTEMPTY);
  require_success(make_rename("/c/t/y/1", "/b/moved"));
  EXPECT_THAT(list_directory("/b/moved"), SizeIs(2));
  require_success(make_symlink("/c/t/z/2", "/b/symlink"));
  require_success(make_unlink("/b/symlink/f"));
  require_success(make_rename("/c/t/z/2/g", "/c/t/y/2/f"));
  require_success(make_rmdir("/c/t/z/2"));
  expect_clean_fsck();
}

TEST_F(DeferredTreeTest, OutdatedEntriesDoNotReturn) {
  for (const char* path : {"/c/t/x/1/f", "/c/t/x/1/g", "/c/t/y/1/f", "/c/t/z/1/f"})
    require_success(make_unlink(path));
  require_success(make_rmdir("/c/t/x/1"));
  expect_clean_fsck();
  move_subtree("/c/t/y/1", kShardC);
  EXPECT_THAT(list_directory("/c/t/y/1"), SizeIs(1));
  expect_clean_fsck();
  wait_until_quiescent(*this);
  EXPECT_GT(get_trace_point_count("migration.skipped_outdated_entry"), 0);
  EXPECT_THAT(list_directory("/c/t/x"), SizeIs(2));
  EXPECT_THAT(list_directory("/c/t/z/1"), SizeIs(1));
}

TEST_F(DeferredTreeTest, TreeSurvivesLossOfAllPower) {
  require_success(make_stat("/c/t/x/1/f"));
  cycle_all_power();
  expect_clean_fsck();
  expect_directory_times(*this, times);
}

TEST_F(DeferredTreeTest, SubdirectoriesMoveOnAndReturn) {
  move_subtree("/c/t/x/1", kShardC);
  move_subtree("/c/t/y", kShardB);
  expect_clean_fsck();
  move_subtree("/c/t", kShardC);
  expect_clean_fsck();
  expect_directory_times(*this, times);
}

// The parameter is `handoff_table_bytes`. The smaller one holds no tree of several entries.
class RemainingTreeTest : public DeferredTreeTest, public testing::WithParamInterface<uint32_t> {
 protected:
  RemainingTreeTest()
      : DeferredTreeTest({.handoff_table_bytes = GetParam(),
                          .min_deferred_record_count = 1,
                          .deferred_delay_ns = 5 * kSecond,
                          .defers_all_moves = true}) {}
};

TEST_P(RemainingTreeTest, ExporterKeepsOnlyTheTimeOfADirectoryThatHasReturned) {
  move_subtree("/c/t/x/1", kShardC);
  require_success(make_create("/c/t/x/1/new"));
  times["/c/t/x/1"] = fetch_attributes("/c/t/x/1").mtime_ns;
  require_success(make_mkdir("/c/t/y/1/returned"));
  move_subtree("/c/t/y/1/returned", kShardC);
  times["/c/t/y/1"] = fetch_attributes("/c/t/y/1").mtime_ns;
  wait_until_quiescent(*this);
  EXPECT_EQ(count_entries(kShardC), 1 + 3);
  expect_directory_times(*this, times);
}

INSTANTIATE_TEST_SUITE_P(MessageSizes, RemainingTreeTest, testing::Values(50, 50'000));

// Shard 0 has handed "/d" to shard 3, and holds its files.
class DeferredEntryRecoveryTest : public RecoveryFixture {
 protected:
  static constexpr size_t kSmallFileCount = 20;

  DeferredEntryRecoveryTest() {
    options.server.shard.migration = kSettings;
    replace_cluster();
    cluster->require_success(make_mkdir("/d"));
    for (size_t index = 0; index < kSmallFileCount; ++index)
      create_file(fmt::format("/d/{}", index));
    times = create_tree(*cluster, "/t");
    disks_before_move = copy_disks();
    cluster->move_subtree("/d", 3);
    cluster->move_subtree("/t", 3);
    disks_after_move = copy_disks();
    cluster->require_success(make_unlink("/d/0"));
    cluster->require_success(make_chmod("/d/1", 0600));
  }

  void salvage_servers(DiskCopies copies, const std::set<ServerId>& servers) {
    std::erase_if(copies, [&](const auto& copy) { return !servers.contains(copy.first); });
    salvage_from_disks(copies);
  }
  void expect_files(size_t file_count) {
    for (const FsckProblem& problem : run_fsck(*client).problems)
      ADD_FAILURE() << problem.description;
    EXPECT_THAT(cluster->list_directory("/d"), SizeIs(file_count));
    EXPECT_THAT(cluster->list_directory("/t/y/2"), SizeIs(2));
  }
  void expect_all_writes() {
    expect_files(kSmallFileCount - 1);
    EXPECT_EQ(cluster->require_success(make_stat("/d/1")).attributes.mode & 0777, 0600);
    expect_directory_times(*cluster, times);
  }

  DirectoryTimes times;
  DiskCopies disks_before_move;
  DiskCopies disks_after_move;
};

TEST_F(DeferredEntryRecoveryTest, BackupHoldsDeferredEntries) {
  create_backup(*client, backup_file);
  restore_into_new_cluster();
  expect_all_writes();
}

TEST_F(DeferredEntryRecoveryTest, BackupWithoutImporterHoldsDeferredEntries) {
  cluster->run_for(kSecond);
  create_partial_backup(*client, backup_file, {3});
  restore_into_new_cluster();
  expect_files(kSmallFileCount);
}

TEST_F(DeferredEntryRecoveryTest, RepairDeliversDeferredEntries) {
  run_repair();
  expect_all_writes();
}

TEST_F(DeferredEntryRecoveryTest, ExporterWithoutTheMoveRestoresNoOldEntry) {
  salvage_servers(disks_before_move, {0, 1, 2});
  expect_all_writes();
}

TEST_F(DeferredEntryRecoveryTest, ExporterWithoutTheRequestsRestoresNoOldEntry) {
  salvage_servers(disks_after_move, {0, 1, 2});
  expect_all_writes();
}

TEST_F(DeferredEntryRecoveryTest, ImporterWithoutTheMoveLosesOnlyItsOwnWrites) {
  salvage_servers(disks_before_move, {3, 4, 5});
  expect_files(kSmallFileCount);
}

TEST_F(DeferredEntryRecoveryTest, ImporterWithoutTheCopiesLosesOnlyItsOwnWrites) {
  salvage_servers(disks_after_move, {3, 4, 5});
  expect_files(kSmallFileCount);
}

}  // namespace
}  // namespace canopy::simulation
