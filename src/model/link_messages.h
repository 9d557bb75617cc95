// The messages that find a way around a broken link.
#pragma once

#include "model/client_messages.h"
#include "runtime/environment.h"

namespace canopy {

// For Network::is_stalled. Above the 40 ms by which Linux delays an acknowledgement.
inline constexpr Nanoseconds kAcknowledgementTimeoutNs = 100 * kMillisecond;
// A second check requires that nothing was acknowledged since the first one found data waiting.
constexpr Nanoseconds get_stall_duration_ns(bool was_stalled) {
  return (was_stalled ? 2 : 1) * kAcknowledgementTimeoutNs;
}
// A status reports a link once it has needed a relay for this long.
inline constexpr Nanoseconds kMinReportedRelayNs = kSecond;

struct LinkPing {
  bool is_answer = false;
  uint64_t map_version = 0;  // Of the sender. Set between servers.
};
CANOPY_EXTENSIBLE_FIELDS(LinkPing, is_answer, map_version)

// A server that is not `destination` passes this on, directly. If it has it from a client, it
// overwrites `origin` and `traffic_class`, and sets the last three fields to those of that client's
// Peer.
struct RelayedMessage {
  NodeId origin;
  ServerId destination = 0;
  TrafficClass traffic_class = TrafficClass::kForward;
  std::string_view message;  // Complete, MessageType included.
  Role role = Role::kServer;
  std::string_view root;
  uint64_t key_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(RelayedMessage, origin, destination, traffic_class, message, role, root,
                         key_id)

}  // namespace canopy
