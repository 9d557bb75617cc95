#include "client/admin/key_range_set.h"

#include <algorithm>

namespace canopy {
namespace {

std::vector<KeyRange> select_ranges(std::vector<RangeRow> rows, Ownership ownership) {
  std::vector<KeyRange> ranges;
  for (RangeRow& row : rows) {
    if (row.ownership == ownership) ranges.push_back(std::move(row.range));
  }
  return ranges;
}

}  // namespace

std::vector<RangeRow> list_clipped_rows(const RangeMap& map, const KeyRange& range) {
  std::vector<RangeRow> rows;
  map.visit_rows(range.begin, range.end, [&](RangeRowView row) {
    row.begin = std::max<std::string_view>(row.begin, range.begin);
    row.end = std::min<std::string_view>(row.end, range.end);
    rows.push_back(row.copy_row());
    return true;
  });
  return rows;
}

std::vector<RangeRow> list_owned_rows(const std::vector<ShardStatus>& statuses) {
  std::vector<RangeRow> rows;
  for (const ShardStatus& status : statuses) {
    rows.insert(rows.end(), status.owned_rows.begin(), status.owned_rows.end());
  }
  return rows;
}

RangeMap make_owner_map(const std::vector<ShardStatus>& statuses) {
  std::vector<RangeRow> rows = list_owned_rows(statuses);
  std::stable_sort(rows.begin(), rows.end(), [](const RangeRow& left, const RangeRow& right) {
    return left.ownership.generation < right.ownership.generation;
  });
  RangeMap owners;
  for (const RangeRow& row : rows) owners.assign_row(row);
  return owners;
}

KeyRangeSet::KeyRangeSet(const std::vector<RangeRow>& rows) {
  for (const RangeRow& row : rows) add_range(row.range);
}

std::vector<KeyRange> KeyRangeSet::list_ranges(const KeyRange& bounds) const {
  return select_ranges(list_clipped_rows(map_, bounds), kPresent);
}

std::vector<KeyRange> KeyRangeSet::list_gaps(const KeyRange& bounds) const {
  return select_ranges(list_clipped_rows(map_, bounds), {});
}

}  // namespace canopy
