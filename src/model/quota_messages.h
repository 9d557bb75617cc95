// The calls, queries and records of quotas. See model/quota.h.
#pragma once

#include "base/numbered_variant.h"
#include "model/key.h"
#include "model/record.h"

namespace canopy {

// The quota table is SessionRecords in one slot of the root directory: a QuotaRegistry, and one
// UsageMeasurement per quota root. In the root's inode, each measurement would revoke grants.
inline constexpr uint64_t kQuotaTableHash = uint64_t{7} << 32;
inline std::string make_measurement_key(uint64_t inode_number) {
  return make_inode_key(make_record_key({.hash = kQuotaTableHash}), inode_number);
}
inline std::string make_quota_registry_key() { return make_measurement_key(0); }

// Includes the quota roots that have been removed since their last scan.
using QuotaRegistry = std::vector<InodeAddress>;
inline constexpr size_t kMaxQuotaRegistryBytes = 128 << 10;

struct UsageMeasurement {
  Usage usage;
  Nanoseconds time_ns = 0;  // At the end of the scan; 0 before the first one.
  uint64_t version = 0;     // Unique for each measurement, and for each SetQuota.
};
CANOPY_EXTENSIBLE_FIELDS(UsageMeasurement, usage, time_ns, version)

// Mount calls on a directory, for root only.

// Changes the given limits. Returns the attributes and the handle. Fails with EROFS in a sealed
// tree, and with ENOSPC beyond kMaxQuotaRegistryBytes.
struct SetQuota {
  std::optional<uint64_t> inode_limit;
  std::optional<uint64_t> byte_limit;
};
CANOPY_EXTENSIBLE_FIELDS(SetQuota, inode_limit, byte_limit)

// On a handle, which may be stale. Returns the attributes and the handle unless it is. Fails with
// ENODATA for another directory, and with EROFS in a sealed tree.
struct RemoveQuota {
  // Fails with ECANCELED unless the handle is stale, or if the registry has another address of its
  // inode. A removed root can return from the trash.
  bool requires_stale_handle = false;
};
CANOPY_EXTENSIBLE_FIELDS(RemoveQuota, requires_stale_handle)

// Stores the result of a scan. Fails with ECANCELED for another UsageMeasurement::version.
struct ReportUsage {
  uint64_t expected_version = 0;  // Read before the scan.
  Usage usage;
};
CANOPY_EXTENSIBLE_FIELDS(ReportUsage, expected_version, usage)

// Derives kIsBelowQuotaRoot from the parent, so a delayed call does no harm. Returns the
// attributes.
struct InheritQuotaFlag {};

// Request::value of a kStat with kWithUsage on a directory. Unlike mount calls, these log nothing.

// Returns the QuotaStatus of the nearest quota root at or above the directory. Fails with ENODATA.
struct GetQuota {};

struct QuotaStatus {
  std::string path;  // Empty for a confined key.
  Quota quota;
  UsageMeasurement measurement;
};
CANOPY_EXTENSIBLE_FIELDS(QuotaStatus, path, quota, measurement)

// Fails with EDQUOT if a quota root at or above the directory is at its byte limit. On another
// inode, uses the directory of its name, and fails with ENOTDIR unless it has exactly one.
struct CheckByteQuota {};

// Returns the QuotaRegistry. For root only.
struct ListQuotas {};

using QuotaQuery = NumberedVariant<Alternative<0, GetQuota>, Alternative<1, CheckByteQuota>,
                                   Alternative<2, ListQuotas>>;

// The response also has the attributes and the handle of `location`.
inline Request make_quota_query(Location location, const QuotaQuery& query) {
  return {.location = std::move(location),
          .flags = kWithUsage | kFollowSymlink,
          .value = encode(query)};
}

}  // namespace canopy
