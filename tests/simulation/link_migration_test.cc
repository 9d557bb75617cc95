// The migration that gives the names of releases 0.1 to 0.3 their links.
#include "client/admin/backup.h"
#include "client/admin/fsck.h"
#include "simulation/fault_injector.h"
#include "simulation/link_fixture.h"
#include "simulation/random_options.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

constexpr int kDirectoryCount = 6;
constexpr int kNameCount = 100;  // Per directory.

std::string make_path(int directory, int name) { return fmt::format("/d{}/{}", directory, name); }

// Writes a backup as release 0.3 did, of renamed directories that hold links to the same files.
void write_backup_without_links(const std::filesystem::path& file) {
  ScriptedCluster cluster;
  for (int directory = 0; directory < kDirectoryCount; ++directory) {
    cluster.require_success(make_mkdir(fmt::format("/old{}", directory)));
    cluster.require_success(
        make_rename(fmt::format("/old{}", directory), fmt::format("/d{}", directory)));
    std::vector<Request> requests;
    for (int name = 0; name < kNameCount; ++name) {
      const std::string path = make_path(directory, name);
      requests.push_back(directory == 0 ? make_create(path)
                                        : make_link(make_path(0, name % 30), path));
    }
    cluster.require_all_successes(requests);
  }
  BlockingClient client = cluster.add_client().make_blocking_client();
  const std::filesystem::path current_file = file.string() + ".current";
  const BackupSummary summary = create_backup(client, current_file);
  BackupWriter writer(file);
  read_backup_file(current_file, [&](Table table, std::string_view key, std::string_view value) {
    if (table == Table::kDirectoryTime) return writer.add_record(table, key, value);
    if (is_link_key(key)) return;
    Record record = decode_record(value);
    if (Inode* inode = find_any_inode(record)) inode->links = {};
    if (auto* reference = std::get_if<Reference>(&record)) reference->link_id = kUnrecordedLinkId;
    writer.add_record(table, key,
                      std::visit([](const auto& old) { return encode_record(old); }, record));
  });
  writer.commit_file(summary.hybrid_time_ns, summary.allocated_inode_count);
}

std::string make_directory_placement(int directory) {
  std::string placement;
  append_predicted_step(placement, fmt::format("old{}", directory));
  return placement;
}

std::optional<LinkMigrationProgress> fetch_progress(SimulatedCluster& cluster) {
  const std::string& key = get_root_inode_key();
  return cluster.fetch_shard_status(cluster.fetch_owners(get_prefix_range(key)).at(0))
      .link_migration;
}

class LinkMigrationTest : public RecoveryFixture {
 protected:
  // The directories are on the shards 0 and 3 in turn.
  void restore_old_backup() {
    write_backup_without_links(backup_file);
    replace_cluster();
    for (int index = 0; index < kDirectoryCount; index += 2)
      cluster->move_range(get_prefix_range(make_directory_placement(index)), 3);
    restore_backup(*client, backup_file);
  }
  void wait_for_names(uint64_t name_count) {
    ASSERT_TRUE(cluster->run_until(
        [&] { return cluster->get_trace_point_count("links.migrated_name") >= name_count; }));
  }

  static constexpr uint64_t kOldNameCount =
      (kDirectoryCount - 1) * kNameCount + 30 + kDirectoryCount;
};

TEST_F(LinkMigrationTest, StartsAfterARestoreAndChangesNoAttribute) {
  restore_old_backup();
  const Attributes attributes = cluster->require_success(make_stat("/d0/0")).attributes;
  const Attributes parent = cluster->require_success(make_stat("/d1")).attributes;
  EXPECT_TRUE(fetch_progress(*cluster));
  verify_cluster(*cluster);
  EXPECT_FALSE(fetch_progress(*cluster));
  EXPECT_GE(cluster->get_trace_point_count("links.migrated_name"), kOldNameCount);
  EXPECT_EQ(fetch_link_names(*cluster, "/d0/0").size(), attributes.link_count);
  EXPECT_EQ(cluster->require_success(make_stat("/d0/0")).attributes, attributes);
  EXPECT_EQ(cluster->require_success(make_stat("/d1")).attributes, parent);
  EXPECT_THAT(fetch_inode_records(*cluster, make_link_migration_key()), IsEmpty());
}

TEST_F(LinkMigrationTest, DoesNotRunInANewCluster) {
  cluster->run_for(5 * kSecond);
  EXPECT_FALSE(fetch_progress(*cluster));
  EXPECT_EQ(cluster->get_trace_point_count("links.finished_migration"), 0);
}

TEST_F(LinkMigrationTest, ResumesAtTheStoredCursorAfterAFailover) {
  restore_old_backup();
  wait_for_names(100);
  SimulatedHost& host = cluster->get_host(make_server_node(3));
  host.set_paused(true);
  cluster->run_for(300 * kMillisecond);  // The interval between two stored cursors.
  host.set_paused(false);
  ASSERT_TRUE(cluster->run_until_trace_point("links.stored_cursor"));
  const LinkMigrationProgress progress = fetch_progress(*cluster).value_or(LinkMigrationProgress{});
  EXPECT_GE(progress.recorded_count, 100);
  EXPECT_GE(progress.scanned_count, progress.recorded_count);
  cluster->crash_server(0);
  EXPECT_GE(fetch_progress(*cluster).value_or(LinkMigrationProgress{}).cursor, progress.cursor);
  cluster->restart_server(0);
  verify_cluster(*cluster);
}

