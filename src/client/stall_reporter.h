// Tells the backups of a shard that requests are waiting for its primary.
#pragma once

#include <absl/container/btree_map.h>

#include "model/client_messages.h"
#include "model/cluster_map.h"
#include "runtime/environment.h"

namespace canopy {

// An idle primary sends few heartbeats, so its backups would notice its silence late. They shorten
// their timeout once they know that requests are waiting. See journal/failover-in-a-burst.md.
class StallReporter {
 public:
  // A request counts as waiting after this long without any reply from its owner's primary.
  static constexpr Nanoseconds kMinWaitNs = 50 * kMillisecond;
  // By then the backups suspect a silent primary anyway.
  static constexpr Nanoseconds kMaxWaitNs = 400 * kMillisecond;

  StallReporter(const ClusterMap& map, Network& network) : map_(map), network_(network) {}

  // Only a sample is reported, because the owner may merely have a backlog.
  void record_waiting_request(ShardId owner, const RequestId& id, Nanoseconds now_ns);
  // The backups give a new primary their full timeout, so reports would only add to its backlog.
  void record_failover(ShardId shard, Nanoseconds now_ns) {
    pause_end_ns_[shard] = now_ns + kSecond;
  }
  // Sends MessageType::kRequestsWaiting for the requests since the last call.
  void send_reports();

 private:
  // The server to which a message for `backup` is sent.
  ServerId choose_first_hop(ServerId backup, ServerId primary) const;

  const ClusterMap& map_;
  Network& network_;
  absl::btree_map<ShardId, uint32_t> request_counts_;
  absl::btree_map<ShardId, Nanoseconds> pause_end_ns_;
};

}  // namespace canopy
