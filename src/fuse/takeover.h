// Fences the expired holders of a file: copies its object to a name that none of them has open.
#pragma once

#include "fuse/file_calls.h"

namespace canopy::fuse {

struct Takeover {
  uint32_t generation = 0;  // The pending one.
  bool discards_contents = false;
  std::optional<Registration> sole_holder;  // The caller, with WriterStatus::may_cancel_generation.
};

// Creates the generation, and asks the cluster to adopt it. Fails with EIO if the object is lost.
// With a `sole_holder`, cancels a generation whose copy fails.
Status create_generation(Caller& caller, FileCalls& calls, const Takeover& takeover);

// Opens the copy of the object `name` that snapshots read in its place, and first creates it if
// necessary. `calls` is that of a file in a snapshot. Fails with ENOENT if the object is lost.
Result<FileDescriptor> open_snapshot_copy(Caller& caller, FileCalls& calls,
                                          const DataDirectory& data, const ObjectName& name);

}  // namespace canopy::fuse
