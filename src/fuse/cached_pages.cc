#include "fuse/cached_pages.h"

#include <algorithm>

namespace canopy::fuse {
namespace {

constexpr uint64_t kDiscardStepSize = 1 << 20;
// An invalidation that takes longer is probably waiting for a page that the write has locked.
constexpr std::chrono::milliseconds kInvalidationTimeout{200};
// After this time, the holder of the inode's lock is probably waiting for the page that is read.
constexpr std::chrono::milliseconds kInodeLockTimeout{20};

// Without a thread, `notify` is deferred until the caller waits for it. Returns whether it has
// ended.
bool run_notification(std::function<void()> notify, std::chrono::milliseconds timeout,
                      CachedPages::PendingNotifications& notifications) {
  notifications.push_back(
      std::async(std::launch::async | std::launch::deferred, std::move(notify)));
  return notifications.back().wait_for(timeout) == std::future_status::ready;
}

}  // namespace

// The pages that were read before have no baselines. Those of an earlier OpenFile are left to
// revalidate_pages.
void CachedPages::add_mappable_description(PageCache& cache) {
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  std::unique_lock cache_lock(cache_mutex_);
  if (++mappable_count_ > 1) return;
  tokens_.add_file(inode_number_);
  cache_lock.unlock();
  if (may_have_pages_) drop_pages(cache);
}

void CachedPages::remove_mappable_description() {
  const std::lock_guard lock(cache_mutex_);
  if (--mappable_count_ > 0) return;
  tokens_.remove_file(inode_number_);
  baselines_.discard_pages(UINT64_MAX);
}

// One invalidation can follow a sequential writer to the end of the file, so memory is freed in
// steps.
void CachedPages::drop_pages(PageCache& cache, bool frees_memory) {
  for (std::optional<uint64_t> offset = frees_memory ? baselines_.find_page(0) : std::nullopt;
       offset; offset = baselines_.find_page(*offset + kDiscardStepSize)) {
    const uint64_t sequence = baselines_.get_sequence();
    cache.invalidate_pages(inode_number_, *offset, kDiscardStepSize);
    baselines_.discard_pages(sequence, {*offset, kDiscardStepSize});
  }
  cache.invalidate_all_pages(inode_number_);
}

void CachedPages::expect_pages() {
  const std::lock_guard lock(cache_mutex_);
  may_have_pages_ = true;
}

// The version changes afterwards, so that a concurrent call cannot return too early.
void CachedPages::revalidate_pages(PageCache& cache, uint64_t node,
                                   std::optional<uint64_t> content_version) {
  std::unique_lock lock(version_mutex_);
  if (content_version && validated_version_ == content_version && validated_node_ == node) return;
  lock.unlock();
  drop_pages(cache);
  lock.lock();
  validated_node_ = node;
  validated_version_ = content_version;
}

void CachedPages::advance_version(uint64_t content_version) {
  const std::lock_guard lock(version_mutex_);
  if (validated_version_ == content_version - 1) validated_version_ = content_version;
}

// `observed_size` may be older than the last reported size, so any change is read again.
Result<uint64_t> CachedPages::report_size(PageCache& cache, uint64_t observed_size) {
  if (const std::lock_guard lock(cache_mutex_); observed_size == cached_size_ && !is_raising_size_)
    return observed_size;
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  while (true) {
    std::unique_lock cache_lock(cache_mutex_);
    wait_for_truncations(cache_lock);
    ASSIGN_OR_RETURN(object, object_.read_state());
    const Growth growth{object ? object->size : observed_size, truncation_count_};
    if (growth.size <= cached_size_ || !may_have_pages_) {
      record_reported_size(growth.size);
      return growth.size;
    }
    cache_lock.unlock();
    // The mount that extended the file may also have overwritten it.
    drop_pages(cache);
    // The kernel now discards the size in a reply, and only a store can raise it instead.
    const Status result = raise_cached_size(cache, growth);
    if (result.is_ok()) return growth.size;
    if (result.error != EAGAIN) return result;
  }
}

Status CachedPages::raise_size(PageCache& cache, uint64_t expected_size) {
  if (const std::lock_guard lock(cache_mutex_);
      expected_size <= cached_size_ && !is_growth_unconfirmed_)
    return {};
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  std::unique_lock cache_lock(cache_mutex_);
  wait_for_truncations(cache_lock);
  Growth growth{cached_size_, truncation_count_};
  if (expected_size > cached_size_) {
    ASSIGN_OR_RETURN(object, object_.read_state());
    if (object) growth.size = std::max(growth.size, object->size);
  }
  if (growth.size == cached_size_ && !is_growth_unconfirmed_) return {};
  cache_lock.unlock();
  drop_pages(cache);
  return raise_cached_size(cache, growth);
}

std::optional<uint64_t> CachedPages::get_unconfirmed_shrink_count() {
  const std::lock_guard lock(cache_mutex_);
  return shrink_count_ > confirmed_shrink_count_ ? std::optional(shrink_count_) : std::nullopt;
}

bool CachedPages::confirm_shrinks(uint64_t shrink_count, uint64_t kernel_size) {
  const std::lock_guard lock(cache_mutex_);
  if (kernel_size > cached_size_) return false;
  is_growth_unconfirmed_ |= kernel_size < cached_size_;
  confirmed_shrink_count_ = std::max(confirmed_shrink_count_, shrink_count);
  return true;
}

// After a shrink, the confirmation of an earlier growth would make the kernel discard the reply.
void CachedPages::record_reported_size(uint64_t size) {
  if (size == cached_size_) return;
  is_growth_unconfirmed_ = size > cached_size_;
  shrink_count_ += size < cached_size_;
  cached_size_ = size;
}

// Until the size is raised, each write-back zeroes the rest of the last page, even of one that has
// just been read. So that page is dropped again, and meanwhile its rest is not written back.
//
// A truncation can come between the check and the store, and leave the kernel's size too large
// until its next getattr or short read. That exposes no byte, because the stored page is dropped,
// and changes none, because a write-back ends at the object's size.
Status CachedPages::raise_cached_size(PageCache& cache, const Growth& growth) {
  char last_byte = 0;
  if (const Status opening = object_.open_object(/*is_writable=*/false); opening.error != ENOENT) {
    RETURN_IF_ERROR(opening);
    ASSIGN_OR_RETURN(read_size, object_.read_bytes({&last_byte, 1}, growth.size - 1));
    if (read_size == 0) return {EAGAIN};
  }
  std::unique_lock lock(cache_mutex_);
  if (truncation_count_ != growth.truncation_count) return {};
  is_raising_size_ = true;
  const uint64_t begin_offset =
      is_growth_unconfirmed_ ? 0 : std::min(cached_size_, growth.size - 1);
  const bool is_mappable = mappable_count_ > 0;  // Then the byte could undo a store.
  lock.unlock();
  cache.raise_size(inode_number_, growth.size,
                   is_mappable ? std::nullopt : std::optional(last_byte));
  cache.invalidate_pages(inode_number_, begin_offset, growth.size - begin_offset);
  lock.lock();
  is_raising_size_ = false;
  if (truncation_count_ != growth.truncation_count) {
    ++shrink_count_;
  } else if (growth.size >= cached_size_) {
    cached_size_ = growth.size;
    is_growth_unconfirmed_ = false;
  }
  return {};
}

// Once the inode's lock has been free, each write that an earlier invalidation overlapped has
// ended.
void CachedPages::order_read(ByteRange range, std::function<void()> wait_for_inode_lock,
                             PendingNotifications& notifications) {
  if (ordered_invalidation_count_ == begun_invalidation_count_) return;
  if (const std::shared_lock lock(cache_mutex_); mappable_count_ == 0) return;
  const uint64_t ended_count = ended_invalidation_count_;
  if (run_notification(std::move(wait_for_inode_lock), kInodeLockTimeout, notifications)) {
    ordered_invalidation_count_ = ended_count;
  } else {
    const std::lock_guard lock(cache_mutex_);
    unordered_reads_.push_back(range);
  }
}

Result<size_t> CachedPages::read_pages(uint64_t offset, std::span<const char> buffer,
                                       absl::FunctionRef<Result<size_t>()> read) {
  const size_t size = buffer.size();
  tokens_.throttle_read();
  const std::shared_lock cache_lock(cache_mutex_);
  may_have_pages_ = true;
  if (mappable_count_ > 0) tokens_.hold_token(inode_number_);
  ASSIGN_OR_RETURN(read_size, read());
  if (mappable_count_ > 0) baselines_.record_read({buffer.data(), read_size}, offset, size);
  const std::lock_guard lock(version_mutex_);
  if (zeroing_) find_outdated_parts({buffer.data(), read_size}, offset);
  // The kernel lowers its size to the end of a short read.
  if (read_size < size) record_reported_size(std::min(cached_size_, offset + read_size));
  return read_size;
}

// The page with the old size is among those of the read, so it needs no invalidation.
void CachedPages::cover_read(ByteRange range, absl::FunctionRef<bool(uint64_t)> raise) {
  const std::lock_guard lock(cache_mutex_);
  if (mappable_count_ == 0 || range.get_end_offset() <= cached_size_) return;
  if (range.offset <= cached_size_ && !is_growth_unconfirmed_ && truncations_.empty()) {
    Result<std::optional<ObjectState>> object = object_.read_state();
    const uint64_t size =
        object.get_status().is_ok() && object.get_value() ? object.get_value()->size : 0;
    if (size > cached_size_ && raise(size)) {
      cached_size_ = size;
      return;
    }
  }
  if (!is_raising_size_) tokens_.request_renewal(inode_number_);
}

Status CachedPages::write_pages(std::string_view bytes, uint64_t offset, WriteChanges write) {
  const std::lock_guard lock(cache_mutex_);
  ASSIGN_OR_RETURN(object, read_object_state(object_.get_descriptor()));
  const uint64_t end_offset = is_raising_size_ ? std::min(object.size, cached_size_) : object.size;
  const std::string_view pages = bytes.substr(0, std::max(end_offset, offset) - offset);
  RETURN_IF_ERROR(write(pages, baselines_.find_changes(pages, offset)));
  baselines_.record_writeback(pages, offset);
  return {};
}

Result<size_t> CachedPages::write_cached_bytes(PageCache* cache,
                                               PendingNotifications* notifications,
                                               std::string_view bytes, uint64_t offset,
                                               absl::FunctionRef<Result<size_t>()> write) {
  std::unique_lock lock(cache_mutex_);
  zeroing_.reset();
  if (mappable_count_ > 0 && bytes.size() >= get_page_size()) tokens_.hold_token(inode_number_);
  ASSIGN_OR_RETURN(size, write());
  cached_size_ = std::max(cached_size_, offset + size);
  if (mappable_count_ == 0) return size;
  bytes = bytes.substr(0, size);
  std::optional<PageBaselines::UncertainBytesId> uncertain_bytes;
  const auto overlaps_write = [&](ByteRange range) {
    return range.offset < offset + size && offset < range.get_end_offset();
  };
  if (std::ranges::any_of(unordered_reads_, overlaps_write)) {
    uncertain_bytes = baselines_.add_uncertain_bytes({offset, std::string(bytes)});
  } else {
    baselines_.record_write(bytes, offset);
  }
  unordered_reads_.clear();
  lock.unlock();
  if (uncertain_bytes) drop_written_pages(*cache, *notifications, *uncertain_bytes);
  ordered_invalidation_count_ = ended_invalidation_count_.load();
  return size;
}

// A page stays locked until the reply only if it is not up to date, and then shows nothing.
void CachedPages::drop_written_pages(PageCache& cache, PendingNotifications& notifications,
                                     PageBaselines::UncertainBytesId bytes) {
  const auto drop = [this, &cache, bytes] {
    cache.invalidate_pages(inode_number_, bytes->offset, bytes->bytes.size());
    baselines_.remove_uncertain_bytes(bytes);
  };
  run_notification(drop, kInvalidationTimeout, notifications);
}

Result<size_t> CachedPages::write_uncached_bytes(PageCache& cache, uint64_t offset,
                                                 absl::FunctionRef<Result<size_t>()> write) {
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  std::unique_lock cache_lock(cache_mutex_);
  zeroing_.reset();
  ASSIGN_OR_RETURN(size, write());
  if (size == 0) return size;
  const Growth growth{offset + size, truncation_count_};
  if (may_have_pages_) {
    const uint64_t begin_offset = std::min(offset, cached_size_);
    const bool has_grown = growth.size > cached_size_;
    cache_lock.unlock();
    cache.invalidate_pages(inode_number_, begin_offset, growth.size - begin_offset);
    if (has_grown) std::ignore = raise_cached_size(cache, growth);  // The write has succeeded.
    cache_lock.lock();
  }
  cached_size_ = std::max(cached_size_, growth.size);
  return size;
}

// Afterwards the kernel's zeros change no page, unless one is read after a later write.
Status CachedPages::zero_range(PageCache& cache, ByteRange range,
                               absl::FunctionRef<Status()> change) {
  std::unique_lock lock(cache_mutex_);
  RETURN_IF_ERROR(change());
  const uint64_t head_size = std::min(range.size, -range.offset % get_page_size());
  const uint64_t tail_size = (range.size - head_size) % get_page_size();
  zeroing_ =
      mappable_count_ > 0 && head_size + tail_size > 0 ? std::make_shared<Zeroing>() : nullptr;
  if (zeroing_)
    zeroing_->parts = {{range.offset, head_size}, {range.get_end_offset() - tail_size, tail_size}};
  lock.unlock();
  if (may_have_pages_) cache.invalidate_pages(inode_number_, range.offset, range.size);
  return {};
}

// A read after the reply may also follow the kernel's zeros. Then a zero in its page is a store.
void CachedPages::find_outdated_parts(std::string_view bytes, uint64_t offset) {
  std::erase_if(zeroing_->parts, [&](ByteRange part) {
    if (part.offset < offset || part.offset - offset >= bytes.size() ||
        bytes.substr(part.offset - offset, part.size).find_first_not_of('\0') ==
            std::string_view::npos) {
      return false;
    }
    zeroing_->outdated_parts.push_back(part);
    if (!zeroing_->has_reply) {
      zeroing_->zeros.push_back(
          baselines_.add_uncertain_bytes({part.offset, std::string(part.size, '\0')}));
    }
    return true;
  });
}

std::shared_ptr<CachedPages::Zeroing> CachedPages::record_zeroing_reply() {
  const std::lock_guard lock(cache_mutex_);
  return zeroing_ && !std::exchange(zeroing_->has_reply, true) ? zeroing_ : nullptr;
}

void CachedPages::end_zeroing(PageCache& cache, const std::shared_ptr<Zeroing>& zeroing) {
  if (const std::lock_guard lock(cache_mutex_); zeroing_ == zeroing) zeroing_.reset();
  for (const ByteRange part : zeroing->outdated_parts)
    cache.invalidate_pages(inode_number_, part.offset, part.size);
  for (const auto zeros : zeroing->zeros) baselines_.remove_uncertain_bytes(zeros);
}

Status CachedPages::set_size(uint64_t size, absl::FunctionRef<Status()> change) {
  const std::lock_guard lock(cache_mutex_);
  RETURN_IF_ERROR(change());
  ++truncation_count_;
  ++shrink_count_;  // The reply can still be an error.
  is_growth_unconfirmed_ = false;
  cached_size_ = size;
  return {};
}

std::optional<CachedPages::TruncationId> CachedPages::begin_truncation(uint64_t size) {
  const std::lock_guard lock(cache_mutex_);
  if (mappable_count_ == 0) return std::nullopt;
  const uint64_t tail_size = size > cached_size_ ? -cached_size_ % get_page_size() : 0;
  return truncations_.insert(
      truncations_.end(),
      {baselines_.add_uncertain_bytes({cached_size_, std::string(tail_size, '\0')}),
       std::chrono::steady_clock::now() + PageTokens::kRecallTimeout});
}

// The caller learns of the end through the inode's lock, which a waiting lseek(2) can hold.
void CachedPages::record_truncation_reply(TruncationId id) {
  const std::lock_guard lock(cache_mutex_);
  if (id->deadline == std::chrono::steady_clock::time_point{}) return;  // It is confirmed.
  id->deadline = std::chrono::steady_clock::now() + kInvalidationTimeout;
  truncation_changed_.notify_all();
}

void CachedPages::end_truncation(TruncationId id) {
  const std::lock_guard lock(cache_mutex_);
  baselines_.remove_uncertain_bytes(id->zeroed_tail);
  truncations_.erase(id);
  truncation_changed_.notify_all();
}

void CachedPages::confirm_truncations() {
  const std::lock_guard lock(cache_mutex_);
  for (Truncation& truncation : truncations_) truncation.deadline = {};
  truncation_changed_.notify_all();
}

// The kernel runs one truncation at a time.
void CachedPages::wait_for_truncations(std::unique_lock<std::shared_mutex>& cache_lock) {
  while (!truncations_.empty()) {
    const auto deadline = truncations_.back().deadline;
    if (std::chrono::steady_clock::now() >= deadline) return;
    truncation_changed_.wait_until(cache_lock, deadline);
  }
}

}  // namespace canopy::fuse
