#include "fuse/cached_pages.h"

#include <algorithm>
#include <future>
#include <thread>
#include <utility>

namespace canopy::fuse {
namespace {

// These affect only the progress of a drop, never its result.
constexpr std::chrono::milliseconds kStallTimeout{1};
constexpr int kMaxStallTimeoutShift = 6;
constexpr std::chrono::microseconds kPassInterval{200};
constexpr std::chrono::milliseconds kLockedPageTimeout{100};
constexpr std::chrono::seconds kOwnCallTimeout{1};

std::atomic<size_t> eviction_thread_count = 0;

// Empty unless the bytes cover a whole page.
PageRange get_covered_pages(uint64_t offset, uint64_t end_offset) {
  const uint64_t first_offset = get_page_range(0, offset).end_offset;
  return {first_offset, std::max(first_offset, get_page_range(end_offset).offset)};
}

}  // namespace

// The pages of other descriptions may be outdated, and must not become dirty.
void CachedPages::add_mappable_description() {
  const std::lock_guard lock(validation_mutex_);
  size_t count = mappable_count_;
  while (count > 0 && !mappable_count_.compare_exchange_weak(count, count + 1)) {
  }
  if (count == 0) drop_pages(kAllPages, [this] { ++mappable_count_; });
}

bool CachedPages::has_pages(PageRange range) const {
  const std::lock_guard lock(mutex_);
  return resident_.overlaps(range);
}

std::vector<PageRange> CachedPages::list_pages(PageRange range) const {
  const std::lock_guard lock(mutex_);
  return resident_.list_runs(range);
}

uint64_t CachedPages::count_bytes(PageRange range) const {
  const std::lock_guard lock(mutex_);
  uint64_t count = 0;
  for (const PageRange run : resident_.list_runs(range)) count += run.end_offset - run.offset;
  return count;
}

void CachedPages::remove_empty_pages(PageRange range) {
  const std::lock_guard lock(mutex_);
  resident_.remove_range(range);
  outdated_.remove_range(range);
  if (has_invalidated_) unordered_.add_range(range, 0);
}

bool CachedPages::is_blocked(PageRange range, bool is_stalled) const {
  const auto overlaps = [&](const PageRange& other) { return other.overlaps(range); };
  is_stalled = is_stalled && std::ranges::any_of(invalidations_, overlaps);
  return std::ranges::any_of(drops_, [&](const Drop& drop) {
    return overlaps(drop.range) && (drop.is_complete || !is_stalled);
  });
}

bool CachedPages::try_add_pages(PageRange range, bool has_exclusive, bool is_stalled) {
  const std::lock_guard lock(mutex_);
  if (is_blocked(range, is_stalled) || (is_mappable() && !has_exclusive)) return false;
  resident_.add_range(range, stamp_);
  return true;
}

bool CachedPages::try_add_written_pages(uint64_t offset, uint64_t end_offset, bool has_exclusive,
                                        bool is_stalled) {
  const std::lock_guard lock(mutex_);
  if (is_blocked(get_page_range(offset, end_offset), is_stalled) ||
      (is_mappable() && !has_exclusive))
    return false;
  resident_.add_range(get_covered_pages(offset, end_offset), stamp_);
  return true;
}

// The kernel keeps the last page locked until the reply if it is not resident. It may have removed
// that page without the mount's knowledge.
void CachedPages::evict_written_pages(uint64_t offset, uint64_t end_offset, bool may_overwrite) {
  const PageRange range = get_page_range(offset, end_offset);
  const PageRange covered = get_covered_pages(offset, end_offset);
  if (const std::lock_guard lock(mutex_); true) resident_.add_range(covered, stamp_);
  if (may_overwrite) mark_outdated(range);
  const PageRange last_page = get_page_range(end_offset - 1, end_offset);
  if (covered.offset < covered.end_offset && covered.end_offset == range.end_offset)
    return invalidate_pages(range);
  if (range.offset < last_page.offset) invalidate_pages({range.offset, last_page.offset});
  if (!has_pages(last_page)) return;
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> invalidation = completion->get_future();
  const auto invalidate = [=, this](Caller& /*caller*/) {
    invalidate_pages(last_page);
    completion->set_value();
  };
  if (!kernel_.start_task(invalidate) ||
      invalidation.wait_for(kLockedPageTimeout) != std::future_status::ready)
    remove_empty_pages(last_page);
}

// Blocking every fill would deadlock, and serving every fill would keep a drop from finishing.
bool CachedPages::wait_until_addable(PageRange range) {
  std::unique_lock lock(mutex_);
  while (true) {
    int shift = 0;
    for (const Drop& drop : drops_) shift = std::max(shift, drop.pass_count);
    const uint64_t writeback_count = writeback_count_;
    if (drop_ended_.wait_for(lock, kStallTimeout * (1 << std::min(shift, kMaxStallTimeoutShift)),
                             [&] { return !is_blocked(range, /*is_stalled=*/false); }))
      return false;
    if (writeback_count_ == writeback_count && !is_blocked(range, /*is_stalled=*/true)) return true;
  }
}

void CachedPages::mark_outdated(PageRange range) {
  const std::lock_guard lock(mutex_);
  for (const PageRange run : resident_.list_runs(range)) outdated_.add_range(run, stamp_);
}

bool CachedPages::accept_writeback(PageRange range) {
  const std::lock_guard lock(mutex_);
  ++writeback_count_;
  return resident_.contains(range) && !outdated_.overlaps(range);
}

void CachedPages::invalidate_run(std::unique_lock<std::mutex>& lock, PageRange run) {
  const auto invalidation = invalidations_.insert(invalidations_.end(), run);
  lock.unlock();
  kernel_.invalidate_pages(run);
  lock.lock();
  invalidations_.erase(invalidation);
}

// An invalidation of the gaps between the runs would wait for the fills that a drop blocks.
void CachedPages::invalidate_runs(std::unique_lock<std::mutex>& lock,
                                  const std::vector<PageRange>& runs) {
  const uint64_t stamp = stamp_++;
  for (const PageRange run : runs) invalidate_run(lock, run);
  if (is_mappable() && !runs.empty()) {
    lock.unlock();
    kernel_.wait_for_writebacks();
    lock.lock();
  }
  for (const PageRange run : runs) {
    resident_.remove_range(run, stamp);
    outdated_.remove_range(run, stamp);
  }
}

void CachedPages::drop_pages(PageRange range, absl::FunctionRef<void()> action) {
  std::unique_lock lock(mutex_);
  const auto drop = drops_.insert(drops_.end(), {range});
  for (; resident_.overlaps(range); ++drop->pass_count) {
    if (drop->pass_count > 0) {
      // Lets the faults on the removed pages arrive, so that this pass omits them.
      const auto interval = kPassInterval * drop->pass_count;
      lock.unlock();
      std::this_thread::sleep_for(interval);
      lock.lock();
    }
    invalidate_runs(lock, resident_.list_runs(range));
  }
  drop->is_complete = true;
  lock.unlock();
  action();
  lock.lock();
  drops_.erase(drop);
  drop_ended_.notify_all();
}

void CachedPages::invalidate_pages(PageRange range) {
  std::unique_lock lock(mutex_);
  std::vector<PageRange> runs = resident_.list_runs(range);
  if (runs.empty()) return;
  if (!is_mappable()) runs = {{runs.front().offset, runs.back().end_offset}};
  has_invalidated_ = true;
  invalidate_runs(lock, runs);
  has_invalidated_ = true;
}

void CachedPages::invalidate_outdated_pages() {
  std::unique_lock lock(mutex_);
  const std::vector<PageRange> runs = outdated_.list_runs(kAllPages);
  if (runs.empty()) return;
  has_invalidated_ = true;
  invalidate_runs(lock, runs);
  has_invalidated_ = true;
}

// The kernel invalidates a range in ascending order, so one blocked page would keep all later ones.
// The pages stay in `resident_`, because a write-back can outlast its invalidation.
void CachedPages::start_eviction(Caller& caller) {
  std::unique_lock lock(mutex_);
  if (!is_mappable()) return;
  const std::vector<PageRange> runs = resident_.list_runs(kAllPages);
  const auto pending = std::make_shared<std::list<PageRange>>(runs.begin(), runs.end());
  const auto evict_pages = [pending, this](Caller& /*caller*/) {
    std::unique_lock task_lock(mutex_);
    while (!pending->empty()) {
      PageRange& run = pending->front();
      const PageRange page = get_page_range(run.offset, run.offset + 1);
      run.offset = page.end_offset;
      if (run.offset == run.end_offset) pending->pop_front();
      has_invalidated_ = true;
      invalidate_run(task_lock, page);
      has_invalidated_ = true;
    }
    --eviction_thread_count;
  };
  for (std::optional<uint64_t> previous_offset; !pending->empty();) {
    const uint64_t offset = pending->front().offset;
    const bool needs_thread = !previous_offset || (previous_offset == offset &&
                                                   eviction_thread_count < kMaxBlockedThreadCount);
    previous_offset = offset;
    lock.unlock();
    if (needs_thread) {
      ++eviction_thread_count;
      if (!kernel_.start_task(evict_pages)) --eviction_thread_count;
    }
    std::this_thread::sleep_for(kStallTimeout);
    if (caller.is_interrupted(/*is_repeatable=*/false)) return;
    lock.lock();
  }
}

bool CachedPages::take_unordered_fills(PageRange range) {
  const std::lock_guard lock(mutex_);
  has_invalidated_ = !invalidations_.empty();
  return std::exchange(unordered_, {}).overlaps(range);
}

void CachedPages::write_back_pages() {
  if (!may_have_dirty_pages()) return;
  if (!kernel_.write_back_pages()) return invalidate_pages(kAllPages);
  kernel_.wait_for_writebacks();
}

// The open of the descriptor can wait for a call that waits for the inode lock.
void CachedPages::write_back_under_inode_lock() {
  if (!may_have_dirty_pages()) return;
  const auto completion = std::make_shared<std::promise<void>>();
  const std::future<void> writeback = completion->get_future();
  const auto write_back = [=, this](Caller& /*caller*/) {
    write_back_pages();
    completion->set_value();
  };
  if (!kernel_.start_task(write_back)) return invalidate_pages(kAllPages);
  const auto get_writeback_count = [this] {
    const std::lock_guard lock(mutex_);
    return writeback_count_;
  };
  for (uint64_t count = get_writeback_count();
       writeback.wait_for(kOwnCallTimeout) != std::future_status::ready;) {
    if (const uint64_t previous = std::exchange(count, get_writeback_count()); previous == count)
      return invalidate_pages(kAllPages);
  }
}

void CachedPages::revalidate_pages(std::optional<uint64_t> content_version) {
  const std::lock_guard validation_lock(validation_mutex_);
  if (is_mappable()) return;
  std::unique_lock lock(mutex_);
  if (content_version && content_version == validated_version_) return;
  validated_version_ = content_version;
  lock.unlock();
  invalidate_pages(kAllPages);
}

void CachedPages::advance_version(uint64_t content_version) {
  const std::lock_guard lock(mutex_);
  if (validated_version_ == content_version - 1) validated_version_ = content_version;
}

}  // namespace canopy::fuse
