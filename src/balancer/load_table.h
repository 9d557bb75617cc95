// The shards that one shard exchanges load reports with, and their last reports.
#pragma once

#include <optional>
#include <random>
#include <vector>

#include "balancer/balancer_messages.h"
#include "balancer/balancer_settings.h"
#include "model/cluster_map.h"

namespace canopy {

// The peers form a circulant graph: symmetric, of bounded degree, and complete in a small cluster.
class LoadTable {
 public:
  LoadTable(ShardId shard, const BalancerSettings& settings, uint64_t random_seed)
      : shard_(shard), settings_(settings), random_(random_seed) {}

  // Ignores a `shard_count` that is not above the current one.
  void raise_shard_count(size_t shard_count);
  void handle_cluster_map(const ClusterMap& cluster_map);

  void record_report(ShardId shard, const LoadReport& report);
  // Makes `shard` unavailable for BalancerSettings::idle_interval_ns or until its next report.
  void record_timeout(ShardId shard, Nanoseconds now_ns);
  void record_message(ShardId shard, Nanoseconds now_ns);
  // Makes a peer silent at once.
  void record_disconnect(ShardId shard, Nanoseconds now_ns);
  // Returns the peers that must be sent a LoadQuery because they have been silent. One that leaves
  // it unanswered for BalancerSettings::idle_interval_ns is unavailable until its next message.
  std::vector<ShardId> take_silent_peers(Nanoseconds now_ns);

  size_t get_shard_count() const { return entries_.size(); }
  const LoadReport& get_report(ShardId shard) const { return entries_[shard].report; }
  // Whether the server of `shard` holds a backup of this shard.
  bool is_on_backup_server(ShardId shard) const { return entries_[shard].is_on_backup_server; }
  // In an order that is random but fixed, so that different shards break ties differently.
  const std::vector<ShardId>& get_peers() const { return peers_; }
  // The shards of other preferred primaries that this process serves.
  const std::vector<ShardId>& get_colocated_shards() const { return colocated_shards_; }
  // Whether `shard` is a peer whose answer has been overdue since the monotonic `time_ns`.
  bool is_unresponsive_since(ShardId shard, Nanoseconds time_ns) const {
    return shard < entries_.size() && entries_[shard].answer_deadline_ns <= time_ns;
  }
  std::vector<ShardId> list_available_peers(Nanoseconds now_ns) const;

  // Whether `shard` accepts imports, and another process than this one serves it.
  bool may_import(ShardId shard) const;
  // This shard's share of them, among the shards of its preferred primary.
  uint64_t sum_colocated_rates() const;
  // Means over the peers; 0 if there is none.
  double compute_mean_rate() const { return compute_mean(&LoadReport::shard_rate); }
  double compute_mean_latency_us() const { return compute_mean(&LoadReport::commit_latency_us); }
  // A peer that has not reported since this primary started counts with `default_count`.
  double compute_mean_record_count(uint64_t default_count) const;
  // The same for LoadReport::get_size.
  double compute_mean_size(uint64_t default_size) const {
    return compute_mean_record_count(default_size) + compute_mean(&LoadReport::other_record_count);
  }

 private:
  struct Entry {
    LoadReport report;
    bool has_report = false;
    Nanoseconds unavailable_until_ns = 0;
    std::optional<Nanoseconds> next_query_ns;
    Nanoseconds answer_deadline_ns = kNoDeadline;  // Of the first unanswered query.
    bool is_on_backup_server = false;
    bool is_on_own_server = false;
    bool is_down = false;  // By the cluster map.
  };

  double compute_mean(uint64_t LoadReport::*field) const;

  ShardId shard_;
  const BalancerSettings& settings_;
  std::minstd_rand random_;
  std::vector<Entry> entries_;  // Indexed by ShardId.
  std::vector<ShardId> peers_;
  std::vector<ShardId> colocated_shards_;
  uint32_t shards_per_server_ = 1;
};

}  // namespace canopy
