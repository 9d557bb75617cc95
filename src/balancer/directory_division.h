// Divides a subtree into pieces that will get equal shares of its future entries.
#pragma once

#include <vector>

#include "model/key.h"
#include "storage/state_store.h"

namespace canopy {

// Returns at most `max_piece_count` adjacent ranges that cover the subtree of `placement`, for new
// entries in its directories `depth` levels down. Those stay whole if there are enough of them, and
// are otherwise divided by hash. Takes time in proportion to `max_piece_count`, not to the subtree.
std::vector<KeyRange> divide_directory(const StateStore& state, std::string_view placement,
                                       size_t depth, size_t max_piece_count);

// Divides `range`, a part of the directory `placement`, into at most `piece_count` pieces with
// equal numbers of entries. Each has at least 1 / `share_count` of the directory's name hashes.
// Returns none if the records are mostly in subdirectories.
std::vector<KeyRange> divide_entries(const StateStore& state, std::string_view placement,
                                     const KeyRange& range, uint64_t piece_count,
                                     uint64_t share_count);

}  // namespace canopy
