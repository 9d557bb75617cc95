// Gives each shard witnesses of its commits that need neither etcd nor a controller.
#pragma once

#include <map>

#include "replication/control_messages.h"
#include "runtime/environment.h"

namespace canopy {

// Sends the committed position of a primary to two servers without a replica of its shard. They log
// it, and report it to the cold-start barrier. See journal/cold-start.md.
class CommitNotifier {
 public:
  CommitNotifier(const ClusterMap& map, const Clock& clock, Network& network)
      : map_(map), clock_(clock), network_(network) {}

  // Call with each heartbeat for each serving primary. Sends a changed position every 500 ms.
  void send_due_notice(ShardId shard, LogPosition committed);

 private:
  struct Notice {
    LogPosition committed;
    Nanoseconds next_send_ns = 0;
  };

  const ClusterMap& map_;
  const Clock& clock_;
  Network& network_;
  std::map<ShardId, Notice> last_notices_;
};

}  // namespace canopy
