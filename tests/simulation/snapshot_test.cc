// Snapshots of the namespace. See docs/snapshots.md.
#include "client/admin/backup.h"
#include "client/snapshots.h"
#include "model/mount_messages.h"
#include "simulation/scripted_fixture.h"
#include "simulation/snapshot_workload.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

ClusterOptions make_options() {
  ClusterOptions options = make_scripted_options();
  options.records_history = false;  // The checker's model has no snapshots.
  return options;
}

class SnapshotTest : public ScriptedTest {
 protected:
  SnapshotTest() : ScriptedTest(make_options()) {}

  void take_snapshot(const std::string& name) { create_snapshot(client, name); }
  TreeDump dump_path(const std::string& path) {
    Result<TreeDump> dump = dump_tree(client, random, path);
    if (!dump.get_status().is_ok()) throw SimulationFailure("cannot read " + path);
    return dump.get_value();
  }
  uint64_t count_versions() {
    uint64_t count = 0;
    for (ShardId shard = 0; shard <= kSpareShard; ++shard)
      count += count_records(shard, Table::kVersion);
    return count;
  }

  BlockingClient client = get_client().make_blocking_client();
  Random random{1};
};

TEST_F(SnapshotTest, KeepsTreeThroughChangesMovesAndPowerLoss) {
  require_all_successes({make_mkdir("/a/d"), make_create("/a/f"), make_symlink("/a/f", "/b/s")});
  require_all_successes({make_create("/a/d/g"), make_link("/a/f", "/c/f")});
  const TreeDump before = dump_path("/");
  take_snapshot("one");
  for (const Request& request :
       {make_rename("/a/d", "/b/d"), make_unlink("/a/f"), make_unlink("/b/d/g"), make_rmdir("/b/d"),
        make_mkdir("/a/d"), make_chmod("/c/f", 0601), make_set_xattr("/c/f", 10)}) {
    require_success(request);
  }
  const TreeDump after = dump_path("/");
  take_snapshot("two");
  require_success(make_unlink("/c/f"));
  move_subtree("/a", kSpareShard);
  cycle_all_power();
  EXPECT_EQ(dump_path("/.snapshots/one"), before);
  EXPECT_EQ(dump_path("/.snapshots/two"), after);
  EXPECT_THAT(list_directory("/.snapshots"), ElementsAre("one", "two"));
  EXPECT_THAT(list_directory("/"), ElementsAre("a", "b", "c"));
  // An absolute symlink and ".." stay in the snapshot.
  EXPECT_EQ(
      require_success(make_request(Operation::kStat, "/.snapshots/one/../b/s", kFollowSymlink))
          .attributes,
      fetch_attributes("/.snapshots/one/c/f"));
  EXPECT_NE(fetch_attributes("/.snapshots/one/a").inode_number,
            fetch_attributes("/a").inode_number);
}

TEST_F(SnapshotTest, RefusesEveryChange) {
  require_success(make_create("/a/f"));
  take_snapshot("s");
  const Handle handle = require_success(make_stat("/.snapshots/s/a/f")).handle;
  for (const Request& request :
       {make_create("/.snapshots/s/a/g"), make_unlink("/.snapshots/s/a/f"),
        make_rmdir("/.snapshots/s"), make_mkdir("/.snapshots/t"), make_chmod("/.snapshots", 0777),
        make_rename("/a/f", "/.snapshots"), make_rename("/.snapshots/s/a/f", "/a/g"),
        make_link("/.snapshots/s/a/f", "/a/g"), make_link("/a/f", "./.snapshots/s/g"),
        make_set_xattr("/.snapshots/s/a/f", 1),
        Request{Operation::kSetattr, {handle, ""}, {}, kSetSize},
        Request{.operation = Operation::kAccess, .location = {handle, ""}, .mode = W_OK},
        make_mount_request(handle, RegisterWriter{})}) {
    EXPECT_EQ(get_error(request), EROFS) << request.location.path;
  }
}

