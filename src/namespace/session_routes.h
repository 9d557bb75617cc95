// How a shard reaches the mounts whose sessions it has renewed.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "channel/shard_context.h"
#include "model/capability_messages.h"

namespace canopy {

// Not logged: after a failover or a move, a mount is unreachable until its next renewal.
class SessionRoutes {
 public:
  explicit SessionRoutes(const ShardContext& context) : context_(context) {}

  void record_renewal(SessionId session, const ClientRoute& route);
  // Drops `notice` if the route of `recipient` is unknown.
  void send_notice(const Registration& recipient, const MountNotice& notice) const;

 private:
  using RouteMap = absl::flat_hash_map<SessionId, ClientRoute>;

  const ShardContext& context_;
  RouteMap current_routes_;
  RouteMap previous_routes_;  // Dropped at the next rotation.
  Nanoseconds next_rotation_ns_ = 0;
};

}  // namespace canopy
