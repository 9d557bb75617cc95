// What a primary runs while its shard is frozen, or has a conflict or an unfinished repair.
#pragma once

#include "server/output_queue.h"
#include "shard/repair_service.h"

namespace canopy {

struct FrozenShard {
  FrozenShard(ShardId shard, StateStore& state, const Clock& clock, Network& network,
              MessageRouter& router, DurationHistogram& commit_latency)
      : store(state),
        output(clock, network, router, commit_latency),
        service({.shard = shard, .clock = clock, .store = store, .output = output}) {}

  LoggedStore store;
  OutputQueue output;
  RepairService service;
};

}  // namespace canopy
