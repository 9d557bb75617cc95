// The receiving side of a migration.
#pragma once

#include "migration/handoff.h"
#include "transaction/retry_table.h"
#include "transaction/scheduler.h"

namespace canopy {

// Takes ownership of the range, and queues the messages that arrived ahead of it.
void import_handoff(ShardTransport& transport, RetryTable& retries, const Handoff& handoff);
// Completes missing slots, and queues the messages and probes that have waited for them.
void import_deferred_entries(ShardTransport& transport, Scheduler& scheduler, ShardId exporter,
                             DeferredEntries entries);

}  // namespace canopy
