// The trash of releases 0.2 and 0.3, whose entries have no links and whose inodes expired by
// themselves.
#include "simulation/fault_injector.h"
#include "simulation/link_fixture.h"
#include "simulation/random_options.h"
#include "simulation/recovery_fixture.h"
#include "simulation/trash_fixture.h"

namespace canopy::simulation {
namespace {

using RecordFilter = std::function<bool(Record&)>;

// Writes the records that `is_kept` selects as an earlier release did, once they are decoded.
// Unless `directory_trash_id` is 0, it replaces the id of each directory's trash entry.
void write_old_backup(BlockingClient& client, const std::filesystem::path& file,
                      const RecordFilter& is_kept = {}, uint64_t directory_trash_id = 0) {
  const std::filesystem::path current_file = file.string() + ".current";
  const BackupSummary summary = create_backup(client, current_file);
  BackupWriter writer(file);
  read_backup_file(current_file, [&](Table table, std::string_view key, std::string_view value) {
    if (table == Table::kDirectoryTime) return writer.add_record(table, key, value);
    Record record = decode_record(value);
    if (is_link_key(key) || (is_kept && !is_kept(record))) return;
    if (Inode* inode = find_any_inode(record)) {
      inode->links = {.has_old_retention = inode->is_retained()};
      inode->unused_policy_kinds = 0;
    }
    if (auto* reference = std::get_if<Reference>(&record)) reference->link_id = kUnrecordedLinkId;
    std::string old_key(key);
    if (auto* entry = std::get_if<TrashEntry>(&record)) {
      entry->link_id = kUnrecordedLinkId;
      if (directory_trash_id != 0 && S_ISDIR(entry->mode))
        old_key = make_inode_key(key.substr(0, key.size() - sizeof(uint64_t)), directory_trash_id);
    }
    writer.add_record(table, old_key,
                      std::visit([](const auto& old) { return encode_record(old); }, record));
  });
  writer.commit_file(summary.hybrid_time_ns, summary.allocated_inode_count);
}

size_t count_trash_records(SimulatedCluster& cluster) {
  size_t count = 0;
  for (auto& [key, record] : fetch_inode_records(cluster, "")) {
    const Inode* inode = find_any_inode(record);
    const bool is_removed =
        inode != nullptr && (inode->is_retained() || inode->attributes.link_count == 0);
    if (is_removed || std::holds_alternative<TrashEntry>(record)) ++count;
  }
  return count;
}

class TrashUpgradeTest : public RecoveryFixture {
 protected:
  TrashContext get_context() { return {*client, {}, fail_on_error}; }
  void execute_requests(const std::vector<Request>& requests) {
    for (const Request& request : requests) cluster->require_success(request);
  }
  // Afterwards, shard 3 owns "/b" again.
  void upgrade_cluster(const RecordFilter& is_kept = {}, uint64_t directory_trash_id = 0) {
    write_old_backup(*client, backup_file, is_kept, directory_trash_id);
    const KeyRange range = get_prefix_range(cluster->fetch_placement("/b"));
    replace_cluster();
    cluster->move_range(range, 3);
    restore_backup(*client, backup_file);
  }
  std::vector<std::string> list_paths(const std::string& path) {
    std::vector<std::string> paths;
    for (const TrashItem& item : list_trash(get_context(), path)) paths.push_back(item.path);
    return paths;
  }
};

TEST_F(TrashUpgradeTest, RestoreOfOldBackupFindsThePeriodOfAnInlineDirectory) {
  set_trash_policy(get_context(), "/b", kSecondsPerDay);
  upgrade_cluster();
  for (const CutStatus& status : client->call_all_shards<CutStatus>(CloseCut{}))
    EXPECT_EQ(status.retention_bound_seconds, kSecondsPerDay);
}

TEST_F(TrashUpgradeTest, RepeatedRestoreByIdOfOldReleaseCompletesTheTree) {
  struct CommandCrash {};
  constexpr uint64_t kOldId = 2;  // An id of release 0.2 says nothing about the inode number.
  set_trash_policy(get_context(), "/", kSecondsPerDay);
  execute_requests(
      {make_mkdir("/run"), make_create("/run/file"), make_unlink("/run/file"), make_rmdir("/run")});
  upgrade_cluster({}, kOldId);
  cluster->run_for(3 * kSweepIntervalNs);
  client->set_progress_observer([&](std::string_view) {
    if (cluster->execute_request(make_stat("/run")).error == 0) throw CommandCrash{};
  });
  EXPECT_THROW(restore_from_trash(get_context(), "/run", {.id = kOldId}), CommandCrash);
  client->set_progress_observer({});
  std::vector<std::pair<std::string, int>> errors;
  const TrashContext context{
      *client, {}, [&](const std::string& path, int error) { errors.emplace_back(path, error); }};
  EXPECT_EQ(restore_from_trash(context, "/run", {.id = kOldId + 1}).restored_count, 0);
  EXPECT_THAT(errors, ElementsAre(testing::Pair("/run", ENOENT)));
  EXPECT_EQ(restore_from_trash(get_context(), "/run", {.id = kOldId}).restored_count, 1);
  EXPECT_THAT(cluster->list_directory("/run"), ElementsAre("file"));
}

TEST_F(TrashUpgradeTest, RmdirKeepsRemovalsOfATrashThatTheOldReleaseDisabled) {
  execute_requests({make_mkdir("/project")});
  set_trash_policy(get_context(), "/project", kSecondsPerDay);
  execute_requests({make_create("/project/file"), make_unlink("/project/file")});
  set_trash_policy(get_context(), "/project", 0);
  upgrade_cluster();
  execute_requests({make_rmdir("/project")});
  cluster->run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/project"), ElementsAre("/project", "/project/file"));
}

TEST_F(TrashUpgradeTest, PurgesNothingUntilTheMigrationEnds) {
  execute_requests({make_mkdir("/top"), make_create("/top/one"), make_link("/top/one", "/top/two"),
                    make_link("/top/one", "/outside")});
  for (int index = 0; index < 300; ++index)
    execute_requests({make_link("/outside", fmt::format("/b/{}", index))});
  set_trash_policy(get_context(), "/top", 1);
  execute_requests({make_create("/top/expired"), make_unlink("/top/expired")});
  set_trash_policy(get_context(), "/top", kSecondsPerDay);
  execute_requests({make_unlink("/top/one"), make_unlink("/top/two")});
  upgrade_cluster();
  for (const ServerId server : {3, 4, 5}) cluster->crash_server(server);
  cluster->run_for(3 * kSweepIntervalNs);
  ASSERT_EQ(cluster->get_trace_point_count("links.finished_migration"), 0);
  EXPECT_THROW(purge_trash(get_context(), "/top"), std::runtime_error);
  EXPECT_THAT(list_paths("/top"), ElementsAre("/top/expired", "/top/one", "/top/two"));

  for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
  cluster->run_for(3 * kSweepIntervalNs);
  EXPECT_EQ(purge_trash(get_context(), "/top/one"), 1);
  EXPECT_THAT(list_paths("/top"), ElementsAre("/top/two"));
  EXPECT_EQ(restore_from_trash(get_context(), "/top/two").restored_count, 1);
  EXPECT_EQ(count_trash_records(*cluster), 0);
}

TEST_F(TrashUpgradeTest, ErasesEntriesWithoutInodeAndInodesWithoutEntry) {
  set_trash_policy(get_context(), "/", kSecondsPerDay);
  const uint64_t evicted_number = create_file("/b/no-inode");
  execute_requests({make_unlink("/b/no-inode"), make_create("/b/no-entry"),
                    make_unlink("/b/no-entry"), make_create("/b/whole"), make_unlink("/b/whole")});
  upgrade_cluster([&](Record& record) {
    if (const auto* entry = std::get_if<TrashEntry>(&record)) return entry->name != "no-entry";
    const Inode* inode = find_any_inode(record);
    return inode == nullptr || inode->attributes.inode_number != evicted_number;
  });
  cluster->run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), ElementsAre("/b/whole"));
  EXPECT_EQ(count_trash_records(*cluster), 2);
  EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
}

