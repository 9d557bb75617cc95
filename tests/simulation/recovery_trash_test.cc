// The trash and the quotas of a restored or salvaged cluster.
#include "client/quota_administration.h"
#include "client/trash.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using RecoveryTrashTest = RecoveryFixture;

TEST_F(RecoveryTrashTest, RestoreKeepsTheDelayAfterAStepOfTheClock) {
  constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;
  constexpr Nanoseconds kClockStepNs = 8 * kSecond * kSecondsPerDay;
  const auto get_context = [&] {
    return TrashContext{*client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  };
  set_trash_policy(get_context(), "/b", 7 * kSecondsPerDay);
  shift_wall_clocks(-kClockStepNs);
  cluster->run_for(10 * kSecond);
  create_file("/b/file");
  cluster->require_success(make_unlink("/b/file"));
  shift_wall_clocks(kClockStepNs);
  cluster->run_for(2 * kSweepIntervalNs);
  ASSERT_EQ(list_trash(get_context(), "/", {}).size(), 1);

  create_backup(*client, backup_file);
  restore_into_new_cluster();
  cluster->run_for(kSecond);
  for (ServerId server = 0; server < options.server_count; ++server) cluster->crash_server(server);
  for (ServerId server = 0; server < options.server_count; ++server)
    cluster->restart_server(server);
  cluster->run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(list_trash(get_context(), "/", {}).size(), 1);
}

TEST_F(RecoveryTrashTest, RepairKeepsTheDelayAfterAStepOfTheClock) {
  constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;
  constexpr Nanoseconds kClockStepNs = 1800 * kSecond;
  const TrashContext context{
      *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  shift_wall_clocks(-wall_offset_ns);  // Removes any delay that the fixture has caused.
  set_trash_policy(context, "/b", 10 * kSweepIntervalNs / kSecond);
  create_file("/b/file");
  cluster->require_success(make_unlink("/b/file"));
  shift_wall_clocks(kClockStepNs);
  cluster->run_for(2 * kSweepIntervalNs);
  ASSERT_EQ(list_trash(context, "/", {}).size(), 1);

  run_repair();
  cluster->run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(list_trash(context, "/", {}).size(), 1);
  cluster->run_for(8 * kSweepIntervalNs);
  EXPECT_EQ(list_trash(context, "/", {}).size(), 0);
}

TEST_F(RecoveryTrashTest, ListsRemovalWhoseInodeIsOnUnavailableShard) {
  const TrashContext context{
      *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  cluster->require_success(make_mkdir("/top"));
  set_trash_policy(context, "/top", kSecondsPerDay);
  for (const Request& request :
       {make_create("/b/input"), make_link("/b/input", "/top/link"), make_unlink("/top/link")}) {
    cluster->require_success(request);
  }
  cluster->run_for(kSecond);
  for (const ServerId server : {3, 4, 5}) cluster->crash_server(server);
  const Nanoseconds start_ns = client->get_monotonic_ns();
  EXPECT_EQ(list_trash(context, "/top").size(), 1);
  EXPECT_LT(client->get_monotonic_ns() - start_ns, 10 * kSecond);
  for (const ServerId server : {3, 4, 5}) cluster->restart_server(server);
}

// After a failover, shard 3 has no grant from shard 0, which owns the root.
class UnavailableAncestorTest : public RecoveryFixture, public testing::WithParamInterface<bool> {};

TEST_P(UnavailableAncestorTest, RemovalSucceedsAndLaterGetsItsPolicy) {
  constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;
  const bool has_trash = GetParam();
  const TrashContext context{
      *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  if (has_trash) set_trash_policy(context, "/", kSecondsPerDay);
  const Handle parent = cluster->require_success(make_mkdir("/b/parent")).handle;
  const Handle child = cluster->require_success(make_mkdir("/b/parent/child")).handle;
  create_file("/b/parent/child/file");
  cluster->require_success({.location = {child, "file"}});
  cluster->run_for(kSecond);
  for (const ServerId server : {0, 1, 2, 3}) cluster->crash_server(server);
  cluster->require_success({.operation = Operation::kUnlink, .location = {child, "file"}});
  cluster->require_success({.operation = Operation::kRmdir, .location = {parent, "child"}});
  EXPECT_EQ(cluster->get_trace_point_count("trash.added_entry"), 2);
  cluster->run_for(2 * kSweepIntervalNs);

  for (const ServerId server : {0, 1, 2, 3}) cluster->restart_server(server);
  cluster->run_for(3 * kSweepIntervalNs);
  const std::vector<TrashItem> items = list_trash(context, "/");
  EXPECT_EQ(items.size(), has_trash ? 2 : 0);
  for (const TrashItem& item : items)
    EXPECT_EQ(item.entry.removal.policy.retention_seconds, kSecondsPerDay);
  EXPECT_THAT(run_fsck(*client).problems, testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(Trash, UnavailableAncestorTest, testing::Bool());

// The parameter tells whether the trash is disabled before the backup.
class RestoredRetentionBoundTest : public RecoveryFixture,
                                   public testing::WithParamInterface<bool> {};

TEST_P(RestoredRetentionBoundTest, KeepsRemovalOfAnOutageAfterTheTrashIsDisabled) {
  constexpr Nanoseconds kSweepIntervalNs = NamespaceSettings().forwarding_retention_ns / 4;
  const auto get_context = [&] {
    return TrashContext{*client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  };
  cluster->require_success(make_mkdir("/b/parent"));
  create_file("/b/parent/file");
  set_trash_policy(get_context(), "/b", kSecondsPerDay);
  if (GetParam()) set_trash_policy(get_context(), "/b", 0);
  create_backup(*client, backup_file);
  restore_into_new_cluster();
  cluster->move_range(get_prefix_range(""), 0);
  cluster->move_subtree("/b", 3);
  const Handle parent = cluster->require_success(make_stat("/b/parent")).handle;
  cluster->require_success({.location = {parent, "file"}});
  cluster->run_for(kSecond);
  for (const ServerId server : {0, 1, 2, 3}) cluster->crash_server(server);
  cluster->require_success({.operation = Operation::kUnlink, .location = {parent, "file"}});
  ASSERT_GT(cluster->get_trace_point_count("trash.skipped_lookup"), 0);
  for (const ServerId server : {0, 1, 2, 3}) cluster->restart_server(server);
  set_trash_policy(get_context(), "/b", 0);
  cluster->run_for(3 * kSweepIntervalNs);
  const std::vector<TrashItem> items = list_trash(get_context(), "/");
  ASSERT_EQ(items.size(), 1);
  EXPECT_EQ(items.front().entry.removal.policy.retention_seconds, kSecondsPerDay);
}

INSTANTIATE_TEST_SUITE_P(Trash, RestoredRetentionBoundTest, testing::Bool());

class SalvagedTrashTest : public RecoveryFixture {
 protected:
  // Shard 3 will have the entry of "/b/inner" again, whose inode is on shard 0.
  SalvagedTrashTest() {
    set_trash_policy(context, "/", kSecondsPerDay);
    for (const Request& request :
         {make_mkdir("/inner"), make_rename("/inner", "/b/inner"), make_rmdir("/b/inner")}) {
      cluster->require_success(request);
    }
    copies = copy_disks({3, 4, 5});
  }
  std::vector<std::string> list_paths() {
    // Bounds a scan that follows a cycle.
    client->set_progress_observer([count = 0](std::string_view) mutable {
      if (++count > 100) throw std::runtime_error("the scan does not end");
    });
    std::vector<std::string> paths;
    for (const TrashItem& item : list_trash(context, "/")) paths.push_back(item.path);
    return paths;
  }

  const TrashContext context{
      *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  DiskCopies copies;
};

TEST_F(SalvagedTrashTest, KeepsOnlyTheLatestEntryOfADirectory) {
  ASSERT_EQ(restore_from_trash(context, "/b/inner", {}, "/inner").restored_count, 1);
  cluster->require_success(make_rename("/b", "/inner/b"));
  for (const char* path : {"/inner/b", "/inner"}) cluster->require_success(make_rmdir(path));
  salvage_from_disks(copies);
  EXPECT_THAT(list_paths(), testing::ElementsAre("/inner", "/inner/b"));
  EXPECT_THAT(run_fsck(*client).problems, testing::IsEmpty());
}

TEST_F(SalvagedTrashTest, BreaksCycleOfRemovedDirectories) {
  cluster->require_success(make_mkdir("/c"));
  cluster->move_subtree("/c", 3);
  copies = copy_disks({3, 4, 5});
  ASSERT_EQ(restore_from_trash(context, "/b/inner", {}, "/c/inner").restored_count, 1);
  cluster->require_success(make_rename("/b", "/c/inner/b"));
  for (const char* path : {"/c/inner/b", "/c/inner"}) cluster->require_success(make_rmdir(path));
  salvage_from_disks(copies);
  EXPECT_THAT(list_paths(), testing::ElementsAre(testing::StartsWith("/lost+found/#")));
  EXPECT_THAT(run_fsck(*client).problems, testing::IsEmpty());
}

// The inode is on shard 0, and its name "/b/file" on shard 3.
class SalvagedRetentionTest : public RecoveryFixture {
 protected:
  SalvagedRetentionTest() {
    create_file("/file");
    write_file("/file", "contents");
    cluster->require_success(make_link("/file", "/b/file"));
    cluster->require_success(make_unlink("/file"));
    set_trash_policy(context, "/", kSecondsPerDay);
  }
  // Includes the orphans whose contents the trash retains.
  size_t count_retained_inodes() {
    create_backup(*client, backup_file);
    size_t retained_count = 0;
    read_backup_file(backup_file, [&](Table table, std::string_view, std::string_view value) {
      if (table != Table::kInode) return;
      Record record = decode_record(value);
      const Inode* inode = find_any_inode(record);
      if (inode != nullptr && !inode->is_directory() && inode->is_retained()) ++retained_count;
    });
    std::filesystem::remove(backup_file);
    return retained_count;
  }

  const TrashContext context{
      *client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
};

TEST_F(SalvagedRetentionTest, PurgeReleasesFileWhoseEarlierRemovalWasLost) {
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_unlink("/b/file"));
  salvage_from_disks(copies);
  cluster->require_success(make_unlink("/b/file"));
  ASSERT_EQ(count_retained_inodes(), 1);
  purge_trash(context, "/");
  EXPECT_EQ(count_retained_inodes(), 0);
}

TEST_F(SalvagedRetentionTest, PurgeKeepsFileForRemovalWhoseRestoreWasLost) {
  cluster->require_success(make_link("/b/file", "/link"));
  for (const char* path : {"/b/file", "/link"}) cluster->require_success(make_unlink(path));
  const DiskCopies copies = copy_disks({3, 4, 5});
  ASSERT_EQ(restore_from_trash(context, "/b/file").restored_count, 1);
  salvage_from_disks(copies);
  cluster->require_success(make_unlink(fmt::format(
      "/lost+found/#{}", list_trash(context, "/link").at(0).entry.address.inode_number)));
  purge_trash(context, "/lost+found");
  purge_trash(context, "/link");
  EXPECT_EQ(restore_from_trash(context, "/b/file").restored_count, 1);
}

TEST_F(SalvagedRetentionTest, PurgeKeepsFileForItsOnlyRemovalWhoseRestoreWasLost) {
  const uint64_t number = cluster->require_success(make_stat("/b/file")).attributes.inode_number;
  cluster->require_success(make_unlink("/b/file"));
  const DiskCopies copies = copy_disks({3, 4, 5});
  ASSERT_EQ(restore_from_trash(context, "/b/file").restored_count, 1);
  salvage_from_disks(copies);
  cluster->require_success(make_unlink(fmt::format("/lost+found/#{}", number)));
  purge_trash(context, "/lost+found");
  EXPECT_EQ(restore_from_trash(context, "/b/file").restored_count, 1);
}

TEST_F(RecoveryTrashTest, QuotaListNamesRootThatSalvageMovesToLostAndFound) {
  cluster->require_success(make_mkdir("/project"));
  set_quota(*client, "/project", {.inode_limit = 5});
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_rename("/project", "/b/project"));
  const uint64_t number = cluster->require_success(make_stat("/b/project")).attributes.inode_number;
  salvage_from_disks(copies);
  EXPECT_EQ(list_quotas(*client).at(0).path, fmt::format("/lost+found/#{}", number));
}

}  // namespace
}  // namespace canopy::simulation
