// Drains and restarts servers while the cluster serves. Every function needs an administrator key,
// and throws UnavailableError after BlockingClient::kProgressTimeoutNs without progress.
#pragma once

#include "client/blocking_client.h"

namespace canopy {

struct ControllerResult {
  std::vector<std::string> events;  // A description of each change.
  uint64_t map_version = 0;         // That the successful attempt carried.
};

// Returns once a controller has written the change to etcd. Sets the `map_version` of each attempt.
// Throws std::runtime_error on a refusal.
ControllerResult execute_controller_request(BlockingClient& client, ControllerRequest request);
// The same, for only the events.
std::vector<std::string> call_controller(BlockingClient& client, const ControllerRequest& request);

// Returns once all replicas of the new shards have caught up.
void set_shards_per_server(BlockingClient& client, uint32_t count);

// Returns once the other servers have taken over all replicas of `server`. If a shard waits for
// that server, which does not answer, declares it absent, even if too few servers remain for the
// drain.
void drain_server(BlockingClient& client, ServerId server);
// Returns once `server` has its replicas back and is the primary of its own shard.
void undrain_server(BlockingClient& client, ServerId server);

// Waits for full redundancy, hands the shards of `server` over, calls `restart_process`, and
// returns once the new process has caught up and has taken its shard back. Never ends a drain:
// returns false if the server is drained before the end, and skips the remaining steps.
bool restart_server(BlockingClient& client, ServerId server,
                    const std::function<void()>& restart_process);

}  // namespace canopy
