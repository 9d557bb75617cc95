#include "fuse/quota_guard.h"

#include "io/system_clock.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kQuotaCheckIntervalNs = kSecond;

// Executes `query` on the inode or, for a non-directory, its parent. Fails with ENODATA if that is
// subject to no quota, or has been removed.
Result<Response> execute_quota_query(Caller& caller, const MountServices& services,
                                     uint64_t inode_number, const QuotaQuery& query) {
  Result<KnownInode> inode = services.inodes.find_inode(inode_number);
  if (inode.get_status().is_ok() && !S_ISDIR(inode.get_value().attributes.mode))
    inode = services.inodes.find_inode(inode.get_value().parent_inode_number);
  if (!inode.get_status().is_ok()) return Status{ENODATA};
  // No getattr precedes a statfs, so `quota_flags` may be outdated. That of the mount point relies
  // on them nevertheless, because umount(8) calls it, also during an outage.
  const bool uses_cached_flags =
      inode_number == kRootInodeNumber || !std::holds_alternative<GetQuota>(query);
  if (inode.get_value().attributes.quota_flags == 0) {
    if (uses_cached_flags) return Status{ENODATA};
    // Unlike GetQuota, this reads no ancestor.
    Result<Response> current = services.metadata.execute_request(
        caller, {Operation::kStat, {inode.get_value().handle, {}}, {}, kSkipDirectoryTimes});
    if (current.get_status().error == ESTALE) return Status{ENODATA};
    RETURN_IF_ERROR(current.get_status());
    if (current.get_value().attributes.quota_flags == 0) return Status{ENODATA};
  }
  Result<Response> response = services.metadata.execute_request(
      caller, make_quota_query({std::move(inode.get_value().handle), {}}, query));
  if (response.get_status().error == ESTALE) return Status{ENODATA};
  return response;
}

}  // namespace

Status QuotaGuard::check_write(Caller& caller, const MountServices& services, uint64_t inode_number,
                               bool is_file_new) {
  const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC_COARSE);
  const Nanoseconds check_ns = next_check_ns_;
  if (now_ns < check_ns) return {};
  if (check_ns != 0 || !is_file_new) {  // The kCreate was the first check.
    const Status status =
        execute_quota_query(caller, services, inode_number, CheckByteQuota{}).get_status();
    if (!status.is_ok() && status.error != ENODATA) return status;
  }
  next_check_ns_ = now_ns + kQuotaCheckIntervalNs;
  return {};
}

Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage) {
  Result<Response> response = execute_quota_query(caller, services, inode_number, GetQuota{});
  if (response.get_status().error == ENODATA) return {};
  RETURN_IF_ERROR(response.get_status());
  const auto status = decode<QuotaStatus>(response.get_value().value);
  const Usage& used = status.measurement.usage;
  if (const uint64_t limit = status.quota.byte_limit; limit != kNoQuotaLimit) {
    const uint64_t block_size = std::max<uint64_t>(usage.f_frsize, 1);
    usage.f_blocks = limit / block_size;
    usage.f_bfree = (limit - std::min(used.byte_count, limit)) / block_size;
    usage.f_bavail = std::min(usage.f_bavail, usage.f_bfree);
  }
  if (const uint64_t limit = status.quota.inode_limit; limit != kNoQuotaLimit) {
    usage.f_files = limit;
    usage.f_ffree = usage.f_favail = limit - std::min(used.inode_count, limit);
  }
  return {};
}

}  // namespace canopy::fuse
