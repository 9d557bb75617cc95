// Tells other shards this shard's load.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "balancer/balancer_context.h"

namespace canopy {

// Every message carries a report. A peer gets a message of its own only if its last report is out
// of date, and to repair losses one peer gets one per BalancerSettings::idle_interval_ns.
class LoadGossip {
 public:
  static constexpr size_t kMaxReportsPerInterval = 8;

  explicit LoadGossip(const BalancerContext& context) : context_(context) {}

  LoadReport make_report(const LoadWindow& window) const;
  void send_message(ShardId shard, const BalancerMessage& message);
  // Sends the reports that are due. Returns the time by which it must be called again.
  Nanoseconds send_reports(Nanoseconds now_ns);

 private:
  bool is_outdated(ShardId shard, const LoadReport& current) const;

  const BalancerContext& context_;
  absl::flat_hash_map<ShardId, LoadReport> sent_reports_;
  size_t next_recipient_index_ = 0;
  Nanoseconds next_interval_ns_ = 0;
  Nanoseconds next_refresh_ns_ = 0;
};

}  // namespace canopy
