#include "client/stall_reporter.h"

#include "model/link_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr uint32_t kSampleStride = 8;

}  // namespace

void StallReporter::record_waiting_request(ShardId owner, const RequestId& id, Nanoseconds now_ns) {
  const auto pause = pause_end_ns_.find(owner);
  if (pause != pause_end_ns_.end() && now_ns < pause->second) return;
  if ((id.client + id.sequence) % kSampleStride == 0) request_counts_[owner] += kSampleStride;
}

// An open connection is preferred, or each client of a burst would cost the backup a handshake.
ServerId StallReporter::choose_first_hop(ServerId backup, ServerId primary) const {
  for (size_t step = 0; step < map_.servers.size(); ++step) {
    const auto server = static_cast<ServerId>((backup + step) % map_.servers.size());
    if (server != primary && map_.servers[server].is_up &&
        network_.is_connected(make_server_node(server), TrafficClass::kClient))
      return server;
  }
  return backup;
}

void StallReporter::send_reports() {
  for (const auto& [shard, request_count] : std::exchange(request_counts_, {})) {
    mark_trace_point("client.reported_waiting_requests");
    const ShardEntry& entry = map_.shards[shard];
    const std::string message = encode(MessageType::kRequestsWaiting, shard, request_count);
    for (const ServerId member : entry.members) {
      if (member == entry.primary || member >= map_.servers.size()) continue;
      const ServerId server = choose_first_hop(member, entry.primary);
      network_.send(make_server_node(server), TrafficClass::kClient,
                    server == member
                        ? message
                        : encode(MessageType::kRelayed,
                                 RelayedMessage{.destination = member, .message = message}));
    }
  }
}

}  // namespace canopy
