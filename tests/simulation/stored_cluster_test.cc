// Opens the data of each format version. A failure means that the disk format has changed: never
// regenerate a data set, but follow "Compatibility" in docs/disk-format.md.
#include "simulation/stored_cluster.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/admin/backup.h"
#include "client/quota_administration.h"
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"
#include "simulation/quota_fixture.h"
#include "transaction/retry_table.h"
#include "transaction/stored_response.h"

namespace canopy::simulation {
namespace {

using ::testing::Contains;
using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::Field;
using ::testing::IsEmpty;
using ::testing::Key;
using ::testing::StartsWith;

class FormatVersionTest : public ::testing::TestWithParam<const char*> {
 protected:
  void SetUp() override { wait_until_quiescent(cluster); }
  void TearDown() override { verify_cluster(cluster); }

  std::string execute_mount_call(const Handle& handle, const MountCall& call) {
    return cluster.require_success(make_mount_request(handle, call)).value;
  }

  StoredCluster stored =
      read_stored_cluster(fmt::format("{}/format-{}", CANOPY_STORED_DATA_DIRECTORY, GetParam()));
  // With the generator's seed, the processes would repeat their incarnations and client ids.
  SimulatedCluster cluster{
      {.server_count = kStoredServerCount, .seed = 2, .records_history = false}, stored.state};
};

TEST_P(FormatVersionTest, RecoversTheWholeTreeFromCheckpointsAndLogs) {
  EXPECT_THAT(stored.state.disks, Each(Contains(Key(StartsWith("checkpoint-")))));
  EXPECT_EQ(describe_tree(cluster), stored.expected_tree);
  for (ServerId server = 0; server < kStoredServerCount; ++server) {
    EXPECT_THAT(cluster.get_disk(server).list_files(), Not(Contains(Key(StartsWith("damaged-")))));
  }
}

TEST_P(FormatVersionTest, FinishesTheMovesAndRenamesInFlight) {
  for (const char* name : {"channel.recovered_batch", "migration.recovered", "migration.exported",
                           "transaction.recovered", "router.recovered_message"}) {
    EXPECT_GT(cluster.get_trace_point_count(name), 0) << name;
  }
  EXPECT_THAT(cluster.fetch_owners(cluster.fetch_subtree_range("/b/moving")), ElementsAre(1));
  EXPECT_EQ(cluster.list_directory("/b/moving").size(), 24);
  EXPECT_THAT(cluster.list_directory("/undecided"), IsEmpty());
  EXPECT_THAT(cluster.list_directory("/b/undecided"), IsEmpty());
  EXPECT_THAT(cluster.list_directory("/a/undecided"), ElementsAre("decided", "sent"));
  EXPECT_THAT(cluster.list_directory("/b/handed-off/undecided"), ElementsAre("held"));
}

TEST_P(FormatVersionTest, KeepsSessionsFileLocksAndOrphans) {
  execute_mount_call(get_session_table_handle(), CheckSession{stored.session});
  const auto result = decode<LockResult>(
      execute_mount_call(cluster.require_success(make_stat("/a/locked")).handle,
                         SetFileLock{.lock = {.type = LockType::kShared}, .is_test = true}));
  EXPECT_EQ(result.conflict,
            (FileLock{.registration = stored.get_registration(), .type = LockType::kExclusive}));

  std::vector<std::vector<Registration>> orphan_registrations;
  for (OrphanPage page{{}, get_first_orphan_cursor()}; !page.next_cursor.empty();) {
    page = decode<OrphanPage>(execute_mount_call(page.next_cursor, ListOrphans{}));
    for (const Orphan& orphan : page.orphans) orphan_registrations.push_back(orphan.registrations);
  }
  EXPECT_THAT(orphan_registrations, ElementsAre(ElementsAre(stored.get_registration())));
}

TEST_P(FormatVersionTest, ShardsAgreeOnANewHandleSecret) {
  const Handle handle = cluster.require_success(make_stat("/a/retried")).handle;
  SimulatedClient& client = cluster.add_client(Role::kClient);
  for (ShardId shard = 0; shard < kStoredServerCount; ++shard) {
    cluster.move_range(cluster.fetch_entry_range("/a/retried"), shard);
    EXPECT_EQ(client.execute_request({.location = {handle, {}}}).error, 0);
    EXPECT_EQ(client.execute_request({.location = {Handle(remove_handle_tag(handle)), {}}}).error,
              ESTALE);
  }
}

TEST_P(FormatVersionTest, KeepsPinsPausesAndEvictions) {
  const ShardStatus status = cluster.fetch_shard_status(1);
  EXPECT_EQ(status.pins.at(0).path, "/a");
  EXPECT_TRUE(status.is_balancer_paused);
  for (uint64_t index = 1; index <= kStoredEvictedClient; ++index) cluster.add_client();
  SimulatedClient& evicted = cluster.get_client(kStoredEvictedClient);
  EXPECT_EQ(evicted.execute_request(make_stat("/a/locked")).error, kClientEvicted);
}

TEST_P(FormatVersionTest, KeepsSharersAndInodeCounters) {
  cluster.require_success(make_set_xattr("/", 1));
  EXPECT_GT(cluster.get_trace_point_count("grant.released"), 0);
  for (const char* path : {"/new", "/a/new", "/b/new"}) {
    const uint64_t inode_number =
        cluster.require_success(make_create(path)).attributes.inode_number;
    EXPECT_THAT(stored.expected_tree,
                Not(::testing::HasSubstr(fmt::format("inode={} ", inode_number))));
  }
}

TEST_P(FormatVersionTest, KeepsTheResultOfTheLastCreate) {
  const ClientRequest create{.request = make_create("/a/retried")};
  const Response expected = cluster.require_success(make_stat("/a/retried"));
  std::vector<Response> responses;
  cluster.find_server(1)->find_replica_state(1)->scan_table(
      Table::kRetry, {}, [&](std::string_view, std::string_view value) {
        const auto record = decode<RetryRecord>(value);
        ClientRequest request = create;
        request.routing_key = record.routing_key;
        const Response response = decode_stored_response(record.response, request);
        if (response.created) responses.push_back(response);
        return true;
      });
  ASSERT_EQ(responses.size(), 1);
  EXPECT_EQ(responses.front().attributes, expected.attributes);
  EXPECT_EQ(responses.front().handle, remove_handle_tag(expected.handle));
}

INSTANTIATE_TEST_SUITE_P(Versions, FormatVersionTest,
                         ::testing::Values("1", "2", "2-policies", "3", "4"));

// For the data sets with ACLs, a sealed tree, a quota and a trash.
class StoredPolicyTest : public FormatVersionTest {
 protected:
  int get_error(const Request& request) { return cluster.execute_request(request).error; }

