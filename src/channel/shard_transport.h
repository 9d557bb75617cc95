// The components of this layer, wired together.
#pragma once

#include "channel/key_router.h"
#include "channel/range_gossip.h"
#include "channel/reply_hold.h"
#include "channel/urgent_hints.h"

namespace canopy {

struct ShardTransport {
  explicit ShardTransport(const ShardContext& shard_context) : context(shard_context) {}

  ShardContext context;
  ShardClocks clocks{context};
  ReplyHold reply_hold{context};
  PeerMessenger messenger{context, clocks};
  RedoChannels channels{context, messenger};
  RangeOwnership ownership{context};
  SlotRequester slot_requester{context, ownership.get_missing_slots(), messenger};
  KeyRouter router{context, ownership, messenger, channels, slot_requester};
  RangeGossip gossip{context, ownership, messenger};
  HintPublisher hint_publisher{context};
  UrgentHintBroadcaster urgent_hints{context, ownership, messenger, hint_publisher, clocks};
};

}  // namespace canopy
