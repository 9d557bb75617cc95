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
  Ownership ownership;  // Generation 0 unless the shard is the anchor's cached owner.
};

// Any primary forwards a request to its owner, so an open connection is preferred to a handshake.
class RequestRouter {
 public:
  RequestRouter(const ClusterMap& map, Network& network, std::mt19937_64& random)
      : map_(map), network_(network), random_(random) {}

  // `owner` is the anchor's entry in the location cache. Returns std::nullopt if no shard has a
  // primary. Starts to connect to an owner that several requests could not reach directly.
  std::optional<RequestTarget> choose_target(Ownership owner, uint32_t attempt);

 private:
  bool is_primary_connected(ShardId shard) const;
  std::optional<RequestTarget> choose_random_target(bool prefers_connected);

  const ClusterMap& map_;
  Network& network_;
  std::mt19937_64& random_;
  std::vector<uint32_t> indirect_counts_;  // By owner: requests sent through another shard.
};

}  // namespace canopy
