// Connects a long-lived client to every primary before it has requests for them.
// See journal/client-connections.md.
#pragma once

#include <map>
#include <random>

#include "model/cluster_map.h"
#include "runtime/environment.h"

namespace canopy {

// Each missing connection is opened at a random time within kSpreadNs. So a server gets
// client_count / kSpreadNs handshakes, after a start of all clients as after its own restart.
class BackgroundConnector {
 public:
  // A process that ends sooner opens no connection that it does not need.
  static constexpr Nanoseconds kStartDelayNs = 2 * kSecond;
  // 20,000 clients then take about one core of each server.
  static constexpr Nanoseconds kSpreadNs = 16 * kSecond;
  // A larger cluster would hold too many idle connections. There, only RequestRouter opens them.
  static constexpr size_t kMaxShardCount = 128;

  BackgroundConnector(const ClusterMap& map, Network& network, uint64_t random_seed)
      : map_(map), network_(network), random_(random_seed) {}

  // `shards` have a new primary.
  void handle_epoch_changes(const std::vector<ShardId>& shards, Nanoseconds now_ns);
  void handle_disconnect(ServerId server, Nanoseconds now_ns);
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_timer_ns() const { return next_timer_ns_; }

 private:
  struct Attempt {
    Nanoseconds time_ns = kNoDeadline;
    // Doubles with each attempt, so that clients do not keep a server busy that refuses them.
    Nanoseconds spread_ns = kSpreadNs;
  };

  void schedule_attempt(Attempt& attempt, Nanoseconds earliest_ns);

  const ClusterMap& map_;
  Network& network_;
  std::mt19937_64 random_;
  Nanoseconds start_ns_ = kNoDeadline;  // kStartDelayNs after the first map.
  Nanoseconds next_timer_ns_ = kNoDeadline;
  std::map<ServerId, Attempt> attempts_;  // For primaries that may lack a connection.
};

}  // namespace canopy
