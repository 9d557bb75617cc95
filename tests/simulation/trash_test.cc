// Scripted tests of undelete.
#include "client/trash.h"

#include "client/admin/backup.h"
#include "client/admin/tree_checker.h"
#include "client/admin/tree_repair.h"
#include "client/quota_administration.h"
#include "client/tree_sealer.h"
#include "simulation/trash_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using testing::Field;
using testing::HasSubstr;
using testing::Pair;

struct CommandCrash {};

TEST_F(TrashTest, RestoresTreeWithItsInodes) {
  execute_as_owner({make_create("/b/file"), make_link("/b/file", "/a/top/sub/file"),
                    make_link("/b/file", "/a/top/link"), make_unlink("/b/file"),
                    make_symlink("file", "/a/top/sub/symlink"), make_mkdir("/a/top/empty", 0711),
                    make_set_xattr("/a/top/empty", 3)});
  const std::vector<std::string> paths = {"/a/top",     "/a/top/empty",    "/a/top/link",
                                          "/a/top/sub", "/a/top/sub/file", "/a/top/sub/symlink"};
  std::map<std::string, Response> expected;
  for (const std::string& path : paths) expected[path] = require_success(make_stat(path));

  remove_as_owner("/a/top");
  EXPECT_THAT(list_directory("/a"), IsEmpty());
  for (const auto& [path, response] : expected)
    EXPECT_EQ(get_error({.location = {response.handle, {}}}), ESTALE) << path;
  EXPECT_EQ(list_paths("/"), paths);
  verify_cluster(*this);

  EXPECT_EQ(restore_from_trash(owner, "/a/top").restored_count, paths.size());
  for (const auto& [path, response] : expected) {
    const Attributes actual = fetch_attributes(path);
    EXPECT_EQ(actual.inode_number, response.attributes.inode_number) << path;
    EXPECT_EQ(actual.mode, response.attributes.mode) << path;
    EXPECT_EQ(actual.link_count, response.attributes.link_count) << path;
  }
  EXPECT_THAT(require_success(make_request(Operation::kListXattr, "/a/top/empty")).value,
              HasSubstr("user.a"));
  EXPECT_THAT(list_paths("/"), IsEmpty());
}

TEST_F(TrashTest, RestoresOneFileWithItsAncestors) {
  execute_as_owner({make_create("/a/top/sub/one"), make_create("/a/top/sub/two")});
  remove_as_owner("/a/top");
  EXPECT_EQ(restore_from_trash(owner, "/a/top/sub/one").restored_count, 3);
  EXPECT_THAT(list_directory("/a/top/sub"), ElementsAre("one"));
  EXPECT_EQ(restore_from_trash(owner, "/a/top").restored_count, 1);
  EXPECT_THAT(list_directory("/a/top/sub"), ElementsAre("one", "two"));
}

// No session renewal separates the first removal from the second, so only the ctime tells `second`
// that its lookup has followed the first.
TEST_F(TrashTest, ReclaimsFileThatIsOpenDuringRestoreAndRemovedAgainAtOnce) {
  const auto file = require_value(second.create_file("/a/top/file"));
  Request unlink = make_unlink("/a/top/file");
  unlink.flags |= kWithContents;
  second.files.retain_removed_file(file->get_inode_number(), require_success(unlink).attributes);
  ASSERT_EQ(restore_from_trash(root, "/a/top/file").restored_count, 1);
  const auto reopened = require_value(second.open_file(make_stat("/a/top/file")));
  ASSERT_EQ(second.files.close_file(second, reopened).error, 0);
  ASSERT_EQ(second.files.close_file(second, file).error, 0);
  require_success(make_rename("/a/top/file", "/b/file"));
  require_success(make_unlink("/b/file"));
  run_mounts({&first, &second});
  ASSERT_EQ(second.files.resume_releases(second).error, 0);
  run_mounts({&first, &second});
  EXPECT_FALSE(has_object(file));
}

TEST_F(TrashTest, KeepsEachReplacedVersion) {
  std::vector<uint64_t> numbers;
  for (int version = 0; version < 3; ++version) {
    execute_as_owner({make_create("/b/new"), make_rename("/b/new", "/a/top/file")});
    numbers.push_back(fetch_inode_number("/a/top/file"));
  }
  const std::vector<TrashItem> items = list_trash(owner, "/a/top/file");
  ASSERT_EQ(items.size(), 2);
  restore_from_trash(owner, "/a/top/file");
  restore_from_trash(owner, "/a/top/other");
  EXPECT_THAT(take_errors(),
              ElementsAre(Pair("/a/top/file", EEXIST), Pair("/a/top/other", ENOENT)));
  EXPECT_EQ(restore_from_trash(owner, "/a/top").skipped_count, 1);

  restore_from_trash(owner, "/a/top/file", {.id = items[0].get_id()}, "/b/first");
  restore_from_trash(owner, "/a/top/file", {}, "/b/second");
  EXPECT_THAT(numbers, ElementsAre(fetch_inode_number("/b/first"), fetch_inode_number("/b/second"),
                                   fetch_inode_number("/a/top/file")));
}

