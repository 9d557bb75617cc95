// A client key can use only the handles that a server has issued. See model/handle_tag.h.
#include "simulation/recovery_fixture.h"
#include "support/known_bug.h"

namespace canopy::simulation {
namespace {

Request make_handle_request(Operation operation, const Handle& handle,
                            const std::string& path = "") {
  return {.operation = operation, .location = {handle, path}, .mode = 0777};
}

class HandleTagTest : public SimulatedMountTest {
 protected:
  int get_client_error(const Request& request) { return client.execute_request(request).error; }
  int stat_handle(const Handle& handle) {
    return get_client_error(make_handle_request(Operation::kStat, handle));
  }

  std::vector<WrittenFile> scan_written_files() {
    std::vector<WrittenFile> files;
    for (OrphanPage page{{}, get_first_orphan_cursor()}; !page.next_cursor.empty();) {
      page = decode<OrphanPage>(
          client.execute_request(make_mount_request(page.next_cursor, ListOrphans{})).value);
      files.insert(files.end(), page.written_files.begin(), page.written_files.end());
    }
    return files;
  }

  // Only that user may search it.
  void create_directory_of_other_user(const std::string& path) {
    Request request = make_mkdir(path, 0700);
    request.credentials = {.uid = 1234, .gid = 1234};
    require_success(request);
  }

