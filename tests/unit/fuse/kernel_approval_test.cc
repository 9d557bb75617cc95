// What a mount reports about its kernel's permission checks, and what the servers make of it.
#include <gtest/gtest.h>

#include "fuse/reported_permissions.h"
#include "model/acl.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

Inode make_inode(uint64_t inode_number, uint32_t mode, uint32_t uid, uint32_t gid) {
  return {{.inode_number = inode_number, .mode = mode, .uid = uid, .gid = gid}};
}

Credentials make_user(std::optional<std::vector<InodePermissions>> approved_inodes) {
  return {.uid = 10, .gid = 10, .approval = KernelApproval{std::move(approved_inodes)}};
}

TEST(KernelApprovalTest, ChangedPermissionsNeverCountAsChecked) {
  const InodePermissions before{5, 0644, 10, 10};
  const InodePermissions after{5, 0644, 11, 10};
  ReportedPermissions reported;
  reported.add_attribute_report(before);
  reported.add_attribute_report(before);
  EXPECT_EQ(reported.find_checked_permissions(), before);
  for (const InodePermissions& permissions : {after, after, before}) {
    reported.add_attribute_report(permissions);
    EXPECT_EQ(reported.find_checked_permissions(), std::nullopt);
  }
}

TEST(KernelApprovalTest, DoesNotCoverAChangedModeOrAReplacedEntry) {
  const uint32_t mode = S_IFDIR | S_ISVTX | 0770;
  const Credentials user = make_user({{{5, mode, 20, 20}, {6, S_IFREG, 30, 30}}});
  const Inode directory = make_inode(5, mode, 20, 20);
  EXPECT_EQ(check_may_delete(user, directory, make_inode(6, S_IFREG, 30, 30), false).error, 0);
  EXPECT_EQ(check_may_delete(user, directory, make_inode(7, S_IFREG, 30, 30), false).error, EPERM);
  EXPECT_EQ(check_may_create(user, make_inode(5, S_IFDIR | 0750, 20, 20)).error, EACCES);
}

Inode make_inode_with_acl(uint32_t owner, AclEntry named_user) {
  Inode inode = make_inode(5, S_IFREG, owner, owner);
  set_access_acl(inode, {{AclTag::kOwner, 6},
                         named_user,
                         {AclTag::kOwningGroup, 6},
                         {AclTag::kMask, 6},
                         {AclTag::kOther, 0}});
  return inode;
}

TEST(KernelApprovalTest, CoversOnlyAnAclThatHasAlwaysBeenReported) {
  const Inode before = make_inode_with_acl(20, {AclTag::kNamedUser, 6, 10});
  const Inode after = make_inode_with_acl(20, {AclTag::kNamedUser, 0, 10});
  ReportedPermissions reported;
  const auto check_write = [&] {
    const InodePermissions checked =
        reported.find_checked_permissions().value_or(InodePermissions{});
    return check_access(make_user({{checked}}), after, W_OK).error;
  };
  reported.add_attribute_report(get_inode_permissions(after.attributes));
  const ReportedPermissions without_acl = reported;
  EXPECT_EQ(check_write(), EACCES);
  reported.add_acl_report(get_inode_permissions(before.attributes));
  EXPECT_EQ(check_write(), EACCES);
  reported.add_acl_report(get_inode_permissions(after.attributes));
  EXPECT_EQ(check_write(), EACCES);
  reported = without_acl;
  reported.add_acl_report(get_inode_permissions(after.attributes));
  EXPECT_EQ(check_write(), 0);  // The kernel has permitted it, so the caller has a capability.
}

TEST(KernelApprovalTest, MaskAloneGivesAClientKeyNoAccessToAFileOfRoot) {
  Credentials user = make_user(std::nullopt);
  squash_root(user);
  const Inode file = make_inode_with_acl(0, {AclTag::kNamedUser, 4, 10});
  EXPECT_EQ(check_access(user, file, R_OK).error, 0);
  EXPECT_EQ(check_access(user, file, W_OK).error, EACCES);
}

TEST(KernelApprovalTest, GivesAClientKeyNothingThatOnlyRootMayDo) {
  Credentials user = make_user(std::nullopt);
  squash_root(user);
  EXPECT_EQ(check_access(user, make_inode(5, S_IFREG | 0600, 0, 20), R_OK).error, EACCES);
  EXPECT_EQ(check_access(user, make_inode(5, S_IFREG | 0660, 0, 0), R_OK).error, EACCES);
  EXPECT_EQ(check_access(user, make_inode(5, S_IFREG | 0660, 0, 20), R_OK).error, 0);
  EXPECT_FALSE(has_owner_rights(user, make_inode(5, S_IFREG | 0666, 0, 20)));
  const Inode file = make_inode(5, S_IFREG, 20, 20);
  EXPECT_TRUE(may_change_owner(user, file, 30, 30));
  EXPECT_FALSE(may_change_owner(user, file, 0, 30));
  EXPECT_FALSE(may_change_owner(user, file, 30, 0));
}

}  // namespace
}  // namespace canopy::fuse
