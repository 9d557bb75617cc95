// What the cluster map says about the history of a shard's log.
#pragma once

#include <algorithm>

#include "model/cluster_map.h"
#include "storage/log_store.h"

namespace canopy {

inline LogPosition get_recorded_commit(const ShardEntry& entry) {
  return {entry.committed_epoch, entry.committed_index};
}

inline LogPosition get_last_position(const ColdStart& start) {
  return {start.last_epoch, start.last_index};
}

// Whether a cold start of at most `max_epoch` has continued the log before `position`.
inline bool is_skipped_position(const ShardEntry& entry, LogPosition position, Epoch max_epoch) {
  return std::ranges::any_of(entry.cold_starts, [&](const ColdStart& start) {
    return start.epoch <= max_epoch && position.epoch < start.epoch &&
           position > get_last_position(start);
  });
}

}  // namespace canopy