TEST_F(TrashTest, KeepsReplacedDirectoryThatSpansShards) {
  const uint64_t number = fetch_inode_number("/a/top/sub");
  execute_as_owner({make_mkdir("/a/top/new"), make_rename("/a/top/new", "/a/top/sub")});
  restore_from_trash(owner, "/a/top/sub", {}, "/a/top/old");
  EXPECT_EQ(fetch_inode_number("/a/top/old"), number);
}

TEST_F(TrashTest, SeparatesDirectoriesWithTheSameName) {
  execute_as_owner({make_mkdir("/a/top/sub/old")});
  remove_as_owner("/a/top/sub");
  execute_as_owner({make_mkdir("/a/top/sub", 0777), make_create("/a/top/sub/new")});
  restore_from_trash(owner, "/a/top/sub");
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/sub", EEXIST)));
  restore_from_trash(owner, "/a/top/sub", {}, "/b/sub");
  EXPECT_THAT(list_directory("/a/top/sub"), ElementsAre("new"));
  EXPECT_THAT(list_directory("/b/sub"), ElementsAre("old"));
  EXPECT_EQ(get_trash_policy(owner, "/b/sub/old"), TrashPolicy{});
}

TEST_F(TrashTest, RepeatedRestoreByIdCompletesThatVersion) {
  for (const std::string name : {"first", "second", "third"}) {
    execute_as_owner({make_mkdir("/a/top/run"), make_mkdir("/a/top/run/sub"),
                      make_create("/a/top/run/sub/" + name)});
    remove_as_owner("/a/top/run");
  }
  const std::vector<TrashItem> items = list_trash(owner, "/a/top/run");
  const TrashFilter filter{.id = items.at(1).get_id()};
  client.set_progress_observer([&](std::string_view) {
    if (get_error(make_stat("/a/top/run")) == 0) throw CommandCrash{};
  });
  EXPECT_THROW(restore_from_trash(owner, "/a/top/run", filter), CommandCrash);
  client.set_progress_observer({});
  restore_from_trash(owner, "/a/top/run", {.id = items.at(0).get_id()});
  restore_from_trash(owner, "/a/top/run", {.id = 1});
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/run", EEXIST), Pair("/a/top/run", ENOENT)));
  EXPECT_EQ(restore_from_trash(owner, "/a/top/run", filter).restored_count, 2);
  EXPECT_THAT(list_directory("/a/top/run/sub"), ElementsAre("second"));
}

TEST_F(TrashTest, FiltersByTime) {
  execute_as_owner({make_create("/a/top/sub/early"), make_create("/a/top/sub/late"),
                    make_unlink("/a/top/sub/early")});
  const Nanoseconds time_ns = list_trash(owner, "/a/top").at(0).entry.removal.time_ns;
  remove_as_owner("/a/top/sub");
  restore_from_trash(owner, "/a/top/sub", {.min_time_ns = time_ns + 1});
  EXPECT_THAT(list_directory("/a/top/sub"), ElementsAre("late"));
  remove_as_owner("/a/top/sub");
  EXPECT_EQ(purge_trash(owner, "/a/top", {.max_time_ns = time_ns}), 1);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top/sub", "/a/top/sub/late"));
}

TEST_F(TrashTest, ListsAndPurgesManyPages) {
  for (const std::string prefix : {"/a/top/", "/a/top/sub/"}) create_files(prefix, 700);
  remove_as_owner("/a/top");
  EXPECT_EQ(list_paths("/a/top").size(), 1402);
  EXPECT_EQ(purge_trash(owner, "/a/top"), 1402);
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, ListWaitsForTheRedoOfAnAcknowledgedPurge) {
  execute_as_owner(
      {make_create("/b/file"), make_link("/b/file", "/a/top/file"), make_unlink("/a/top/file")});
  const std::string key = list_trash(owner, "/a/top").at(0).key;
  const Response top = require_success(make_stat("/a/top"));
  const Request list = make_mount_request(top.handle, ListTrash{top.handle});
  const auto purge =
      start_request(make_mount_request(make_key_handle(key), PurgeTrashEntry{top.handle, key}));
  wait_for_trace_point("transaction.decided");
  hold_shard_messages(kShardB, kShardA);
  ASSERT_EQ(wait_for_error(purge), 0);
  const auto page = start_request(list);
  const auto first_page = decode<TrashPage>(wait_for_response(page).value);
  EXPECT_THAT(first_page.entries, IsEmpty());
  const auto next_page = start_request(make_mount_request(
      make_key_handle(first_page.next_cursor), ListTrash{top.handle, "", first_page.next_cursor}));
  EXPECT_TRUE(is_blocked(next_page));
  release_messages();
  EXPECT_THAT(decode<TrashPage>(wait_for_response(next_page).value).entries, IsEmpty());
}

