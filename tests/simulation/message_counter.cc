#include "simulation/message_counter.h"

#include "channel/peer_messenger.h"

namespace canopy::simulation {

MessageCounter::MessageCounter(SimulatedCluster& cluster)
    : cluster_(cluster), start_ns_(cluster.get_now_ns()) {
  cluster.get_network().add_filter(FilterAction::kDrop, [this](const MessageView& message) {
    count_message(message);
    return false;
  });
}

void MessageCounter::count_message(const MessageView& message) {
  Decoder decoder(message.bytes);
  const auto type = decoder.read<MessageType>();
  int subtype = -1;
  if (type == MessageType::kShardMessages) {
    decoder.read<ShardId>();
    decoder.read<PeerHeader>();
    subtype = static_cast<int>(decoder.read<PeerMessageType>());
    if (message.traffic_class == TrafficClass::kForward) subtype = -1;
  }
  Traffic& traffic = traffic_[{message.sender.kind, message.destination.kind, type, subtype}];
  ++traffic.message_count;
  traffic.byte_count += message.bytes.size();
}

Report MessageCounter::take_rates() {
  constexpr std::array kKindNames{"server", "controller", "client"};
  const Nanoseconds duration_ns =
      cluster_.get_now_ns() - std::exchange(start_ns_, cluster_.get_now_ns());
  const double server_seconds =
      static_cast<double>(duration_ns) / kSecond * cluster_.get_server_count();
  std::vector<std::pair<Key, Traffic>> entries(traffic_.begin(), traffic_.end());
  traffic_.clear();
  std::ranges::stable_sort(entries, std::greater(),
                           [](const auto& entry) { return entry.second.message_count; });
  Report rows = Report::array();
  for (const auto& [key, traffic] : entries) {
    const auto [sender, destination, type, subtype] = key;
    rows.push_back({{"from", kKindNames.at(static_cast<size_t>(sender))},
                    {"to", kKindNames.at(static_cast<size_t>(destination))},
                    {"message_type", static_cast<int>(type)},
                    {"peer_message_type", subtype < 0 ? Report() : Report(subtype)},
                    {"messages", make_ratio(traffic.message_count, server_seconds)},
                    {"bytes", make_ratio(traffic.byte_count, server_seconds)}});
  }
  return rows;
}

}  // namespace canopy::simulation
