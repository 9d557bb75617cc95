#include "client/range_cache.h"

#include <algorithm>

namespace canopy {

std::string_view RangeCache::get_first_key(size_t index) const {
  if (index == rows_.size()) return kKeySpaceEnd;
  return {keys_.data() + rows_[index].key_offset, keys_.data() + get_key_offset(index + 1)};
}

size_t RangeCache::find_row_index(std::string_view key) const {
  const auto next = std::partition_point(rows_.begin() + 1, rows_.end(), [&](const Row& row) {
    return get_first_key(&row - rows_.data()) <= key;
  });
  return next - rows_.begin() - 1;
}

void RangeCache::apply_hints(std::span<const RangeRowView> hints) {
  size_t run_begin = 0;
  for (size_t index = 0; index < hints.size(); ++index) {
    const RangeRowView& hint = hints[index];
    if (hint.begin >= hint.end || hint.end > kKeySpaceEnd) throw DecodeError("invalid range hint");
    if (index + 1 < hints.size() && hints[index + 1].begin == hint.end) continue;
    merge_adjacent_hints(hints.subspan(run_begin, index + 1 - run_begin));
    run_begin = index + 1;
  }
}

void RangeCache::merge_adjacent_hints(std::span<const RangeRowView> hints) {
  std::string_view position = hints.front().begin;
  const size_t begin_index = find_row_index(position);
  absl::InlinedVector<RangeRowView, 64> merged;
  const auto append_row = [&](std::string_view begin, Ownership ownership) {
    const bool extends_previous_row =
        merged.empty() ? begin_index > 0 && get_ownership(begin_index - 1) == ownership
                       : merged.back().ownership == ownership;
    if (!extends_previous_row) merged.push_back({begin, {}, ownership});
  };
  size_t index = begin_index;  // The row that contains `position`.
  if (get_first_key(index) != position) append_row(get_first_key(index), get_ownership(index));
  for (auto hint = hints.begin(); hint != hints.end();) {
    const bool is_newer = hint->ownership.generation > rows_[index].generation;
    append_row(position, is_newer ? hint->ownership : get_ownership(index));
    const int order = get_first_key(index + 1).compare(hint->end);
    if (order <= 0) position = get_first_key(++index);
    if (order >= 0) position = (hint++)->end;
  }
  if (index < rows_.size()) append_row(position, get_ownership(index++));
  replace_rows(begin_index, index, merged);
}

void RangeCache::replace_rows(size_t begin_index, size_t end_index,
                              std::span<const RangeRowView> replacements) {
  const size_t key_offset = get_key_offset(begin_index);
  const size_t removed_size = get_key_offset(end_index) - key_offset;
  const size_t new_end_index = begin_index + replacements.size();
  if (new_end_index > end_index) {
    rows_.insert(rows_.begin() + end_index, new_end_index - end_index, Row());
  } else {
    rows_.erase(rows_.begin() + new_end_index, rows_.begin() + end_index);
  }
  std::string added_keys;  // A copy, because replacements may point into `keys_`.
  added_keys.reserve(replacements.size() * kMaxPlacementSize);
  size_t index = begin_index;
  for (const RangeRowView& row : replacements) {
    rows_[index++] = {static_cast<uint32_t>(key_offset + added_keys.size()), row.ownership.shard,
                      row.ownership.generation};
    added_keys += row.begin;
  }
  keys_.replace(key_offset, removed_size, added_keys);
  if (added_keys.size() == removed_size) return;
  for (; index < rows_.size(); ++index) rows_[index].key_offset += added_keys.size() - removed_size;
}

}  // namespace canopy
