// Access to the session table outside an operation.
#pragma once

#include "storage/logged_store.h"

namespace canopy {

// For a frozen shard whose part of the table may be old: ends the sessions in it, and skips the ids
// that may have been issued since.
void end_all_sessions(LoggedStore& store);

}  // namespace canopy
