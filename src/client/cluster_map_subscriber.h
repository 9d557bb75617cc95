// Keeps a client's copy of the cluster map current.
#pragma once

#include <optional>
#include <random>
#include <set>
#include <vector>

#include "client/client_core.h"
#include "model/map_update.h"

namespace canopy {

// Subscribes to one source, normally a server, so that a short-lived process needs one connection
// and no controller. Adds a second source once a request stalls or the process stays in use,
// because a silent source cannot report its own failover. That one is in another failure domain.
class ClusterMapSubscriber {
 public:
  // A request without a reply for this long is stalled.
  static constexpr Nanoseconds kStallThresholdNs = 100 * kMillisecond;

  ClusterMapSubscriber(const ClientSettings& settings, Network& network);

  const ClusterMap& get_map() const { return map_; }

  // Returns the shards whose epoch is higher in `map` than in the previous version.
  std::vector<ShardId> handle_map(NodeId source, ClusterMap map);
  // Like handle_map. Subscribes again if `update` is based on a version that this client lacks.
  std::vector<ShardId> handle_update(NodeId source, const MapUpdate& update);
  void handle_disconnect(NodeId node, Nanoseconds now_ns);
  // Subscribes to `node` too, if the `version` of its map is higher.
  void report_version(NodeId node, uint64_t version);
  // The oldest outstanding request has waited for `duration_ns`.
  void report_stall(Nanoseconds duration_ns, Nanoseconds now_ns);
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_timer_ns() const {
    return source_count_ < required_source_count_ ? next_subscription_ns_ : kNoDeadline;
  }

 private:
  void subscribe_to_next_candidate(Nanoseconds now_ns);
  void subscribe_to_node(NodeId node, Nanoseconds now_ns);
  bool is_reported_down(NodeId node) const;
  // The servers that are up and in another failure domain than all sources. Empty if the sources
  // span several domains, or if too many subscriptions have failed.
  std::vector<ServerId> list_independent_servers() const;
  void count_sources();

  Network& network_;
  ClusterMap map_;
  std::vector<NodeId> candidates_;
  size_t next_candidate_index_ = 0;
  std::set<NodeId> sources_;  // Have answered, and are not known to have failed since.
  size_t source_count_ = 0;   // 1 while an independent server could be added to `sources_`.
  size_t required_source_count_ = 1;
  std::minstd_rand random_;  // Spreads the clients over the independent servers.
  std::optional<NodeId> pending_source_;
  size_t unanswered_count_ = 0;  // Consecutive subscriptions.
  Nanoseconds last_subscription_ns_ = 0;
  Nanoseconds next_subscription_ns_ = 0;
};

}  // namespace canopy
