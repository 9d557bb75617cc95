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

  // Fails with EDQUOT. Sends one request per second, and one per refusal, to the directory in which
  // this mount last saw the file. Waits out an outage only if that is known to have a quota.
  Status check_write(Caller& caller, const MountServices& services, uint64_t inode_number,
                     bool is_file_new);

 private:
  // For a directory whose cached attributes show no quota. Waits for one poll interval at most.
  bool is_at_limit_of_new_quota(const MountServices& services, Handle directory);

  const Nanoseconds open_ns_;
  std::atomic<Nanoseconds> next_check_ns_ = 0;
  std::mutex mutex_;
  PendingResponse pending_query_;  // Guarded by `mutex_`.
};

// Limits `usage` to the nearest quota at or above the inode, if there is one.
Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage);

}  // namespace canopy::fuse
