// Writes the data set of the current format version. See docs/disk-format.md.
#include <iostream>

#include "client/quota_administration.h"
#include "client/snapshots.h"
#include "client/trash.h"
#include "client/tree_sealer.h"
#include "controller/stored_map.h"
#include "model/acl.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"
#include "simulation/stored_cluster.h"

namespace canopy::simulation {
namespace {

// Shard 0 owns all but the contents of /a, /b and /versions.
constexpr ShardId kShardA = 1;
constexpr ShardId kShardB = 2;
constexpr ShardId kSecondShard = 4;  // Of server 1.
constexpr Nanoseconds kSettleTime = 50 * kMillisecond;

ClusterOptions make_options() {
  ClusterOptions options{
      .server_count = kStoredServerCount, .shards_per_server = 2, .records_history = false};
  options.server.balancer.is_enabled = false;
  options.server.shard = {.migration = {.handoff_record_count = 2, .handoff_window_bytes = 512}};
  options.server.log = {.checkpoint_log_bytes = 256 << 10, .segment_bytes = 64 << 10};
  return options;
}

void create_directories(SimulatedCluster& cluster) {
  for (const char* path : {"/a", "/a/undecided", "/b", "/b/undecided", "/b/moving", "/b/removed",
                           "/b/handed-off", "/b/handed-off/undecided", "/undecided"}) {
    cluster.require_success(make_mkdir(path));
  }
  cluster.move_subtree("/a", kShardA);
  cluster.move_subtree("/b", kShardB);
  cluster.move_subtree("/b/removed", kShardA);
}

void create_administration_records(SimulatedCluster& cluster) {
  const std::vector<AdminRequest> requests = {
      SetPin{{cluster.fetch_subtree_range("/a"), "/a"}, /*is_pinned=*/true},
      SetBalancerPaused{true}, EvictClient{kStoredEvictedClient}};
  for (const AdminRequest& request : requests) {
    for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
      cluster.get_client().execute_admin_request(shard, request);
    }
  }
}

void create_records(SimulatedCluster& cluster) {
  for (const char* path :
       {"/a/attributes", "/a/linked", "/a/forwarded", "/a/undecided/decided", "/b/removed/file",
        "/b/undecided/sent", "/undecided/parked", "/undecided/held"}) {
    cluster.require_success(make_create(path));
  }
  for (int index = 0; index < 24; ++index) {
    cluster.require_success(make_create(fmt::format("/b/moving/{}", index)));
  }
  const std::vector<Request> requests = {
      {.operation = Operation::kSetattr,
       .location = {{}, "/a/attributes"},
       .flags = kSetUid | kSetGid | kSetSize | kSetAtime | kSetMtime,
       .uid = 1000,
       .gid = 100,
       .size = 5'000'000'000,
       .atime_ns = -1,
       .mtime_ns = 2},
      {.operation = Operation::kSetXattr,
       .location = {{}, "/a/attributes"},
       .name = "user.name",
       .value = "value"},
      {.operation = Operation::kMknod,
       .location = {{}, "/device"},
       .mode = S_IFCHR | 0600,
       .device = 0x103},
      make_symlink("a/attributes", "/symlink"),
      make_link("/a/linked", "/b/linked"),
      make_rename("/a/forwarded", "/b/forwarded"),
      make_mkdir("/a/renamed"),
      make_create("/a/renamed/file"),
      make_rename("/a/renamed", "/b/renamed"),
      make_mkdir("/a/renamed"),  // Its slot is in use, so its inode number gives its placement.
      make_create("/a/renamed/file")};
  for (const Request& request : requests) cluster.require_success(request);
}

// Leaves old versions of entries, inodes, links and a directory time.
void create_snapshots(SimulatedCluster& cluster, StoredCluster& stored) {
  cluster.require_success(make_mkdir("/versions"));
  cluster.move_subtree("/versions", kSecondShard);
  const std::vector<std::vector<Request>> changes = {
      {make_create("/versions/removed"), make_create("/versions/changed"),
       make_link("/versions/changed", "/a/version-link"), make_mkdir("/versions/directory"),
       make_create("/versions/directory/file")},
      {make_unlink("/versions/removed"), make_chmod("/versions/changed", 0600),
       make_rename("/versions/directory", "/versions/renamed")}};
  BlockingClient client = cluster.get_client().make_blocking_client();
  for (size_t index = 0; index < changes.size(); ++index) {
    for (const Request& request : changes[index]) cluster.require_success(request);
    create_snapshot(client, std::to_string(index));
  }
  cluster.require_success(make_unlink("/a/version-link"));
  cluster.require_success(make_create("/versions/new"));
  stored.expected_snapshots = describe_snapshots(cluster);
}

void create_mount_records(SimulatedCluster& cluster, StoredCluster& stored) {
  const Response renewal = cluster.require_success(
      make_mount_request(get_session_table_handle(),
                         RenewSession{.timeout_ms = kMaxSessionTimeoutMs, .data_directory_id = 1}));
  stored.session = decode<SessionStatus>(renewal.value).session;
  for (const char* path : {"/a/locked", "/b/orphan"}) {
    Request create = make_create(path);
    create.flags |= kWithContents;
    cluster.require_success(make_mount_request(
        cluster.require_success(create).handle,
        SetFileLock{{.registration = stored.get_registration(), .type = LockType::kExclusive}}));
  }
  cluster.require_success(make_unlink("/b/orphan"));
  cluster.require_success(
      make_mount_request(cluster.require_success(make_create("/a/written")).handle,
                         RegisterWriter{.registration = stored.get_registration(),
                                        .object = kStoredObject,
                                        .capability = Capability::kExclusive}));
}

void create_acl_records(SimulatedCluster& cluster) {
  using enum AclTag;
  const Acl acl = {
      {kOwner, 7}, {kNamedUser, 0, kStoredDeniedUid}, {kOwningGroup, 5}, {kMask, 5}, {kOther, 5}};
  cluster.require_success(make_mkdir("/a/acl"));
  for (const std::string_view name : {kAccessAclXattr, kDefaultAclXattr}) {
    cluster.require_success({.operation = Operation::kSetXattr,
                             .location = {{}, "/a/acl"},
                             .name = std::string(name),
                             .value = encode_acl(acl)});
  }
  cluster.require_success(make_mkdir("/a/acl/inherited"));
}

// `session` holds the sealed tree.
void create_policy_records(SimulatedCluster& cluster, SessionId session) {
  for (const Request& request :
       {make_mkdir("/a/sealed"), make_create("/a/sealed/file"), make_mkdir("/a/quota"),
        make_mkdir("/a/quota/full"), make_create("/a/quota/full/file"), make_mkdir("/a/trash"),
        make_mkdir("/a/trash/directory"), make_create("/a/trash/directory/file")}) {
    cluster.require_success(request);
  }
  BlockingClient client = cluster.get_client().make_blocking_client();
  seal_tree(client, {}, "/a/sealed");
  const Response top = cluster.require_success(make_stat("/a/sealed"));
  cluster.require_success(
      make_mount_request(top.handle, HoldSealedTree{top.attributes.inode_number, session}));
  set_quota(client, "/a/quota", {.inode_limit = 2, .byte_limit = 1 << 20});
  const auto fail = [](const std::string& path, int error) {
    throw SimulationFailure(fmt::format("path={} error={}", path, error));
  };
  set_trash_policy({client, {}, fail}, "/a/trash", kMaxRetentionSeconds);
  cluster.require_success(make_unlink("/a/trash/directory/file"));
  cluster.require_success(make_rmdir("/a/trash/directory"));
}

// Leaves every type of channel message in the outbox from kShardB to kShardA, and a transaction and
// a message parked on kShardA. Returns the filter that holds the channel.
FilterId start_work(SimulatedCluster& cluster) {
  const std::vector<Request> renames = {
      make_rename("/a/undecided/decided", "/b/decided"),
      make_rename("/b/undecided/sent", "/a/undecided/sent"),
      make_rename("/undecided/parked", "/a/undecided/decided"),
      make_rename("/undecided/held", "/b/handed-off/undecided/held")};
  // Each rename and its inverse cache the grants that it needs.
  for (const Request& rename : renames) {
    const std::string temporary_path = rename.destination.path + ".tmp";
    cluster.require_success(make_rename(rename.location.path, temporary_path));
    cluster.require_success(make_rename(temporary_path, rename.location.path));
  }
  const KeyRange handed_off = cluster.fetch_subtree_range("/b/handed-off/undecided");
  const KeyRange moving = cluster.fetch_subtree_range("/b/moving");
  cluster.require_success(make_unlink("/b/removed/file"));

  cluster.get_client().start_request(make_rmdir("/b/removed"));
  if (!cluster.run_until_trace_point("transaction.applied_redo")) {
    throw SimulationFailure("rmdir was not decided");
  }
  const FilterId filter =
      cluster.get_network().add_filter(FilterAction::kHold, [](const MessageView& message) {
        return message.sender == make_server_node(kShardB) &&
               message.destination == make_server_node(kShardA) &&
               get_message_type(message) == MessageType::kShardMessages;
      });
  for (const KeyRange& range : {handed_off, moving}) {
    cluster.start_move(range, kShardA);
    cluster.run_for(kSettleTime);
  }
  for (const Request& rename : renames) {
    cluster.get_client().start_request(rename);
    cluster.run_for(kSettleTime);
  }
  return filter;
}

void require_records_in_all_tables(SimulatedCluster& cluster) {
  for (size_t table = 0; table < kTableCount; ++table) {
    uint64_t record_count = 0;
    for (ShardId shard = 0; shard < cluster.get_shard_count(); ++shard) {
      record_count += cluster.fetch_shard_status(shard).record_counts[table];
    }
    if (record_count == 0) throw SimulationFailure(fmt::format("table={} is empty", table));
  }
}

StoredCluster generate_stored_cluster() {
  Handle confined_root;  // Outlives the cluster.
  SimulatedCluster cluster(make_options());
  create_directories(cluster);
  create_administration_records(cluster);
  create_records(cluster);
  StoredCluster stored;
  create_snapshots(cluster, stored);
  create_mount_records(cluster, stored);
  confined_root = cluster.require_success(make_stat("/b")).handle;
  SimulatedClient& confined = cluster.add_client(Role::kAdministrator, confined_root);
  if (confined.execute_request(make_rename("/linked", "/hinted")).error != 0) {
    throw SimulationFailure("the rename by a confined key failed");
  }
  create_acl_records(cluster);
  create_policy_records(cluster, stored.session);
  cluster.add_client().execute_request(make_create("/a/retried"));  // Its retry record stays.
  const FilterId filter = start_work(cluster);
  require_records_in_all_tables(cluster);

  stored.state.cluster_map = encode_stored_map(cluster.get_cluster_map());
  for (ServerId server = 0; server < kStoredServerCount; ++server) {
    stored.state.disks.push_back(cluster.get_disk(server).copy_image());
  }
  // The expected tree does not depend on recovery: this cluster continues without a restart.
  cluster.get_network().remove_filter(filter);
  verify_cluster(cluster);
  stored.expected_tree = describe_tree(cluster);
  return stored;
}

}  // namespace
}  // namespace canopy::simulation

int main(int argument_count, char** arguments) try {
  if (argument_count != 2 || std::filesystem::exists(arguments[1])) {
    throw std::invalid_argument("usage: canopy_stored_cluster NEW_DIRECTORY");
  }
  canopy::simulation::write_stored_cluster(canopy::simulation::generate_stored_cluster(),
                                           arguments[1]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
