#include "fuse/space_waiter.h"

namespace canopy::fuse {
namespace {

// Covers the expiry of a crashed mount's session, and the usual delay.
constexpr Nanoseconds kReclamationTimeoutNs = 60 * kSecond;
constexpr Nanoseconds kScanTimeoutNs = 2 * kSecond;
// Also suffices for the release of a file that has just been closed.
constexpr Nanoseconds kRetryIntervalNs = 500 * kMillisecond;
constexpr size_t kMaxOrphanCount = 65'536;

class TimeoutCaller final : public Caller {
 public:
  TimeoutCaller(Caller& parent, const Session& session) : parent_(parent), session_(session) {}
  bool is_interrupted(bool /*is_repeatable*/) override {
    return session_.get_monotonic_ns() >= deadline_ns_ ||
           parent_.is_interrupted(/*is_repeatable=*/false);
  }

 private:
  Caller& parent_;
  const Session& session_;
  const Nanoseconds deadline_ns_ = session_.get_monotonic_ns() + kScanTimeoutNs;
};

bool lacks_space(Status status) { return status.error == ENOSPC || status.error == EDQUOT; }

// Whether the reclaimer's next scan may delete a superseded generation of `file`.
bool has_removable_generation(Caller& caller, MetadataService& metadata, const WrittenFile& file) {
  if (file.issued_generation == 0 || file.issued_generation > file.object.generation ||
      file.frozen_generations.size() >= file.object.generation)
    return false;
  Result<Response> policy = metadata.execute_call(caller, file.handle, GetTrashPolicy{});
  return policy.get_status().is_ok() &&
         decode<TrashPolicy>(policy.get_value().value).retention_seconds == 0;
}

}  // namespace

std::vector<Orphan> SpaceWaiter::scan_orphans(Caller& caller) {
  TimeoutCaller scanner(caller, session_);
  std::vector<Orphan> orphans;
  for (Handle cursor = get_first_orphan_cursor();
       !cursor.empty() && orphans.size() < kMaxOrphanCount && !scanner.is_interrupted(true);) {
    Result<Response> response = metadata_.execute_call(scanner, cursor, ListOrphans{});
    if (!response.get_status().is_ok()) break;
    auto page = decode<OrphanPage>(response.get_value().value);
    std::ranges::copy_if(page.orphans, std::back_inserter(orphans), &Orphan::may_use_space);
    for (const WrittenFile& file : page.written_files) {
      if (has_removable_generation(scanner, metadata_, file)) orphans.push_back({file.address});
    }
    cursor = std::move(page.next_cursor);
  }
  return orphans;
}

std::vector<Orphan> SpaceWaiter::find_orphans(Caller& caller, Nanoseconds start_ns) {
  std::unique_lock lock(mutex_);
  if (!metadata_.wait_until(caller, scanned_, lock, [&] { return !is_scanning_; }).is_ok())
    return {};
  if (scan_start_ns_ <= start_ns) {
    is_scanning_ = true;
    scan_start_ns_ = session_.get_monotonic_ns();
    lock.unlock();
    std::vector<Orphan> orphans = scan_orphans(caller);
    lock.lock();
    orphans_.clear();
    const absl::flat_hash_set<uint64_t> overdue = std::exchange(overdue_orphans_, {});
    for (Orphan& orphan : orphans) {
      if (overdue.contains(orphan.address.inode_number)) {
        overdue_orphans_.insert(orphan.address.inode_number);
      } else {
        orphans_.push_back(std::move(orphan));
      }
    }
    is_scanning_ = false;
    scanned_.notify_all();
  }
  return orphans_;
}

Status SpaceWaiter::run_with_space(Caller& caller, absl::FunctionRef<Status()> attempt) {
  Status result = attempt();
  if (!lacks_space(result)) return result;
  const Nanoseconds start_ns = session_.get_monotonic_ns();
  absl::flat_hash_set<uint64_t> awaited;
  for (const Orphan& orphan : find_orphans(caller, start_ns))
    awaited.insert(orphan.address.inode_number);
  // The scan may have followed the last deletion.
  for (result = attempt(); lacks_space(result) && !awaited.empty(); result = attempt()) {
    const Nanoseconds retry_ns = session_.get_monotonic_ns() + kRetryIntervalNs;
    std::unique_lock lock(mutex_);
    if (retry_ns - start_ns > kReclamationTimeoutNs) {
      overdue_orphans_.insert(awaited.begin(), awaited.end());
      break;
    }
    const auto is_due = [&] { return session_.get_monotonic_ns() >= retry_ns; };
    if (!metadata_.wait_until(caller, scanned_, lock, is_due).is_ok()) break;
    lock.unlock();
    absl::flat_hash_set<uint64_t> remaining;
    for (const Orphan& orphan : find_orphans(caller, retry_ns - kRetryIntervalNs)) {
      if (orphan.registrations.empty() && awaited.contains(orphan.address.inode_number))
        remaining.insert(orphan.address.inode_number);
    }
    awaited = std::move(remaining);
  }
  return result;
}

}  // namespace canopy::fuse
