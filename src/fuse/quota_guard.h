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
  // Precedes a change of a file of `size` bytes that reaches `end_offset`. Fails with EDQUOT.
  Status reserve_bytes(Caller& caller, const MountServices& services, uint64_t inode_number,
                       uint64_t size, uint64_t end_offset, bool is_file_new) {
    return end_offset <= size ? Status{} : check_write(caller, services, inode_number, is_file_new);
  }
  // Follows a truncation to `size`.
  void release_bytes(Caller& /*caller*/, const MountServices& /*services*/,
                     uint64_t /*inode_number*/, uint64_t /*size*/) {
    next_check_ns_ = 0;
  }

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
