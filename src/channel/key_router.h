// Delivers messages to whichever shard owns a key.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <string>
#include <vector>

#include "channel/passed_requests.h"
#include "channel/range_ownership.h"
#include "channel/redo_channels.h"
#include "channel/slot_requester.h"

namespace canopy {

// A body struct names its type in `kType`. The exactly-once numbers are in the disk format.
enum class KeyedType : uint8_t {
  // Exactly once, through redo channels.
  kTransaction = 0,
  kUnlock = 1,
  kCompletion = 2,
  kDirectoryRemoval = 3,
  kUsageReport = 8,
  kRecountNotice = 9,
  // At most once.
  kClientRequest = 32,    // The body is a ClientRoute and a ClientRequest.
  kReadTransaction = 33,  // The body is a Transaction that is not durable.
  kGrantRequest = 34,
  kGrantRelease = 35,
  kProbe = 36,
};

// Has a fixed layout, and `body` stays encoded, so a shard that forwards it drops no field.
struct KeyedMessage {
  static constexpr PeerMessageType kType = PeerMessageType::kKeyed;
  KeyedType type = KeyedType::kTransaction;
  uint64_t generation = 0;  // Under which the sender believes that the receiver owns `key`.
  uint32_t forward_count = 0;
  std::string_view key;
  std::string_view body;
};
CANOPY_FIELDS(KeyedMessage, type, generation, forward_count, key, body)

// Whether `shard`, whose map has `owner` for a key, can handle or forward a message of
// `generation`. Otherwise a handoff of the key is on its way to `shard`.
inline bool is_routable(Ownership owner, ShardId shard, uint64_t generation) {
  return owner.shard == shard || owner.generation > generation;
}

// Each forward names a strictly higher generation, so a message cannot loop. Two messages to one
// key can overtake each other when the key moves. No method handles a message: those for this shard
// enter a local queue.
class KeyRouter {
 public:
  KeyRouter(ShardContext& context, RangeOwnership& ownership, PeerMessenger& messenger,
            RedoChannels& channels, SlotRequester& slot_requester);

  template <typename Body>
  void send_to_key(std::string_view key, const Body& body, KeyedType type = Body::kType) {
    send_message({type, 0, 0, key, encode(body)});
  }
  // Forwards `message`, or holds it until the row of its key changes: by the handoff, or by a hint
  // if a failover has undone that handoff. Holds a message for a missing slot, and requests that.
  // Requires that this shard does not own the key.
  void forward_message(const KeyedMessage& message);
  // Call after a transaction of the attempt `id` has been sent to `key`.
  void record_moved_transaction(std::string_view key, const ClientRoute& route,
                                const AttemptId& id) {
    passed_requests_.record_request(ownership_.get_map().find_owner(key).shard, route, id);
  }
  void handle_epoch_change(ShardId shard) { passed_requests_.handle_epoch_change(shard); }
  void release_held_messages(const KeyRange& range);
  // A released message is still durable, so it may wait for a later turn.
  bool has_released_messages() const { return !released_messages_.empty(); }
  // Moves the oldest one to the local queue, and returns its size.
  size_t queue_released_message();

  // The local queue holds encoded KeyedMessages. It is volatile but may hold exactly-once messages,
  // so the shard must empty it before it exports a range, takes a cut or ends its turn.
  void queue_local_message(std::string encoded) { local_messages_.push_back(std::move(encoded)); }
  bool has_local_messages() const { return !local_messages_.empty(); }
  std::string take_local_message();

  // Drops at-most-once messages that have been held for long; their senders retransmit.
  void expire_held_messages(Nanoseconds now_ns);
  size_t get_held_count() const { return held_messages_.size() + released_messages_.size(); }
  size_t get_held_bytes() const { return held_bytes_; }

 private:
  struct HeldMessage {
    std::string encoded;
    std::string parked_key;  // In Table::kParked; empty for an at-most-once message.
    Nanoseconds arrival_ns = 0;
  };

  void send_message(KeyedMessage message);
  void hold_message(const KeyedMessage& message);

  ShardContext& context_;
  const RangeOwnership& ownership_;
  PeerMessenger& messenger_;
  RedoChannels& channels_;
  PassedRequests passed_requests_{context_};
  SlotRequester& slot_requester_;
  std::deque<std::string> local_messages_;
  absl::btree_multimap<std::string, HeldMessage, std::less<>> held_messages_;  // By key.
  std::deque<HeldMessage> released_messages_;
  size_t held_bytes_ = 0;  // Of both.
  Nanoseconds next_expiry_scan_ns_ = 0;
  uint64_t parked_count_ = 0;
};

}  // namespace canopy
