// Decides which ranges a shard exports, and to which shards.
#pragma once

#include <memory>
#include <string_view>

#include "balancer/balancer_host.h"
#include "balancer/balancer_settings.h"
#include "channel/shard_context.h"
#include "model/cluster_map.h"

namespace canopy {

// Keeps only volatile state. Not thread-safe.
class Balancer {
 public:
  // `context` and `host` must outlive the balancer. Makes no call on `host`.
  Balancer(const ShardContext& context, const BalancerSettings& settings, BalancerHost& host);
  ~Balancer();

  // Each pause and each resumption raises the version by one. While it is odd, the balancer starts
  // no export and admits no offer. The highest version spreads to all shards, new ones included.
  void set_pause_version(uint64_t version);
  // Whether it is enabled and not paused.
  bool is_active() const;
  // Counts one unit of work (a request, a transaction step or a remote read) on an owned slot or
  // record key. On the critical path.
  void record_access(std::string_view key);
  // The last access was a request of a client that had sent none for some milliseconds.
  void record_client_arrival();
  // A request has come through an entry shard, so the network is slow.
  void record_distant_client();
  void record_write(const WriteAccess& write);
  // Spreads what this shard owns of a directory, for a burst `depth` levels below it.
  void spread_directory(std::string_view placement, size_t depth);
  // A handoff made this shard the owner of `range`.
  void record_import(const KeyRange& range, MoveReason reason);
  // An operator asked to move `range`; called on every shard, repeatedly until the move is done.
  void record_operator_move(const KeyRange& range);
  // Both follow a change of Table::kPin. One pin that replaces another needs both.
  void record_added_pin(const KeyRange& range);
  void record_removed_pin();
  // Throws DecodeError, with no effect.
  void handle_message(ShardId sender, std::string_view payload);
  // A connection to the primary of `shard` has failed.
  void handle_disconnect(ShardId shard);
  // See LoadTable::is_unresponsive_since. False while the balancer is disabled.
  bool is_unresponsive_since(ShardId shard, Nanoseconds time_ns) const;
  // Of all shards: the own count, and the mean of the peers' last reports for each other one.
  uint64_t estimate_entry_count() const;
  // Learns which shards are served by this process and by the servers of its backups.
  void handle_cluster_map(const ClusterMap& cluster_map);
  // Called once per turn. Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn(Nanoseconds now_ns);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy
