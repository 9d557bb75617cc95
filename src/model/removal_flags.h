// The flags of a kUnlink.
#pragma once

#include "canopy/types.h"

namespace canopy {

// Only for `canopy import`, and ignored unless the caller is root. Shares its bit, so that a server
// of release 0.2 ignores it instead of refusing the request.
inline constexpr RequestFlag kBypassTrash = kWithUsage;

}  // namespace canopy
