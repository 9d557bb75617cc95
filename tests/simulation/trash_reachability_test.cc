// A removal stays reachable through its removed ancestors until it expires.
#include "model/acl.h"
#include "simulation/trash_fixture.h"

namespace canopy::simulation {
namespace {

using testing::Pair;

TEST_F(TrashTest, KeepsAncestorsRemovedOutsideTheTree) {
  execute_as_owner({make_mkdir("/b/site"), make_mkdir("/b/site/group"),
                    make_create("/b/site/group/outside"), make_create("/a/top/sub/file"),
                    make_rename("/a/top", "/b/site/group/top")});
  split_directory("/b/site/group", {kShardC, kSpareShard});
  remove_as_owner("/b/site");
  run_for(3 * kSweepIntervalNs);
  verify_cluster(*this);
  EXPECT_EQ(restore_from_trash(owner, "/b/site/group/top/sub").restored_count, 5);
  EXPECT_THAT(list_directory("/b/site/group"), ElementsAre("top"));
  EXPECT_THAT(list_directory("/b/site/group/top/sub"), ElementsAre("file"));
}

TEST_F(TrashTest, KeepsDirectoryReplacedAfterDisable) {
  execute_as_owner(
      {make_create("/a/top/sub/file"), make_unlink("/a/top/sub/file"), make_mkdir("/a/top/empty")});
  set_trash_policy(owner, "/a/top", 0);
  execute_as_owner({make_mkdir("/b/new"), make_rename("/b/new", "/a/top/sub")});
  remove_as_owner("/a/top");
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top", "/a/top/sub", "/a/top/sub/file"));
  EXPECT_EQ(purge_trash(owner, "/a/top"), 3);
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, DirectoryExpiresWithItsLastRemoval) {
  execute_as_owner({make_mkdir("/b/outer"), make_mkdir("/b/outer/middle"),
                    make_mkdir("/b/outer/middle/inner"),
                    make_create("/b/outer/middle/inner/file")});
  set_trash_policy(owner, "/b/outer", 1);
  set_trash_policy(owner, "/b/outer/middle/inner", 5 * kSweepIntervalNs / kSecond);
  execute_as_owner({make_unlink("/b/outer/middle/inner/file")});
  set_trash_policy(owner, "/b/outer/middle/inner", 1);
  remove_as_owner("/b/outer");
  run_for(4 * kSweepIntervalNs);
  EXPECT_EQ(list_paths("/").size(), 4);
  run_for(4 * kSweepIntervalNs);
  EXPECT_EQ(count_inode_records(), 0);
}

TEST_F(TrashTest, KeepsRemovalsOfDirectoryRestoredOutsideTheTree) {
  execute_as_owner({make_create("/a/top/sub/file"), make_unlink("/a/top/sub/file")});
  const Nanoseconds time_ns = list_trash(owner, "/a/top").at(0).entry.removal.time_ns;
  remove_as_owner("/a/top/sub");
  restore_from_trash(owner, "/a/top/sub", {.min_time_ns = time_ns + 1}, "/b/sub");
  execute_as_owner({make_rmdir("/b/sub")});
  EXPECT_EQ(restore_from_trash(owner, "/b/sub/file").restored_count, 2);
}

TEST_F(TrashTest, PurgeKeepsDirectoryOfOlderRemoval) {
  execute_as_owner({make_create("/a/top/sub/early"), make_create("/a/top/sub/late"),
                    make_unlink("/a/top/sub/early")});
  const Nanoseconds time_ns = list_trash(owner, "/a/top").at(0).entry.removal.time_ns;
  remove_as_owner("/a/top");
  EXPECT_EQ(purge_trash(owner, "/a/top", {.min_time_ns = time_ns + 1}), 1);
  EXPECT_THAT(list_paths("/"), ElementsAre("/a/top", "/a/top/sub", "/a/top/sub/early"));
}

TEST_F(TrashTest, PurgeKeepsDirectoryThatItCannotList) {
  execute_as_owner({make_chmod("/a/top", 01777)});
  for (const Request& request :
       {make_mkdir("/a/top/private", 0700), make_create("/a/top/private/file"),
        make_unlink("/a/top/private/file"), make_rmdir("/a/top/private")}) {
    require_success(set_credentials(request, kOtherUser));
  }
  EXPECT_EQ(purge_trash(owner, "/a/top"), 0);
  EXPECT_THAT(take_errors(), ElementsAre(Pair("/a/top/private", EACCES)));
  EXPECT_EQ(restore_from_trash(other_user, "/a/top/private/file").restored_count, 2);
}

TEST_F(TrashTest, RestoresIntoRecreatedDirectories) {
  execute_as_owner({make_mkdir("/a/top/sub/deep"), make_create("/a/top/sub/deep/result"),
                    make_create("/a/top/sub/result"), make_create("/a/top/sub/lock")});
  remove_as_owner("/a/top/sub");
  execute_as_owner({make_mkdir("/a/top/sub"), make_rmdir("/a/top/sub"), make_mkdir("/a/top/sub"),
                    make_mkdir("/a/top/sub/deep"), make_create("/a/top/sub/lock")});
  const uint64_t expected_number = fetch_inode_number("/a/top/sub/lock");
  execute_as_owner({make_unlink("/a/top/sub/lock")});
  EXPECT_EQ(restore_from_trash(owner, "/a/top/sub/deep").restored_count, 1);
  EXPECT_THAT(list_directory("/a/top/sub/deep"), ElementsAre("result"));
  EXPECT_EQ(restore_from_trash(owner, "/a/top").restored_count, 2);
  EXPECT_THAT(list_directory("/a/top/sub"), ElementsAre("deep", "lock", "result"));
  EXPECT_EQ(fetch_inode_number("/a/top/sub/lock"), expected_number);
}

TEST_F(TrashTest, RestoreReportsTreeThatWouldGetWiderAccess) {
  for (const std::string path : {"/a/top/file", "/a/top/mode", "/a/top/owner"}) {
    execute_as_owner({make_mkdir(path, 0700), make_create(path + "/secret")});
    remove_as_owner(path);
  }
  execute_as_owner({make_create("/a/top/file"), make_mkdir("/a/top/mode", 0755)});
  require_success(make_mkdir("/a/top/owner", 0700));
  EXPECT_EQ(restore_from_trash(root, "/a/top").restored_count, 0);
  EXPECT_THAT(take_errors(), testing::UnorderedElementsAre(Pair("/a/top/file", EEXIST),
                                                           Pair("/a/top/mode", EEXIST),
                                                           Pair("/a/top/owner", EEXIST)));
}

TEST_F(TrashTest, MergeNeedsSameGroupAclAndStickyBit) {
  using enum AclTag;
  const Acl acl{
      {kOwner, 7}, {kNamedUser, 0, kOtherUser.uid}, {kOwningGroup, 7}, {kMask, 7}, {kOther, 1}};
  const std::map<std::string, Request> restrictions{
      {"/a/top/group", {.operation = Operation::kSetattr, .flags = kSetGid, .gid = 3000}},
      {"/a/top/sticky", {.operation = Operation::kSetattr, .flags = kSetMode, .mode = 01771}},
      {"/a/top/acl",
       {.operation = Operation::kSetXattr,
        .name = std::string(kAccessAclXattr),
        .value = encode_acl(acl)}}};
  for (auto [path, restriction] : restrictions) {
    restriction.location.path = path;
    for (const Request& request :
         {make_mkdir(path, 0771), restriction, make_create(path + "/secret"),
          make_unlink(path + "/secret"), make_rmdir(path), make_mkdir(path, 0771)}) {
      require_success(request);
    }
    EXPECT_EQ(restore_from_trash(root, "/a/top").restored_count, 0);
    EXPECT_THAT(take_errors(), ElementsAre(Pair(path, EEXIST)));
    require_success(restriction);
    EXPECT_EQ(restore_from_trash(root, "/a/top").restored_count, 1);
  }
}

TEST_F(TrashTest, RestoreOfFileRefusesAncestorWithWiderAccess) {
  const std::vector<std::string> paths{"/a/top/owner", "/a/top/symlink"};
  for (const std::string& path : paths) {
    execute_as_owner({make_mkdir(path, 0700), make_create(path + "/secret")});
    remove_as_owner(path);
  }
  require_success(make_mkdir("/a/top/owner", 0700));
  execute_as_owner({make_symlink("sub", "/a/top/symlink")});
  for (const std::string& path : paths) {
    EXPECT_EQ(restore_from_trash(root, path + "/secret").restored_count, 0);
    EXPECT_THAT(take_errors(), ElementsAre(Pair(path, EEXIST)));
    require_success(make_rename(path, path + ".moved"));
    execute_as_owner({make_mkdir(path, 0700)});
    EXPECT_EQ(restore_from_trash(root, path + "/secret").restored_count, 1);
  }
}

TEST_F(TrashTest, FinalSlashSelectsTargetOfSymlink) {
  execute_as_owner({make_symlink("top/sub", "/a/link")});
  for (const char* path : {"/a/top/sub/first", "/a/top/sub/second"})
    execute_as_owner({make_create(path), make_unlink(path)});
  EXPECT_THAT(list_paths("/a/link"), IsEmpty());
  EXPECT_EQ(purge_trash(root, "/a/link"), 0);
  for (const char* path : {"/a/link/", "/a/link/."})
    EXPECT_THAT(list_paths(path), ElementsAre("/a/link/first", "/a/link/second"));
  EXPECT_EQ(restore_from_trash(root, "/a/link/").restored_count, 2);
  execute_as_owner({make_unlink("/a/top/sub/first")});
  EXPECT_THROW(purge_trash(root, "/a/link/"), std::runtime_error);
  EXPECT_EQ(purge_trash(root, "/a/top/sub/"), 1);
}

TEST_F(TrashTest, RestoreToDestinationIgnoresLoopingSymlink) {
  execute_as_owner(
      {make_mkdir("/a/top/old"), make_rmdir("/a/top/old"), make_symlink("old", "/a/top/old")});
  const TrashContext context{
      root.client, {}, [](const std::string& path, int) { ADD_FAILURE() << path; }};
  EXPECT_EQ(restore_from_trash(context, "/a/top/old/", {}, "/a/top/new").restored_count, 1);
}

TEST_F(TrashTest, PurgeBelowRemovedDirectoryKeepsRemovalsOfSymlinkTarget) {
  execute_as_owner({make_create("/a/top/sub/file"), make_unlink("/a/top/sub/file"),
                    make_mkdir("/a/top/old"), make_create("/a/top/old/file"),
                    make_unlink("/a/top/old/file"), make_rmdir("/a/top/old"),
                    make_symlink("sub", "/a/top/old")});
  ASSERT_THAT(list_paths("/a/top/sub"), ElementsAre("/a/top/sub/file"));
  EXPECT_EQ(purge_trash(root, "/a/top/old/file"), 1);
  EXPECT_THAT(list_paths("/a/top/sub"), ElementsAre("/a/top/sub/file"));
}

TEST_F(TrashTest, PurgeRefusesPathThroughSymlink) {
  execute_as_owner({make_create("/a/top/sub/file"), make_unlink("/a/top/sub/file"),
                    make_symlink("top", "/a/link")});
  for (const char* path : {"/a/link/sub", "/a/link/sub/file", "/a/link/sub/"})
    EXPECT_THROW(purge_trash(root, path), std::runtime_error) << path;
  EXPECT_THAT(list_paths("/a/link/sub"), ElementsAre("/a/link/sub/file"));
}

TEST_F(TrashTest, ServerRefusesPurgeOfDirectoryThatHoldsARemoval) {
  execute_as_owner({make_create("/a/top/sub/file")});
  remove_as_owner("/a/top/sub");
  const std::string key = list_trash(root, "/a/top/sub").at(0).key;
  const Request purge = make_mount_request(
      make_key_handle(key), PurgeTrashEntry{require_success(make_stat("/a/top")).handle, key});
  Response response;
  do {
    response = execute_request(purge);
  } while (response.error == 0 && !decode<bool>(response.value));
  EXPECT_EQ(response.error, ENOTEMPTY);
  EXPECT_EQ(restore_from_trash(root, "/a/top/sub").restored_count, 2);
}

// The rmdir cannot search all the inodes that the directory's slots still hold.
TEST_F(TrashTest, ErasesDirectoryThatOnlyMightHaveHeldRemovals) {
  constexpr int kFileCount = 5000;
  execute_as_owner({make_mkdir("/b/staging")});
  create_files("/b/staging/", kFileCount);
  std::vector<Request> links;
  std::vector<Request> unlinks;
  for (int index = 0; index < kFileCount; ++index) {
    const std::string path = fmt::format("/b/staging/{}", index);
    links.push_back(make_link(path, fmt::format("/b/{}", index)));
    unlinks.push_back(make_unlink(path));
  }
  require_all_successes(links);
  require_all_successes(unlinks);
  const uint64_t record_count = count_inode_records();
  execute_as_owner({make_rmdir("/b/staging")});
  EXPECT_EQ(count_inode_records(), record_count + 2);
  EXPECT_THAT(list_paths("/b"), IsEmpty());
  run_for(2 * kSweepIntervalNs);
  EXPECT_EQ(count_inode_records(), record_count);
}

TEST_F(TrashTest, KeepsDirectoryThatIsRenamedOutOfTheTreeAndRemoved) {
  execute_as_owner({make_mkdir("/a/top/sub/deep"), make_create("/a/top/sub/deep/file"),
                    make_unlink("/a/top/sub/deep/file"), make_rename("/a/top/sub", "/b/sub")});
  remove_as_owner("/b/sub");
  run_for(3 * kSweepIntervalNs);
  const std::vector<TrashItem> items = list_trash(root, "/b");
  ASSERT_EQ(items.size(), 3);
  EXPECT_EQ(items.front().expiry_ns, items.back().expiry_ns);
  EXPECT_EQ(restore_from_trash(owner, "/b/sub/deep/file").restored_count, 3);
}

TEST_F(TrashTest, PurgeOfRemovedDirectoryKeepsRemovalsOfSymlinkTarget) {
  execute_as_owner({make_create("/a/top/sub/file"), make_unlink("/a/top/sub/file"),
                    make_mkdir("/a/top/old"), make_rmdir("/a/top/old"),
                    make_symlink("sub", "/a/top/old")});
  EXPECT_EQ(purge_trash(root, "/a/top/old/"), 1);
  EXPECT_THAT(list_paths("/a/top/sub"), ElementsAre("/a/top/sub/file"));
}

}  // namespace
}  // namespace canopy::simulation
