// Shows which messages grow with the cluster.
#pragma once

#include "bench/report/report.h"
#include "simulation/simulated_cluster.h"

namespace canopy::simulation {

// Counts the delivered messages by their ends and type. A payload between shards has the type of
// its first message. `cluster` must not run after this object's destruction.
class MessageCounter {
 public:
  explicit MessageCounter(SimulatedCluster& cluster);

  // The messages and bytes per server and second since the last call, most frequent first.
  Report take_rates();

 private:
  struct Traffic {
    uint64_t message_count = 0;
    uint64_t byte_count = 0;
  };
  // The kinds of the sender and the destination, the type, and the subtype or -1.
  using Key = std::tuple<NodeKind, NodeKind, MessageType, int>;

  void count_message(const MessageView& message);

  SimulatedCluster& cluster_;
  Nanoseconds start_ns_;
  std::map<Key, Traffic> traffic_;
};

}  // namespace canopy::simulation
