// A mount's part of quotas: writes never reach the servers, so the mount enforces byte limits.
#pragma once

#include <atomic>
#include <mutex>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// One per open file. Thread-safe.
class QuotaGuard {
 public:
  QuotaGuard();

  // Fails with EDQUOT. Asks once per second, and once per refusal. Waits out an outage only if the
  // directory in which this mount last saw the file is known to have a quota.
  Status check_write(Caller& caller, const MountServices& services, uint64_t inode_number,
                     bool is_file_new);

 private:
  static Status wait_for_verdict(Caller& caller, const MountServices& services,
                                 QuotaQueries& queries);

  const Nanoseconds open_ns_;
  std::atomic<Nanoseconds> next_check_ns_ = 0;
  std::mutex mutex_;
  // Those that have timed out. Guarded by `mutex_`.
  std::shared_ptr<const QuotaQueries> late_queries_;
};

// Limits `usage` to the nearest quota at or above the inode, if there is one.
Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage);

}  // namespace canopy::fuse