TEST_F(TrashTest, RemovalOfInlineFileStaysOnOneShard) {
  create_files("/a/top/sub/", 20);
  const uint64_t moved_count = get_trace_point_count("transaction.moved");
  for (int index = 0; index < 20; ++index)
    require_success(make_unlink(fmt::format("/a/top/sub/{}", index)));
  EXPECT_EQ(get_trace_point_count("transaction.moved"), moved_count);
}

TEST_F(TrashTest, ChecksPermissions) {
  execute_as_owner({make_create("/a/top/file"), make_unlink("/a/top/file"),
                    make_mkdir("/a/top/private", 0700), make_create("/a/top/private/file")});
  remove_as_owner("/a/top/private");
  EXPECT_EQ(list_trash(other_user, "/a/top").size(), 2);
  set_trash_policy(other_user, "/a/top", 0);
  restore_from_trash(other_user, "/a/top/file", {}, "/b/file");
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/private", EACCES), Pair("/a/top", EPERM),
                                         Pair("/b/file", EACCES)));

  execute_as_owner({make_chmod("/a/top", 01777)});
  restore_from_trash(other_user, "/a/top/file");
  execute_as_owner({make_chmod("/a/top", 0777)});
  purge_trash(other_user, "/a/top/file");
  restore_from_trash(other_user, "/a/top/file", {}, "/file");
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/file", EPERM), Pair("/a/top/file", EPERM),
                                         Pair("/file", EACCES)));
  EXPECT_EQ(restore_from_trash(other_user, "/a/top/file").restored_count, 1);
}

TEST_F(TrashTest, DoesNotChangeSealedTree) {
  execute_as_owner({make_create("/a/top/sub/file"), make_link("/a/top/sub/file", "/a/top/link"),
                    make_unlink("/a/top/link"), make_create("/a/top/sub/old"),
                    make_unlink("/a/top/sub/old")});
  seal_tree(client, kOwner, "/a/top/sub");
  EXPECT_EQ(restore_from_trash(owner, "/a/top").restored_count, 0);
  EXPECT_THAT(take_errors(), testing::UnorderedElementsAre(Pair("/a/top/link", EROFS),
                                                           Pair("/a/top/sub/old", EROFS)));
}

TEST_F(TrashTest, RestoreObeysQuotaAndTrashDoesNotCount) {
  execute_as_owner({make_create("/a/top/one"), make_create("/a/top/two")});
  remove_as_owner("/a/top/sub");
  set_quota(client, "/a/top", {.inode_limit = 2});
  EXPECT_EQ(list_quotas(client).at(0).usage.inode_count, 2);
  restore_from_trash(owner, "/a/top/sub");
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/sub", EDQUOT)));
  set_quota(client, "/a/top", {.inode_limit = 3});
  EXPECT_EQ(restore_from_trash(owner, "/a/top/sub").restored_count, 1);
  EXPECT_EQ(fetch_attributes("/a/top/sub").quota_flags, kIsBelowQuotaRoot);
}

TEST_F(TrashTest, RestoredDirectoryKeepsItsQuota) {
  set_quota(client, "/a/top/sub", {.inode_limit = 0});
  remove_as_owner("/a/top/sub");
  EXPECT_THAT(list_quotas(client), IsEmpty());
  restore_from_trash(owner, "/a/top/sub");
  EXPECT_THAT(list_quotas(client), ElementsAre(Field(&QuotaStatus::path, "/a/top/sub")));
  EXPECT_EQ(get_error(make_create("/a/top/sub/file")), EDQUOT);
}

TEST_F(TrashTest, ImportedDirectoryInheritsPolicy) {
  Request import = make_mount_request({}, ImportEntries{{{.name = "new", .mode = S_IFDIR | 0755}}});
  import.location.path = "/a/top/new";
  require_success(import);
  EXPECT_EQ(get_trash_policy(root, "/a/top/new"), get_trash_policy(root, "/a/top"));
}

