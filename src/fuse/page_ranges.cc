#include "fuse/page_ranges.h"

#include <unistd.h>

#include <algorithm>

namespace canopy::fuse {

PageRange get_page_range(uint64_t offset, uint64_t end_offset) {
  static const uint64_t mask = sysconf(_SC_PAGESIZE) - 1;
  return {offset & ~mask, end_offset > INT64_MAX - mask ? UINT64_MAX : (end_offset + mask) & ~mask};
}

void PageSet::split_run(uint64_t offset) {
  const auto entry = runs_.upper_bound(offset);
  if (entry == runs_.end() || entry->second.offset >= offset) return;
  runs_.emplace_hint(entry, offset, entry->second);
  entry->second.offset = offset;
}

void PageSet::add_range(PageRange range, uint64_t stamp) {
  if (range.offset >= range.end_offset) return;
  remove_range(range);
  if (const auto previous = runs_.find(range.offset);
      previous != runs_.end() && previous->second.stamp == stamp) {
    range.offset = previous->second.offset;
    runs_.erase(previous);
  }
  const auto next = runs_.upper_bound(range.end_offset);
  if (next != runs_.end() && next->second.offset == range.end_offset && next->second.stamp == stamp)
    range.end_offset = next->first;
  runs_[range.end_offset] = {range.offset, stamp};
}

void PageSet::remove_range(PageRange range, uint64_t max_stamp) {
  split_run(range.offset);
  split_run(range.end_offset);
  auto entry = runs_.upper_bound(range.offset);
  while (entry != runs_.end() && entry->first <= range.end_offset)
    entry = entry->second.stamp <= max_stamp ? runs_.erase(entry) : std::next(entry);
}

std::vector<PageRange> PageSet::list_runs(PageRange range) const {
  std::vector<PageRange> runs;
  for (auto entry = runs_.upper_bound(range.offset);
       entry != runs_.end() && entry->second.offset < range.end_offset; ++entry) {
    const uint64_t offset = std::max(entry->second.offset, range.offset);
    if (runs.empty() || runs.back().end_offset != offset) runs.push_back({offset});
    runs.back().end_offset = std::min(entry->first, range.end_offset);
  }
  return runs;
}

bool PageSet::overlaps(PageRange range) const {
  const auto entry = runs_.upper_bound(range.offset);
  return entry != runs_.end() && entry->second.offset < range.end_offset;
}

}  // namespace canopy::fuse
