// The receiving side of a migration.
#pragma once

#include "migration/handoff.h"
#include "transaction/participant.h"

namespace canopy {

// Takes ownership of the range, and handles the messages that arrived ahead of it.
void import_handoff(Participant& participant, const Handoff& handoff);

}  // namespace canopy
