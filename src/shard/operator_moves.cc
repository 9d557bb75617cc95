#include "shard/operator_moves.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kMaxMoveCount = 256;
constexpr std::string_view kKeyPrefix = "scope:";

std::string make_scope_key(uint64_t move_id) {
  std::string key(kKeyPrefix);
  append_big_endian64(key, move_id);
  return key;
}

}  // namespace

OperatorMoves::OperatorMoves(LoggedStore& store) : store_(store) {
  const KeyRange keys = get_prefix_range(kKeyPrefix);
  store.get_state().scan_range(Table::kAdministration, keys.begin, keys.end,
                               [&](std::string_view key, std::string_view value) {
                                 Move& move = moves_[load_big_endian64(&key[kKeyPrefix.size()])];
                                 Decoder decoder(value);
                                 move.importer = decoder.read<ShardId>();
                                 move.scope = decoder.read<KeyRange>();
                                 return true;
                               });
}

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
  if (moves_.size() > kMaxMoveCount) {
    const auto oldest = moves_.extract(moves_.begin());
    if (oldest.mapped().scope)
      store_.erase_record(Table::kAdministration, make_scope_key(oldest.key()));
  }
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
  Move* const move = insert_move(move_id, importer);
  if (move == nullptr || move->scope == scope) return;
  move->scope = scope;
  store_.put_record(Table::kAdministration, make_scope_key(move_id), encode(importer, scope));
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
