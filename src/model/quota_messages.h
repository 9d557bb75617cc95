// The calls and queries of quotas. See model/quota.h.
#pragma once

#include "base/numbered_variant.h"
#include "model/quota_ledger.h"

namespace canopy {

// Mount calls on a directory, for root only. Each returns the attributes and the handle, and fails
// with EROFS in a sealed tree. A new or removed quota starts a recount.

// Changes the given limits.
struct SetQuota {
  std::optional<uint64_t> inode_limit;
  std::optional<uint64_t> byte_limit;
  std::optional<uint64_t> trash_byte_limit;
};
CANOPY_EXTENSIBLE_FIELDS(SetQuota, inode_limit, byte_limit, trash_byte_limit)

// Fails with ENODATA unless the directory is a quota root.
struct RemoveQuota {
  bool requires_stale_handle = false;  // Of release 0.3, whose outbox may hold it. Has no effect.
};
CANOPY_EXTENSIBLE_FIELDS(RemoveQuota, requires_stale_handle)

// Of release 0.3, whose outbox may hold them. They fail with ECANCELED.
struct ReportUsage {
  uint64_t expected_version = 0;
  Usage usage;
};
CANOPY_EXTENSIBLE_FIELDS(ReportUsage, expected_version, usage)
struct InheritQuotaFlag {};

// A mount call on a regular file, by one of its writers. Charges the file with `size`, which it
// has reached, and also with `requested_size` unless that exceeds a limit. Returns the attributes,
// and a bool: whether the file may grow.
struct ReserveBytes {
  uint64_t size = 0;
  uint64_t requested_size = 0;  // 0 checks no limit.
  bool is_truncated = false;    // Otherwise the call does not lower the charge.
};
CANOPY_EXTENSIBLE_FIELDS(ReserveBytes, size, requested_size, is_truncated)

// Mount calls of a recount, for shards only. Each is idempotent. `directory` may be in the trash.

// Corrects the inline files in a part of `directory`. Returns a RecountPage.
struct RecountEntries {
  InodeAddress directory;
  KeyRange range;  // An empty `end` stands for the whole directory.
};
CANOPY_EXTENSIBLE_FIELDS(RecountEntries, directory, range)

// Corrects one name, which may need locks.
struct RecountName {
  InodeAddress directory;
  std::string key;
  // Unless its number is 0, what `key` named. Its own entries must follow this call: until then, an
  // operation in it may assume that it is in no quota.
  InodeAddress subdirectory;
};
CANOPY_EXTENSIBLE_FIELDS(RecountName, directory, key, subdirectory)

struct RecountPage {
  std::vector<RecountName> wrong_names;
  std::vector<InodeAddress> subdirectories;  // The others.
  std::vector<KeyRange> remaining_ranges;
};
CANOPY_EXTENSIBLE_FIELDS(RecountPage, wrong_names, subdirectories, remaining_ranges)

// Ends the Recount of `directory` if it has `version`. Returns the version that remains, or 0.
struct FinishRecount {
  InodeAddress directory;
  Nanoseconds version = 0;
};
CANOPY_EXTENSIBLE_FIELDS(FinishRecount, directory, version)

// Starts the first recount of a root in the OldQuotaRegistry, and erases its measurement. The inode
// number 0 erases the registry.
struct AdoptOldQuota {
  InodeAddress root;
};
CANOPY_EXTENSIBLE_FIELDS(AdoptOldQuota, root)

// Request::value of a kStat with kWithUsage on a directory. Unlike mount calls, these log nothing.

// Returns the QuotaStatus of the nearest quota root at or above the directory. Fails with ENODATA.
struct GetQuota {
  // Whether the result includes every operation that has returned, except on unreachable shards.
  // Otherwise it may be 100 ms old.
  bool polls_shards = true;
};
CANOPY_EXTENSIBLE_FIELDS(GetQuota, polls_shards)

struct QuotaStatus {
  std::string path;  // Empty for a confined key.
  Quota quota;
  Usage usage;
  Nanoseconds time_ns = 0;
  bool is_recounting = false;
  uint64_t trash_inode_count = 0;
  uint64_t trash_byte_count = 0;

  bool is_at_limit() const {
    return usage.inode_count >= quota.inode_limit ||
           (usage.byte_count >= quota.byte_limit && quota.byte_limit != kNoQuotaLimit);
  }
};
CANOPY_EXTENSIBLE_FIELDS(QuotaStatus, path, quota, usage, time_ns, is_recounting, trash_inode_count,
                         trash_byte_count)

// Returns a QuotaRootPage. For root only.
struct ListQuotas {
  QuotaId first_id = 0;
};
CANOPY_EXTENSIBLE_FIELDS(ListQuotas, first_id)

struct QuotaRootPage {
  std::vector<Handle> roots;  // May include former ones.
  QuotaId next_id = 0;        // 0 after the last page.
};
CANOPY_EXTENSIBLE_FIELDS(QuotaRootPage, roots, next_id)

using QuotaQuery = NumberedVariant<Alternative<0, GetQuota>, Alternative<2, ListQuotas>>;

// The response also has the attributes and the handle of `location`.
inline Request make_quota_query(Location location, const QuotaQuery& query) {
  return {.location = std::move(location),
          .flags = kWithUsage | kFollowSymlink,
          .value = encode(query)};
}

}  // namespace canopy
