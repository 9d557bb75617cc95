#include "fuzz/policy_tree.h"

#include "client/tree_sealer.h"
#include "model/mount_messages.h"
#include "simulation/cluster_checks.h"

namespace canopy::fuzz {

using simulation::make_create;
using simulation::make_link;
using simulation::make_mkdir;

void create_policy_tree(simulation::SimulatedCluster& cluster) {
  const auto execute_call = [&](const std::string& path, const MountCall& call) {
    const Handle handle = cluster.require_success(simulation::make_stat(path)).handle;
    cluster.require_success(make_mount_request(handle, call));
  };
  for (const char* path : {"/q", "/q/a", "/q/b", "/q/b/d", "/q/sealed", "/other"})
    cluster.require_success(make_mkdir(path, 0777));
  if (cluster.get_server_count() > 1) cluster.move_subtree("/q/b", 1);
  execute_call("/q", SetQuota{20, 1 << 20, 1 << 10});
  execute_call("/q/b", SetQuota{.inode_limit = 5});
  execute_call("/q", SetTrashPolicy{kSecondsPerDay});
  for (const Request& request :
       {make_create("/q/a/f"), make_create("/q/b/d/g"), make_create("/q/sealed/s"),
        make_link("/q/a/f", "/q/b/f"), make_link("/q/a/f", "/q/b/removed"),
        make_link("/q/a/f", "/other/f"), simulation::make_unlink("/q/b/removed"),
        simulation::make_unlink("/q/b/d/g"), simulation::make_rmdir("/q/b/d")}) {
    cluster.require_success(request);
  }
  BlockingClient client = cluster.get_client().make_blocking_client();
  seal_tree(client, {}, "/q/sealed");
  cluster.require_success(
      make_mount_request(get_session_table_handle(), RenewSession{.timeout_ms = 60'000}));
  execute_call("/q/a/f", RegisterWriter{.registration = {1, 1}});
  execute_call("/q/a/f", ReserveBytes{1000, 2000});
  wait_until_quiescent(cluster);
}

}  // namespace canopy::fuzz
