// Delivers messages to whichever shard owns a key.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "channel/range_ownership.h"
#include "channel/redo_channels.h"

namespace canopy {

// A body struct names its type in `kType`. The exactly-once numbers are in the disk format.
enum class KeyedType : uint8_t {
  // Exactly once, through redo channels.
  kTransaction,
  kUnlock,
  kCompletion,
  kDirectoryRemoval,
  // At most once.
  kClientRequest,    // The body is a ClientRoute and a ClientRequest.
  kReadTransaction,  // The body is a Transaction that is not durable.
  kGrantRequest,
  kGrantRelease,
  kProbe,
};

struct KeyedMessage {
  static constexpr PeerMessageType kType = PeerMessageType::kKeyed;
  KeyedType type = KeyedType::kTransaction;
  uint64_t generation = 0;  // Under which the sender believes that the receiver owns `key`.
  uint32_t forward_count = 0;
  std::string_view key;
  std::string_view body;

  bool is_durable() const { return type < KeyedType::kClientRequest; }
  // A request asserts nothing about its sender's state, so it is exempt from output commit. If the
  // handoff that it follows is undone, it expires like a client's request with a wrong hint.
  bool is_request() const { return !is_durable() && type != KeyedType::kGrantRelease; }
};
CANOPY_FIELDS(KeyedMessage, type, generation, forward_count, key, body)

// Each forward names a strictly higher generation, so a message cannot loop. Two messages to one
// key can overtake each other when the key moves.
class KeyRouter {
 public:
  using Handler = std::function<void(const KeyedMessage&)>;

  // `handler` receives the messages whose key this shard owns.
  KeyRouter(ShardContext& context, const RangeOwnership& ownership, PeerMessenger& messenger,
            RedoChannels& channels, Handler handler);

  // An exactly-once message to an owned key is handled before this returns; all others later.
  template <typename Body>
  void send_to_key(std::string_view key, const Body& body, KeyedType type = Body::kType) {
    send_message({type, 0, 0, key, encode(body)});
  }
  // Handles `message`, forwards it, or holds it until the handoff of its key arrives.
  void route_message(const KeyedMessage& message);
  // Call after an import.
  void route_held_messages();
  // Drops at-most-once messages that have been held for long; their senders retransmit.
  void expire_held_messages(Nanoseconds now_ns);
  size_t get_held_count() const { return held_messages_.size(); }

 private:
  struct HeldMessage {
    std::string encoded;
    std::string parked_key;  // In Table::kParked; empty for an at-most-once message.
    Nanoseconds expiry_ns = 0;
  };

  void send_message(KeyedMessage message);
  void hold_message(const KeyedMessage& message);

  ShardContext& context_;
  const RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  RedoChannels& channels_;
  Handler handler_;
  std::vector<HeldMessage> held_messages_;
  uint64_t parked_count_ = 0;
};

}  // namespace canopy
