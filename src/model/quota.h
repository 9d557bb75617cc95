// Quotas. See journal/quotas.md.
//
// No operation counts anything. A QuotaMonitor scans the tree of each *quota root* repeatedly, and
// the root's inode records whether the last scan has reached a limit. An operation that adds a name
// reads the ancestors of its directory for as long as they have kIsBelowQuotaRoot.
#pragma once

#include "model/usage.h"

namespace canopy {

inline constexpr uint64_t kNoQuotaLimit = UINT64_MAX;

// A part of the inode of a quota root.
struct Quota {
  uint64_t inode_limit = kNoQuotaLimit;
  uint64_t byte_limit = kNoQuotaLimit;
  bool is_at_inode_limit = false;
  bool is_at_byte_limit = false;

  bool operator==(const Quota&) const = default;
  bool is_at_limit() const { return is_at_inode_limit || is_at_byte_limit; }
  void apply_usage(const Usage& usage) {
    is_at_inode_limit = usage.inode_count >= inode_limit;
    is_at_byte_limit = usage.byte_count >= byte_limit && byte_limit != kNoQuotaLimit;
  }
};
CANOPY_EXTENSIBLE_FIELDS(Quota, inode_limit, byte_limit, is_at_inode_limit, is_at_byte_limit)

// Whether the kIsBelowQuotaRoot of `directory` must change, and can.
inline bool is_quota_flag_outdated(const Attributes& directory, uint8_t parent_quota_flags) {
  return directory.sealed_tree == 0 &&
         ((directory.quota_flags & kIsBelowQuotaRoot) != 0) != (parent_quota_flags != 0);
}

}  // namespace canopy
