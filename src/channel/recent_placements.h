// The placements that were announced in the last second, with which any shard corrects a routing
// key.
#pragma once

#include <deque>
#include <optional>

#include "model/client_messages.h"

namespace canopy {

// The clients of a burst all mispredict a renamed ancestor alike, until the push reaches them.
// Their requests would wait for the rename on one shard. See journal/entry-shards.md.
class RecentPlacements {
 public:
  void add_placement(PathPlacement placement, Nanoseconds now_ns);
  bool is_empty() const { return entries_.empty(); }
  void erase_expired_placements(Nanoseconds now_ns);
  // The hint for `request` if its routing key was predicted from the name of such a directory.
  std::optional<PlacementHint> find_correction(const ClientRequest& request) const;

 private:
  struct Entry {
    PathPlacement placement;
    Nanoseconds expiry_ns = 0;
  };

  std::deque<Entry> entries_;  // Oldest first.
};

}  // namespace canopy
