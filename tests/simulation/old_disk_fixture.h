// Shared by the tests that start servers on copies of their disks.
#pragma once

#include "simulation/operator_fixture.h"

namespace canopy::simulation {

class OldDiskFixture : public OperatorFixture {
 protected:
  using DiskCopies = std::vector<SimulatedDisk::Image>;  // Indexed by ServerId.

  // Many tests leave a cluster that is unavailable or has lost writes.
  void TearDown() override {}

  // Returns an empty string if a controller accepts `request`.
  std::string get_refusal(const ControllerRequest& request) {
    try {
      call_controller(*client, request);
      return {};
    } catch (const std::runtime_error& error) {
      return error.what();
    }
  }

  void restart_all_servers() {
    for (ServerId server = 0; server < options.server_count; ++server)
      cluster->restart_server(server);
    cluster->run_for(5 * kSecond);
  }

  DiskCopies copy_disks() {
    DiskCopies copies;
    for (ServerId server = 0; server < options.server_count; ++server)
      copies.push_back(cluster->get_disk(server).copy_image());
    return copies;
  }

  // Leaves all servers stopped.
  void replace_disks(const DiskCopies& copies) {
    for (ServerId server = 0; server < copies.size(); ++server) {
      cluster->crash_server(server);
      cluster->get_disk(server).restore_image(copies[server]);
    }
  }

  // Starts the servers, and returns copies of their disks from before the creation of "/file-0".
  DiskCopies start_and_copy_old_disks(uint32_t server_count = 3) {
    start_with_client(server_count);
    cluster->run_for(3 * kSecond);
    DiskCopies copies = copy_disks();
    create_files(1);
    cluster->run_for(3 * kSecond);  // Until the controller knows the committed position.
    return copies;
  }
};

}  // namespace canopy::simulation
