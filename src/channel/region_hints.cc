#include "channel/region_hints.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxRegionCount = 32;

}  // namespace

const PackedRows& RegionHints::find_rows(const RangeMap& map, std::string_view key) {
  if (std::exchange(map_change_count_, map.get_change_count()) != map.get_change_count())
    regions_.clear();
  for (const Region& region : regions_) {
    if (region.range.contains_key(key)) return region.rows;
  }
  mark_trace_point("hints.packed_region");
  if (regions_.size() == kMaxRegionCount) regions_.erase(regions_.begin());
  const std::vector<RangeRowView> rows = map.list_rows_around(
      key, map.get_row_count() <= kMaxRowCount ? kMaxRowCount : kMaxRowCount / 2);
  const KeyRange range{std::string(rows.front().begin), std::string(rows.back().end)};
  return regions_.emplace_back(Region{range, pack_rows(rows)}).rows;
}

}  // namespace canopy
