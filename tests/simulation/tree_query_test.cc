// The filters, permissions, bounds and removals of tree queries.
#include "client/snapshots.h"
#include "client/trash.h"
#include "model/mount_messages.h"
#include "model/record.h"
#include "simulation/query_fixture.h"

namespace canopy::simulation {
namespace {

using testing::Pair;
using testing::SizeIs;
using testing::UnorderedElementsAre;

constexpr Nanoseconds kDay = 86400 * kSecond;
const FindOptions kRemoveAll{.removes_matches = true};

TEST_F(TreeQueryTest, EachFilterSelectsInlineAndRemoteInodes) {
  execute_all({make_create("/a/x.bam"), make_create("/b/y"), make_link("/b/y", "/a/y.bam"),
               make_mkdir("/b/d"), make_create("/b/d/z.bai"), make_rename("/b/d", "/a/d"),
               make_symlink("/b", "/a/s"), make_chown("/a/x.bam", 5, 6), make_chown("/b/y", 5, 7),
               make_set_size("/b/y", 101), make_set_size("/a/d/z.bai", 100)});
  EXPECT_THAT(find_paths("/a/"),
              ElementsAre("/a", "/a/d", "/a/d/z.bai", "/a/s", "/a/x.bam", "/a/y.bam"));
  EXPECT_THAT(find_paths("/a", {{.uid = 5}}), ElementsAre("/a/x.bam", "/a/y.bam"));
  EXPECT_THAT(find_paths("/a", {{.uid = 5, .gid = 7}}), ElementsAre("/a/y.bam"));
  EXPECT_THAT(find_paths("/a", {{.type_mask = get_type_bit(S_IFDIR) | get_type_bit(S_IFLNK)}}),
              ElementsAre("/a", "/a/d", "/a/s"));
  EXPECT_THAT(find_paths("/a", {{.name_glob = "[!x].ba?"}}), ElementsAre("/a/d/z.bai", "/a/y.bam"));
  EXPECT_THAT(find_paths("/a", {{.larger_than_bytes = 100}}), ElementsAre("/a/y.bam"));
  EXPECT_THAT(find_paths("/a/s"), ElementsAre("/a/s"));
  EXPECT_THAT(find_paths("/a/s/"), ElementsAre("/a/s", "/a/s/y"));
  EXPECT_THAT(find_paths("/a/d/..", {{.name_glob = "z*"}}), ElementsAre("/a/d/../d/z.bai"));
  EXPECT_THAT(find_paths("/absent"), IsEmpty());
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/absent", ENOENT)));
}

TEST_F(TreeQueryTest, DirectoryTimesIncludeTheEntriesOnEveryShard) {
  for (const char* path : {"/a/local", "/a/split", "/a/unchanged"})
    execute_all({make_mkdir(path), make_set_mtime(path, 1)});
  split_directory("/a/split", {kShardB, kShardC});
  const FindOptions old_entries{{.older_than_ns = kDay}};
  EXPECT_THAT(find_paths("/a", old_entries), SizeIs(3));
  const Nanoseconds start_ns = require_success(make_create("/a/local/f")).attributes.ctime_ns;
  run_for(kSecond);
  require_success(make_create("/a/split/f"));
  EXPECT_THAT(find_paths("/a", old_entries), ElementsAre("/a/unchanged"));
  EXPECT_THAT(find_paths("/a", {{.changed_since_ns = start_ns}}),
              ElementsAre("/a/local", "/a/local/f", "/a/split", "/a/split/f"));
}

TEST_F(TreeQueryTest, GroupsCountHardLinkedFileOnce) {
  execute_all({make_mkdir("/a/p"), make_mkdir("/a/q"), make_mkdir("/a/q/sub"), make_create("/b/f"),
               make_link("/b/f", "/a/q/sub/f"), make_link("/b/f", "/a/p/f"),
               make_link("/b/f", "/a/q/f"), make_set_size("/b/f", 100), make_chown("/b/f", 5, 6),
               make_create("/a/q/sub/g"), make_set_size("/a/q/sub/g", 7),
               make_set_mtime("/b/f", fetch_attributes("/a").mtime_ns - 45 * kDay)});
  move_subtree("/a/q/sub", kShardC);
  const TreeUsage by_directory = measure_tree("/a", UsageGrouping::kDirectory);
  EXPECT_EQ(by_directory.total, (UsageRow{0, "", 5, 3, 107}));
  EXPECT_THAT(by_directory.rows,
              ElementsAre(UsageRow{0, "/a", 2, 2, 0}, UsageRow{0, "/a/p", 1, 0, 100},
                          UsageRow{0, "/a/q", 2, 1, 7}));
  const UsageRow others{0, "", 4, 3, 7};
  EXPECT_THAT(measure_tree("/a", UsageGrouping::kUser).rows,
              ElementsAre(others, UsageRow{5, "", 1, 0, 100}));
  EXPECT_THAT(measure_tree("/a", UsageGrouping::kGroup).rows,
              ElementsAre(others, UsageRow{6, "", 1, 0, 100}));
  EXPECT_THAT(measure_tree("/a", UsageGrouping::kAge).rows,
              ElementsAre(others, UsageRow{30 * kDay / kSecond, "", 1, 0, 100}));
  EXPECT_EQ(measure_tree("/a", UsageGrouping::kNone, {.uid = 5}).total.byte_count, 100);
}

TEST_F(TreeQueryTest, RevealsOnlyWhatTheCallerMayList) {
  for (const auto& [path, mode] : {std::pair{"/a/closed", 0711}, {"/a/names", 0744}}) {
    execute_all({make_mkdir(path, mode), make_mkdir(path + std::string("/d")),
                 make_create(path + std::string("/d/f"))});
  }
  user = drop_privileges({}).credentials;
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(find_paths("/a"), ElementsAre("/a", "/a/closed", "/a/names", "/a/names/d"));
    EXPECT_THAT(take_errors(),
                UnorderedElementsAre(Pair("/a/closed", EACCES), Pair("/a/names/d", EACCES)));
    EXPECT_THAT(find_paths("/a/names"), ElementsAre("/a/names", "/a/names/d"));
    EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/names/d", EACCES)));
    EXPECT_THAT(find_paths("/a", {{.uid = 0}}), ElementsAre("/a", "/a/closed", "/a/names"));
    EXPECT_THAT(take_errors(),
                UnorderedElementsAre(Pair("/a/closed", EACCES), Pair("/a/names", EACCES)));
    move_subtree("/a/names", kShardB);
  }
}

TEST_F(TreeQueryTest, ConfinedClientKeySeesAndRemovesOnlyItsSubtree) {
  execute_all({make_mkdir("/a/d", 0777), make_create("/a/d/f"), make_create("/b/shared"),
               make_link("/b/shared", "/a/d/link"), make_symlink("/b", "/a/symlink"),
               make_mkdir("/a/left", 0777), make_create("/a/left/f"),
               make_rename("/a/left", "/b/left"), make_mkdir("/a/root_only", 0700)});
  move_subtree("/a/d", kShardC);
  static Handle root;  // Outlives the cluster.
  root = require_success(make_stat("/a")).handle;
  client.emplace(add_client(Role::kClient, root).make_blocking_client());
  EXPECT_THAT(find_paths("/..", {.includes_attributes = true}),
              ElementsAre("/..", "/../d", "/../d/f", "/../d/link", "/../root_only", "/../symlink"));
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/../root_only", EACCES)));
  EXPECT_THAT(find_paths("/d", {{.uid = 0}, false, true}), ElementsAre("/d/f", "/d/link"));
  EXPECT_THAT(list_directory("/b"), ElementsAre("left", "shared"));
}

TEST_F(TreeQueryTest, ReportsNoNewNameUnderOldPath) {
  execute_all({make_mkdir("/a/run"), make_mkdir("/a/run/sub"), make_create("/a/run/sub/old")});
  move_subtree("/a/run/sub", kShardC);
  EXPECT_THAT(
      find_paths("/a", {}, 2, {make_rename("/a/run", "/b/run"), make_create("/b/run/sub/new")}),
      ElementsAre("/a", "/a/run", "/a/run/sub"));
}

TEST_F(TreeQueryTest, FailsIfTopIsRenamedButNotIfItIsReplaced) {
  require_success(make_mkdir("/a/top"));
  EXPECT_THAT(find_paths("/a/top", {}, 1, {make_mkdir("/a/new"), make_rename("/a/new", "/a/top")}),
              ElementsAre("/a/top"));
  EXPECT_THAT(errors, IsEmpty());
  find_paths("/a/top", {}, 1, {make_rename("/a/top", "/b/top"), make_symlink("/b/top", "/a/top")});
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top", ENOENT)));
}

// The source's shard still stores the old name, under a lock.
TEST_F(TreeQueryTest, WaitsForAcknowledgedRename) {
  execute_all({make_mkdir("/a/d"), make_create("/a/d/old"), make_create("/a/d/other")});
  cache_all_paths();
  require_success(make_stat("/b/../a/d/other"));
  const Future<Response> rename = start_request(make_rename("/a/d/old", "/b/new"));
  wait_for_trace_point("transaction.decided");
  hold_shard_messages(kShardB, kShardA);
  ASSERT_EQ(wait_for_error(rename), 0);
  get_scheduler().schedule_after(200 * kMillisecond, [this] { release_messages(); });
  EXPECT_THAT(find_paths("/a"), ElementsAre("/a", "/a/d", "/a/d/other"));
  EXPECT_GT(get_trace_point_count("query.read_page"), 0);
}

TEST_F(TreeQueryTest, SmallDirectoriesShareRequests) {
  std::vector<Request> directories;
  std::vector<Request> files;
  for (int index = 0; index < 1000; ++index) {
    directories.push_back(make_mkdir(fmt::format("/a/{}", index)));
    files.push_back(make_create(fmt::format("/a/{}/f", index)));
  }
  require_all_successes(directories);
  require_all_successes(files);
  EXPECT_EQ(measure_tree("/a", UsageGrouping::kAge).total.file_count, 2000);
  EXPECT_THAT(client->get_core().get_counters().request_count,
              testing::AllOf(testing::Ge(3), testing::Le(12)));
}

TEST_F(TreeQueryTest, RemoteInodesShareRequestsAndNeedIssuedHandles) {
  create_files("/b/", 1000);
  std::vector<Request> links(1000);
  for (size_t index = 0; index < links.size(); ++index)
    links[index] = make_link(fmt::format("/b/{}", index), fmt::format("/a/{}", index));
  require_all_successes(links);
  require_success(make_set_size("/b/7", 70));
  SimulatedClient& squashed = add_client(Role::kClient);
  client.emplace(squashed.make_blocking_client());
  EXPECT_EQ(measure_tree("/a", UsageGrouping::kNone).total, (UsageRow{0, "", 1000, 0, 70}));
  EXPECT_LT(squashed.get_counters().request_count, 20);

  const Handle handle = require_success(make_stat("/b/7")).handle;
  Request request{
      .location = {handle, {}}, .flags = kIsTreeQuery, .value = encode(std::vector{handle})};
  EXPECT_EQ(squashed.execute_request(request).error, 0);
  static Handle root;  // Outlives the cluster.
  root = require_success(make_stat("/c")).handle;
  EXPECT_EQ(add_client(Role::kClient, root).execute_request(request).error, EPERM);
  request.value = encode(std::vector{remove_handle_tag(handle)});
  EXPECT_EQ(squashed.execute_request(request).error, ESTALE);
}

TEST_F(TreeQueryTest, ExpensiveGlobShortensTheSlice) {
  create_files("/a/" + std::string(250, 'a'), 100);
  const Handle handle = require_success(make_stat("/a")).handle;
  const auto scan_slice = [&](const std::string& glob) {
    return execute_request({.operation = Operation::kReaddir,
                            .location = {handle, {}},
                            .flags = kIsTreeQuery,
                            .value = encode(ScanSlice{{.name_glob = glob}})});
  };
  EXPECT_EQ(decode<SliceResult>(scan_slice("b").value).examined_count, 100);
  EXPECT_LT(decode<SliceResult>(scan_slice("*" + std::string(125, 'a') + "b").value).examined_count,
            20);
  EXPECT_EQ(scan_slice("[").error, EINVAL);
}

TEST_F(TreeQueryTest, RemovesOnlyWhatStillMatches) {
  for (const char* path : {"/a/same", "/a/touched", "/a/replaced", "/a/new", "/b/linked"})
    execute_all({make_create(path), make_set_mtime(path, 1)});
  execute_all({make_rename("/a/new", "/b/new"), make_link("/b/linked", "/a/link")});
  const Nanoseconds now_ns = fetch_attributes("/a").mtime_ns;
  const FindOptions options{{.older_than_ns = kDay}, false, true};
  EXPECT_THAT(find_paths("/a", options, 2,
                         {make_set_mtime("/a/touched", now_ns), make_set_mtime("/b/linked", now_ns),
                          make_rename("/b/new", "/a/replaced")}),
              ElementsAre("/a/same"));
  require_success(make_set_mtime("/b/linked", 1));
  EXPECT_THAT(find_paths("/a/link", options, 1, {make_set_mtime("/b/linked", now_ns)}), IsEmpty());
  EXPECT_THAT(list_directory("/a"), ElementsAre("link", "replaced", "touched"));
}

TEST_F(TreeQueryTest, RemovesNoDirectoryWhoseEntriesHaveChanged) {
  for (const char* path : {"/a/changed", "/a/unchanged"}) {
    execute_all({make_mkdir(path), make_set_mtime(path, 1)});
    split_directory(path, {kShardB, kShardC});
  }
  const auto remove_if_old = [&](const char* path) {
    Request request = make_request(Operation::kRmdir, path, kIsTreeQuery);
    request.value =
        encode(RemovalCondition{fetch_attributes(path).inode_number, {.modified_before_ns = 2}});
    return get_error(request);
  };
  execute_all({make_create("/a/changed/f"), make_unlink("/a/changed/f")});
  EXPECT_EQ(remove_if_old("/a/changed"), kConditionFailed);
  EXPECT_EQ(remove_if_old("/a/unchanged"), 0);
  EXPECT_THAT(list_directory("/a"), ElementsAre("changed"));
}

TEST_F(TreeQueryTest, RemovesNothingThatHasLeftTheTree) {
  execute_all({make_mkdir("/a/run"), make_mkdir("/a/run/sub"), make_create("/a/run/sub/f")});
  EXPECT_THAT(find_paths("/a", kRemoveAll, 2,
                         {make_rename("/a/run", "/b/run"), make_symlink("/b/run", "/a/run")}),
              IsEmpty());
  EXPECT_THAT(list_directory("/b/run/sub"), ElementsAre("f"));
}

TEST_F(TreeQueryTest, RemovalFailsOnceTopStopsResolving) {
  execute_all({make_mkdir("/a/top"), make_create("/a/top/f"), make_create("/a/top/g")});
  EXPECT_THAT(find_paths("/a/top", kRemoveAll, 2, {make_rename("/a/top", "/a/renamed")}),
              IsEmpty());
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top", ENOENT)));
  // An entry that another client has removed is no error.
  EXPECT_THAT(find_paths("/a/renamed", kRemoveAll, 2, {make_unlink("/a/renamed/f")}),
              ElementsAre("/a/renamed/g"));
  EXPECT_THAT(errors, IsEmpty());
  execute_all({make_mkdir("/a/renamed/outer"), make_mkdir("/a/renamed/outer/inner")});
  EXPECT_THAT(find_paths("/a/renamed/outer/inner/../..", kRemoveAll), SizeIs(1));
  EXPECT_THAT(take_errors(), ElementsAre(Pair(testing::_, ENOENT)));
}

TEST_F(TreeQueryTest, RemovalDetectsMoveOfDistantAncestor) {
  std::string suffix;
  for (int depth = 0; depth < 200; ++depth) require_success(make_mkdir("/a" + (suffix += "/d")));
  require_success(make_create("/a" + suffix + "/f"));
  const FindOptions options{{.name_glob = "f"}, false, true};
  EXPECT_THAT(find_paths("/a", options, 7, {make_rename("/a/d", "/b/d")}), IsEmpty());
  EXPECT_THAT(find_paths("/b", options), ElementsAre("/b" + suffix + "/f"));
  EXPECT_THAT(find_paths("/b", kRemoveAll), SizeIs(200));
}

TEST_F(TreeQueryTest, RemovalKeepsTopAndOccupiedDirectoriesAndHonorsTrash) {
  execute_all({make_mkdir("/a/x"), make_mkdir("/a/x/x"), make_create("/a/x/x/x"),
               make_mkdir("/a/x/xx"), make_create("/a/x/xx/kept")});
  const TrashContext trash{*client, {}, make_error_handler()};
  set_trash_policy(trash, "/a", 3600);
  user = drop_privileges({}).credentials;
  const FindOptions options{{.name_glob = "x"}, false, true};
  EXPECT_THAT(find_paths("/a/x", options), IsEmpty());
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/x/x/x", EACCES), Pair("/a/x/x", EACCES)));
  user = {};
  EXPECT_THAT(find_paths("/a/x", {{.name_glob = "x*"}, false, true}),
              ElementsAre("/a/x/x", "/a/x/x/x"));
  EXPECT_THAT(find_paths("/a/x"), ElementsAre("/a/x", "/a/x/xx", "/a/x/xx/kept"));
  EXPECT_EQ(restore_from_trash(trash, "/a/x/x", {}, {}).restored_count, 2);
}

TEST_F(TreeQueryTest, ReadsSnapshotAndFailsAfterItsDeletion) {
  execute_all({make_mkdir("/a/d"), make_create("/b/f"), make_set_size("/b/f", 5),
               make_link("/b/f", "/a/d/link"), make_link("/b/f", "/b/link")});
  create_files("/a/d/old", 1500);
  create_snapshot(*client, "s");
  const TreeUsage expected = measure_tree("/", UsageGrouping::kUser);
  find_paths("/a", {{.name_glob = "*[0-4]"}, false, true});
  create_files("/a/d/new", 5000);
  execute_all({make_rename("/a/d", "/c/d"), make_set_size("/b/f", 9)});
  EXPECT_EQ(measure_tree("/.snapshots/s", UsageGrouping::kUser).rows, expected.rows);
  EXPECT_THAT(find_paths("/.snapshots", {{.name_glob = "[ds]"}}),
              ElementsAre("/.snapshots/s", "/.snapshots/s/a/d"));
  EXPECT_THAT(find_paths("/", {{.name_glob = "d"}}), ElementsAre("/c/d"));
  EXPECT_THAT(find_paths("/.snapshots/s/a", {{.name_glob = "link"}, false, true}), IsEmpty());
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/.snapshots/s/a/d/link", EROFS)));
  find_paths("/.snapshots/s", {}, 2, {make_snapshot_request(DeleteSnapshot{"s"})});
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/.snapshots/s", ENOENT)));
}

class DeferredTreeQueryTest : public TreeQueryTest {
 protected:
  // Only requested entries move.
  DeferredTreeQueryTest()
      : TreeQueryTest({.migration = {.min_deferred_record_count = 1,
                                     .deferred_delay_ns = 3600 * kSecond,
                                     .defers_all_moves = true}}) {}
};

TEST_F(DeferredTreeQueryTest, FindsDeferredEntriesOnce) {
  execute_all({make_mkdir("/a/d"), make_mkdir("/a/d/sub")});
  create_files("/a/d/", 2000);
  create_files("/a/d/sub/", 50);
  split_directory("/a/d", {kShardA, kShardB, kShardC});
  create_files("/a/d/new", 100);
  const Paths paths = find_paths("/a/d");
  EXPECT_THAT(paths, SizeIs(2152));
  EXPECT_EQ(std::ranges::adjacent_find(paths), paths.end());
  EXPECT_GT(get_trace_point_count("migration.requested_slot"), 1000);
  EXPECT_LT(client->get_core().get_counters().request_count, 100);
}

}  // namespace
}  // namespace canopy::simulation
