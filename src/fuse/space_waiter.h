// Lets a change wait for the space of removed files and superseded generations, whose objects are
// deleted some seconds later.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "fuse/session.h"

namespace canopy::fuse {

// Thread-safe.
class SpaceWaiter {
 public:
  SpaceWaiter(MetadataService& metadata, const Session& session)
      : metadata_(metadata), session_(session) {}

  // Calls `attempt`. While it fails with ENOSPC or EDQUOT, repeats it until the files that were
  // removed or rewritten before have been reclaimed, for at most a minute. Does not wait for a file
  // twice.
  Status run_with_space(Caller& caller, absl::FunctionRef<Status()> attempt);

 private:
  // The result of a scan that has begun after `start_ns`. One scan serves all waiting threads. A
  // file with a removable generation counts as an orphan.
  std::vector<Orphan> find_orphans(Caller& caller, Nanoseconds start_ns);
  std::vector<Orphan> scan_orphans(Caller& caller);

  MetadataService& metadata_;
  const Session& session_;

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable scanned_;
  bool is_scanning_ = false;
  Nanoseconds scan_start_ns_ = 0;  // Of `orphans_`.
  std::vector<Orphan> orphans_;
  absl::flat_hash_set<uint64_t> overdue_orphans_;
};

}  // namespace canopy::fuse
