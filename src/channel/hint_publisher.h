// Pushes urgent hints to the location caches that have subscribed to this shard.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/token_bucket.h"
#include "channel/shard_context.h"

namespace canopy {

// A client that learns only from replies sends its next request to the overloaded shard. With
// thousands of clients, those requests alone keep that shard saturated. All state is volatile. See
// journal/hint-push.md.
class HintPublisher {
 public:
  static constexpr size_t kMaxSubscriptionCount = 32768;
  static constexpr size_t kMaxSubscriptionsPerClient = 4096;

  explicit HintPublisher(ShardContext& context) : context_(context) {}

  // Adds or renews a subscription. Ignores one beyond the limits.
  void add_subscription(const ClientRoute& route, uint32_t subscription_id);
  // The push does not wait for output commit.
  void queue_hints(const PushedHints& hints);
  // Returns the time of the next push.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct Subscriber {
    ClientRoute route;
    absl::btree_map<uint32_t, Nanoseconds> expiry_times_ns;  // By subscription id.
  };

  void expire_subscriptions(Nanoseconds now_ns);
  void push_hints();

  ShardContext& context_;
  absl::btree_map<NodeId, Subscriber> subscribers_;
  size_t subscription_count_ = 0;
  std::deque<RangeRow> rows_;
  std::deque<PathPlacement> placements_;
  Nanoseconds next_push_ns_ = 0;
  // Bounds the pushes that a client receives.
  TokenBucket push_tokens_{/*capacity=*/8, /*interval_ns=*/100 * kMillisecond};
  Nanoseconds next_expiry_scan_ns_ = 0;
};

}  // namespace canopy