TEST_F(SnapshotTest, RealEntryWins) {
  EXPECT_EQ(get_error(make_stat("/.snapshots")), ENOENT);
  require_success(make_mkdir("/.snapshots"));
  take_snapshot("s");
  require_success(make_create("/.snapshots/f"));
  EXPECT_THAT(list_directory("/.snapshots"), ElementsAre("f"));
  require_success(make_rename("/.snapshots", "/old"));
  EXPECT_THAT(list_directory("/.snapshots"), ElementsAre("s"));
  EXPECT_THAT(list_directory("/.snapshots/s/.snapshots"), IsEmpty());
}

TEST_F(SnapshotTest, AppliesPermissionsOfItsTime) {
  require_all_successes({make_mkdir("/a/open", 0755), make_mkdir("/a/closed", 0700)});
  require_all_successes({make_create("/a/open/f"), make_create("/a/closed/f")});
  take_snapshot("s");
  require_all_successes({make_chmod("/a/open", 0700), make_chmod("/a/closed", 0755)});
  EXPECT_EQ(get_error(drop_privileges(make_stat("/.snapshots/s/a/open/f"))), 0);
  EXPECT_EQ(get_error(drop_privileges(make_stat("/.snapshots/s/a/closed/f"))), EACCES);

  SimulatedClient& user = add_client(Role::kClient);
  EXPECT_EQ(user.execute_request(make_snapshot_request(DeleteSnapshot{"s"})).error, EPERM);
  // The tag of a current handle is not valid in a snapshot.
  const Handle current = user.execute_request(make_stat("/a/closed/f")).handle;
  Handle converted =
      make_snapshot_handle(fetch_snapshot_catalog(client).last_number, remove_handle_tag(current));
  EXPECT_EQ(get_error({Operation::kStat, {converted, ""}}), 0);
  set_handle_tag(converted, get_handle_tag(current));
  EXPECT_EQ(user.execute_request({Operation::kStat, {converted, ""}}).error, ESTALE);
}

TEST_F(SnapshotTest, ConfinedKeySeesOnlyItsSubtree) {
  take_snapshot("early");
  require_success(make_mkdir("/a/home", 0777));
  require_all_successes({make_create("/a/home/f"), make_create("/a/secret")});
  take_snapshot("inline");
  static Handle root;  // Outlives the cluster.
  root = require_success(make_request(Operation::kRetainHandle, "/a/home")).handle;
  require_success(make_rename("/a/home", "/b/home"));
  take_snapshot("separate");
  require_success(make_unlink("/b/home/f"));

  SimulatedClient& user = add_client(Role::kClient, root);
  BlockingClient user_client = user.make_blocking_client();
  EXPECT_EQ(user.execute_request(make_stat("/.snapshots/early")).error, ENOENT);
  for (const std::string name : {"inline", "separate"}) {
    const std::string path = "/.snapshots/" + name;
    EXPECT_EQ(dump_tree(user_client, random, path).get_value(),
              dump_path(path + (name == "inline" ? "/a/home" : "/b/home")));
    EXPECT_EQ(user.execute_request(make_stat(path + "/../secret")).error, ENOENT);
    for (const char* outside : {"/a", "/a/secret", "/"}) {
      const Handle handle = require_success(make_stat(path + outside)).handle;
      EXPECT_EQ(user.execute_request({Operation::kStat, {handle, ""}}).error, ESTALE) << outside;
    }
  }
}

TEST_F(SnapshotTest, RetainsOnlyWhatSnapshotsHave) {
  create_files("/a/old", 20);
  take_snapshot("one");
  create_files("/a/new", 20);
  EXPECT_EQ(count_versions(), 0);
  for (int index = 0; index < 10; ++index) {
    require_success(make_unlink(fmt::format("/a/new{}", index)));
    require_success(make_chmod("/a/old0", 0600 + index));
  }
  EXPECT_EQ(count_versions(), 1);
  take_snapshot("two");
  require_all_successes({make_unlink("/a/old1"), make_unlink("/a/new10")});
  EXPECT_EQ(count_versions(), 3);

  const Handle handle = require_success(make_stat("/.snapshots/one/a/old0")).handle;
  delete_snapshot(client, "one");
  EXPECT_EQ(get_error({Operation::kStat, {handle, ""}}), ESTALE);
  run_for(5 * kSecond);
  EXPECT_EQ(count_versions(), 2);
  delete_snapshot(client, "two");
  run_for(5 * kSecond);
  EXPECT_EQ(count_versions(), 0);
  EXPECT_EQ(get_error(make_stat("/.snapshots")), ENOENT);
}

