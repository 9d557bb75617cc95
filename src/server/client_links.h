// The clients that this server reaches only through another one. See journal/broken-links.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <optional>
#include <vector>

#include "model/client_messages.h"
#include "runtime/environment.h"

namespace canopy {

// A connection over a broken link looks established for seconds, and loses the replies meanwhile.
class ClientLinks {
 public:
  ClientLinks(const Clock& clock, const Network& network) : clock_(clock), network_(network) {}

  bool is_unreachable(NodeId client) const { return !relays_.empty() && relays_.contains(client); }
  // The server through which the client's last request came, if any.
  std::optional<ServerId> find_relay(NodeId client) const;
  // Lasts until the client's next direct request, or for a few seconds. Without `relay`, each reply
  // returns through its own entry server: a backup gets no request that would replace a failed one.
  void set_relay(NodeId client, std::optional<ServerId> relay);
  void record_direct_request(NodeId client) {
    if (!relays_.empty()) relays_.erase(client);
  }
  // The client has sent nothing for this reply to this server, so it cannot notice a broken link.
  void record_direct_reply(const ClientRoute& route);
  // For a reply on the connection of its request, whose path may still lose large packets.
  void record_entry_reply(const ClientRoute& route, size_t byte_count);
  // Makes `route` the result of the running checks of its client that know no other server.
  void redirect_checks(const ClientRoute& route, ServerId own_server);

  // Returns the routes whose replies were not acknowledged. Their clients are now unreachable.
  std::vector<ClientRoute> take_stalled_routes();
  // Monotonic.
  Nanoseconds get_next_check_ns() const {
    return checks_.empty() ? kNoDeadline : checks_.front().deadline_ns;
  }
  // Omits those that have used a relay only briefly, as during a slow handshake.
  uint64_t count_relayed_clients() const;

 private:
  struct Relay {
    std::optional<ServerId> server;
    Nanoseconds first_use_ns = 0;
    Nanoseconds last_use_ns = 0;
  };
  struct Check {
    ClientRoute route;
    Nanoseconds deadline_ns = 0;
    bool was_stalled = false;  // At the previous check.
  };

  Nanoseconds compute_check_deadline_ns() const;

  const Clock& clock_;
  const Network& network_;
  absl::flat_hash_map<NodeId, Relay> relays_;
  std::deque<Check> checks_;
  Nanoseconds next_expiry_scan_ns_ = 0;
  // Of the last calls of record_entry_reply with one client, since its last check.
  NodeId last_client_;
  size_t unchecked_bytes_ = 0;
};

}  // namespace canopy
