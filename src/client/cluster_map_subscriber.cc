#include "client/cluster_map_subscriber.h"

#include <algorithm>

#include "base/check.h"

namespace canopy {
namespace {

constexpr Nanoseconds kAnswerTimeoutNs = 100 * kMillisecond;
// After this long, the sources are suspected to be partitioned from the controllers.
constexpr Nanoseconds kRotationIntervalNs = kSecond;
constexpr Nanoseconds kSecondSourceDelayNs = 500 * kMillisecond;
constexpr size_t kServersBeforeControllers = 3;
// After this many unanswered subscriptions, any candidate is a second source.
constexpr size_t kMaxIndependentAttemptCount = 3;

void validate_map(const ClusterMap& map) {
  for (const ShardEntry& shard : map.shards) {
    if (shard.epoch != 0 && shard.primary >= map.servers.size()) {
      throw DecodeError("the cluster map names an unknown server as a primary");
    }
  }
}

}  // namespace

ClusterMapSubscriber::ClusterMapSubscriber(const ClientSettings& settings, Network& network)
    : network_(network), random_(settings.random_seed) {
  const uint64_t offset = static_cast<uint32_t>(settings.random_seed);
  for (uint32_t index = 0; index < settings.server_count; ++index) {
    const ServerId server = (offset + index) % settings.server_count;
    if (!settings.servers_without_address.contains(server))
      candidates_.push_back(make_server_node(server));
  }
  const auto position =
      static_cast<ptrdiff_t>(std::min(candidates_.size(), kServersBeforeControllers));
  for (uint32_t index = 0; index < settings.controller_count; ++index) {
    candidates_.insert(candidates_.begin() + position,
                       {NodeKind::kController, (offset + index) % settings.controller_count});
  }
  CHECK_INVARIANT(!candidates_.empty(), "server_count and controller_count are both 0");
}

bool ClusterMapSubscriber::is_reported_down(NodeId node) const {
  return node.kind == NodeKind::kServer && node.index < map_.servers.size() &&
         !map_.servers[node.index].is_up;
}

std::vector<ServerId> ClusterMapSubscriber::list_independent_servers() const {
  if (sources_.empty() || unanswered_count_ >= kMaxIndependentAttemptCount) return {};
  const auto get_domain = [&](NodeId node) -> std::string_view {
    if (node.kind != NodeKind::kServer || node.index >= map_.servers.size()) return {};
    return map_.servers[node.index].failure_domain;
  };
  const std::string_view domain = get_domain(*sources_.begin());
  if (domain.empty() ||
      std::ranges::any_of(sources_, [&](NodeId node) { return get_domain(node) != domain; })) {
    return {};
  }
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < map_.servers.size(); ++server) {
    const ServerEntry& entry = map_.servers[server];
    if (entry.is_up && entry.failure_domain != domain) servers.push_back(server);
  }
  return servers;
}

void ClusterMapSubscriber::count_sources() {
  source_count_ = list_independent_servers().empty() ? sources_.size() : 1;
}

std::vector<ShardId> ClusterMapSubscriber::handle_map(NodeId source, ClusterMap map) {
  validate_map(map);
  std::vector<ShardId> changed_shards;
  if (map.version > map_.version) {
    for (ServerId server = 0; server < map.servers.size(); ++server) {
      const std::string& address = map.servers[server].address;
      const bool is_known = server < map_.servers.size() && map_.servers[server].address == address;
      if (address.empty() || is_known) continue;
      const NodeId node = make_server_node(server);
      network_.set_address(node, address);
      if (std::ranges::count(candidates_, node) == 0) candidates_.push_back(node);
    }
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const Epoch previous_epoch = shard < map_.shards.size() ? map_.shards[shard].epoch : 0;
      if (map.shards[shard].epoch > previous_epoch) changed_shards.push_back(shard);
    }
    map_ = std::move(map);
  }
  sources_.insert(source);
  std::erase_if(sources_, [&](NodeId node) { return is_reported_down(node); });
  if (source == pending_source_ && sources_.contains(source)) {
    pending_source_.reset();
    unanswered_count_ = 0;
    next_subscription_ns_ = last_subscription_ns_;
  }
  count_sources();
  return changed_shards;
}

std::vector<ShardId> ClusterMapSubscriber::handle_update(NodeId source, const MapUpdate& update) {
  if (update.base_version > map_.version) {
    network_.send(source, TrafficClass::kClient, encode(MessageType::kSubscribeClusterMap));
    return {};
  }
  ClusterMap map = map_;
  if (update.version > map.version) apply_map_update(map, update);
  return handle_map(source, std::move(map));
}

void ClusterMapSubscriber::handle_disconnect(NodeId node, Nanoseconds now_ns) {
  if (sources_.erase(node) > 0) count_sources();
  // Once every candidate has failed, the answer timeout paces further attempts.
  if (node == pending_source_ && unanswered_count_ < candidates_.size()) {
    next_subscription_ns_ = now_ns;
  }
}

void ClusterMapSubscriber::report_version(NodeId node, uint64_t version) {
  if (map_.version == 0 || version <= map_.version) return;
  network_.send(node, TrafficClass::kClient, encode(MessageType::kSubscribeClusterMap));
  // The link to `node` may be broken, and a relay forwards no map.
  required_source_count_ = std::min<size_t>(2, candidates_.size());
}

void ClusterMapSubscriber::report_stall(Nanoseconds duration_ns, Nanoseconds now_ns) {
  if (map_.version == 0) return;
  if (duration_ns < kStallThresholdNs && now_ns - last_subscription_ns_ < kSecondSourceDelayNs)
    return;
  required_source_count_ = std::min<size_t>(2, candidates_.size());
  if (std::min(duration_ns, now_ns - last_subscription_ns_) >= kRotationIntervalNs) {
    subscribe_to_next_candidate(now_ns);
  }
}

void ClusterMapSubscriber::run_timers(Nanoseconds now_ns) {
  if (now_ns < get_next_timer_ns()) return;
  if (const std::vector<ServerId> servers = list_independent_servers(); !servers.empty()) {
    return subscribe_to_node(make_server_node(servers[random_() % servers.size()]), now_ns);
  }
  while (sources_.contains(candidates_[next_candidate_index_ % candidates_.size()])) {
    ++next_candidate_index_;
  }
  subscribe_to_next_candidate(now_ns);
}

void ClusterMapSubscriber::subscribe_to_next_candidate(Nanoseconds now_ns) {
  subscribe_to_node(candidates_[next_candidate_index_++ % candidates_.size()], now_ns);
}

void ClusterMapSubscriber::subscribe_to_node(NodeId node, Nanoseconds now_ns) {
  pending_source_ = node;
  ++unanswered_count_;
  count_sources();
  last_subscription_ns_ = now_ns;
  next_subscription_ns_ = now_ns + kAnswerTimeoutNs;
  network_.send(node, TrafficClass::kClient, encode(MessageType::kSubscribeClusterMap));
}

}  // namespace canopy
