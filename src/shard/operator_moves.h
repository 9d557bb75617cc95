// The operators' recent moves, of which the one with the highest id gets a contested range.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "channel/shard_context.h"
#include "model/admin_messages.h"

namespace canopy {

// Logs only the scopes, because a command repeats its MoveRange until it has finished. Ignores the
// id 0.
class OperatorMoves {
 public:
  explicit OperatorMoves(LoggedStore& store);

  uint64_t get_highest_id() const { return moves_.empty() ? 0 : moves_.rbegin()->first; }
  bool is_cancelled(uint64_t move_id) const;
  // The importer of a move with a higher id that takes a part of the request's range elsewhere.
  std::optional<ShardId> find_later_importer(const MoveRange& request) const;

  void add_move(const MoveRange& request);
  void set_scope(uint64_t move_id, ShardId importer, const KeyRange& scope);
  // Cancels the moves that have a key in `range`. Returns the ids of those whose scope it contains.
  std::vector<uint64_t> cancel_moves(const KeyRange& range);

 private:
  struct Move {
    bool overlaps_range(const KeyRange& range) const;

    ShardId importer = 0;
    std::map<std::string, std::string> ranges;  // Disjoint; from each end to its beginning.
    std::optional<KeyRange> scope;              // QueueMove::scope.
    bool is_cancelled = false;
  };

  // Null for the id 0, and for an id that is too old to keep.
  Move* insert_move(uint64_t move_id, ShardId importer);

  LoggedStore& store_;
  std::map<uint64_t, Move> moves_;  // By id.
};

}  // namespace canopy
