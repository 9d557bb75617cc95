// Detects broken links to other servers, and finds a third server that reaches both ends.
// See journal/broken-links.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <functional>
#include <optional>
#include <vector>

#include "model/cluster_map.h"
#include "model/link_messages.h"
#include "model/server_status.h"
#include "replication/replica_context.h"
#include "server/neighbor_router.h"

namespace canopy {

// A link is pinged when TCP has not delivered its messages, and one idle link at each heartbeat.
// A relay is chosen only when it has carried a ping to a peer that does not answer directly, so a
// peer that is down, paused or overloaded gets none. The first direct answer ends the use of the
// relay.
class LinkMonitor {
 public:
  // A ping is late after `timeout_ns`; kNoDeadline disables the monitor.
  LinkMonitor(Nanoseconds timeout_ns, const ClusterMap& map, ProcessContext& process)
      : timeout_ns_(timeout_ns), map_(map), process_(process) {}

  // Sends `message` directly, through the relay of `peer`, or through a neighbor.
  void send_message(ServerId peer, TrafficClass traffic_class, std::string_view message);
  // Sends `message` only if `peer` has a relay.
  void send_through_relay(ServerId peer, std::string_view message);
  // Pings `peer` unless that was done recently.
  void check_link(ServerId peer);

  void handle_ping(ServerId peer, std::optional<ServerId> relay, const LinkPing& ping);
  // A message that would precede the answer to a ping has arrived directly.
  void record_input(ServerId peer);
  // The peers to which messages may have been lost, and which now have a new relay.
  std::vector<ServerId> take_rerouted_peers() {
    neighbor_router_.take_rerouted_peers(rerouted_peers_);
    return std::exchange(rerouted_peers_, {});
  }
  // Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();

  std::vector<BrokenLink> list_broken_links() const;

 private:
  // All times are monotonic.
  struct PendingPing {
    Nanoseconds sent_ns = 0;      // Of the first unanswered direct ping.
    Nanoseconds deadline_ns = 0;  // For the next relayed ping.
    uint32_t relayed_count = 0;   // Relayed pings since the last answer.
  };
  struct Link {
    Nanoseconds next_ping_ns = 0;
    Nanoseconds next_stall_check_ns = 0;
    bool has_stall_check = false;
    TrafficClass last_class = TrafficClass::kShard;  // Of the last message.
    std::optional<ServerId> relay;
  };

  Nanoseconds get_timeout_ns() const { return timeout_ns_ * get_ping_scale(map_); }
  Nanoseconds get_ping_interval_ns() const;
  Link& get_link(ServerId peer);
  void schedule_stall_check(ServerId peer);
  // Each returns a deadline, as finish_turn does.
  Nanoseconds run_stall_checks();
  Nanoseconds repeat_late_ping();
  void send_ping(std::optional<ServerId> relay, ServerId peer, bool is_answer);
  void send_direct_ping(ServerId peer);
  void send_relayed_ping(ServerId peer, PendingPing& pending);
  void send_through(std::optional<ServerId> relay, ServerId peer, TrafficClass traffic_class,
                    std::string_view message);
  std::optional<ServerId> choose_next_relay(ServerId peer);
  void set_relay(ServerId peer, std::optional<ServerId> relay);

  Nanoseconds timeout_ns_;
  const ClusterMap& map_;
  ProcessContext& process_;
  NeighborRouter neighbor_router_{process_.server, map_, process_.clock, process_.network};
  std::vector<Link> links_;  // By peer.
  absl::btree_map<ServerId, PendingPing> pending_pings_;
  absl::btree_set<std::pair<Nanoseconds, ServerId>> stall_checks_;  // By deadline.
  std::vector<ServerId> rerouted_peers_;
  Nanoseconds next_retry_ns_ = 0;
  uint64_t relay_cursor_ = process_.server;
};

}  // namespace canopy
