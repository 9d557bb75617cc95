#include "transaction/anchor_index.h"

#include <absl/algorithm/container.h>

#include "base/check.h"
#include "storage/byte_strings.h"

namespace canopy {

void AnchorIndex::set_ranges(std::vector<KeyRange> ranges) {
  clear_lanes();
  ranges_ = std::move(ranges);
  absl::c_sort(ranges_, [](const auto& left, const auto& right) { return left.end < right.end; });
}

void AnchorIndex::add_lane(std::string_view lane_key, std::string_view anchor) {
  std::optional<Entry> entry = make_entry(anchor);
  if (!entry) return;
  entry->anchor = copy_to_arena(anchor);
  entry->lane_key = copy_to_arena(lane_key);
  entries_.insert(*entry);
  ++added_count_;
}

absl::btree_set<AnchorIndex::Entry>::const_iterator AnchorIndex::find_first_entry(
    std::string_view key) const {
  const std::optional<Entry> bound = make_entry(key);
  CHECK_INVARIANT(bound, "key={} is in no indexed range", format_key(key));
  return entries_.lower_bound(*bound);
}

std::optional<std::string_view> AnchorIndex::find_anchor_after(const KeyRange& slice,
                                                               size_t lane_count) const {
  if (entries_.size() <= lane_count) return std::nullopt;
  auto entry = find_first_entry(slice.begin);
  for (; lane_count > 0 && entry != entries_.end(); --lane_count) ++entry;
  if (entry == entries_.end() || entry->anchor >= slice.end) return std::nullopt;
  return entry->anchor;
}

size_t AnchorIndex::remove_lanes(std::string_view anchor, size_t max_count,
                                 absl::FunctionRef<bool(std::string_view)> is_removed) {
  size_t count = 0;
  for (auto entry = find_first_entry(anchor);
       count < max_count && entry != entries_.end() && entry->anchor == anchor;) {
    if (is_removed(entry->lane_key)) {
      entry = entries_.erase(entry);
      ++count;
    } else {
      ++entry;
    }
  }
  return count;
}

std::vector<std::string_view> AnchorIndex::extract_lane_keys(const KeyRange& slice) {
  std::vector<std::string_view> lane_keys;
  const auto begin = find_first_entry(slice.begin);
  auto end = begin;
  for (; end != entries_.end() && end->anchor < slice.end; ++end)
    lane_keys.push_back(end->lane_key);
  entries_.erase(begin, end);
  return lane_keys;
}

void AnchorIndex::clear_lanes() {
  entries_.clear();
  arena_.release();
  added_count_ = 0;
}

std::optional<AnchorIndex::Entry> AnchorIndex::make_entry(std::string_view anchor) const {
  const auto range =
      absl::c_partition_point(ranges_, [&](const KeyRange& other) { return other.end <= anchor; });
  if (range == ranges_.end() || anchor < range->begin) return std::nullopt;
  const size_t prefix_size = get_common_prefix_size(range->begin, range->end);
  return Entry{static_cast<size_t>(range - ranges_.begin()),
               load_padded_big_endian64(anchor, prefix_size), anchor};
}

std::string_view AnchorIndex::copy_to_arena(std::string_view bytes) {
  auto* const copy = static_cast<char*>(arena_.allocate(bytes.size(), 1));
  return {copy, bytes.copy(copy, bytes.size())};
}

}  // namespace canopy
