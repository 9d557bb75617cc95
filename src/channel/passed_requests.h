// The client requests that a shard has recently passed to other shards.
#pragma once

#include <deque>

#include "channel/shard_context.h"

namespace canopy {

// A failover loses the requests that were forwarded to the replaced primary, and the replies that
// it owed. Their clients have not addressed that shard, so the shard that passed them on tells
// them. Volatile, because only progress depends on it. See journal/failover-in-a-burst.md.
class PassedRequests {
 public:
  explicit PassedRequests(ShardContext& context) : context_(context) {}

  void record_request(ShardId destination, const ClientRoute& route, const AttemptId& id);
  // Sends MessageType::kRequestsLost for the requests that went to `shard`, answered or not.
  void handle_epoch_change(ShardId shard);

 private:
  struct PassedRequest {
    Nanoseconds expiry_ns = 0;
    ShardId destination = 0;
    ClientRoute route;
    AttemptId id;
  };

  void erase_expired_requests(Nanoseconds now_ns);

  ShardContext& context_;
  std::deque<PassedRequest> requests_;  // Oldest first.
};

}  // namespace canopy
