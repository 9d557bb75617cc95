// Matches the deferred entries of a cut with the slots that their importers are missing.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "client/admin/fsck_problem.h"
#include "client/admin/key_range_set.h"
#include "model/slot_list.h"

namespace canopy {

class DeferredEntryIndex {
 public:
  // `importer` is the row of a handoff in flight, or has generation 0 for a stored list.
  void add_slot_list(Ownership importer, const SlotList& list);
  void add_range(ShardId exporter, const KeyRange& range);
  // For shards whose states have different ages. Forgets the lists of the claims that have lost.
  // The keys with generation 0 in `owners` have no claim, and accept every deferred entry.
  void resolve_conflicts(const RangeMap& owners, const std::vector<RangeRow>& handoff_rows);

  // Whether `exporter` has recorded that it must send `key`.
  bool has_range(ShardId exporter, std::string_view key) const;
  // Where `exporter` can have entries to accept, even if it has lost the record of the handoff.
  std::vector<KeyRange> list_source_ranges(ShardId exporter) const;
  // Whether the entry or directory time `key`, which `exporter` stores or has sent, is part of the
  // namespace. If its importer has received it already, that shard has the current state. A message
  // has the `generation` of its handoff.
  bool accept_record(ShardId exporter, std::string_view key,
                     std::optional<uint64_t> generation = {});
  // Reports the missing slots for which no entry was accepted.
  void check_missing_slots(std::vector<FsckProblem>& problems) const;

 private:
  struct MissingSlot {
    Ownership importer;
    ShardId exporter = 0;
    uint64_t generation = 0;
    bool has_entry = false;
  };

  absl::btree_multimap<std::string, MissingSlot, std::less<>> missing_slots_;
  std::map<ShardId, KeyRangeSet> deferred_ranges_;  // By exporter, as is the next one.
  std::map<ShardId, KeyRangeSet> source_ranges_;
  RangeMap claims_{Ownership{.generation = 1}};  // Generation 0 where no shard claims the key.
};

}  // namespace canopy
