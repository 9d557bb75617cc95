#include "client/failover_router.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kDetourNs = 150 * kMillisecond;  // Covers the fence, a split and its hints.
constexpr Nanoseconds kMaxReplyAgeNs = 250 * kMillisecond;
// More would have fewer requests per batch.
constexpr size_t kEntryShardCount = 16;
// The shards before it normally run on the backups of the shard that has failed over.
constexpr size_t kFirstEntryOffset = 3;
// In a smaller cluster, the entry shards would be overloaded instead.
constexpr size_t kMinShardCount = 8;

}  // namespace

void FailoverRouter::record_failover(ShardId shard, Nanoseconds now_ns) {
  if (map_.shards.size() >= kMinShardCount) detour_end_ns_[shard] = now_ns + kDetourNs;
}

void FailoverRouter::record_reply(ServerId server, Nanoseconds now_ns) {
  if (server >= reply_expiry_ns_.size()) reply_expiry_ns_.resize(server + 1);
  reply_expiry_ns_[server] = now_ns + kMaxReplyAgeNs;
}

// The server with the last reply is the least likely to have failed together with the old primary.
std::optional<RequestTarget> FailoverRouter::choose_entry_shard(Ownership owner,
                                                                Nanoseconds now_ns) {
  if (detour_end_ns_.empty() || owner.generation == 0) return std::nullopt;
  const auto detour = detour_end_ns_.find(owner.shard);
  if (detour == detour_end_ns_.end()) return std::nullopt;
  if (now_ns >= detour->second) {
    detour_end_ns_.erase(detour);
    return std::nullopt;
  }
  const size_t shard_count = map_.shards.size();
  std::optional<RequestTarget> target;
  Nanoseconds last_expiry_ns = now_ns;
  for (size_t offset = kFirstEntryOffset;
       offset < std::min(kFirstEntryOffset + kEntryShardCount, shard_count); ++offset) {
    const auto shard = static_cast<ShardId>((owner.shard + offset) % shard_count);
    const ServerId server = map_.shards[shard].primary;
    const auto entry_detour = detour_end_ns_.find(shard);
    if (server >= reply_expiry_ns_.size() || reply_expiry_ns_[server] <= last_expiry_ns ||
        (entry_detour != detour_end_ns_.end() && now_ns < entry_detour->second)) {
      continue;
    }
    last_expiry_ns = reply_expiry_ns_[server];
    target = RequestTarget{server, {shard, 0}};
  }
  if (target) mark_trace_point("client.avoided_new_primary");
  return target;
}

}  // namespace canopy
