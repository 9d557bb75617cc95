// The operators' recent moves, of which the one with the highest id gets a contested range.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "model/admin_messages.h"

namespace canopy {

// Volatile, because a command repeats its MoveRange until it has finished. Ignores the id 0.
class OperatorMoves {
 public:
  uint64_t get_highest_id() const { return moves_.empty() ? 0 : moves_.rbegin()->first; }

  // The importer of a move with a higher id that takes a part of the request's range elsewhere.
  std::optional<ShardId> find_later_importer(const MoveRange& request) const {
    if (request.move_id == 0) return std::nullopt;
    for (auto move = moves_.upper_bound(request.move_id); move != moves_.end(); ++move) {
      if (move->second.importer == request.importer) continue;
      for (const auto& [begin, end] : move->second.ranges) {
        if (begin < request.range.end && request.range.begin < end) return move->second.importer;
      }
    }
    return std::nullopt;
  }

  void add_move(const MoveRange& request) {
    if (request.move_id == 0) return;
    Move& move = moves_[request.move_id];
    move.importer = request.importer;
    move.ranges.emplace(request.range.begin, request.range.end);
    if (moves_.size() > kMaxMoveCount) moves_.erase(moves_.begin());
  }

 private:
  static constexpr size_t kMaxMoveCount = 256;

  struct Move {
    ShardId importer = 0;
    std::set<std::pair<std::string, std::string>> ranges;
  };

  std::map<uint64_t, Move> moves_;  // By id.
};

}  // namespace canopy
