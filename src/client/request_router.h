// Chooses the server that receives an attempt.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "model/cluster_map.h"
#include "model/range_map.h"
#include "runtime/environment.h"

namespace canopy {

struct RequestTarget {
  ServerId server = 0;
  Ownership ownership;  // Generation 0 unless the shard is the routing key's cached owner.
};

// Any primary forwards a request to its owner, so an open connection is preferred to a handshake.
class RequestRouter {
 public:
  RequestRouter(const ClusterMap& map, Network& network, std::mt19937_64& random)
      : map_(map), network_(network), random_(random) {}

  // `owner` is the routing key's entry in the location cache. Returns std::nullopt if no shard has
  // a primary. Starts to connect to an owner that several requests could not reach directly.
  std::optional<RequestTarget> choose_target(Ownership owner, uint32_t attempt);
  // Whether packets to the primary of `shard` take so long that a burst can fill its queue before
  // the clients learn of the split.
  bool is_distant(ShardId shard) const;
  // One of a few other shards, which forward to `owner` in batches. Returns std::nullopt if this
  // process is connected to none of those that it tries.
  std::optional<RequestTarget> choose_entry_shard(ShardId owner);
  // A request that `server` has answered itself took `latency_ns`.
  void record_latency(ServerId server, Nanoseconds latency_ns);

 private:
  bool is_primary_connected(ShardId shard) const;
  std::optional<RequestTarget> choose_random_target(bool prefers_connected);

  const ClusterMap& map_;
  Network& network_;
  std::mt19937_64& random_;
  std::vector<uint32_t> indirect_counts_;  // By owner: requests sent through another shard.
  std::vector<Nanoseconds> latencies_ns_;  // By server: a moving average.
};

}  // namespace canopy