constexpr int kFileCount = 100;

std::string make_path(int directory, int file) { return fmt::format("/d{}/{}", directory, file); }

// Each file has a name in "/d0", which has no trash, and a removed one in "/d1" and in "/d2".
void write_backup_of_removed_links(const std::filesystem::path& file) {
  ScriptedCluster cluster;
  BlockingClient client = cluster.add_client().make_blocking_client();
  for (const char* path : {"/d0", "/d1", "/d2"}) cluster.require_success(make_mkdir(path));
  cluster.create_files("/d0/", kFileCount);
  for (const int directory : {1, 2}) {
    set_trash_policy({client, {}, fail_on_error}, fmt::format("/d{}", directory),
                     kMaxRetentionSeconds);
    for (int index = 0; index < kFileCount; ++index) {
      cluster.require_success(make_link(make_path(0, index), make_path(directory, index)));
      cluster.require_success(make_unlink(make_path(directory, index)));
    }
  }
  write_old_backup(client, file);
}

TEST(RandomTrashUpgradeTest, KeepsEachRemovalDuringMigrationMovesAndFaults) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "backup";
  write_backup_of_removed_links(file);
  uint64_t concurrent_count = 0;
  for (int seed = 1; seed <= 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.records_history = false;  // The history would lack the restored tree.
    options.server.shard.transaction.retry_retention_ns =
        ShardSettings().transaction.retry_retention_ns;
    SimulatedCluster cluster(options);
    const auto start_move = [&] {
      std::string placement;
      append_predicted_step(placement, fmt::format("d{}", random.draw_index(3)));
      const uint32_t first_hash32 = random.draw_index(4U) << 30;
      cluster.start_move(
          make_slice_range(placement, first_hash32, first_hash32 + (uint64_t{1} << 30)),
          random.draw_index(cluster.get_cluster_map().shards.size()));
    };
    for (int index = 0; index < 10; ++index) start_move();
    cluster.run_for(kSecond);
    wait_until_quiescent(cluster);
    BlockingClient client = cluster.add_client().make_blocking_client();
    const TrashContext context{client, {}, fail_on_error};
    restore_backup(client, file);

    FaultInjector faults(cluster, random.draw_seed());
    faults.start_round(300 * kMillisecond);
    std::vector<Future<Response>> unlinks;
    for (int index = 0; index < kFileCount; ++index) {
      unlinks.push_back(cluster.get_client().start_request(make_unlink(make_path(0, index))));
      if (random.draw_percent(10)) start_move();
    }
    EXPECT_EQ(restore_from_trash(context, "/d1").restored_count, kFileCount);
    concurrent_count +=
        2 * kFileCount -
        std::min<uint64_t>(cluster.get_trace_point_count("links.migrated_trash_entry"),
                           2 * kFileCount);
    faults.stop_faults();
    verify_cluster(cluster);
    for (int index = 0; index < kFileCount; ++index)
      unlinks.push_back(cluster.get_client().start_request(make_unlink(make_path(1, index))));
    for (const Future<Response>& unlink : unlinks)
      EXPECT_EQ(cluster.wait_for_response(unlink).error, 0);
    EXPECT_EQ(purge_trash(context, "/d1"), kFileCount);
    cluster.run_for(2 * kSweepIntervalNs);
    EXPECT_EQ(restore_from_trash(context, "/d2").restored_count, kFileCount);
    cluster.run_for(2 * kSweepIntervalNs);
    EXPECT_EQ(count_trash_records(cluster), 0);
    verify_cluster(cluster);
  }
  EXPECT_GT(concurrent_count, 0);
}

}  // namespace
}  // namespace canopy::simulation
