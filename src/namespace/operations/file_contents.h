// The attributes of a file in a snapshot whose writers were not settled at the cut.
#pragma once

#include "model/record.h"

namespace canopy {

// Gives `attributes` the size, blocks, times and mode that a settlement of `inode` with `object`
// would have stored at `snapshot_time_ns`. The result does not depend on the current time.
void describe_unsettled_object(Inode inode, const ObjectState& object, uint32_t granularity_ns,
                               Nanoseconds snapshot_time_ns, Attributes& attributes);

}  // namespace canopy
