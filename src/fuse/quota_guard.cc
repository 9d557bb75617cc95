#include "fuse/quota_guard.h"

#include "io/system_clock.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kQuotaCheckIntervalNs = kSecond;

// For a query that must not wait out an outage. Longer than a failover.
constexpr Nanoseconds kOptionalQueryTimeoutNs = 2 * kSecond;
// While another file's query is late. Queries to available shards usually finish within it.
constexpr Nanoseconds kOutageQueryTimeoutNs = kSecond / 20;

class TimeoutCaller : public Caller {
 public:
  explicit TimeoutCaller(Nanoseconds timeout_ns)
      : deadline_ns_(read_system_clock(CLOCK_MONOTONIC_COARSE) + timeout_ns) {}

 private:
  bool is_interrupted(bool /*is_repeatable*/) override {
    return read_system_clock(CLOCK_MONOTONIC_COARSE) >= deadline_ns_;
  }

  const Nanoseconds deadline_ns_;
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
    // No getattr precedes a statfs, so `quota_flags` may be outdated. Unlike GetQuota, this reads
    // no ancestor. umount(8) calls statfs on the mount point, also during an outage.
    TimeoutCaller timeout_caller(kOptionalQueryTimeoutNs);
    const bool is_optional = inode_number == kRootInodeNumber;
    Result<Response> result = services.metadata.execute_request(
        is_optional ? timeout_caller : caller,
        {Operation::kStat, {directory->handle, {}}, {}, kSkipDirectoryTimes});
    if (!result.get_status().is_ok()) return is_optional ? Status{ENODATA} : result.get_status();
    if (result.get_value().attributes.quota_flags == 0) return Status{ENODATA};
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
  const bool has_quota = directory && directory->attributes.quota_flags != 0;
  if (is_open_recent && !has_quota) return {};
  Result<KnownInode> file = services.inodes.find_inode(inode_number);
  if (!file.get_status().is_ok()) return {};
  const auto start_queries = [&] {
    const auto start_query = [&](const Handle& handle) {
      return services.metadata.start_request(make_quota_query({handle, {}}, CheckByteQuota{}));
    };
    return QuotaQueries{start_query(file.get_value().handle),
                        directory ? start_query(directory->handle) : PendingResponse()};
  };
  if (has_quota) {
    QuotaQueries queries = start_queries();
    RETURN_IF_ERROR(wait_for_verdict(caller, services, queries));
  } else {
    const std::lock_guard lock(mutex_);
    if (late_queries_ && late_queries_->is_pending()) return {};
    const bool has_outage = services.quota_outages->has_outage();
    TimeoutCaller timeout_caller(has_outage ? kOutageQueryTimeoutNs : kOptionalQueryTimeoutNs);
    QuotaQueries queries = start_queries();
    const Status status = wait_for_verdict(timeout_caller, services, queries);
    if (status.error == EINTR) {
      late_queries_ = std::make_shared<const QuotaQueries>(std::move(queries));
      if (!has_outage) services.quota_outages->record_timeout(late_queries_);
      return {};
    }
    late_queries_.reset();
    if (status.error == EDQUOT) return status;
  }
  next_check_ns_ = now_ns + kQuotaCheckIntervalNs;
  return {};
}

// The file's record knows its directory only after some renames, but then better than this mount.
Status QuotaGuard::wait_for_verdict(Caller& caller, const MountServices& services,
                                    QuotaQueries& queries) {
  for (PendingResponse* pending : {&queries.file, &queries.directory}) {
    if (!pending->valid()) continue;
    const Status status =
        services.metadata.wait_for_response(caller, *pending, /*is_repeatable=*/true).get_status();
    if (status.error != ENOTDIR && status.error != ESTALE) return status;
  }
  return {};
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
