// A key that is confined to /lab, in a tree that spans three shards.
#include "cluster/access_fixture.h"
#include "model/mount_messages.h"
#include "model/quota_messages.h"

namespace canopy {
namespace {

class ConfinementTest : public AccessFixture {
 protected:
  void SetUp() override {
    AccessFixture::SetUp();
    ASSERT_EQ(root_->set_mode("/", 0777).error, 0);
    // Both clients are the owner of every inode, so only the confinement can deny access.
    unconfined_.emplace(root_->bind_credentials({1000, 1000}));
    for (const char* path : {"/lab", "/lab/a", "/lab/a/deep", "/lab/b", "/other"}) {
      ASSERT_EQ(unconfined_->make_directory(path).error, 0);
      ASSERT_EQ(unconfined_->create_file(path + std::string("/file")).error, 0);
    }
    check_canopy({"subtree", "move", "/lab/a", "--to", "1"});
    check_canopy({"subtree", "move", "/lab/b", "--to", "2"});
    confined_connection_.emplace(issue_key("lab", {"--subtree", "/lab"}));
    confined_.emplace(confined_connection_->make_client({1000, 1000}));
  }

  void expect_same_inode(const PathArgument& confined_path, const char* absolute_path) {
    const Response expected = unconfined_->get_attributes(absolute_path);
    ASSERT_EQ(expected.error, 0) << absolute_path;
    EXPECT_EQ(confined_->get_attributes(confined_path, kFollowSymlink).attributes.inode_number,
              expected.attributes.inode_number)
        << confined_path.path << " is not " << absolute_path;
    EXPECT_EQ(confined_->set_mode(confined_path, 0755).error, 0) << absolute_path;
  }

  void expect_stale_handle(const Handle& handle) {
    Batch batch;
    batch.get_attributes({handle, ""});
    batch.get_attributes({handle, ".."});
    batch.get_attributes({handle, "file"});
    batch.read_directory_page({handle, ""});
    batch.set_mode({handle, ""}, 0);
    batch.list_xattrs({handle, ""});
    batch.retain_handle({handle, ""});
    batch.create_file({handle, "new"});
    batch.unlink_file({handle, "file"});
    batch.make_link({handle, ""}, "/new");
    batch.make_link("/file", {handle, "new"});
    batch.rename_entry({handle, "file"}, "/new");
    batch.rename_entry("/file", {handle, "new"});
    EXPECT_THAT(confined_->execute_batch(batch),
                testing::Each(testing::Field(&Response::error, ESTALE)));
  }

