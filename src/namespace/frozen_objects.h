// What snapshots need of a file's object. A version does not follow its inode through a rename, so
// each write that saves one also adds to the inode's FileState::frozen_objects.
#pragma once

#include "namespace/node.h"
#include "transaction/execution.h"

namespace canopy {

inline bool is_needed(const RetainedSnapshots& snapshots, const FrozenObject& frozen) {
  return snapshots.needs_value(frozen.begin_era, frozen.end_era);
}

// WriterStatus::frozen_size. `node` is as this run has read it, with Execution::read_record.
uint64_t compute_frozen_size(Execution& execution, const Node& node);
// Follows each operation that has succeeded, and amends its writes.
void record_frozen_objects(Execution& execution);

}  // namespace canopy
