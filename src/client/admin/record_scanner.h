// Reads key ranges from their owners, in parallel, while ownership changes.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "client/blocking_client.h"

namespace canopy {

// Reads each key of each query once, from a shard that owned the key at that time, and visits the
// records in no particular order. The result is not a snapshot. Throws UnavailableError.
void scan_records(BlockingClient& client, std::vector<DumpRecords> queries,
                  absl::FunctionRef<void(Table, const KeyValue&)> visit);

}  // namespace canopy
