// A mount's part of quotas: writes never reach the servers, so the mount enforces byte limits.
#pragma once

#include <atomic>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// One per open file. Thread-safe.
class QuotaGuard {
 public:
  // Fails with EDQUOT. Sends no request unless the directory in which the file was last looked up
  // is subject to a quota; then one per second, and one per refusal.
  Status check_write(Caller& caller, const MountServices& services, uint64_t inode_number,
                     bool is_file_new);

 private:
  std::atomic<Nanoseconds> next_check_ns_ = 0;
};

// Limits `usage` to the nearest quota at or above the inode, if there is one.
Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage);

}  // namespace canopy::fuse
