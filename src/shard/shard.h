// The state machine of a shard's primary.
#pragma once

#include <memory>
#include <string_view>

#include "balancer/balancer.h"
#include "channel/shard_context.h"
#include "model/cluster_map.h"
#include "shard/shard_settings.h"

namespace canopy {

struct ShardMetrics {
  ShardId shard = 0;
  ShardStatus status;  // Without rows, exports and pins.
  Nanoseconds longest_wait_ns = 0;
};

// Exists for one epoch: the server constructs it once the replica may serve, and destroys it before
// it reverts or replaces the store. The constructor rebuilds all volatile state from the store, and
// initializes an empty one. Performs no I/O. Not thread-safe.
class Shard {
 public:
  Shard(const ShardContext& context, const ShardSettings& settings,
        const BalancerSettings& balancer_settings);
  ~Shard();

  // `payload` is a kClientRequest message after its ShardId. Throws DecodeError, with no effect.
  void handle_client_request(const ClientRoute& route, const Peer& sender,
                             std::string_view payload);
  // `payload` is a kAdminRequest message after its ShardId. The caller has checked the role.
  // Throws DecodeError, with no effect.
  void handle_admin_request(const ClientRoute& route, std::string_view payload);
  // `payload` is a kSubscribeHints message after its ShardId. Throws DecodeError, with no effect.
  void handle_hint_subscription(const ClientRoute& route, std::string_view payload);
  // `payload` was passed to ShardOutput::send_to_shard.
  void handle_shard_messages(std::string_view payload);
  // The cluster map shows a new epoch for `shard`, which may be a shard that was just added.
  void handle_epoch_change(ShardId shard);
  // A connection to the primary of `shard` has failed, so messages may have been lost.
  void handle_disconnect(ShardId shard);
  // Call after construction and with each new version.
  void handle_cluster_map(const ClusterMap& map);
  void set_capacity_level(CapacityLevel level);
  void set_commit_stall_ns(Nanoseconds stall_ns);

  // Runs timers and a slice of each migration, and emits batched messages. The caller then appends
  // LoggedStore::take_changes to the log as one entry; it must take changes at no other time.
  // Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();

  // Makes each cut fail that holds replies, and returns whether there was one. Logs nothing.
  bool end_reply_hold();

  TurnBudget& get_budget();
  // Whether work waits for the budget. If that is not spent, the next turn must start at once.
  bool has_backlog() const;
  // Whether the shard has recently been the exporter or an importer of a burst.
  bool is_in_burst() const;

  ShardMetrics get_metrics() const;

 private:
  class Components;
  std::unique_ptr<Components> components_;
};

}  // namespace canopy
