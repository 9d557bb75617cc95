// The part of `canopy shard salvage` that `canopy fsck --repair` runs too.
#pragma once

#include "cli/client_session.h"

namespace canopy {

// Prints one line per repaired problem, to standard error if `is_json`.
void run_repair(ClientSession& session, bool is_json);
// Repairs the namespace, and then checks it.
void finish_salvage(ClientSession& session);

}  // namespace canopy