TEST_F(LinkMigrationTest, RepairRecordsTheNamesOfAShardThatASalvageRolledBack) {
  restore_old_backup();
  DiskCopies copies;
  for (const ServerId server : {3, 4, 5}) copies[server] = cluster->get_disk(server).copy_image();
  verify_cluster(*cluster);
  salvage_from_disks(copies);
  verify_cluster(*cluster);
  EXPECT_EQ(fetch_link_names(*cluster, "/d1/0").size(),
            cluster->require_success(make_stat("/d1/0")).attributes.link_count);
}

TEST_F(LinkMigrationTest, RefusesItsCallsFromAClient) {
  for (const MountCall& call :
       std::vector<MountCall>{ListUnrecordedNames{}, RecordLink{}, AdvanceLinkMigration{}}) {
    EXPECT_EQ(cluster->execute_request(make_mount_request({}, call)).error, EPERM);
  }
}

using LinkMigrationLockTest = ScriptedTest;

// The lock could be that of a link which an earlier release has decided.
TEST_F(LinkMigrationLockTest, WaitsForANameThatOnlyALockStandsFor) {
  require_success(make_create("/a/f"));
  cache_all_paths();
  wait_until_quiescent(*this);
  hold_shard_messages(kShardA, kShardB);
  const Future<Response> link = start_request(make_link("/a/f", "/b/g"));
  wait_for_trace_point("transaction.decided");
  for (ServerId server = 0; server < get_server_count(); ++server) {
    auto* state = const_cast<StateStore*>(find_server(server)->find_replica_state(kRootShard));
    if (state == nullptr) continue;
    const std::string& key = get_root_inode_key();
    auto root = std::get<Inode>(decode_record(state->find_value(Table::kInode, key).value_or("")));
    root.links = {};
    state->put_record(Table::kInode, key, encode_record(root));
  }
  move_range(get_prefix_range(round_down_to_boundary(get_root_inode_key())), kSpareShard);
  EXPECT_FALSE(run_until_trace_point("links.finished_migration", 2 * kSecond));
  release_messages();
  wait_for_trace_point("links.finished_migration");
}

class RandomLinkMigrationTest : public testing::TestWithParam<int> {};

// fsck requires a link for every name once the migration has finished.
TEST_P(RandomLinkMigrationTest, RecordsEveryNameDuringChangesMovesAndFaults) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "backup";
  write_backup_without_links(file);
  uint64_t concurrent_count = 0;
  for (int seed = GetParam(); seed < GetParam() + 10; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    std::string description;
    ClusterOptions options = draw_cluster_options(random, description);
    options.records_history = false;  // The history would lack the restored tree.
    SimulatedCluster cluster(options);
    const auto start_move = [&] {
      const std::string placement = make_directory_placement(random.draw_index(kDirectoryCount));
      const uint32_t first_hash32 = random.draw_index(4U) << 30;
      cluster.start_move(
          random.draw_percent(15)
              ? get_prefix_range(round_down_to_boundary(get_root_inode_key()))
              : make_slice_range(placement, first_hash32, first_hash32 + (uint64_t{1} << 30)),
          random.draw_index(cluster.get_cluster_map().shards.size()));
    };
    const auto draw_path = [&] {
      return make_path(random.draw_index(kDirectoryCount), random.draw_index(kNameCount + 20));
    };
    for (int index = 0; index < 20; ++index) start_move();
    cluster.run_for(kSecond);
    wait_until_quiescent(cluster);
    BlockingClient client = cluster.add_client().make_blocking_client();
    restore_backup(client, file);

    FaultInjector faults(cluster, random.draw_seed());
    faults.start_round(300 * kMillisecond);
    std::vector<Future<Response>> responses;
    for (int step = 0; step < 300; ++step) {
      responses.push_back(cluster.get_client().start_request(
          random.draw_element({make_link(draw_path(), draw_path()), make_unlink(draw_path()),
                               make_rename(draw_path(), draw_path()),
                               make_rename(draw_path(), draw_path(), kExchange)})));
      if (random.draw_percent(5)) start_move();
      if (cluster.get_trace_point_count("links.finished_migration") == 0) ++concurrent_count;
      cluster.run_for(random.draw_between(0, kMillisecond));
    }
    EXPECT_THAT(run_fsck(client).problems, IsEmpty());
    faults.stop_faults();
    for (const Future<Response>& response : responses) cluster.wait_for_response(response);
    verify_cluster(cluster);
    EXPECT_GT(cluster.get_trace_point_count("links.finished_migration"), 0);
  }
  EXPECT_GT(concurrent_count, 1000);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomLinkMigrationTest, testing::Range(0, 60, 10));

}  // namespace
}  // namespace canopy::simulation
