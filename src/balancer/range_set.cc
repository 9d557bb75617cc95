#include "balancer/range_set.h"

namespace canopy {

RangeSet::RangeSet(const std::vector<KeyRange>& ranges) {
  for (const KeyRange& range : ranges) add_range(range);
}

void RangeSet::add_range(const KeyRange& range, Nanoseconds time_ns) {
  KeyRange joined = range;
  auto member = members_.lower_bound(range.begin);
  for (; member != members_.end() && member->second.begin < range.end;
       member = members_.erase(member)) {
    joined.begin = std::min(joined.begin, member->second.begin);
    joined.end = std::max(joined.end, member->first);
  }
  members_.emplace_hint(member, std::move(joined.end), Member{std::move(joined.begin), time_ns});
}

void RangeSet::erase_before(Nanoseconds min_time_ns) {
  absl::erase_if(members_, [&](const auto& member) { return member.second.time_ns < min_time_ns; });
}

std::optional<KeyRange> RangeSet::find_first_overlap(const KeyRange& range,
                                                     Nanoseconds min_time_ns) const {
  for (auto member = members_.upper_bound(range.begin);
       member != members_.end() && member->second.begin < range.end; ++member) {
    if (member->second.time_ns >= min_time_ns) return KeyRange{member->second.begin, member->first};
  }
  return std::nullopt;
}

std::vector<KeyRange> RangeSet::subtract_from(KeyRange range) const {
  std::vector<KeyRange> parts;
  while (range.begin < range.end) {
    const KeyRange member = find_first_overlap(range).value_or(KeyRange{range.end, range.end});
    if (range.begin < member.begin) parts.push_back({range.begin, member.begin});
    range.begin = member.end;
  }
  return parts;
}

bool RangeSet::contains_key(std::string_view key) const {
  const auto member = members_.upper_bound(key);
  return member != members_.end() && member->second.begin <= key;
}

}  // namespace canopy
