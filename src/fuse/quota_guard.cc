#include "fuse/quota_guard.h"

#include "io/system_clock.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kQuotaCheckIntervalNs = kSecond;

class SinglePollCaller : public Caller {
  bool is_interrupted(bool /*is_repeatable*/) override { return true; }
};

// The inode or, for a non-directory, its parent.
std::optional<KnownInode> find_directory(const MountServices& services, uint64_t inode_number) {
  Result<KnownInode> inode = services.inodes.find_inode(inode_number);
  if (inode.get_status().is_ok() && !S_ISDIR(inode.get_value().attributes.mode))
    inode = services.inodes.find_inode(inode.get_value().parent_inode_number);
  if (!inode.get_status().is_ok()) return std::nullopt;
  return std::move(inode.get_value());
}

// Fails with ENODATA if the inode is subject to no quota, and with ESTALE after its removal.
Result<Response> fetch_quota(Caller& caller, const MountServices& services, uint64_t inode_number) {
  std::optional<KnownInode> directory = find_directory(services, inode_number);
  if (!directory) return Status{ENODATA};
  if (directory->attributes.quota_flags == 0) {
    // No getattr precedes a statfs, so `quota_flags` may be outdated. That of the mount point
    // relies on them nevertheless, because umount(8) calls it, also during an outage.
    if (inode_number == kRootInodeNumber) return Status{ENODATA};
    // Unlike GetQuota, this reads no ancestor.
    ASSIGN_OR_RETURN(
        current, services.metadata.execute_request(
                     caller, {Operation::kStat, {directory->handle, {}}, {}, kSkipDirectoryTimes}));
    if (current.attributes.quota_flags == 0) return Status{ENODATA};
  }
  return services.metadata.execute_request(
      caller, make_quota_query({std::move(directory->handle), {}}, GetQuota{}));
}

}  // namespace

QuotaGuard::QuotaGuard() : open_ns_(read_system_clock(CLOCK_MONOTONIC_COARSE)) {}

Status QuotaGuard::check_write(Caller& caller, const MountServices& services, uint64_t inode_number,
                               bool is_file_new) {
  const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC_COARSE);
  if (now_ns < next_check_ns_) return {};
  // The open has refreshed the directory's attributes, and a kCreate was the first check.
  const bool is_open_recent = now_ns < open_ns_ + kQuotaCheckIntervalNs;
  if (is_open_recent && is_file_new) return {};
  const std::optional<KnownInode> directory = find_directory(services, inode_number);
  if (directory && directory->attributes.quota_flags != 0) {
    const Request query = make_quota_query({directory->handle, {}}, CheckByteQuota{});
    const Status status = services.metadata.execute_request(caller, query).get_status();
    if (!status.is_ok() && status.error != ESTALE) return status;
  } else if (is_open_recent) {
    return {};
  } else if (directory && is_at_limit_of_new_quota(services, directory->handle)) {
    return {EDQUOT};
  }
  next_check_ns_ = now_ns + kQuotaCheckIntervalNs;
  return {};
}

bool QuotaGuard::is_at_limit_of_new_quota(const MountServices& services, Handle directory) {
  const std::lock_guard lock(mutex_);
  bool was_at_limit = false;  // According to a response that arrived after its poll interval.
  if (pending_query_.valid()) {
    if (!is_ready(pending_query_)) return false;
    was_at_limit = pending_query_.get().error == EDQUOT;
  }
  pending_query_ = services.metadata.start_request(
      make_quota_query({std::move(directory), {}}, CheckByteQuota{}));
  SinglePollCaller caller;
  const int error =
      services.metadata.wait_for_response(caller, pending_query_, /*is_repeatable=*/true)
          .get_status()
          .error;
  return error == EINTR ? was_at_limit : error == EDQUOT;
}

Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage) {
  Result<Response> response = fetch_quota(caller, services, inode_number);
  if (response.get_status().error == ENODATA || response.get_status().error == ESTALE) return {};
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
