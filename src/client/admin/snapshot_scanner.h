// Reads ranges of a snapshot from all shards in parallel.
#pragma once

#include <absl/functional/function_ref.h>

#include "client/blocking_client.h"
#include "model/snapshot_scan.h"

namespace canopy {

// Visits the records of a ScanSnapshot of each range, in no order. Throws UnavailableError, or
// SnapshotError, whose error is ESTALE if a snapshot has been deleted.
void scan_snapshot(BlockingClient& client, Era number, Era base_number,
                   std::vector<KeyRange> ranges,
                   absl::FunctionRef<void(const SnapshotRecord&)> visit);

struct RetainedMetadata {
  uint64_t record_count = 0;  // The earlier values that a snapshot has.
  uint64_t byte_count = 0;
  uint64_t exclusive_byte_count = 0;  // Of those that no other snapshot has.
};

// For each of the ascending snapshot `numbers`. Reads all stored versions. Throws as above.
std::vector<RetainedMetadata> measure_retained_metadata(BlockingClient& client,
                                                        const std::vector<Era>& numbers);

}  // namespace canopy
