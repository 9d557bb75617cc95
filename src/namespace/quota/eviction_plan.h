// Selects the removals that a quota's trash loses. Performs no I/O.
#pragma once

#include <map>
#include <vector>

#include "model/trash_messages.h"

namespace canopy {

// The latest removals have caused the excess, so each of their users loses as many bytes of its
// own oldest removals. A user who has too few earlier ones loses the latest one instead.
class EvictionPlan {
 public:
  // The excess of `excess_bytes` includes no removal after `time_ns`.
  EvictionPlan(uint64_t excess_bytes, Nanoseconds time_ns)
      : excess_bytes_(excess_bytes), time_ns_(time_ns) {}

  // In any order. Ignores a repetition of one that it may select.
  void add_removal(const CollectTrashEntry& entry, uint64_t byte_count);
  // The excess may have shrunk to `excess_bytes` meanwhile.
  std::vector<CollectTrashEntry> select_removals(uint64_t excess_bytes) const;

 private:
  struct Candidate {
    Removal removal;
    uint64_t byte_count = 0;
  };

  // The first removals, in the order of their ranks, whose bytes reach the excess.
  struct Prefix {
    std::map<std::pair<Nanoseconds, std::string>, Candidate> candidates;  // By rank and key.
    __uint128_t byte_count = 0;
  };

  void extend_prefix(Prefix& prefix, Nanoseconds rank, const CollectTrashEntry& entry,
                     uint64_t byte_count) const;

  const uint64_t excess_bytes_;
  const Nanoseconds time_ns_;
  Prefix latest_;
  std::map<uint32_t, Prefix> oldest_;  // By uid.
};

}  // namespace canopy
