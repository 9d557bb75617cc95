// Fences the expired holders of a file: copies its object to a name that none of them has open.
#pragma once

#include "fuse/file_calls.h"

namespace canopy::fuse {

// Creates the pending `generation` of the file, and asks the cluster to adopt it. It is empty if
// `discards_contents`. Fails with EIO if the object is lost.
Status create_generation(Caller& caller, FileCalls& calls, uint32_t generation,
                         bool discards_contents);

}  // namespace canopy::fuse