TEST_F(SnapshotTest, ListsDirectoryThatHasGrownOrShrunk) {
  create_files("/a/old", 1500);
  const std::vector<std::string> names = list_directory("/a");
  take_snapshot("s");
  create_files("/a/new", 6000);
  std::vector<Request> removals;
  for (int index = 0; index < 1500; index += 2)
    removals.push_back(make_unlink(fmt::format("/a/old{}", index)));
  require_all_successes(removals);
  EXPECT_EQ(list_directory("/.snapshots/s/a"), names);
  split_directory("/a", {kShardB, kSpareShard, kShardC});
  EXPECT_EQ(list_directory("/.snapshots/s/a"), names);
}

TEST_F(SnapshotTest, HasRenameWhoseRedoArrivesAfterTheCut) {
  require_success(make_create("/a/f"));
  cache_all_paths();
  hold_shard_messages(kShardB, kShardA);
  require_success(make_rename("/a/f", "/b/f"));
  take_snapshot("s");
  const Future<Response> source = start_request(make_stat("/.snapshots/s/a/f"));
  EXPECT_TRUE(is_blocked(source));
  release_messages();
  EXPECT_EQ(wait_for_error(source), ENOENT);
  EXPECT_EQ(get_error(make_stat("/.snapshots/s/b/f")), 0);
}

TEST_F(SnapshotTest, FailsInsteadOfDelayingWrites) {
  const Future<Response> creation = start_request(make_snapshot_request(CreateSnapshot{"s"}));
  wait_for_trace_point("snapshots.raised_era");
  for (const ServerId server : {kRootShard, kShardA, kShardB, kSpareShard})
    hold_shard_messages(kShardC, server);
  for (int index = 0; index < 20; ++index) {
    const Nanoseconds start_ns = get_now_ns();
    require_success(make_create(fmt::format("/a/{}", index)));
    EXPECT_LT(get_now_ns() - start_ns, 100 * kMillisecond);
  }
  EXPECT_EQ(get_trace_point_count("snapshots.finished_cut"), 0);
  EXPECT_THAT([&] { take_snapshot("t"); },
              ThrowsMessage<SnapshotError>(HasSubstr("shard 3 did not answer")));
  EXPECT_THAT(fetch_snapshot_catalog(client).snapshots, IsEmpty());
}

TEST_F(SnapshotTest, RefusesAtMemoryLimit) {
  require_all_successes({make_create("/a/f"), make_create("/a/g")});
  take_snapshot("s");
  require_success(make_chmod("/a/g", 0600));
  for (ServerId server = 0; server < get_server_count(); ++server) set_memory_percent(server, 100);
  run_for(2 * kSecond);
  try {
    take_snapshot("t");
    ADD_FAILURE();
  } catch (const SnapshotError& error) {
    EXPECT_EQ(error.get_error(), ENOSPC);
    EXPECT_THAT(error.what(), HasSubstr("memory"));
  }
  EXPECT_EQ(get_error(make_chmod("/a/f", 0600)), ENOSPC);
  EXPECT_EQ(get_error(make_chmod("/a/g", 0400)), 0);
  EXPECT_EQ(get_error(make_unlink("/a/f")), 0);
  EXPECT_THAT(list_directory("/.snapshots/s/a"), ElementsAre("f", "g"));
  delete_snapshot(client, "s");
  for (ServerId server = 0; server < get_server_count(); ++server) set_memory_percent(server, 0);
}

