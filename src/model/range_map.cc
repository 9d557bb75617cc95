#include "model/range_map.h"

#include <algorithm>

namespace canopy {

RangeRowView RangeMap::make_view(Rows::const_iterator row) const {
  const auto next = std::next(row);
  return {row->first, next == rows_.end() ? kKeySpaceEnd : next->first, row->second};
}

void RangeMap::visit_rows(std::string_view begin, std::string_view end,
                          absl::FunctionRef<bool(const RangeRowView&)> visit) const {
  for (auto row = find_iterator(begin); row != rows_.end() && row->first < end; ++row) {
    if (!visit(make_view(row))) return;
  }
}

void RangeMap::visit_shard_rows(ShardId shard, std::string_view begin, std::string_view end,
                                absl::FunctionRef<bool(const RangeRowView&)> visit) const {
  if (shard != indexed_shard_) {
    return visit_rows(begin, end, [&](const RangeRowView& row) {
      return row.ownership.shard != shard || visit(row);
    });
  }
  for (auto entry = indexed_begins_.lower_bound(find_iterator(begin)->first);
       entry != indexed_begins_.end() && *entry < end; ++entry) {
    if (!visit(find_row(*entry))) return;
  }
}

std::vector<RangeRowView> RangeMap::list_rows_around(std::string_view key, size_t radius) const {
  auto row = find_iterator(key);
  size_t row_count = radius + 1;
  for (size_t step = 0; step < radius && row != rows_.begin(); ++step, ++row_count) --row;
  std::vector<RangeRowView> views;
  views.reserve(row_count);
  for (; row != rows_.end() && views.size() < row_count; ++row) views.push_back(make_view(row));
  return views;
}

void RangeMap::assign_row(const RangeRow& row) {
  ++change_count_;
  const auto& [begin, end] = row.range;
  const Ownership following = find_owner(end);
  rows_.erase(rows_.lower_bound(begin), rows_.upper_bound(end));
  indexed_begins_.erase(indexed_begins_.lower_bound(begin), indexed_begins_.upper_bound(end));
  insert_row(rows_.lower_bound(begin), begin, row.ownership);
  if (end < kKeySpaceEnd) insert_row(rows_.lower_bound(end), end, following);
}

void RangeMap::append_row(std::string_view begin, Ownership ownership) {
  ++change_count_;
  if (begin.empty()) {
    rows_.clear();
    indexed_begins_.clear();
  }
  insert_row(rows_.end(), begin, ownership);
}

// Does nothing if the previous row has the same ownership.
void RangeMap::insert_row(Rows::const_iterator next, std::string_view begin, Ownership ownership) {
  if (next != rows_.begin() && std::prev(next)->second == ownership) return;
  rows_.emplace_hint(next, std::string(begin), ownership);
  if (ownership.shard == indexed_shard_) indexed_begins_.emplace(begin);
}

std::vector<RangeRow> RangeMap::find_newer_parts(const RangeRowView& hint,
                                                 std::optional<ShardId> excluded_shard) const {
  std::vector<RangeRow> parts;
  visit_rows(hint.begin, hint.end, [&](const RangeRowView& row) {
    if (row.ownership.generation < hint.ownership.generation &&
        row.ownership.shard != excluded_shard) {
      parts.push_back(
          RangeRowView{std::max(row.begin, hint.begin), std::min(row.end, hint.end), hint.ownership}
              .copy_row());
    }
    return true;
  });
  return parts;
}

}  // namespace canopy
