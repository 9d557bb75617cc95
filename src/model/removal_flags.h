// The flags of a kUnlink.
#pragma once

#include "canopy/types.h"

namespace canopy {

// Only for `canopy import`, and ignored unless the caller is root. Stored transactions have this
// bit, which means kWithUsage in other operations.
inline constexpr RequestFlag kBypassTrash = kWithUsage;

}  // namespace canopy
