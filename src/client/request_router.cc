#include "client/request_router.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A handshake costs as much as hundreds of forwards, which a short-lived process never recovers.
constexpr uint32_t kIndirectRequestsPerConnect = 16;
// The cached owner may be stale and down, or unreachable from this client only.
constexpr uint32_t kAttemptsPerRandomTarget = 4;
constexpr Nanoseconds kMinDistantRoundTripNs = 500 * kMicrosecond;
// Each sends the owner one packet per commit latency, and receives its share of a burst.
constexpr size_t kEntryShardCount = 32;
constexpr int kEntryDrawCount = 3;  // The fastest of these gets the request.

}  // namespace

bool RequestRouter::is_primary_connected(ShardId shard) const {
  return network_.is_connected(make_server_node(map_.shards[shard].primary), TrafficClass::kClient);
}

std::optional<RequestTarget> RequestRouter::choose_target(Ownership owner, uint32_t attempt) {
  if ((attempt + 1) % kAttemptsPerRandomTarget == 0) return choose_random_target(false);
  if (owner.generation == 0 || owner.shard >= map_.shards.size() ||
      map_.shards[owner.shard].epoch == 0) {
    return choose_random_target(true);
  }
  const RequestTarget direct{map_.shards[owner.shard].primary, owner};
  // A retransmission avoids intermediaries, whose cluster map may be older than this client's.
  if (attempt > 0 || is_primary_connected(owner.shard)) return direct;
  const auto indirect = choose_random_target(true);
  if (!indirect || !is_primary_connected(indirect->ownership.shard)) return direct;
  indirect_counts_.resize(map_.shards.size());
  if (++indirect_counts_[owner.shard] % kIndirectRequestsPerConnect == 0) {
    network_.open_connection(make_server_node(direct.server), TrafficClass::kClient);
  }
  return indirect;
}

bool RequestRouter::is_distant(ShardId shard) const {
  return shard < map_.shards.size() &&
         network_.get_min_round_trip_ns(make_server_node(map_.shards[shard].primary)) >=
             kMinDistantRoundTripNs;
}

std::optional<RequestTarget> RequestRouter::choose_entry_shard(ShardId owner) {
  const size_t shard_count = map_.shards.size();
  const size_t entry_count = std::min<size_t>(kEntryShardCount, shard_count - 1);
  latencies_ns_.resize(map_.servers.size());
  std::optional<RequestTarget> target;
  for (int draw = 0; draw < kEntryDrawCount && entry_count > 0; ++draw) {
    const auto shard = static_cast<ShardId>((owner + 1 + random_() % entry_count) % shard_count);
    const ShardEntry& entry = map_.shards[shard];
    if (entry.epoch == 0 || entry.primary == map_.shards[owner].primary ||
        !map_.servers[entry.primary].is_up || !is_primary_connected(shard)) {
      continue;
    }
    if (!target || latencies_ns_[entry.primary] < latencies_ns_[target->server])
      target = RequestTarget{entry.primary, {shard, 0}};
  }
  if (target) mark_trace_point("client.used_entry_shard");
  return target;
}

void RequestRouter::record_latency(ServerId server, Nanoseconds latency_ns) {
  if (server >= latencies_ns_.size()) latencies_ns_.resize(server + 1);
  Nanoseconds& mean_ns = latencies_ns_[server];
  mean_ns += (latency_ns - mean_ns) / (mean_ns == 0 ? 1 : 4);
}

std::optional<RequestTarget> RequestRouter::choose_random_target(bool prefers_connected) {
  constexpr int kBestScore = 3;
  std::optional<RequestTarget> target;
  int target_score = -1;
  const uint64_t offset = static_cast<uint32_t>(random_());
  for (size_t step = 0; step < map_.shards.size() && target_score < kBestScore; ++step) {
    const auto shard = static_cast<ShardId>((offset + step) % map_.shards.size());
    const ShardEntry& entry = map_.shards[shard];
    if (entry.epoch == 0) continue;
    const int score = (map_.servers[entry.primary].is_up ? 2 : 0) +
                      (!prefers_connected || is_primary_connected(shard) ? 1 : 0);
    if (score <= target_score) continue;
    target = RequestTarget{entry.primary, {shard, 0}};
    target_score = score;
  }
  return target;
}

}  // namespace canopy
