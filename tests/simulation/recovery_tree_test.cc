// The trash, the quotas and lost+found after a salvage, and what a running mount has cached.
#include "client/quota_administration.h"
#include "client/trash.h"
#include "simulation/recovery_fixture.h"

namespace canopy::simulation {
namespace {

using testing::ElementsAre;

class RecoveryTreeTest : public RecoveryFixture {
 protected:
  void TearDown() override {
    if (HasFailure()) return;
    const FsckReport report = run_fsck(*client);
    for (const FsckProblem& problem : report.problems) ADD_FAILURE() << problem.description;
    RecoveryFixture::TearDown();
  }

  // Loses the three disks of `shard`.
  void salvage_empty_shard(ShardId shard) {
    wait_until_restored();
    salvage_from_disks({{shard, {}}, {shard + 1, {}}, {shard + 2, {}}});
  }
  // Creates "/b/lost/kept/sub", of which only "sub" is outside of shard 3.
  void create_surviving_subtree() {
    for (const char* path : {"/b/lost", "/b/lost/kept", "/b/lost/kept/sub"})
      cluster->require_success(make_mkdir(path));
    cluster->move_subtree("/b/lost/kept", 0);
  }
  std::string find_recovered_path() {
    return "/lost+found/" + cluster->list_directory("/lost+found").at(0);
  }
  Attributes fetch_attributes(const std::string& path) {
    return cluster->require_success(make_stat(path)).attributes;
  }
  void set_inode_limit(const std::string& path) {
    const Handle handle = cluster->require_success(make_stat(path)).handle;
    cluster->require_success(make_mount_request(handle, SetQuota{.inode_limit = 5}));
  }

