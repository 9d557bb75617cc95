// Reads key ranges from their owners, in parallel, while ownership changes.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/blocking_client.h"

namespace canopy {

using RecordCallback = absl::FunctionRef<void(Table, const KeyValue&)>;

// Reads each key of each query once, from a shard that owned the key at that time, and visits the
// records in no particular order. The result is not a consistent cut. Throws UnavailableError.
// Recent `statuses` of all shards save a round trip.
void scan_records(BlockingClient& client, std::vector<DumpRecords> queries, RecordCallback visit,
                  std::vector<ShardStatus> statuses = {});

}  // namespace canopy
