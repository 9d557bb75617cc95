// Messages of any size between two servers. See journal/bounded-work.md.
#pragma once

#include <deque>
#include <map>
#include <optional>
#include <string>

#include "base/codec.h"
#include "replication/settings.h"
#include "runtime/environment.h"

namespace canopy {

// Follows MessageType::kFragment.
struct Fragment {
  TrafficClass traffic_class = TrafficClass::kReplication;
  uint64_t message_id = 0;
  uint64_t message_size = 0;
  uint64_t offset = 0;
  std::string_view bytes;
};
CANOPY_EXTENSIBLE_FIELDS(Fragment, traffic_class, message_id, message_size, offset, bytes)

struct Reassembly {
  std::optional<std::string> message;  // Set by the last fragment.
  // Since the previous fragment of the message. Meanwhile no other message of its class can arrive.
  Nanoseconds transfer_ns = 0;
};

// Keeps the guarantees of Network. A message above `fragment_bytes` leaves in fragments, as fast as
// the connection accepts them, and later messages of its class wait behind it.
class ServerLinks {
 public:
  // `first_message_id` must be far from that of any earlier process of this server.
  ServerLinks(const ReplicationSettings& settings, const Clock& clock, Network& network,
              uint64_t first_message_id)
      : settings_(settings), clock_(clock), network_(network), next_message_id_(first_message_id) {}

  void send_message(ServerId destination, TrafficClass traffic_class, std::string_view message);
  // Includes those of Network::get_queued_bytes.
  size_t get_queued_bytes(ServerId destination, TrafficClass traffic_class) const;

  // Discards a message of which a fragment was lost. Throws DecodeError.
  Reassembly handle_fragment(ServerId sender, const Fragment& fragment);
  void handle_disconnect(ServerId server);
  // Sends waiting fragments. Returns the monotonic time by which it must be called again.
  Nanoseconds finish_turn();

 private:
  using Link = std::pair<ServerId, TrafficClass>;

  struct SendQueue {
    std::deque<std::string> messages;
    size_t unsent_bytes = 0;
    size_t offset = 0;  // Of the next fragment in the first message.
    uint64_t message_id = 0;
  };
  struct PartialMessage {
    uint64_t message_id = 0;
    std::string bytes;
    Nanoseconds received_ns = 0;
  };

  void send_queued(const Link& link, SendQueue& queue);

  const ReplicationSettings& settings_;
  const Clock& clock_;
  Network& network_;
  uint64_t next_message_id_;
  std::map<Link, SendQueue> send_queues_;  // None is empty between turns.
  std::map<Link, PartialMessage> partial_messages_;
};

}  // namespace canopy