  BlockingClient client = cluster.add_client().make_blocking_client();
};

TEST_P(StoredPolicyTest, EnforcesAndInheritsAcls) {
  cluster.require_success(make_mkdir("/a/acl/inherited/new"));
  for (const char* path : {"/a/acl", "/a/acl/inherited", "/a/acl/inherited/new"}) {
    Request listing = make_request(Operation::kReaddir, path);
    listing.credentials = {.uid = kStoredDeniedUid, .gid = 1};
    EXPECT_EQ(get_error(listing), EACCES) << path;
    ++listing.credentials.uid;
    EXPECT_EQ(get_error(listing), 0) << path;
  }
}

TEST_P(StoredPolicyTest, KeepsSealedTreeAndItsHolder) {
  EXPECT_EQ(get_error(make_chmod("/a/sealed/file", 0600)), EROFS);
  EXPECT_EQ(get_error(make_create("/a/sealed/new")), EROFS);
  EXPECT_EQ(get_error(make_rename("/a", "/renamed")), EBUSY);
  const Response top = cluster.require_success(make_stat("/a/sealed"));
  EXPECT_THAT(decode<TreeSealStatus>(execute_mount_call(top.handle, GetTreeSeal{})).holders,
              ElementsAre(stored.session));
  execute_mount_call(top.handle, ReleaseSealedTree{top.attributes.inode_number, stored.session});
  EXPECT_TRUE(unseal_tree(client, {}, "/a/sealed"));
  EXPECT_EQ(get_error(make_chmod("/a/sealed/file", 0600)), 0);
}

TEST_P(StoredPolicyTest, KeepsQuotaAndCountsItsUsage) {
  EXPECT_EQ(get_error(make_create("/a/quota/full/new")), EDQUOT);
  EXPECT_EQ(fetch_counted_usage(cluster, "/a/quota"), (Usage{2, 1, 0}));
  const std::vector<QuotaStatus> quotas = list_quotas(client);
  ASSERT_EQ(quotas.size(), 1);
  EXPECT_EQ(quotas[0].path, "/a/quota");
  EXPECT_EQ(quotas[0].quota.inode_limit, 2);
  EXPECT_EQ(quotas[0].quota.byte_limit, 1 << 20);
  EXPECT_EQ(get_error(make_create("/a/quota/full/new")), EDQUOT);
  EXPECT_EQ(get_error(make_unlink("/a/quota/full/file")), 0);
  EXPECT_EQ(get_error(make_create("/a/quota/full/file")), 0);
}

TEST_P(StoredPolicyTest, RestoresFromTrash) {
  const TrashContext context{client, {}, [](const std::string& path, int error) {
                               ADD_FAILURE() << path << ": " << error;
                             }};
  EXPECT_EQ(get_trash_policy(context, "/a/trash").value_or(TrashPolicy{}).retention_seconds,
            kMaxRetentionSeconds);
  EXPECT_EQ(restore_from_trash(context, "/a/trash/directory").restored_count, 2);
  EXPECT_THAT(cluster.list_directory("/a/trash/directory"), ElementsAre("file"));
}

INSTANTIATE_TEST_SUITE_P(Versions, StoredPolicyTest, ::testing::Values("2-policies", "3", "4"));

// The servers adopt the quotas of 0.3 in the background, and each root then reports to its ledger.
TEST(StoredBackupTest, ListsTheQuotasOfRelease03WhileTheyAreAdopted) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedCluster cluster({.server_count = 5, .seed = seed, .records_history = false});
    BlockingClient client = cluster.get_client().make_blocking_client();
    restore_backup(client, CANOPY_STORED_DATA_DIRECTORY "/release-0.3/backup");
    for (const Nanoseconds end_ns = cluster.get_now_ns() + kSecond;
         cluster.get_now_ns() < end_ns;) {
      ASSERT_THAT(list_quotas(client), ElementsAre(Field(&QuotaStatus::path, "/quota"),
                                                   Field(&QuotaStatus::path, "/quota/full")))
          << "seed=" << seed;
    }
    const Response registry = cluster.require_success(make_quota_query({{}, "/"}, ListQuotas{}));
    EXPECT_THAT(decode<QuotaRootPage>(registry.value).roots, IsEmpty()) << "seed=" << seed;
    verify_cluster(cluster);
  }
}

