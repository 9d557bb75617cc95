// Subscribes location caches to the hints that shards push, and applies those hints.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <random>

#include "client/location_cache.h"
#include "client/request_router.h"

namespace canopy {

// Each cache subscribes to one random shard, so that all shards share the work of a push.
class HintSubscriber {
 public:
  static constexpr size_t kMaxSubscriptionCount = 32768;

  HintSubscriber(const ClusterMap& map, Network& network, uint64_t random_seed)
      : map_(map), network_(network), random_(random_seed), router_(map, network, random_) {}

  // Call for each request. A cache that is no longer used lets its subscription expire.
  void record_use(const std::shared_ptr<LocationCache>& cache, Nanoseconds now_ns) {
    const HintSubscription& subscription = cache->get_subscription();
    if (now_ns >= subscription.renewal_ns || has_failed_over(subscription)) {
      renew_subscription(cache, now_ns);
    }
  }
  // `decoder` is positioned after the MessageType of a kPushedHints.
  void handle_hints(Decoder& decoder, Nanoseconds now_ns);

 private:
  bool has_failed_over(const HintSubscription& subscription) const {
    return subscription.id != 0 && map_.shards[subscription.shard].epoch != subscription.epoch;
  }
  void renew_subscription(const std::shared_ptr<LocationCache>& cache, Nanoseconds now_ns);

  const ClusterMap& map_;
  Network& network_;
  std::mt19937_64 random_;
  RequestRouter router_;
  absl::flat_hash_map<uint32_t, std::weak_ptr<LocationCache>> caches_;  // By subscription id.
  uint32_t last_subscription_id_ = 0;
  Nanoseconds next_cleanup_ns_ = 0;
  PushedHints hints_;
};

}  // namespace canopy
