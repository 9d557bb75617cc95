#include "channel/key_router.h"

#include <utility>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kHoldTimeoutNs = 2 * kSecond;

}  // namespace

KeyRouter::KeyRouter(ShardContext& context, const RangeOwnership& ownership,
                     PeerMessenger& messenger, RedoChannels& channels, Handler handler)
    : context_(context),
      ownership_(ownership),
      messenger_(messenger),
      channels_(channels),
      handler_(std::move(handler)) {
  const KeyRange parked = get_prefix_range(kParkedMessagePrefix);
  context.get_state().scan_range(
      Table::kParked, parked.begin, parked.end, [&](std::string_view key, std::string_view value) {
        mark_trace_point("router.recovered_message");
        held_messages_.push_back({std::string(value), std::string(key), kNoDeadline});
        return true;
      });
}

void KeyRouter::route_message(const KeyedMessage& message) {
  if (ownership_.owns_key(message.key)) {
    handler_(message);
  } else if (ownership_.get_map().find_owner(message.key).generation > message.generation) {
    mark_trace_point(message.is_durable() ? "router.forwarded_durable" : "router.forwarded");
    if (message.type == KeyedType::kClientRequest) ++context_.counters.forward_count;
    send_message({message.type, 0, message.forward_count + 1, message.key, message.body});
  } else {
    hold_message(message);
  }
}

void KeyRouter::route_held_messages() {
  for (HeldMessage& held : std::exchange(held_messages_, {})) {
    const auto message = decode<KeyedMessage>(held.encoded);
    if (!ownership_.owns_key(message.key)) {
      held_messages_.push_back(std::move(held));
      continue;
    }
    if (message.is_durable()) context_.store.erase_record(Table::kParked, held.parked_key);
    handler_(message);
  }
}

void KeyRouter::expire_held_messages(Nanoseconds now_ns) {
  std::erase_if(held_messages_, [&](const HeldMessage& held) { return held.expiry_ns <= now_ns; });
}

void KeyRouter::send_message(KeyedMessage message) {
  const Ownership owner = ownership_.get_map().find_owner(message.key);
  message.generation = owner.generation;
  if (message.type == KeyedType::kClientRequest) {
    messenger_.forward_request(owner.shard, message);
  } else if (message.is_request()) {
    messenger_.send_without_commit(owner.shard, message);
  } else if (!message.is_durable()) {
    messenger_.send_message(owner.shard, message);
  } else if (owner.shard == context_.shard) {
    handler_(message);
  } else {
    channels_.send_message(owner.shard, message);
  }
}

void KeyRouter::hold_message(const KeyedMessage& message) {
  mark_trace_point(message.is_durable() ? "router.held_durable" : "router.held");
  HeldMessage held{encode(message), {}, context_.clock.get_monotonic_ns() + kHoldTimeoutNs};
  if (message.is_durable()) {
    held.parked_key = std::string(kParkedMessagePrefix) + encode(context_.epoch, ++parked_count_);
    held.expiry_ns = kNoDeadline;
    context_.store.put_record(Table::kParked, held.parked_key, held.encoded);
  }
  held_messages_.push_back(std::move(held));
}

}  // namespace canopy
