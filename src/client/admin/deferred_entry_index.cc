#include "client/admin/deferred_entry_index.h"

#include <fmt/core.h>

namespace canopy {

void DeferredEntryIndex::add_slot_list(Ownership importer, const SlotList& list) {
  bool is_first = true;
  list.visit_slots([&](std::string_view slot) {
    if (std::exchange(is_first, false))
      source_ranges_[list.exporter].add_range({std::string(slot), list.end});
    missing_slots_.emplace(slot, MissingSlot{importer, list.exporter, list.generation});
    return true;
  });
}

void DeferredEntryIndex::add_range(ShardId exporter, const KeyRange& range) {
  deferred_ranges_[exporter].add_range(range);
  source_ranges_[exporter].add_range(range);
}

void DeferredEntryIndex::resolve_conflicts(const RangeMap& owners,
                                           const std::vector<RangeRow>& handoff_rows) {
  claims_ = owners;
  const KeyRangeSet moving_keys(handoff_rows);
  absl::erase_if(missing_slots_, [&](const auto& entry) {
    const Ownership owner = owners.find_owner(entry.first);
    const Ownership importer = entry.second.importer;
    if (moving_keys.contains_key(entry.first)) return importer != owner;
    return importer.generation != 0 || importer.shard != owner.shard;
  });
}

bool DeferredEntryIndex::has_range(ShardId exporter, std::string_view key) const {
  const auto ranges = deferred_ranges_.find(exporter);
  return ranges != deferred_ranges_.end() && ranges->second.contains_key(key);
}

std::vector<KeyRange> DeferredEntryIndex::list_source_ranges(ShardId exporter) const {
  const auto ranges = source_ranges_.find(exporter);
  return ranges == source_ranges_.end() ? std::vector<KeyRange>() : ranges->second.list_ranges();
}

bool DeferredEntryIndex::accept_record(ShardId exporter, std::string_view key,
                                       std::optional<uint64_t> generation) {
  if (claims_.find_owner(key).generation == 0) return true;
  for (const std::string& slot : list_enclosing_slots(key)) {
    const auto missing = missing_slots_.find(slot);
    if (missing == missing_slots_.end()) continue;
    if (missing->second.exporter != exporter ||
        (generation && missing->second.generation != *generation))
      return false;
    missing->second.has_entry |= key.starts_with(slot);
    return true;
  }
  return false;
}

void DeferredEntryIndex::check_missing_slots(std::vector<FsckProblem>& problems) const {
  for (const auto& [slot, missing] : missing_slots_) {
    if (missing.has_entry) continue;
    problems.push_back({ProblemKind::kUnownedRange,
                        fmt::format("shard {} waits for the entry of slot {}, which shard {} lacks",
                                    missing.importer.shard, format_key(slot), missing.exporter)});
  }
}

}  // namespace canopy