  SimulatedClient& client = add_client(Role::kClient);
};

TEST_F(HandleTagTest, EveryUseOfAHandleNeedsItsTag) {
  require_success(make_mkdir("/a/private", 0700));
  const Handle directory = require_success(make_mkdir("/a/private/open", 0777)).handle;
  const Handle other = client.execute_request(make_create("/a/own")).handle;
  Handle transplanted = directory;
  set_handle_tag(transplanted, get_handle_tag(other));
  const auto list_requests = [](const Handle& handle) {
    return std::vector<Request>{make_handle_request(Operation::kStat, handle),
                                make_handle_request(Operation::kReaddir, handle),
                                make_handle_request(Operation::kCreate, handle, "f"),
                                {.location = {handle, "f"}, .flags = kEachName},
                                {Operation::kLink, {handle, "f"}, {{}, "/b/linked"}},
                                {Operation::kRename, {{}, "/a/own"}, {handle, "renamed"}},
                                make_mount_request({}, ListTrash{handle}),
                                make_mount_request(handle, GetTreeSeal{})};
  };
  for (const Handle& forged : {Handle(remove_handle_tag(directory)), transplanted}) {
    for (const Request& request : list_requests(forged))
      EXPECT_EQ(get_client_error(request), ESTALE) << checker::format_call({request, {}});
  }
  for (const Request& request : list_requests(directory))
    EXPECT_EQ(get_client_error(request), 0) << checker::format_call({request, {}});
}

TEST_F(HandleTagTest, AbsolutePathDoesNotExemptABaseThatTheCallUses) {
  require_success(make_mkdir("/a/private", 0700));
  const Response directory = require_success(make_mkdir("/a/private/open", 0777));
  const Handle forged(remove_handle_tag(directory.handle));
  for (const char* path : {"/", "//", "/.", "/a"}) {
    Request seal = make_mount_request(forged, GetTreeSeal{});
    seal.location.path = path;
    EXPECT_EQ(get_client_error(seal), ESTALE) << path;
    EXPECT_EQ(get_client_error({.location = {forged, path}, .flags = kEachName}), ESTALE) << path;
    EXPECT_EQ(client.execute_request({.location = {forged, path}}).handle,
              require_success(make_stat(path)).handle);
  }
}

TEST_F(HandleTagTest, ConfinedKeyNeedsTagsExceptForTheHandleInItsCertificate) {
  static Handle root;                                                 // Outlives the cluster.
  root = remove_handle_tag(require_success(make_stat("/a")).handle);  // As release 0.3 stored it.
  SimulatedClient& confined = add_client(Role::kClient, root);
  const Response created = confined.execute_request(make_create("/f"));
  ASSERT_EQ(created.error, 0);
  EXPECT_EQ(confined.execute_request(make_handle_request(Operation::kStat, created.handle)).error,
            0);
  const Handle untagged(remove_handle_tag(created.handle));
  EXPECT_EQ(confined.execute_request(make_handle_request(Operation::kStat, untagged)).error,
            ESTALE);
}

TEST_F(HandleTagTest, ListingsAndRepeatedRepliesHaveTags) {
  const Future<Response> create = execute_and_lose_reply(make_create("/a/f"));
  release_messages();
  EXPECT_EQ(stat_handle(wait_for_response(create).handle), 0);
  EXPECT_GT(get_trace_point_count("retry.found_result"), 0);
  require_success(make_link("/a/f", "/a/g"));
  require_success(make_mkdir("/a/d"));
  const Response page =
      client.execute_request(make_request(Operation::kReaddir, "/a", kWithAttributes));
  ASSERT_EQ(page.entries.size(), 3);
  for (const DirectoryEntry& entry : page.entries) EXPECT_EQ(stat_handle(entry.handle), 0);
}

TEST_F(HandleTagTest, NewPrimaryVerifiesWithoutTheShardOfTheRoot) {
  const Handle handle = require_success(make_create("/c/f")).handle;
  for (ServerId server = 1; server < get_server_count(); ++server)
    hold_shard_messages(kRootShard, server);
  crash_server(kShardC);
  EXPECT_EQ(stat_handle(handle), 0);
  EXPECT_EQ(stat_handle(Handle(remove_handle_tag(handle))), ESTALE);
}

TEST_F(HandleTagTest, ScanOfAClientKeyYieldsOnlyMaintenanceRights) {
  create_directory_of_other_user("/a/private");
  const auto file = require_value(first.create_file("/a/private/f"));
  require_success(make_chmod("/a/private/f", 0666));
  require_success(make_request(Operation::kRetainHandle, "/a/private/f"));
  const std::vector<WrittenFile> files = scan_written_files();
  ASSERT_EQ(files.size(), 1);
  const Response stat =
      client.execute_request(make_handle_request(Operation::kStat, files[0].handle));
  ASSERT_EQ(stat.error, 0);
  for (const Handle& handle : {files[0].handle, stat.handle}) {
    EXPECT_EQ(get_client_error({Operation::kLink, {handle, {}}, {{}, "/a/stolen"}}), ESTALE);
    EXPECT_EQ(get_client_error(make_handle_request(Operation::kListXattr, handle)), ESTALE);
    EXPECT_EQ(get_client_error(make_handle_request(Operation::kRetainHandle, handle)), ESTALE);
  }

  // A mount that also knows the inode keeps its own rights.
  second.inodes.add_reference({require_success(make_stat("/a/private/f")).handle, stat.attributes});
  second.inodes.update_inode(file->get_inode_number(), {stat.handle, stat.attributes});
  const Handle kept = require_value(second.inodes.find_inode(file->get_inode_number())).handle;
  EXPECT_EQ(get_client_error(make_handle_request(Operation::kListXattr, kept)), 0);
}

TEST_F(HandleTagTest, ScanOfAClientKeyReachesNoFileBelowADirectoryOfRoot) {
  require_success(make_mkdir("/a/private", 0700));
  require_success(make_mkdir("/a/private/open", 0777));
  move_subtree("/a/private/open", kShardC);
  const auto file = require_value(first.create_file("/a/private/open/f"));
  require_success(make_chmod("/a/private/open/f", 0666));
  require_success(make_request(Operation::kRetainHandle, "/a/private/open/f"));
  const Handle handle = scan_written_files().at(0).handle;
  const Request settlement = make_mount_request(handle, SettleContents{});
  EXPECT_EQ(stat_handle(handle), ESTALE);
  EXPECT_EQ(get_client_error(settlement), ESTALE);

  require_success(make_link("/a/private/open/f", "/b/second-name"));
  EXPECT_EQ(stat_handle(handle), 0);
  EXPECT_EQ(get_client_error(settlement), 0);

  require_success(make_unlink("/b/second-name"));
  require_success(make_unlink("/a/private/open/f"));
  EXPECT_KNOWN_BUG(EXPECT_EQ(stat_handle(handle), ESTALE));
}

TEST_F(HandleTagTest, MountOfAClientKeyReclaimsAndSettlesBelowAPrivateDirectory) {
  SimulatedMount squashed{*this, add_client(Role::kClient), data};
  create_directory_of_other_user("/a/private");
  require_success(make_mkdir("/a/root", 0700));
  const auto removed = require_value(first.create_file("/a/root/removed"));
  const auto written = require_value(first.create_file("/a/private/written"));
  require_success(make_chmod("/a/private/written", 0666));
  require_success(make_unlink("/a/root/removed"));
  ASSERT_EQ(fetch_attributes("/a/private/written").writer_count, 1);
  run_mounts({&squashed}, 6 * kSessionTimeout);
  EXPECT_FALSE(has_object(removed));
  EXPECT_EQ(fetch_attributes("/a/private/written").writer_count, 0);
  EXPECT_EQ(get_trace_point_count("handles.refused"), 0);
}

class HandleRecoveryTest : public RecoveryFixture {
 protected:
  int stat_handle(const Handle& handle) {
    return cluster->add_client(Role::kClient)
        .execute_request(make_handle_request(Operation::kStat, handle))
        .error;
  }
};

TEST_F(HandleRecoveryTest, RestoreKeepsTheHandlesOfItsBackup) {
  const Handle handle = cluster->require_success(make_create("/b/f")).handle;
  const KeyRange range = cluster->fetch_subtree_range("/b");
  create_backup(*client, backup_file);
  ++options.seed;
  replace_cluster();
  cluster->move_range(range, 3);
  restore_backup(*client, backup_file);
  EXPECT_EQ(stat_handle(handle), 0);
  EXPECT_EQ(cluster->require_success(make_stat("/b/f")).handle, handle);
}

TEST_F(HandleRecoveryTest, AnotherClusterRefusesThem) {
  const Response original = cluster->require_success(make_create("/f"));
  ++options.seed;
  replace_cluster();
  cluster->require_success(make_mkdir("/b"));
  const Handle handle = cluster->require_success(make_create("/f")).handle;
  ASSERT_EQ(remove_handle_tag(handle), remove_handle_tag(original.handle));
  EXPECT_EQ(stat_handle(original.handle), ESTALE);
}

TEST_F(HandleRecoveryTest, SalvageKeepsThem) {
  const Handle handle = cluster->require_success(make_create("/b/f")).handle;
  const DiskCopies copies = copy_disks({0, 1, 2});
  create_file("/lost");
  salvage_from_disks(copies);
  EXPECT_EQ(stat_handle(handle), 0);
}

TEST_F(HandleRecoveryTest, SalvageThatLosesTheRootKeepsThem) {
  for (int round = 0; round < 4; ++round) {
    const Handle handle = cluster->require_success(make_create("/b/f")).handle;
    salvage_from_disks({{0, {}}, {1, {}}, {2, {}}});
    cluster->run_for(kSecond);
    EXPECT_EQ(stat_handle(handle), 0) << "round=" << round;
    ++options.seed;
    replace_cluster();
    cluster->require_success(make_mkdir("/b"));
    cluster->move_subtree("/b", 3);
  }
}

}  // namespace
}  // namespace canopy::simulation
