#include "client/background_connector.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr Nanoseconds kMaxSpreadNs = 16 * BackgroundConnector::kSpreadNs;
// Longer than a connection attempt lasts, unless the server is overloaded with them.
constexpr Nanoseconds kMinRetryDelayNs = 2 * kSecond;

}  // namespace

void BackgroundConnector::handle_epoch_changes(const std::vector<ShardId>& shards,
                                               Nanoseconds now_ns) {
  start_ns_ = std::min(start_ns_, now_ns + kStartDelayNs);
  if (map_.shards.size() > kMaxShardCount) return;
  for (const ShardId shard : shards) {
    const auto [entry, is_new] = attempts_.try_emplace(map_.shards[shard].primary);
    if (!is_new && entry->second.spread_ns == kSpreadNs) continue;
    entry->second = {};
    schedule_attempt(entry->second, now_ns);
  }
}

void BackgroundConnector::handle_disconnect(ServerId server, Nanoseconds now_ns) {
  if (start_ns_ == kNoDeadline || map_.shards.size() > kMaxShardCount) return;
  const auto [entry, is_new] = attempts_.try_emplace(server);
  if (is_new) schedule_attempt(entry->second, now_ns);
}

void BackgroundConnector::schedule_attempt(Attempt& attempt, Nanoseconds earliest_ns) {
  attempt.time_ns =
      std::max(earliest_ns, start_ns_) + static_cast<Nanoseconds>(random_() % attempt.spread_ns);
  next_timer_ns_ = std::min(next_timer_ns_, attempt.time_ns);
}

void BackgroundConnector::run_timers(Nanoseconds now_ns) {
  if (now_ns < next_timer_ns_) return;
  next_timer_ns_ = kNoDeadline;
  for (auto entry = attempts_.begin(); entry != attempts_.end();) {
    auto& [server, attempt] = *entry;
    const NodeId node = make_server_node(server);
    const auto is_primary = [&server = server](const ShardEntry& shard) {
      return shard.epoch != 0 && shard.primary == server;
    };
    const bool is_due = now_ns >= attempt.time_ns;
    if (network_.is_connected(node, TrafficClass::kClient) ||
        (is_due && std::ranges::none_of(map_.shards, is_primary))) {
      entry = attempts_.erase(entry);
      continue;
    }
    if (is_due) {
      network_.open_connection(node, TrafficClass::kClient);
      attempt.spread_ns = std::min(2 * attempt.spread_ns, kMaxSpreadNs);
      schedule_attempt(attempt, now_ns + kMinRetryDelayNs);
    }
    next_timer_ns_ = std::min(next_timer_ns_, attempt.time_ns);
    ++entry;
  }
}

}  // namespace canopy
