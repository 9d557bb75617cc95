// Overlaps the cache misses of the unlocks and completions that end cross-shard transactions.
#pragma once

#include "storage/state_store.h"

namespace canopy {

// Prefetches records for the keyed messages at the start of a non-empty sequence of peer messages.
// Returns the number of messages to handle before the next call, at least 1. Throws DecodeError.
size_t prefetch_keyed_messages(const StateStore& state, std::string_view messages);

}  // namespace canopy
