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
      caller,
      make_quota_query({std::move(directory->handle), {}}, GetQuota{.polls_shards = false}));
}

bool is_in_quota(const Attributes& attributes) {
  return (attributes.quota_flags & kIsBelowQuotaRoot) != 0;
}

// A size whose report is interrupted still arrives.
Status report_sizes(Caller& caller, const MountServices& services,
                    const QuotaBudget::FileSizes& sizes) {
  std::vector<PendingResponse> reports;
  for (const auto& [inode_number, size] : sizes) {
    Result<KnownInode> file = services.inodes.find_inode(inode_number);
    if (!file.get_status().is_ok()) continue;
    reports.push_back(services.metadata.start_request(
        make_mount_request(std::move(file.get_value().handle), ReserveBytes{size})));
  }
  for (PendingResponse& report : reports) {
    const Status status =
        services.metadata.wait_for_response(caller, report, /*is_repeatable=*/true).get_status();
    if (status.error == EINTR) return status;
  }
  return {};
}

}  // namespace

QuotaGuard::QuotaGuard() : flag_time_ns_(read_system_clock(CLOCK_MONOTONIC)) {}

QuotaGuard::~QuotaGuard() {
  if (budget_) budget_->take_unreported_size(inode_number_);  // The settlement has reported it.
}

Status QuotaGuard::reserve_bytes(Caller& caller, const MountServices& services,
                                 uint64_t inode_number, uint64_t size, uint64_t end_offset,
                                 bool is_file_new) {
  if (end_offset <= size) return {};
  const std::lock_guard lock(mutex_);
  if (!budget_ && is_file_new) room_time_ns_ = flag_time_ns_;  // The kCreate has checked.
  attach_file(services, inode_number);
  const Nanoseconds now_ns = read_system_clock(CLOCK_MONOTONIC);
  const bool is_large = end_offset - size > QuotaBudget::kPeriodBytes;
  if (!is_in_quota_ && (is_large || now_ns >= flag_time_ns_ + kQuotaCheckIntervalNs))
    refresh_quota_flag(services, now_ns);
  if (!is_in_quota_) return {};

  if (!is_large)
    RETURN_IF_ERROR(report_sizes(caller, services, budget_->take_bytes(end_offset - size, now_ns)));
  if (is_large || !room_time_ns_ || now_ns >= *room_time_ns_ + kQuotaCheckIntervalNs ||
      *room_time_ns_ < budget_->get_period_start_ns()) {
    room_time_ns_.reset();
    ASSIGN_OR_RETURN(may_grow,
                     send_reservation(caller, services,
                                      {std::max(size, budget_->take_unreported_size(inode_number)),
                                       is_large ? end_offset : size + 1}));
    if (!may_grow) return {EDQUOT};
    flag_time_ns_ = now_ns;
    if (is_large) return {};
    room_time_ns_ = now_ns;
  }
  budget_->record_size(inode_number, end_offset);
  return {};
}

void QuotaGuard::release_bytes(Caller& caller, const MountServices& services, uint64_t inode_number,
                               uint64_t size) {
  const std::lock_guard lock(mutex_);
  attach_file(services, inode_number);
  budget_->take_unreported_size(inode_number);
  // An interrupted call still arrives.
  if (is_in_quota_)
    std::ignore = send_reservation(caller, services, {size, 0, /*is_truncated=*/true});
}

void QuotaGuard::attach_file(const MountServices& services, uint64_t inode_number) {
  if (budget_) return;
  budget_ = services.quota_budget;
  inode_number_ = inode_number;
  is_in_quota_ = is_in_quota(services.inodes.find_attributes(inode_number));
}

// The file may have been renamed or linked into a quota, or an ancestor may have got one.
void QuotaGuard::refresh_quota_flag(const MountServices& services, Nanoseconds now_ns) {
  if (late_query_ && !is_ready(*late_query_)) return;
  Result<KnownInode> file = services.inodes.find_inode(inode_number_);
  if (!file.get_status().is_ok()) return;
  const bool has_outage = budget_->has_outage();
  TimeoutCaller timeout_caller(has_outage ? kOutageQueryTimeoutNs : kOptionalQueryTimeoutNs);
  PendingResponse query =
      services.metadata.start_request({Operation::kStat, {std::move(file.get_value().handle), {}}});
  Result<Response> response =
      services.metadata.wait_for_response(timeout_caller, query, /*is_repeatable=*/true);
  if (response.get_status().error == EINTR) {
    late_query_ = std::make_shared<const PendingResponse>(std::move(query));
    if (!has_outage) budget_->record_timeout(late_query_);
    return;
  }
  flag_time_ns_ = now_ns;
  is_in_quota_ = response.get_status().is_ok() && is_in_quota(response.get_value().attributes);
}

// Returns whether the file may grow. One that no longer exists counts nowhere.
Result<bool> QuotaGuard::send_reservation(Caller& caller, const MountServices& services,
                                          const ReserveBytes& call) {
  Result<KnownInode> file = services.inodes.find_inode(inode_number_);
  if (!file.get_status().is_ok()) return true;
  Result<Response> result = services.inodes.execute_with_handles(
      inode_number_, file.get_value().handle, [&](const Handle& handle) {
        PendingResponse pending = services.metadata.start_request(make_mount_request(handle, call));
        return services.metadata.wait_for_response(caller, pending, /*is_repeatable=*/true);
      });
  if (result.get_status().error == ESTALE) return true;
  ASSIGN_OR_RETURN(response, std::move(result));
  is_in_quota_ = is_in_quota(response.attributes);
  return decode<bool>(response.value);
}

Status apply_quota(Caller& caller, const MountServices& services, uint64_t inode_number,
                   struct statvfs& usage) {
  Result<Response> response = fetch_quota(caller, services, inode_number);
  if (response.get_status().error == ENODATA || response.get_status().error == ESTALE) return {};
  RETURN_IF_ERROR(response.get_status());
  const auto status = decode<QuotaStatus>(response.get_value().value);
  const Usage& used = status.usage;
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
