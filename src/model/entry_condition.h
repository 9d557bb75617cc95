// What the servers and the client of a tree query evaluate for each entry.
#pragma once

#include <array>

#include "base/codec.h"
#include "base/ids.h"
#include "canopy/query.h"

namespace canopy {

// An EntryFilter without its glob, and with a time in place of its age.
struct EntryCondition {
  std::optional<uint32_t> uid;
  std::optional<uint32_t> gid;
  uint32_t type_mask = 0;
  std::optional<uint64_t> larger_than_bytes;
  std::optional<Nanoseconds> modified_before_ns;
  std::optional<Nanoseconds> changed_since_ns;

  bool reads_times() const { return modified_before_ns || changed_since_ns; }
  bool reads_attributes() const { return uid || gid || larger_than_bytes || reads_times(); }
  bool matches_type(uint32_t mode) const {
    return type_mask == 0 || (type_mask & get_type_bit(mode)) != 0;
  }
  bool matches_attributes(const Attributes& attributes) const {
    const bool is_being_written = attributes.writer_count > 0;
    return matches_type(attributes.mode) && (!uid || attributes.uid == *uid) &&
           (!gid || attributes.gid == *gid) &&
           (!larger_than_bytes || attributes.size > *larger_than_bytes) &&
           (!modified_before_ns ||
            (!is_being_written && attributes.mtime_ns < *modified_before_ns)) &&
           (!changed_since_ns || is_being_written || attributes.ctime_ns >= *changed_since_ns);
  }
};
CANOPY_EXTENSIBLE_FIELDS(EntryCondition, uid, gid, type_mask, larger_than_bytes, modified_before_ns,
                         changed_since_ns)

// The lower bounds of the rows of UsageGrouping::kAge.
inline constexpr std::array<uint64_t, 8> kAgeBoundDays = {0, 1, 7, 30, 90, 180, 365, 730};
inline constexpr uint64_t kAgeUnitSeconds = 86400;

// The UsageRow::key of an inode; 0 for a grouping that does not depend on it.
inline uint64_t compute_usage_key(UsageGrouping grouping, const Attributes& attributes,
                                  Nanoseconds now_ns) {
  if (grouping == UsageGrouping::kUser) return attributes.uid;
  if (grouping == UsageGrouping::kGroup) return attributes.gid;
  if (grouping != UsageGrouping::kAge || attributes.writer_count > 0 ||
      attributes.mtime_ns >= now_ns) {
    return 0;
  }
  const uint64_t age_ns =
      static_cast<uint64_t>(now_ns) - static_cast<uint64_t>(attributes.mtime_ns);
  const uint64_t day_count = age_ns / (kAgeUnitSeconds * kSecond);
  return *std::prev(std::ranges::upper_bound(kAgeBoundDays, day_count)) * kAgeUnitSeconds;
}

}  // namespace canopy
