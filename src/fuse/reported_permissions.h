// Tracks the mode and the owner against which the kernel checks the permissions of one node.
#pragma once

#include <sys/types.h>

#include <optional>
#include <vector>

#include "canopy/types.h"

namespace canopy::fuse {

class ReportedPermissions {
 public:
  // Call before a reply to `thread` that has `permissions`.
  void add_report(pid_t thread, const InodePermissions& permissions);
  // What the kernel has checked for the current request of `thread`. Returns std::nullopt if that
  // may be an earlier report, because the latest one was a reply to another thread.
  std::optional<InodePermissions> find_checked_permissions(pid_t thread) const;
  // For reports of ACLs: the digest of the one that the kernel has checked together with `mode`.
  // Returns 0 for none, and a value that matches no inode if it may be an earlier one.
  uint64_t find_checked_acl_digest(pid_t thread, uint32_t mode) const;

 private:
  std::optional<InodePermissions> latest_;
  // The recent recipients of `latest_`. Empty if no other value was ever reported.
  std::vector<pid_t> recipients_;
};

}  // namespace canopy::fuse
