// Drains and restarts servers while the cluster serves. Every function needs an administrator key,
// and throws UnavailableError after BlockingClient::kProgressTimeoutNs without progress.
#pragma once

#include "client/blocking_client.h"

namespace canopy {

// Returns once a controller has written the change to etcd. Throws std::runtime_error on a refusal.
// Returns a description of each change.
std::vector<std::string> call_controller(BlockingClient& client, const ControllerRequest& request);

// Returns once the other servers have taken over all replicas of `server`.
void drain_server(BlockingClient& client, ServerId server);
// Returns once `server` has its replicas back and is the primary of its own shard.
void undrain_server(BlockingClient& client, ServerId server);

// Waits for full redundancy, hands the shards of `server` over, calls `restart_process`, and
// returns once the new process has caught up and has taken its shard back.
void restart_server(BlockingClient& client, ServerId server,
                    const std::function<void()>& restart_process);

}  // namespace canopy
