// Decides whether a shard can deliver a channel batch, before it acknowledges that batch.
#pragma once

#include <string_view>

namespace canopy {

// Decodes every message in `messages`, which must be the contents of a ChannelBatch. Throws
// DecodeError if one is malformed, or has a type or a set field that this release does not know.
// The sender then keeps the batch, which may hold the only copy of a range, and retransmits it.
void check_channel_messages(std::string_view messages);

}  // namespace canopy
