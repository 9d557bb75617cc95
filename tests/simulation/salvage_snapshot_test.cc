// A salvage keeps a snapshot only if it is exactly what it was.
#include "client/admin/fsck.h"
#include "client/snapshots.h"
#include "simulation/random.h"
#include "simulation/recovery_fixture.h"
#include "simulation/tree_listing.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

using testing::IsEmpty;

using SnapshotTree = std::map<std::string, Attributes>;  // By path.

struct Interruption {};

class SalvageSnapshotTest : public RecoveryFixture {
 protected:
  SnapshotTree read_snapshot(const std::string& name) {
    SnapshotTree tree;
    const auto report_error = [](const std::string& path, int error) {
      ADD_FAILURE() << path << ": " << std::strerror(error);
    };
    for (const std::string& path : list_tree_paths(*client, "/.snapshots/" + name, report_error))
      tree[path] = cluster->require_success(make_stat(path)).attributes;
    return tree;
  }

  void take_snapshot(const std::string& name) {
    create_snapshot(*client, name);
    trees[name] = read_snapshot(name);
  }

  // Returns their number.
  size_t check_listed_snapshots() {
    const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(*client).snapshots;
    for (const Snapshot& snapshot : snapshots)
      EXPECT_EQ(read_snapshot(snapshot.name), trees.at(snapshot.name)) << snapshot.name;
    EXPECT_THAT(run_fsck(*client).problems, IsEmpty());
    return snapshots.size();
  }

  void run_random_changes(Random& random, int64_t count) {
    const auto draw_path = [&] {
      return fmt::format("{}/{}", random.draw_percent(50) ? "/a" : "/b", random.draw_index(6));
    };
    for (; count > 0; --count) {
      const std::string path = draw_path();
      const std::string other = draw_path();
      if (random.draw_percent(4)) {
        cluster->move_range(cluster->fetch_entry_range(path), random.draw_index(6));
      } else {
        cluster->execute_request(
            random.draw_element({make_create(path), make_create(path), make_mkdir(path),
                                 make_unlink(path), make_chmod(path, 0700 + random.draw_index(64)),
                                 make_rename(path, other), make_link(path, other)}));
      }
    }
  }

  std::map<std::string, SnapshotTree> trees;  // By name.
};

TEST_F(SalvageSnapshotTest, KeepsSnapshotWhoseRecordsHaveSurvived) {
  for (const char* path : {"/removed", "/b/removed", "/b/changed"}) create_file(path);
  take_snapshot("first");
  for (const char* path : {"/removed", "/b/removed"}) cluster->require_success(make_unlink(path));
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_chmod("/b/changed", 0600));
  salvage_from_disks(copies);
  EXPECT_EQ(check_listed_snapshots(), 1);
  cluster->require_success(make_unlink("/b/changed"));
  EXPECT_EQ(check_listed_snapshots(), 1);
}

// The rest of the snapshot is a consistent tree, so no check of it could find the loss.
TEST_F(SalvageSnapshotTest, DeletesSnapshotWhoseCutIsLost) {
  const DiskCopies copies = copy_disks({3, 4, 5});
  create_file("/b/lost");
  take_snapshot("first");
  salvage_from_disks(copies);
  EXPECT_EQ(check_listed_snapshots(), 0);
}

TEST_F(SalvageSnapshotTest, KeepsSnapshotAfterLostRenameAcrossShards) {
  create_file("/b/file");
  take_snapshot("first");
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_rename("/b/file", "/file"));
  salvage_from_disks(copies);
  const size_t snapshot_count = check_listed_snapshots();
  EXPECT_KNOWN_BUG(EXPECT_EQ(snapshot_count, 1));
}

TEST_F(SalvageSnapshotTest, DoesNotBringBackDeletedSnapshot) {
  create_file("/b/removed");
  take_snapshot("first");
  cluster->require_success(make_unlink("/b/removed"));
  const DiskCopies copies = copy_disks({0, 1, 2});
  delete_snapshot(*client, "first");
  cluster->run_for(10 * kSecond);
  salvage_from_disks(copies);
  EXPECT_EQ(check_listed_snapshots(), 0);
}

TEST_F(SalvageSnapshotTest, FreesVersionsOfDeletedSnapshots) {
  create_file("/removed");
  take_snapshot("first");
  cluster->require_success(make_unlink("/removed"));
  salvage_from_disks({{3, {}}, {4, {}}, {5, {}}});
  wait_until_restored();
  cluster->run_for(5 * kSecond);
  EXPECT_EQ(cluster->fetch_shard_status(0).record_counts[static_cast<size_t>(Table::kVersion)], 0);
}

TEST_F(SalvageSnapshotTest, KeptSnapshotsAreUnchangedAfterRandomLosses) {
  constexpr int kRoundCount = 40;
  int keeping_count = 0;
  for (int seed = 1; seed <= kRoundCount; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed);
    options.seed = seed;
    replace_cluster();
    for (const char* path : {"/a", "/b"}) cluster->require_success(make_mkdir(path));
    cluster->move_subtree("/b", 3);
    for (const char* name : {"first", "second"}) {
      run_random_changes(random, 30);
      take_snapshot(name);
    }
    run_random_changes(random, 10);
    const DiskCopies copies = copy_disks(random.draw_percent(50) ? std::vector<ServerId>{0, 1, 2}
                                                                 : std::vector<ServerId>{3, 4, 5});
    for (const char* path : {"/a/lost", "/b/lost"}) create_file(path);
    if (random.draw_percent(15)) take_snapshot("third");
    if (random.draw_percent(15)) delete_snapshot(*client, "first");
    run_random_changes(random, random.draw_between(0, 12));

    cluster->run_for(3 * kSecond);
    for (const auto& [server, disk] : copies) cluster->crash_server(server);
    for (const auto& [server, disk] : copies) restart_with_disk(server, disk);
    cluster->run_for(4 * kSecond);
    call_controller(*client, SalvageShards{{}, true});
    BlockingClient interrupted = cluster->add_client().make_blocking_client();
    interrupted.set_progress_observer(
        [count = random.draw_between(1, 40)](std::string_view) mutable {
          if (--count == 0) throw Interruption();
        });
    try {
      repair_cluster(interrupted);
    } catch (const Interruption&) {
      repair_cluster(*client);
    }
    // Both clients get a logical time from after the repair, which a mutation needs.
    cluster->require_success(make_stat("/"));
    ASSERT_EQ(client->execute_request(make_stat("/")).error, 0);
    keeping_count += check_listed_snapshots() > 0;
    run_random_changes(random, 20);
    check_listed_snapshots();
  }
  EXPECT_GT(keeping_count, 0);
  EXPECT_LT(keeping_count, kRoundCount);
  RecordProperty("keeping_count", keeping_count);
}

}  // namespace
}  // namespace canopy::simulation
