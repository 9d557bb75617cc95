// Shared by the tests of what a restore, a salvage and a repair leave to the mounts.
#pragma once

#include "client/admin/backup.h"
#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "fuse/object_checker.h"
#include "simulation/mount_fixture.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {

// Of six servers, shard 0 is on servers 0, 1 and 2. Shard 3 is on the others, and owns "/b".
class RecoveryFixture : public ReplicationFixture {
 protected:
  using DiskCopies = std::map<ServerId, SimulatedDisk::Image>;

  RecoveryFixture() {
    options.server_count = 6;
    options.records_history = false;  // A loss of acknowledged writes is not linearizable.
    replace_cluster();
    cluster->require_success(make_mkdir("/b"));
    cluster->move_subtree("/b", 3);
  }

  // Starts an empty cluster, one hour later by the wall clocks than the previous one.
  void replace_cluster() {
    client.reset();
    start_cluster();
    shift_wall_clocks(wall_offset_ns += 3600 * kSecond);
    client.emplace(cluster->add_client().make_blocking_client());
  }
  void shift_wall_clocks(Nanoseconds offset_ns) {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->get_host(make_server_node(server)).shift_wall_clock(offset_ns);
    cluster->run_for(2 * kSecond);
  }
  void restore_into_new_cluster() {
    replace_cluster();
    restore_backup(*client, backup_file);
  }

  void run_repair() {
    const uint64_t map_version = cluster->get_cluster_map().version;
    repair_cluster(*client);
    // A mutation with the logical time from before the repair could fail with kOutcomeUnknown.
    cluster->require_success(make_stat("/"));
    // Unlike `fsck --repair`, this must also repair a clean cluster. Only a repair gives the rows a
    // generation of at least 2^24 times the version of the map.
    for (const ShardStatus& status : client->call_all_shards(GetShardStatus{})) {
      for (const RangeRow& row : status.owned_rows)
        EXPECT_GT(row.ownership.generation, map_version << 24);
    }
  }
  DiskCopies copy_disks(const std::vector<ServerId>& servers = {0, 1, 2, 3, 4, 5}) {
    cluster->run_for(kSecond);
    DiskCopies copies;
    for (const ServerId server : servers) copies[server] = cluster->get_disk(server).copy_image();
    return copies;
  }
  void salvage_from_disks(const DiskCopies& copies) {
    cluster->run_for(3 * kSecond);  // Until the controller knows the committed positions.
    for (const auto& [server, disk] : copies) cluster->crash_server(server);
    for (const auto& [server, disk] : copies) restart_with_disk(server, disk);
    cluster->run_for(4 * kSecond);
    call_controller(*client, SalvageShards{{}, true});
    run_repair();
  }

  std::unique_ptr<SimulatedMount> start_mount() {
    return std::make_unique<SimulatedMount>(*cluster, cluster->add_client(), data);
  }
  // Writes to the existing file `path`, through a mount that exists only during the call.
  void write_file(const std::string& path, std::string_view text) {
    const auto mount = start_mount();
    const auto file = require_value(mount->open_file(make_stat(path)));
    ASSERT_EQ(mount->write_text(*file, text).error, 0);
    ASSERT_EQ(mount->files.close_file(*mount, file).error, 0);
    ASSERT_EQ(mount->session.close_session(*mount).error, 0);
  }
  // Returns the inode number.
  uint64_t create_file(const std::string& path) {
    return cluster->require_success(make_create(path)).attributes.inode_number;
  }
  FsckReport check_objects(bool settles_sizes) {
    fuse::ObjectChecker checker(*client, data, settles_sizes);
    return run_fsck(*client, &checker);
  }

  // With the id that a SimulatedMount reports.
  static fuse::DataDirectory make_data_directory(const std::filesystem::path& path) {
    const auto link = fuse::DataDirectory(path, 0).get_path() / "id";
    std::filesystem::remove(link);
    std::filesystem::create_symlink("1", link);
    return {path, 0};
  }

  TemporaryDirectory directory;
  std::filesystem::path backup_file = directory.get_path() / "backup";
  fuse::DataDirectory data = make_data_directory(directory.get_path());
  std::optional<BlockingClient> client;
  Nanoseconds wall_offset_ns = 0;
};

}  // namespace canopy::simulation
