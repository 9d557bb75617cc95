#include "client/write_history.h"

#include <algorithm>
#include <utility>

namespace canopy {
namespace {

constexpr Nanoseconds kOwnerLifetimeNs = kSecond;
constexpr Nanoseconds kRangeLifetimeNs = 60 * kSecond;  // BalancerSettings::merge_hold_ns.
constexpr size_t kMaxRangeCount = 8;

}  // namespace

bool WriteHistory::record_write(std::string_view routing_key, ShardId owner, Nanoseconds now_ns) {
  const RecentOwner previous =
      std::exchange(owners_[owner % owners_.size()], {owner, now_ns + kOwnerLifetimeNs});
  for (SpreadRange& spread : spread_ranges_) {
    if (now_ns >= spread.expiry_ns || !spread.range.contains_key(routing_key)) continue;
    spread.expiry_ns = now_ns + kRangeLifetimeNs;
    return false;
  }
  return previous.shard != owner || now_ns >= previous.expiry_ns;
}

void WriteHistory::record_pushed_rows(const PackedRows& rows, Nanoseconds now_ns) {
  unpack_rows(rows, [&](const RangeRowView& row) {
    if (!spread_ranges_.empty() && spread_ranges_.back().range.end == row.begin) {
      spread_ranges_.back().range.end = row.end;
      return;
    }
    if (spread_ranges_.size() == kMaxRangeCount)
      spread_ranges_.erase(std::ranges::min_element(spread_ranges_, {}, &SpreadRange::expiry_ns));
    spread_ranges_.push_back({row.copy_row().range, now_ns + kRangeLifetimeNs});
  });
}

}  // namespace canopy
