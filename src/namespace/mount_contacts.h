// What a shard knows of mounts beyond its records. A failover or a move loses it.
#pragma once

#include "namespace/capability_waiters.h"
#include "namespace/session_routes.h"

namespace canopy {

struct MountContacts {
  explicit MountContacts(const ShardContext& context)
      : capability_waiters(context), session_routes(context) {}

  CapabilityWaiters capability_waiters;
  SessionRoutes session_routes;
};

}  // namespace canopy
