#include "client/hint_subscriber.h"

namespace canopy {
namespace {

// A cache subscribes only if it is still used after this long, which a short command's is not.
constexpr Nanoseconds kMinCacheAgeNs = 100 * kMillisecond;
constexpr Nanoseconds kRenewalIntervalNs = kHintSubscriptionLeaseNs / 3;

}  // namespace

void HintSubscriber::renew_subscription(const std::shared_ptr<LocationCache>& cache,
                                        Nanoseconds now_ns) {
  if (now_ns >= next_cleanup_ns_) {
    next_cleanup_ns_ = now_ns + kRenewalIntervalNs;
    absl::erase_if(caches_, [](const auto& entry) { return entry.second.expired(); });
  }
  HintSubscription& subscription = cache->get_subscription();
  const bool is_first_use = subscription.renewal_ns == HintSubscription().renewal_ns;
  subscription.renewal_ns = now_ns + kMinCacheAgeNs;
  if (is_first_use) return;
  if (subscription.id == 0) {
    const auto target = router_.choose_target({}, /*attempt=*/0);
    if (!target || caches_.size() == kMaxSubscriptionCount) return;
    subscription.id = ++last_subscription_id_;
    subscription.shard = target->ownership.shard;
    caches_[subscription.id] = cache;
  }
  const ShardEntry& shard = map_.shards[subscription.shard];
  subscription.epoch = shard.epoch;
  subscription.renewal_ns = now_ns + kRenewalIntervalNs;
  network_.send(make_server_node(shard.primary), TrafficClass::kClient,
                encode(MessageType::kSubscribeHints, subscription.shard, subscription.id));
}

void HintSubscriber::handle_hints(Decoder& decoder, Nanoseconds now_ns) {
  const auto entry = caches_.find(decoder.read<uint32_t>());
  const std::shared_ptr<LocationCache> cache =
      entry == caches_.end() ? nullptr : entry->second.lock();
  if (cache == nullptr) return;
  decoder.read_into(hints_);
  cache->apply_range_hints(hints_.rows);
  cache->get_write_history().record_pushed_rows(hints_.rows, now_ns);
  for (const PathPlacement& hint : hints_.placements) {
    cache->store_placement(hint.path_hash, hint.placement);
  }
}

}  // namespace canopy