// For the data sets with snapshots, a capability and two shards per server.
using StoredSnapshotTest = FormatVersionTest;

TEST_P(StoredSnapshotTest, KeepsSnapshotsAcrossChangesAndMoves) {
  EXPECT_THAT(stored.expected_snapshots, ::testing::HasSubstr("/.snapshots/0/versions/removed "));
  EXPECT_EQ(describe_snapshots(cluster), stored.expected_snapshots);
  cluster.require_success(make_unlink("/versions/changed"));
  cluster.move_subtree("/versions", 5);
  EXPECT_EQ(describe_snapshots(cluster), stored.expected_snapshots);
}

TEST_P(StoredSnapshotTest, KeepsTheSecondShardOfEachServer) {
  EXPECT_EQ(cluster.get_shard_count(), 2 * kStoredServerCount);
  EXPECT_THAT(cluster.fetch_owners(cluster.fetch_subtree_range("/versions")), ElementsAre(4));
}

TEST_P(StoredSnapshotTest, KeepsTheCapabilityAndItsObject) {
  const auto status = decode<WriterStatus>(execute_mount_call(
      cluster.require_success(make_stat("/a/written")).handle,
      RegisterWriter{.registration = {stored.session + 1, 1}, .capability = Capability::kShared}));
  EXPECT_FALSE(status.is_granted);
  EXPECT_THAT(status.holders, ElementsAre(stored.get_registration()));
  EXPECT_EQ(status.object, kStoredObject);
}

INSTANTIATE_TEST_SUITE_P(Versions, StoredSnapshotTest, ::testing::Values("4"));

}  // namespace
}  // namespace canopy::simulation
