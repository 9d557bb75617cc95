// The receiving side of a migration.
#pragma once

#include "migration/handoff.h"
#include "transaction/retry_table.h"

namespace canopy {

// Takes ownership of the range, and queues the messages that arrived ahead of it.
void import_handoff(ShardTransport& transport, RetryTable& retries, const Handoff& handoff);

}  // namespace canopy
