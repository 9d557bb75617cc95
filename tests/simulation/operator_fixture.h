// Shared by the tests of an administrator's commands.
#pragma once

#include "client/admin/server_lifecycle.h"
#include "simulation/replication_fixture.h"

namespace canopy::simulation {

class OperatorFixture : public ReplicationFixture {
 protected:
  void start_with_client(uint32_t server_count) {
    client.reset();
    options.server_count = server_count;
    start_cluster();
    client.emplace(cluster->add_client().make_blocking_client());
  }

  // Leaves the controllers running, and all servers stopped.
  void lose_etcd_data() {
    for (uint32_t index = 0; index < options.controller_count; ++index)
      cluster->crash_controller(index);
    for (ServerId server = 0; server < cluster->get_server_count(); ++server)
      cluster->crash_server(server);
    cluster->run_for(kSecond);
    cluster->get_etcd().lose_data();
    for (uint32_t index = 0; index < options.controller_count; ++index)
      cluster->restart_controller(index);
  }

  // Leaves shard 0 only the replica of server 0.
  void lose_backup_disks() {
    cluster->run_for(kSecond);
    for (const ServerId server : {0, 1, 2}) cluster->crash_server(server);
    cluster->restart_server(0);
    for (const ServerId server : {1, 2}) restart_with_disk(server, {});
    cluster->run_for(10 * kSecond);
  }

  // Only servers 3 to 5 have replicas afterwards.
  void replace_initial_servers() {
    start_with_client(3);
    create_files(1);
    for (int index = 0; index < 3; ++index) cluster->add_server();
    wait_until([&] { return cluster->get_cluster_map().shards.size() == 6; });
    for (const ServerId server : {0, 1, 2}) drain_server(*client, server);
  }

  std::optional<BlockingClient> client;
};

}  // namespace canopy::simulation