TEST_F(SnapshotTest, SupportsMaximumCount) {
  require_success(make_create("/a/f"));
  for (size_t index = 0; index < kMaxSnapshotCount; ++index) {
    require_success(make_chmod("/a/f", index));
    take_snapshot(std::to_string(index));
  }
  EXPECT_THAT([&] { take_snapshot("s"); }, ThrowsMessage<SnapshotError>(HasSubstr("limit")));
  move_subtree("/a", kSpareShard);
  for (size_t index = 0; index < kMaxSnapshotCount; index += 7)
    EXPECT_EQ(fetch_attributes(fmt::format("/.snapshots/{}/a/f", index)).mode, S_IFREG | index);
}

TEST_F(SnapshotTest, RefusesInvalidNames) {
  take_snapshot("s");
  for (const std::string& name :
       std::vector<std::string>{"", ".", "..", "a/b", std::string(65, 'x')})
    EXPECT_EQ(get_error(make_snapshot_request(CreateSnapshot{name})), EINVAL) << name;
  EXPECT_THAT([&] { take_snapshot("s"); },
              ThrowsMessage<SnapshotError>(HasSubstr("exists already")));
  EXPECT_THAT([&] { delete_snapshot(client, "t"); },
              ThrowsMessage<SnapshotError>(HasSubstr("does not exist")));
}

TEST_F(SnapshotTest, ScheduleKeepsItsLastSnapshotsAcrossFailover) {
  take_snapshot("manual");
  set_snapshot_schedule(client, {.interval_seconds = 3, .keep_count = 2});
  run_for(4 * kSecond);
  crash_server(kRootShard);
  run_for(10 * kSecond);
  const std::vector<Snapshot> snapshots = fetch_snapshot_catalog(client).snapshots;
  ASSERT_EQ(snapshots.size(), 3);
  EXPECT_EQ(snapshots[0].name, "manual");
  EXPECT_GT(snapshots[1].time_ns - snapshots[0].time_ns, 7 * kSecond);
  set_snapshot_schedule(client, {});
  run_for(4 * kSecond);
  EXPECT_EQ(fetch_snapshot_catalog(client).snapshots.back().name, snapshots.back().name);
}

TEST(SnapshotBackupTest, HeldRepliesDoNotSuspendShardForever) {
  ClusterOptions options = make_options();
  options.server.max_pending_bytes = 2000;
  ScriptedCluster cluster(options);
  cluster.require_success(make_set_xattr("/a", 10'000));
  cluster.get_client().execute_admin_request(kRootShard, OpenCut{1, /*holds_replies=*/true});
  const Nanoseconds start_ns = cluster.get_now_ns();
  cluster.require_success(
      {.operation = Operation::kGetXattr, .location = {{}, "/a"}, .name = "user.a"});
  EXPECT_LT(cluster.get_now_ns() - start_ns, 300 * kMillisecond);
}

TEST(SnapshotBackupTest, RestoredClusterHasNoSnapshotButCanTakeOne) {
  const TemporaryDirectory directory;
  const std::filesystem::path file = directory.get_path() / "backup";
  Random random(1);
  TreeDump expected;
  {
    ScriptedCluster cluster(make_options());
    BlockingClient client = cluster.get_client().make_blocking_client();
    for (const char* name : {"one", "two"}) {
      create_snapshot(client, name);
      cluster.require_success(make_mkdir(fmt::format("/a/{}", name)));
    }
    expected = dump_tree(client, random, "/a").get_value();
    create_backup(client, file);
  }
  SimulatedCluster cluster(make_options());
  BlockingClient client = cluster.get_client().make_blocking_client();
  restore_backup(client, file);
  EXPECT_THAT(fetch_snapshot_catalog(client).snapshots, IsEmpty());
  create_snapshot(client, "s");
  cluster.require_success(make_rmdir("/a/two"));
  EXPECT_EQ(dump_tree(client, random, "/.snapshots/s/a").get_value(), expected);
}

}  // namespace
}  // namespace canopy::simulation
