// The components through which a shard takes part in transactions, wired together.
#pragma once

#include "transaction/client_limiter.h"
#include "transaction/gatherer.h"
#include "transaction/grant_cache.h"
#include "transaction/grant_issuer.h"
#include "transaction/retry_table.h"

namespace canopy {

struct Participant {
  explicit Participant(ShardTransport& shard_transport) : transport(shard_transport) {}

  ShardTransport& transport;
  Scheduler scheduler;
  ChangeTracker changes;
  OwnedRecords records{transport.context, scheduler};
  GrantIssuer grant_issuer{transport, scheduler, records};
  GrantCache grant_cache{transport, scheduler, changes};
  WritePauses write_pauses{transport.context, scheduler};
  ProbeResponder probe_responder{transport, scheduler, records, write_pauses};
  Gatherer gatherer{transport, scheduler};
  RetryTable retries{transport};
  ClientLimiter limiter{transport.context};
};

}  // namespace canopy
