// Deletes the contents of files that have no link and are open nowhere, and settles the separate
// inodes whose writers' sessions have ended.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// Only the mount with the oldest session scans, but concurrent scans are safe too. A scan reclaims
// the unregistered orphans that the previous scan found as well. Between the two, every session
// has acknowledged a new sequence number (see open_file_table.h). Not thread-safe.
class Reclaimer {
 public:
  explicit Reclaimer(const MountServices& services) : services_(services) {}

  // Processes one page, if a scan is due or in progress. Returns whether another page follows.
  Result<bool> scan_page(Caller& caller);

 private:
  Status finish_scan(Caller& caller);
  Status reclaim_orphans(Caller& caller, const std::vector<Orphan>& orphans);

  const MountServices services_;
  Handle cursor_;  // Empty between scans.
  absl::flat_hash_set<uint64_t> previous_orphans_;
  absl::flat_hash_set<uint64_t> current_orphans_;
  uint64_t scan_end_sequence_ = 0;  // The last one issued when the previous scan ended.
};

}  // namespace canopy::fuse
