#include "namespace/quota/eviction_plan.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr size_t kMaxPrefixSize = 1 << 16;  // The next round continues.

}  // namespace

void EvictionPlan::add_removal(const CollectTrashEntry& entry, uint64_t byte_count) {
  const Removal& removal = entry.removal;
  if (byte_count == 0 || removal.time_ns > time_ns_) return;
  extend_prefix(latest_, -removal.time_ns, entry, byte_count);
  extend_prefix(oldest_[removal.uid], removal.time_ns, entry, byte_count);
}

void EvictionPlan::extend_prefix(Prefix& prefix, Nanoseconds rank, const CollectTrashEntry& entry,
                                 uint64_t byte_count) const {
  auto& candidates = prefix.candidates;
  if (!candidates.try_emplace({rank, entry.key}, Candidate{entry.removal, byte_count}).second)
    return;
  prefix.byte_count += byte_count;
  while (!candidates.empty()) {
    const auto last = std::prev(candidates.end());
    if (candidates.size() <= kMaxPrefixSize &&
        prefix.byte_count - last->second.byte_count < excess_bytes_) {
      break;
    }
    prefix.byte_count -= last->second.byte_count;
    candidates.erase(last);
  }
}

std::vector<CollectTrashEntry> EvictionPlan::select_removals(uint64_t excess_bytes) const {
  std::map<uint32_t, uint64_t> user_excesses;
  excess_bytes = std::min(excess_bytes, excess_bytes_);
  for (const auto& [rank, candidate] : latest_.candidates) {
    const uint64_t byte_count = std::min(candidate.byte_count, excess_bytes);
    user_excesses[candidate.removal.uid] += byte_count;
    excess_bytes -= byte_count;
  }
  std::vector<CollectTrashEntry> selected;
  for (const auto& [uid, user_excess] : user_excesses) {
    const auto& candidates = oldest_.at(uid).candidates;
    __uint128_t byte_count = 0;
    auto candidate = candidates.begin();
    for (; candidate != candidates.end() && byte_count < user_excess; ++candidate)
      byte_count += candidate->second.byte_count;
    // A large file can make the eviction of earlier ones needless.
    while (candidate != candidates.begin()) {
      const auto& [rank, removed] = *--candidate;
      if (byte_count - removed.byte_count >= user_excess) {
        byte_count -= removed.byte_count;
      } else {
        selected.push_back({rank.second, removed.removal});
      }
    }
  }
  return selected;
}

}  // namespace canopy
