// An operator's move of key ranges. Both functions throw UnavailableError.
#pragma once

#include <vector>

#include "client/blocking_client.h"

namespace canopy {

// Returns once every shard has durably queued the exports of its part of `move.ranges`, whose count
// is not limited. Throws like move_ranges.
void queue_move(BlockingClient& client, const QueueMove& move);
// Returns when `importer` has owned each of `ranges`, with no export of it remaining.
// Throws std::runtime_error once the move is cancelled; see MoveRange::move_id.
void move_ranges(BlockingClient& client, const std::vector<KeyRange>& ranges, ShardId importer,
                 uint64_t move_id = 0);

}  // namespace canopy