// All versions of a name lie in one slot, which the move must divide.
TEST_F(TrashTest, ListsManyVersionsOfOneNameDuringMove) {
  constexpr size_t kVersionCount = 1500;
  for (size_t version = 0; version < kVersionCount; ++version)
    execute_as_owner({make_create("/a/top/file"), make_unlink("/a/top/file")});
  start_move(get_prefix_range(fetch_placement("/a/top")), kShardB);
  for (int attempt = 0; attempt < 3; ++attempt)
    EXPECT_EQ(list_paths("/a/top/file").size(), kVersionCount);
  EXPECT_EQ(purge_trash(owner, "/a/top"), kVersionCount);
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, SweepDuringRestoreOfBackupErasesOnlyExpiredRemovals) {
  create_files("/a/top/kept", 600);
  remove_as_owner("/a/top");
  set_trash_policy(root, "/b", 1);
  create_files("/b/expired", 600);
  remove_tree(client, {}, "/b", {[](const std::string&, uint32_t) {}, fail_on_error});
  const TemporaryDirectory scratch;
  create_backup(client, scratch.get_path() / "backup");

  SimulatedCluster cluster({.records_history = false});
  BlockingClient restorer = cluster.add_client().make_blocking_client();
  restorer.set_progress_observer([&](std::string_view) {
    if (cluster.get_trace_point_count("restore.loaded") > 0) cluster.run_for(2 * kSweepIntervalNs);
  });
  restore_backup(restorer, scratch.get_path() / "backup");
  restorer.set_progress_observer({});
  EXPECT_GT(cluster.get_trace_point_count("trash.expired"), 0);
  cluster.run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(cluster.get_trace_point_count("trash.expired"), 601);
  const TrashContext context{restorer, {}, fail_on_error};
  EXPECT_EQ(restore_from_trash(context, "/").restored_count, 602);
  verify_cluster(cluster);
}

TEST_F(TrashTest, NestedTopKeepsItsOwnPolicy) {
  execute_as_owner(
      {make_create("/a/top/file"), make_mkdir("/b/nested"), make_mkdir("/b/nested/sub")});
  const auto nested_policy = set_trash_policy(owner, "/b/nested", 1);
  execute_as_owner({make_rename("/a/top/file", "/b/file"), make_rename("/a/top", "/c/top"),
                    make_rename("/b/nested", "/c/top/nested")});

  const auto outer_policy = set_trash_policy(owner, "/c/top", 2);
  EXPECT_EQ(get_trash_policy(owner, "/c/top/nested/sub"), nested_policy);
  set_trash_policy(owner, "/c/top/nested", 0);
  EXPECT_EQ(get_trash_policy(owner, "/c/top/nested/sub"), outer_policy);

  execute_as_owner({make_rename("/c/top/nested/sub", "/c/top/sub")});
  set_trash_policy(owner, "/c/top", 0);
  execute_as_owner({make_rename("/c/top/sub", "/b/sub"), make_rmdir("/c/top/nested")});
  EXPECT_THAT(list_paths("/"), ElementsAre("/c/top/sub"));
}

TEST_F(TrashTest, RefusesBadCallsAndThoseOfShards) {
  const Handle top = require_success(make_stat("/a/top")).handle;
  const std::string& foreign_key = get_root_inode_key();
  for (const MountCall& call : std::vector<MountCall>{
           ListTrash{"x"}, ListTrash{top, "", "x"}, ListTrash{top, "", foreign_key},
           PurgeTrashEntry{top, ""}, PurgeTrashEntry{top, foreign_key}}) {
    EXPECT_EQ(get_error(make_mount_request(top, call)), EBADF);
  }
  for (const MountCall& call : std::vector<MountCall>{CollectTrashEntry{}, ReleaseOldRetention{},
                                                      GetTrashCharge{}, ListTrash{.quota_id = 1}})
    EXPECT_EQ(get_error(make_mount_request(top, call)), EPERM);
}

