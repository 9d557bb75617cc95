// A mount's part of quotas: writes never reach the servers, so the mount enforces byte limits.
#pragma once

#include <mutex>

#include "fuse/mount_services.h"

namespace canopy::fuse {

// One per open file. Thread-safe.
class QuotaGuard {
 public:
  QuotaGuard();
  ~QuotaGuard();

  // Precedes a change of a file of `size` bytes that reaches `end_offset`. Fails with EDQUOT. Asks
  // once per second, per period of the QuotaBudget, and per refusal. Waits out an outage only if
  // the file is known to be in a quota.
  Status reserve_bytes(Caller& caller, const MountServices& services, uint64_t inode_number,
                       uint64_t size, uint64_t end_offset, bool is_file_new);
  // Follows a truncation to `size`, or a failed change of a file that has `size`.
  void release_bytes(Caller& caller, const MountServices& services, uint64_t inode_number,
                     uint64_t size);

 private:
  // These require `mutex_`.
  void attach_file(const MountServices& services, uint64_t inode_number);
  void refresh_quota_flag(const MountServices& services, Nanoseconds now_ns);
  Result<bool> send_reservation(Caller& caller, const MountServices& services,
                                const ReserveBytes& call);

  std::mutex mutex_;
  std::shared_ptr<QuotaBudget> budget_;  // Null before the first call.
  uint64_t inode_number_ = 0;
  bool is_in_quota_ = false;
  Nanoseconds flag_time_ns_;                 // When `is_in_quota_` was right.
  std::optional<Nanoseconds> room_time_ns_;  // When its quotas had room.
  std::shared_ptr<const PendingResponse> late_query_;
};

// Limits `usage` to the nearest quota at or above the inode, if there is one.
Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage);

}  // namespace canopy::fuse
