// The components of this layer, wired together.
#pragma once

#include "channel/key_router.h"
#include "channel/range_gossip.h"

namespace canopy {

struct ShardTransport {
  explicit ShardTransport(const ShardContext& shard_context) : context(shard_context) {}

  ShardContext context;
  ShardClocks clocks{context};
  PeerMessenger messenger{context, clocks};
  RedoChannels channels{context, messenger};
  RangeOwnership ownership{context};
  HintPublisher hint_publisher{context};
  RangeGossip gossip{context, clocks, ownership, messenger, hint_publisher};
  KeyRouter router{context, ownership, messenger, channels};
};

}  // namespace canopy