TEST_F(TrashTest, ContentsStayUntilTheLastNameIsPurged) {
  const OpenFilePointer file = require_value(first.create_file("/a/top/file"));
  ASSERT_EQ(first.files.close_file(first, file).error, 0);
  for (const Request& request : {make_link("/a/top/file", "/a/top/link"),
                                 make_unlink("/a/top/file"), make_unlink("/a/top/link")}) {
    require_success(request);
  }
  purge_trash(root, "/a/top/link");
  run_mounts({&first, &second});
  restore_from_trash(root, "/a/top/file");
  const OpenFilePointer restored = require_value(second.open_file(make_stat("/a/top/file")));

  require_success(make_unlink("/a/top/file"));
  purge_trash(root, "/a/top");
  run_mounts({&first, &second});
  EXPECT_TRUE(require_value(second.verify_contents(*restored)));
  run_mounts({&first});
  EXPECT_FALSE(has_object(file));
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, ExpiresOnIdleShardsAfterRestart) {
  set_trash_policy(owner, "/a/top", 40);
  const OpenFilePointer file = require_value(second.create_file("/a/top/sub/file"));
  remove_as_owner("/a/top/sub");
  cycle_all_power();
  run_for(kSweepIntervalNs + 2 * kSecond);
  EXPECT_EQ(list_paths("/").size(), 2);  // This leaves grants of the removed directory.
  run_for(3 * kSweepIntervalNs);
  EXPECT_THAT(list_paths("/"), IsEmpty());
  run_mounts({&first});
  EXPECT_FALSE(has_object(file));
  EXPECT_EQ(count_inode_records(), 0);
}

TEST(TrashLimitTest, ChurnEvictsOnlyItsOwnOldestRemovals) {
  constexpr uint64_t kLimitBytes = 64 << 10;
  constexpr uint64_t kMinRecordBytes = 80;
  constexpr int kFilesPerRound = 100;
  ClusterOptions options = make_mount_test_options();
  options.server.shard.file_system.trash_limit_bytes = kLimitBytes;
  ScriptedCluster cluster(options);
  BlockingClient client = cluster.add_client().make_blocking_client();
  const TrashContext root{client, {}, fail_on_error};
  set_trash_policy(root, "/a", kRetentionSeconds);
  for (const Request& request : {make_create("/a/result"), make_unlink("/a/result")})
    cluster.require_success(set_credentials(request, kOwner));

  uint64_t max_record_count = 0;
  for (int round = 0; round < 50; ++round) {
    cluster.create_files(fmt::format("/a/{}.", round), kFilesPerRound);
    std::vector<Request> unlinks(kFilesPerRound);
    for (int index = 0; index < kFilesPerRound; ++index)
      unlinks[index] = make_unlink(fmt::format("/a/{}.{}", round, index));
    cluster.require_all_successes(unlinks);
    max_record_count = std::max(max_record_count, cluster.count_records(kShardA, Table::kInode));
  }
  EXPECT_LT(max_record_count, 3 * kLimitBytes / 2 / kMinRecordBytes);
  EXPECT_THAT(list_trash(root, "/a/0.0"), IsEmpty());
  for (const char* path : {"/a/result", "/a/48.0", "/a/49.99"})
    EXPECT_EQ(restore_from_trash(root, path).restored_count, 1);
  cluster.repair_and_verify();
}

TEST(TrashRepairTest, RemovesTrashedInodesThatConflictWithTheTree) {
  const InodeAddress root{kRootInodeNumber, get_root_inode_key()};
  const std::string key = make_entry_key("", "directory");
  Inode directory{.attributes = {2, S_IFDIR, 1}, .parent = root};
  append_predicted_step(directory.placement, "directory");
  std::map<std::string, std::string> records{
      {root.key, encode_record(Inode{.attributes = {1, S_IFDIR, 1}, .parent = root})},
      {key, encode_record(directory)},
      {make_entry_key("", "file"), encode_record(Inode{.attributes = {3, S_IFREG, 1}})}};
  directory.attributes = {4, S_IFDIR, 0};
  directory.links.has_old_retention = true;
  records[make_inode_key(key, 4)] = encode_record(directory);
  records[make_inode_key(key, 3)] =
      encode_record(Inode{.attributes = {3, S_IFREG, 0}, .links = {.has_old_retention = true}});
  const auto scan = [&](NamespaceVisitor visit) {
    for (const auto& [record_key, value] : records) {
      if (!value.empty()) visit(get_record_table(record_key), record_key, value);
    }
  };
  const auto find_problems = [&] {
    TreeChecker checker;
    scan(std::bind_front(&TreeChecker::add_record, &checker));
    return checker.find_problems();
  };
  EXPECT_THAT(find_problems(),
              ElementsAre(Field(&FsckProblem::kind, ProblemKind::kWrongPlacement),
                          Field(&FsckProblem::kind, ProblemKind::kDuplicateInode)));
  for (const auto& [record_key, value] : plan_tree_repair(scan).writes) {
    EXPECT_EQ(get_record_table(record_key), Table::kInode);
    records[record_key] = value;
  }
  EXPECT_THAT(find_problems(), IsEmpty());
}

}  // namespace
}  // namespace canopy::simulation
