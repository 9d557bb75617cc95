// POSIX ACLs across shards, moves, failovers and backups. mount_acl_test.cc compares them with
// Linux.
#include "model/acl.h"

#include "client/admin/backup.h"
#include "client/admin/tree_checker.h"
#include "client/tree_sealer.h"
#include "simulation/mount_fixture.h"
#include "support/temporary_directory.h"

namespace canopy::simulation {
namespace {

using enum AclTag;

const Credentials kAllowedUser{.uid = 11, .gid = 11, .groups = {2002}};
const Credentials kDeniedUser{.uid = 12, .gid = 12};

// Inverts what its mode, 0775, grants to the two users.
Acl make_acl() {
  return {{kOwner, 7}, {kNamedUser, 0, 12}, {kOwningGroup, 0}, {kNamedGroup, 7, 2002},
          {kMask, 7},  {kOther, 5}};
}

Request make_set_acl(const std::string& path, const Acl& acl,
                     std::string_view name = kAccessAclXattr) {
  return {.operation = Operation::kSetXattr,
          .location = {{}, path},
          .name = std::string(name),
          .value = encode_acl(acl)};
}

Request set_credentials(Request request, const Credentials& user) {
  request.credentials = user;
  return request;
}

// Creates enough names to reach every shard that has a part of `directory`.
void expect_enforced_acl(SimulatedCluster& cluster, const std::string& directory) {
  for (int index = 0; index < 8; ++index) {
    const std::string path = fmt::format("{}/probe{}", directory, index);
    EXPECT_EQ(cluster.execute_request(set_credentials(make_create(path), kAllowedUser)).error, 0);
    EXPECT_EQ(cluster.execute_request(set_credentials(make_stat(path), kDeniedUser)).error, EACCES);
    cluster.require_success(make_unlink(path));
  }
}

using AclTest = ScriptedTest;

TEST_F(AclTest, ChangeOfAncestorRevokesCachedSearchPermissionOnOtherShards) {
  require_success(make_chmod("/a", 0775));
  require_success(make_mkdir("/a/sub", 0777));
  split_directory("/a/sub", {kShardB, kShardC});
  const auto expect_searchable = [&] {
    for (int index = 0; index < 8; ++index) {
      const Request stat = make_stat(fmt::format("/a/sub/probe{}", index));
      EXPECT_EQ(get_error(set_credentials(stat, kDeniedUser)), ENOENT);
    }
  };
  expect_searchable();
  require_success(make_set_acl("/a", make_acl()));
  expect_enforced_acl(*this, "/a/sub");
  require_success(make_set_acl("/a", {}));
  expect_searchable();
}

TEST_F(AclTest, InheritedAclSurvivesRenameMovePowerLossAndRestore) {
  require_success(make_set_acl("/a", make_acl(), kDefaultAclXattr));
  require_success(make_mkdir("/a/sub", 0777));
  require_success(make_rename("/a/sub", "/b/sub"));
  require_success(make_mkdir("/b/sub/inner", 0777));
  split_directory("/b/sub", {kShardC, kSpareShard});
  cycle_all_power();
  expect_enforced_acl(*this, "/b/sub");

  const TemporaryDirectory scratch;
  BlockingClient client = add_client().make_blocking_client();
  create_backup(client, scratch.get_path() / "backup");
  SimulatedCluster restored({.records_history = false});
  BlockingClient restoring_client = restored.add_client().make_blocking_client();
  restore_backup(restoring_client, scratch.get_path() / "backup");
  restored.require_success(make_mkdir("/b/sub/inner/new", 0777));
  expect_enforced_acl(restored, "/b/sub");
  EXPECT_EQ(restored.require_success(make_stat("/b/sub/inner/new")).attributes.acl_summary,
            fetch_attributes("/b/sub").acl_summary);
}

TEST(AclRaceTest, CreateOnAnotherShardIsOrderedAgainstChangeOfParent) {
  const auto outcomes =
      collect_race_outcomes([](ScriptedCluster&) {}, make_set_acl("/a", make_acl()),
                            set_credentials(make_create("/a/file"), kDeniedUser));
  EXPECT_THAT(outcomes, ElementsAre(std::pair(0, 0), std::pair(0, EACCES)));
}

TEST_F(AclTest, RefusesMalformedAndOversizedValues) {
  Acl acl = make_acl();
  acl.insert(acl.begin() + 1, kMaxAclEntryCount - acl.size(), {kNamedUser, 4, 20});
  EXPECT_EQ(get_error(make_set_acl("/a", acl)), 0);
  acl.insert(acl.begin() + 1, {kNamedUser, 4, 20});
  EXPECT_EQ(get_error(make_set_acl("/a", acl)), E2BIG);

  Request request = make_set_acl("/b", make_acl());
  for (request.value.pop_back(); request.value.size() > 4; request.value.pop_back())
    EXPECT_EQ(get_error(request), EINVAL) << request.value.size();
  request.value[0] = 3;
  EXPECT_EQ(get_error(request), EOPNOTSUPP);
  EXPECT_EQ(fetch_attributes("/b").acl_summary, 0);
}

using SealedAclTest = SimulatedMountTest;

TEST_F(SealedAclTest, SealedTreeFixesItsAclsAndAccessAclsOfItsAncestors) {
  require_success(make_mkdir("/a/top"));
  BlockingClient client = add_client().make_blocking_client();
  seal_tree(client, {}, "/a/top");
  Acl acl = make_acl();
  acl.back().permissions = 7;  // Keeps the mode of /a.
  EXPECT_EQ(get_error(make_set_acl("/a/top", acl)), EROFS);
  EXPECT_EQ(get_error(make_set_acl("/a", acl)), EBUSY);
  EXPECT_EQ(get_error(make_set_acl("/a", acl, kDefaultAclXattr)), 0);
}

TEST(AclFsckTest, FindsAclThatDoesNotMatchItsDigest) {
  Inode root{.attributes = {kRootInodeNumber, S_IFDIR, 1},
             .parent = {kRootInodeNumber, get_root_inode_key()}};
  const auto find_problems = [&] {
    TreeChecker checker;
    checker.add_record(Table::kInode, get_root_inode_key(), encode_record(root));
    return checker.find_problems();
  };
  set_access_acl(root, make_acl());
  EXPECT_THAT(find_problems(), IsEmpty());
  root.xattrs.clear();
  EXPECT_THAT(find_problems(),
              ElementsAre(testing::Field(&FsckProblem::kind, ProblemKind::kInvalidAcl)));
}

}  // namespace
}  // namespace canopy::simulation
