#include "shard/operator_moves.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kMaxMoveCount = 256;

}  // namespace

bool OperatorMoves::Move::overlaps_range(const KeyRange& range) const {
  const auto first = ranges.upper_bound(range.begin);
  return first != ranges.end() && first->second < range.end;
}

bool OperatorMoves::is_cancelled(uint64_t move_id) const {
  const auto move = moves_.find(move_id);
  return move != moves_.end() && move->second.is_cancelled;
}

std::optional<ShardId> OperatorMoves::find_later_importer(const MoveRange& request) const {
  if (request.move_id == 0) return std::nullopt;
  for (auto move = moves_.upper_bound(request.move_id); move != moves_.end(); ++move) {
    if (move->second.importer != request.importer && move->second.overlaps_range(request.range))
      return move->second.importer;
  }
  return std::nullopt;
}

OperatorMoves::Move* OperatorMoves::insert_move(uint64_t move_id, ShardId importer) {
  if (move_id == 0) return nullptr;
  moves_[move_id].importer = importer;
  if (moves_.size() > kMaxMoveCount) moves_.erase(moves_.begin());
  const auto move = moves_.find(move_id);
  return move == moves_.end() ? nullptr : &move->second;
}

void OperatorMoves::add_move(const MoveRange& request) {
  Move* const move = insert_move(request.move_id, request.importer);
  if (move == nullptr) return;
  KeyRange merged = request.range;
  for (auto next = move->ranges.upper_bound(merged.begin);
       next != move->ranges.end() && next->second < merged.end; next = move->ranges.erase(next)) {
    merged = {std::min(merged.begin, next->second), std::max(merged.end, next->first)};
  }
  move->ranges.emplace(std::move(merged.end), std::move(merged.begin));
}

void OperatorMoves::set_scope(uint64_t move_id, ShardId importer, const KeyRange& scope) {
  if (Move* const move = insert_move(move_id, importer)) move->scope = scope;
}

std::vector<uint64_t> OperatorMoves::cancel_moves(const KeyRange& range) {
  std::vector<uint64_t> contained_ids;
  for (auto& [move_id, move] : moves_) {
    const bool is_contained =
        move.scope && range.begin <= move.scope->begin && move.scope->end <= range.end;
    if (is_contained) contained_ids.push_back(move_id);
    move.is_cancelled |= is_contained || move.overlaps_range(range);
  }
  return contained_ids;
}

}  // namespace canopy
