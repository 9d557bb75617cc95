#include "channel/key_router.h"

#include <utility>

#include "base/check.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kHoldTimeoutNs = 2 * kSecond;

enum class Delivery : uint8_t {
  kExactlyOnce,  // Through a redo channel.
  // At most once. No failover of the sender makes the message untrue, so it skips output commit. If
  // the handoff that it follows is undone, it expires like a client's request with a wrong hint.
  kWithoutCommit,
  kForward,  // The same, on the connection for forwarded requests.
};

Delivery get_delivery(KeyedType type) {
  switch (type) {
    case KeyedType::kTransaction:
    case KeyedType::kUnlock:
    case KeyedType::kCompletion:
    case KeyedType::kDirectoryRemoval:
    case KeyedType::kUsageReport:
    case KeyedType::kRecountNotice:
      return Delivery::kExactlyOnce;
    case KeyedType::kGrantRelease:
    case KeyedType::kReadTransaction:
    case KeyedType::kGrantRequest:
    case KeyedType::kProbe:
      return Delivery::kWithoutCommit;
    case KeyedType::kClientRequest:
      return Delivery::kForward;
  }
  throw DecodeError("unknown keyed message type");
}

// The first field of a ClientRequest.
struct RequestPrefix {
  AttemptId id;
};
CANOPY_EXTENSIBLE_FIELDS(RequestPrefix, id)

bool is_durable(const KeyedMessage& message) {
  return get_delivery(message.type) == Delivery::kExactlyOnce;
}

}  // namespace

KeyRouter::KeyRouter(ShardContext& context, RangeOwnership& ownership, PeerMessenger& messenger,
                     RedoChannels& channels, SlotRequester& slot_requester)
    : context_(context),
      ownership_(ownership),
      messenger_(messenger),
      channels_(channels),
      slot_requester_(slot_requester) {
  ownership.set_change_observer(std::bind_front(&KeyRouter::release_held_messages, this));
  const KeyRange parked = get_prefix_range(kParkedMessagePrefix);
  context.get_state().scan_range(Table::kParked, parked.begin, parked.end,
                                 [&](std::string_view key, std::string_view value) {
                                   mark_trace_point("router.recovered_message");
                                   const auto message = decode<KeyedMessage>(value);
                                   HeldMessage held{std::string(value), std::string(key)};
                                   held_bytes_ += held.encoded.size();
                                   if (is_routable(ownership.get_map().find_owner(message.key),
                                                   context.shard, message.generation)) {
                                     released_messages_.push_back(std::move(held));
                                   } else {
                                     held_messages_.emplace(message.key, std::move(held));
                                   }
                                   return true;
                                 });
}

void KeyRouter::forward_message(const KeyedMessage& message) {
  const Ownership owner = ownership_.get_map().find_owner(message.key);
  if (owner.shard == context_.shard) {
    slot_requester_.request_slot(message.key, /*is_prefetch=*/false);
    hold_message(message);
  } else if (is_routable(owner, context_.shard, message.generation)) {
    mark_trace_point(is_durable(message) ? "router.forwarded_durable" : "router.forwarded");
    if (message.type == KeyedType::kClientRequest) ++context_.counters.forward_count;
    send_message({message.type, 0, message.forward_count + 1, message.key, message.body});
  } else {
    hold_message(message);
  }
}

void KeyRouter::release_held_messages(const KeyRange& range) {
  const auto begin = held_messages_.lower_bound(range.begin);
  const auto end = held_messages_.lower_bound(range.end);
  for (auto entry = begin; entry != end; ++entry)
    released_messages_.push_back(std::move(entry->second));
  held_messages_.erase(begin, end);
}

size_t KeyRouter::queue_released_message() {
  HeldMessage& held = released_messages_.front();
  if (!held.parked_key.empty()) context_.store.erase_record(Table::kParked, held.parked_key);
  held_bytes_ -= held.encoded.size();
  queue_local_message(std::move(held.encoded));
  released_messages_.pop_front();
  return local_messages_.back().size();
}

std::string KeyRouter::take_local_message() {
  std::string encoded = std::move(local_messages_.front());
  local_messages_.pop_front();
  return encoded;
}

void KeyRouter::expire_held_messages(Nanoseconds now_ns) {
  if (now_ns < next_expiry_scan_ns_) return;
  next_expiry_scan_ns_ = now_ns + kHoldTimeoutNs / 8;
  absl::erase_if(held_messages_, [&](const auto& entry) {
    const HeldMessage& held = entry.second;
    const bool is_expired = held.parked_key.empty() && held.arrival_ns + kHoldTimeoutNs <= now_ns;
    if (is_expired) held_bytes_ -= held.encoded.size();
    return is_expired;
  });
}

void KeyRouter::send_message(KeyedMessage message) {
  const Ownership owner = ownership_.get_map().find_owner(message.key);
  message.generation = owner.generation;
  switch (get_delivery(message.type)) {
    case Delivery::kExactlyOnce:
      if (owner.shard == context_.shard) return queue_local_message(encode(message));
      return channels_.send_message(owner.shard, message);
    case Delivery::kWithoutCommit:
      return messenger_.send_without_commit(owner.shard, message);
    case Delivery::kForward: {
      Decoder decoder(message.body);
      const auto route = decoder.read<ClientRoute>();
      passed_requests_.record_request(owner.shard, route, decoder.read<RequestPrefix>().id);
      return messenger_.forward_request(owner.shard, message);
    }
  }
}

void KeyRouter::hold_message(const KeyedMessage& message) {
  mark_trace_point(is_durable(message) ? "router.held_durable" : "router.held");
  HeldMessage held{encode(message), {}, context_.clock.get_monotonic_ns()};
  if (is_durable(message)) {
    held.parked_key = std::string(kParkedMessagePrefix) + encode(context_.epoch, ++parked_count_);
    context_.store.put_record(Table::kParked, held.parked_key, held.encoded);
  }
  held_bytes_ += held.encoded.size();
  held_messages_.emplace(message.key, std::move(held));
}

}  // namespace canopy