  TrashContext trash{*client, {}, [](const std::string& path, int error) {
                       ADD_FAILURE() << path << ": error=" << error;
                     }};
};

TEST_F(RecoveryTreeTest, SecondLostAndFoundHasANewInodeNumber) {
  create_file("/b/file");
  salvage_empty_shard(0);
  const uint64_t first_number = fetch_attributes("/lost+found").inode_number;
  salvage_empty_shard(0);
  EXPECT_GT(fetch_attributes("/lost+found").inode_number, first_number);
}

TEST_F(RecoveryTreeTest, PartialBackupDoesNotReuseTheNumberOfASkippedLostAndFound) {
  create_file("/b/file");
  salvage_empty_shard(0);
  cluster->require_success(make_link(find_recovered_path() + "/file", "/lost+found/link"));
  cluster->move_subtree("/lost+found", 3);
  const uint64_t first_number = fetch_attributes("/lost+found").inode_number;
  create_partial_backup(*client, backup_file, {0});
  restore_into_new_cluster();
  EXPECT_GT(fetch_attributes("/lost+found").inode_number, first_number);
}

TEST_F(RecoveryTreeTest, KeepsNamesWhoseInodesSurviveOnlyInTheTrash) {
  set_trash_policy(trash, "/", 3600);
  cluster->require_success(make_mkdir("/a"));
  cluster->require_success(make_mkdir("/b/directory"));
  cluster->require_success(make_rename("/b/directory", "/a/directory"));
  cluster->require_success(make_rmdir("/a/directory"));
  for (const std::string name : {"empty", "written"}) {
    create_file("/b/" + name);
    if (name == "written") write_file("/b/written", "contents");
    cluster->require_success(make_link("/b/" + name, "/a/" + name));
    for (const char* parent : {"/a/", "/b/"}) cluster->require_success(make_unlink(parent + name));
  }
  const DiskCopies copies = copy_disks({3, 4, 5});
  ASSERT_EQ(restore_from_trash(trash, "/a").restored_count, 3);
  salvage_from_disks(copies);
  ASSERT_THAT(cluster->list_directory("/a"), ElementsAre("directory", "empty", "written"));
  EXPECT_EQ(fetch_attributes("/a/written").size, 8);
}

TEST_F(RecoveryTreeTest, CreatedDirectoriesInheritTheTrashOfTheRoot) {
  set_trash_policy(trash, "/", 3600);
  create_surviving_subtree();
  salvage_empty_shard(3);
  EXPECT_EQ(get_trash_policy(trash, find_recovered_path()), get_trash_policy(trash, "/"));
  cluster->require_success(make_rename(find_recovered_path(), "/kept"));
}

TEST_F(RecoveryTreeTest, CreatedRootKeepsItsTrash) {
  const auto policy = set_trash_policy(trash, "/", 3600);
  cluster->require_success(make_mkdir("/b/kept"));
  cluster->require_success(make_rmdir("/b/kept"));
  salvage_empty_shard(0);
  EXPECT_EQ(get_trash_policy(trash, "/"), policy);
}

TEST_F(RecoveryTreeTest, CreatedRootKeepsItsTrashWithoutARemoval) {
  const auto policy = set_trash_policy(trash, "/", 3600);
  cluster->require_success(make_mkdir("/b/kept"));
  salvage_empty_shard(0);
  EXPECT_EQ(get_trash_policy(trash, "/"), policy);
}

TEST_F(RecoveryTreeTest, SubtreeKeepsItsTrashAfterLossOfTheTopDirectory) {
  create_surviving_subtree();
  set_trash_policy(trash, "/b/lost", 3600);
  create_file("/b/lost/kept/sub/removed");
  cluster->require_success(make_unlink("/b/lost/kept/sub/removed"));
  salvage_empty_shard(3);
  const std::string path = find_recovered_path();
  EXPECT_EQ(get_trash_policy(trash, path + "/sub"),
            (TrashPolicy{fetch_attributes(path).inode_number, 3600}));
}

TEST_F(RecoveryTreeTest, SubtreeKeepsItsTrashWithoutARemoval) {
  create_surviving_subtree();
  set_trash_policy(trash, "/b/lost", 3600);
  salvage_empty_shard(3);
  const std::string path = find_recovered_path();
  const TrashPolicy expected_policy{fetch_attributes(path).inode_number, 3600};
  EXPECT_EQ(get_trash_policy(trash, path + "/sub"), expected_policy);
}

TEST_F(RecoveryTreeTest, SubtreeKeepsALongerPeriodThanItsRemovalsAndTheRootHave) {
  create_surviving_subtree();
  set_trash_policy(trash, "/", 60);
  cluster->require_success(make_rmdir("/b/lost/kept/sub"));
  set_trash_policy(trash, "/b/lost", 3600);
  salvage_empty_shard(3);
  EXPECT_EQ(
      get_trash_policy(trash, find_recovered_path()).value_or(TrashPolicy()).retention_seconds,
      3600);
}

TEST_F(RecoveryTreeTest, PartialBackupKeepsTheTrashOfASkippedRoot) {
  create_file("/b/file");
  const auto policy = set_trash_policy(trash, "/", 3600);
  create_partial_backup(*client, backup_file, {0});
  restore_into_new_cluster();
  TrashContext restored_trash{*client, {}, {}};
  EXPECT_EQ(get_trash_policy(restored_trash, "/"), policy);
}

TEST_F(RecoveryTreeTest, CreatedRootHasNoTrashIfTheClusterNeverHadOne) {
  create_file("/b/file");
  salvage_empty_shard(0);
  EXPECT_FALSE(get_trash_policy(trash, find_recovered_path()).value_or(TrashPolicy()).is_enabled());
}

TEST_F(RecoveryTreeTest, RepairNamesTheLimitsOfALostQuota) {
  create_surviving_subtree();
  set_inode_limit("/b/lost");
  cluster->run_for(5 * kSecond);
  const auto backup = create_partial_backup(*client, backup_file, {3});
  EXPECT_THAT(backup.problems, testing::Contains(testing::Field(
                                   &FsckProblem::description,
                                   testing::HasSubstr("limits of 5 files and unlimited bytes"))));
}

TEST_F(RecoveryTreeTest, DirectoryThatLosesItsNameKeepsTheTrashOfItsTree) {
  for (const char* path : {"/top", "/top/parent", "/top/parent/sub"})
    cluster->require_success(make_mkdir(path));
  set_trash_policy(trash, "/top", 3600);
  cluster->move_subtree("/top/parent", 3);
  cluster->move_subtree("/top/parent/sub", 0);
  create_file("/top/parent/sub/file");
  salvage_empty_shard(3);
  const std::string path = find_recovered_path();
  EXPECT_EQ(get_trash_policy(trash, path),
            (TrashPolicy{fetch_attributes(path).inode_number, 3600}));
}

TEST_F(RecoveryTreeTest, TrashAppliesAfterTheRootHasLostItsFirstEnable) {
  for (const char* path : {"/b/top", "/b/top/sub"}) cluster->require_success(make_mkdir(path));
  const DiskCopies copies = copy_disks({0, 1, 2});
  const auto policy = set_trash_policy(trash, "/b/top", 3600);
  salvage_from_disks(copies);
  EXPECT_EQ(get_trash_policy(trash, "/b/top/sub"), policy);
}

TEST_F(RecoveryTreeTest, FileThatLosesItsTrashEntryAppearsInLostAndFound) {
  const uint64_t number = create_file("/file");
  write_file("/file", "contents");
  cluster->require_success(make_link("/file", "/b/file"));
  cluster->require_success(make_unlink("/file"));
  set_trash_policy(trash, "/", 3600);
  cluster->require_success(make_unlink("/b/file"));
  salvage_empty_shard(3);
  EXPECT_EQ(fetch_attributes(fmt::format("/lost+found/#{}", number)).size, 8);
}

TEST_F(RecoveryTreeTest, TrashEntryOfLostInodeHidesNoEarlierRemoval) {
  set_trash_policy(trash, "/", 3600);
  for (const char* path : {"/results", "/b/run"}) cluster->require_success(make_mkdir(path));
  const uint64_t inode_number = fetch_attributes("/results").inode_number;
  cluster->require_success(make_rmdir("/results"));
  cluster->require_success(make_rename("/b/run", "/results"));
  cluster->require_success(make_rmdir("/results"));
  salvage_empty_shard(3);
  ASSERT_EQ(list_trash(trash, "/").size(), 1);
  restore_from_trash(trash, "/results");
  EXPECT_EQ(fetch_attributes("/results").inode_number, inode_number);
}

TEST_F(RecoveryTreeTest, RemovalsOutlastTheLossOfTheirDirectory) {
  set_trash_policy(trash, "/", 3600);
  for (const std::string path : {"/b/empty", "/b/used"}) {
    cluster->require_success(make_mkdir(path));
    cluster->move_subtree(path, 0);
    create_file(path + "/removed");
    cluster->require_success(make_unlink(path + "/removed"));
  }
  create_file("/b/used/live");
  salvage_empty_shard(3);
  EXPECT_EQ(list_trash(trash, "/").size(), 2);
  EXPECT_EQ(restore_from_trash(trash, "/").restored_count, 2);
}

TEST_F(RecoveryTreeTest, RemovalsOutlastTheLossOfTheTrashEntryOfTheirDirectory) {
  set_trash_policy(trash, "/", 3600);
  for (const char* path : {"/run", "/run/sub"}) cluster->require_success(make_mkdir(path));
  create_file("/run/sub/removed");
  cluster->require_success(make_rename("/run", "/b/run"));
  cluster->require_success(make_unlink("/b/run/sub/removed"));
  for (const char* path : {"/b/run/sub", "/b/run"}) cluster->require_success(make_rmdir(path));
  salvage_empty_shard(3);
  EXPECT_EQ(restore_from_trash(trash, "/").restored_count, 2);
  EXPECT_THAT(cluster->list_directory(find_recovered_path() + "/sub"), ElementsAre("removed"));
}

TEST_F(RecoveryTreeTest, QuotaStaysRegisteredAfterLossOfARename) {
  cluster->require_success(make_mkdir("/b/old"));
  set_inode_limit("/b/old");
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_rename("/b/old", "/b/new"));
  set_inode_limit("/b/new");
  salvage_from_disks(copies);
  EXPECT_THAT(list_quotas(*client), ElementsAre(testing::Field(&QuotaStatus::path, "/b/old")));
}

TEST_F(RecoveryTreeTest, RunningMountReplacesLostAttributesAndHandle) {
  const uint64_t inode_number = create_file("/b/old");
  cluster->require_success(make_chmod("/b/old", 0600));
  const DiskCopies copies = copy_disks({3, 4, 5});
  cluster->require_success(make_chmod("/b/old", 0644));
  cluster->require_success(make_rename("/b/old", "/b/new"));
  const auto mount = start_mount();
  require_value(mount->stat_file("/b/new"));
  salvage_from_disks(copies);
  require_value(mount->execute_request(*mount, make_stat("/")));
  ASSERT_EQ(mount->session.renew_session(*mount).error, 0);
  require_value(mount->open_file(make_stat("/b/old")));
  const fuse::KnownInode inode = require_value(mount->inodes.find_inode(inode_number));
  EXPECT_EQ(inode.attributes.mode, S_IFREG | 0600);
  EXPECT_EQ(inode.handle, cluster->require_success(make_stat("/b/old")).handle);

  fuse::KnownInode delayed = inode;  // Within one session, the ctime still decides.
  --delayed.attributes.ctime_ns;
  mount->inodes.update_inode(inode_number, delayed);
  EXPECT_EQ(mount->inodes.find_attributes(inode_number), inode.attributes);
}

}  // namespace
}  // namespace canopy::simulation