  std::optional<Client> unconfined_;
  std::optional<ClusterConnection> confined_connection_;
  std::optional<Client> confined_;
};

TEST_F(ConfinementTest, SeesOnlyTheQuotasOfItsSubtree) {
  const Request query = make_quota_query({{}, "/a/deep"}, GetQuota{});
  check_canopy({"quota", "set", "/", "--files", "1000"});
  EXPECT_EQ(confined_->issue_request(query).error, ENODATA);
  check_canopy({"quota", "set", "/lab", "--files", "100"});
  const Response response = confined_->issue_request(query);
  ASSERT_EQ(response.error, 0);
  EXPECT_EQ(decode<QuotaStatus>(response.value).quota.inode_limit, 100);
}

TEST_F(ConfinementTest, PathsAndSymlinksStayInside) {
  ASSERT_EQ(unconfined_->create_file("/file").error, 0);
  ASSERT_EQ(unconfined_->make_directory("/a").error, 0);
  for (const char* path : {"/", ".", "..", "/../..", "a/deep/../../.."})
    expect_same_inode(path, "/lab");
  for (const char* path : {"/file", "file", "../file", "/a/../../file"}) {
    ASSERT_EQ(unconfined_->get_attributes(path).error, 0);  // Fills the server's path cache.
    expect_same_inode(path, "/lab/file");
  }
  expect_same_inode({confined_->get_attributes("/a/deep").handle, "../../../../file"}, "/lab/file");
  ASSERT_EQ(confined_->make_symlink("/", "/a/absolute").error, 0);
  ASSERT_EQ(confined_->make_symlink("../../..", "/a/relative").error, 0);
  for (const std::string symlink : {"/a/absolute", "/a/relative"}) {
    expect_same_inode(symlink, "/lab");
    EXPECT_EQ(unconfined_->get_attributes("/lab" + symlink + "/other/file").error, 0);
    EXPECT_EQ(confined_->get_attributes(symlink + "/other/file").error, ENOENT);
    EXPECT_EQ(confined_->rename_entry("/file", symlink + "/other/new").error, ENOENT);
  }
  ASSERT_EQ(confined_->make_symlink("../created", "/dangling").error, 0);
  EXPECT_TRUE(confined_->create_file("/dangling", 0644, 0).created);
  expect_same_inode("/created", "/lab/created");
  EXPECT_EQ(confined_->rename_entry("/", "/a/root").error, EBUSY);
}

TEST_F(ConfinementTest, RefusesHandlesOfOutsideInodes) {
  const InodeAddress inside = *decode_handle(unconfined_->get_attributes("/lab").handle);
  const InodeAddress outside = *decode_handle(unconfined_->get_attributes("/other").handle);
  for (const char* path : {"/", "/other", "/other/file"}) {
    const Handle handle = unconfined_->get_attributes(path).handle;
    expect_stale_handle(handle);
    for (const EntryAddress& entry :
         std::vector<EntryAddress>{{inside, "file"},
                                   {inside, ".."},
                                   {outside, "file"},
                                   {{inside.inode_number, outside.key}, "file"}}) {
      Handle constructed = handle;
      append_handle_entry(constructed, entry);
      expect_stale_handle(constructed);
    }
  }
  expect_stale_handle(encode_handle({inside.inode_number, outside.key}));
  EXPECT_EQ(confined_->get_attributes({"not a handle", ""}).error, EBADF);
}

TEST_F(ConfinementTest, HandlesExpireWhenTheirInodesLeave) {
  ASSERT_EQ(unconfined_->make_link("/other/file", "/lab/b/link").error, 0);
  std::vector<Handle> handles;
  for (const std::string path : {"/a", "/a/deep", "/a/deep/file", "/b/file", "/b/link"}) {
    handles.push_back(confined_->get_attributes(path).handle);
    expect_same_inode({handles.back(), ""}, ("/lab" + path).c_str());
  }
  expect_same_inode({handles[1], "file"}, "/lab/a/deep/file");
  ASSERT_EQ(confined_->rename_entry("/b/file", "/renamed").error, 0);

  ASSERT_EQ(unconfined_->rename_entry("/lab/a", "/other/a").error, 0);
  ASSERT_EQ(unconfined_->rename_entry("/lab/renamed", "/other/renamed").error, 0);
  ASSERT_EQ(unconfined_->unlink_file("/lab/b/link").error, 0);
  for (const Handle& handle : handles) expect_stale_handle(handle);
}

TEST_F(ConfinementTest, HandlesFollowChangesInside) {
  const Handle file = confined_->create_file("/a/new").handle;
  ASSERT_EQ(confined_->rename_entry("/a/new", "/b/new").error, 0);
  expect_same_inode({file, ""}, "/lab/b/new");
  ASSERT_EQ(confined_->make_link({file, ""}, "/a/link").error, 0);
  ASSERT_EQ(confined_->unlink_file("/b/new").error, 0);
  expect_same_inode({file, ""}, "/lab/a/link");
  ASSERT_EQ(confined_->rename_entry("/file", "/a/link", kExchange).error, 0);
  expect_same_inode({file, ""}, "/lab/file");

  ASSERT_EQ(unconfined_->rename_entry("/other", "/lab/imported").error, 0);
  ASSERT_EQ(unconfined_->rename_entry("/lab", "/moved").error, 0);
  expect_same_inode("/imported/../..", "/moved");
  const Response listing = confined_->list_directory("/", kWithAttributes);
  EXPECT_EQ(listing.entries.size(), 4U);
  for (const DirectoryEntry& entry : listing.entries) {
    EXPECT_TRUE(entry.attributes);
    expect_same_inode({entry.handle, ""}, ("/moved/" + entry.name).c_str());
  }
  check_canopy({"fsck"});
}

TEST_F(ConfinementTest, RefusesMountCalls) {
  EXPECT_EQ(
      confined_->issue_request(make_mount_request(get_first_orphan_cursor(), ListOrphans{})).error,
      EPERM);
  EXPECT_EQ(confined_->get_attributes("a/file", kEachName).error, EPERM);
}

}  // namespace
}  // namespace canopy
