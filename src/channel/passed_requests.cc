#include "channel/passed_requests.h"

#include <absl/container/btree_map.h>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// The margin is for a shard that learns of a failover later than the client does.
constexpr Nanoseconds kRetentionNs = kLossNoticeWindowNs + 250 * kMillisecond;
constexpr size_t kMaxRequestCount = 256 << 10;

}  // namespace

void PassedRequests::erase_expired_requests(Nanoseconds now_ns) {
  while (!requests_.empty() &&
         (requests_.front().expiry_ns <= now_ns || requests_.size() >= kMaxRequestCount)) {
    requests_.pop_front();
  }
}

void PassedRequests::record_request(ShardId destination, const ClientRoute& route,
                                    const AttemptId& id) {
  if (is_shard_route(route)) return;  // A ShardClient repeats its own requests.
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  erase_expired_requests(now_ns);
  requests_.push_back({now_ns + kRetentionNs, destination, route, id});
}

void PassedRequests::handle_epoch_change(ShardId shard) {
  erase_expired_requests(context_.clock.get_monotonic_ns());
  absl::btree_map<NodeId, std::pair<ClientRoute, std::vector<AttemptId>>> notices;
  std::erase_if(requests_, [&](const PassedRequest& request) {
    if (request.destination != shard) return false;
    auto& [route, ids] = notices[request.route.client];
    route = request.route;
    ids.push_back(request.id);
    return true;
  });
  for (const auto& [client, notice] : notices) {
    mark_trace_point("router.reported_lost_requests");
    context_.output.reply_without_commit(notice.first,
                                         encode(MessageType::kRequestsLost, notice.second));
  }
}

}  // namespace canopy
