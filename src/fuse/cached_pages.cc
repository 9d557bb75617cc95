#include "fuse/cached_pages.h"

#include <algorithm>

namespace canopy::fuse {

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
  cache.invalidate_all_pages(inode_number_);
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
    ASSIGN_OR_RETURN(object, object_.read_state());
    const Growth growth{object ? object->size : observed_size, truncation_count_};
    if (growth.size <= cached_size_ || !may_have_pages_) {
      record_reported_size(growth.size);
      return growth.size;
    }
    cache_lock.unlock();
    // The mount that extended the file may also have overwritten it.
    cache.invalidate_all_pages(inode_number_);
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
  Growth growth{cached_size_, truncation_count_};
  if (expected_size > cached_size_) {
    ASSIGN_OR_RETURN(object, object_.read_state());
    if (object) growth.size = std::max(growth.size, object->size);
  }
  if (growth.size == cached_size_ && !is_growth_unconfirmed_) return {};
  cache_lock.unlock();
  cache.invalidate_all_pages(inode_number_);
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
  char last_byte = growth.last_byte.value_or(0);
  if (const Status opening = object_.open_object(/*is_writable=*/false);
      !growth.last_byte && opening.error != ENOENT) {
    RETURN_IF_ERROR(opening);
    ASSIGN_OR_RETURN(read_size, object_.read_bytes({&last_byte, 1}, growth.size - 1));
    if (read_size == 0) return {EAGAIN};
  }
  std::unique_lock lock(cache_mutex_);
  if (truncation_count_ != growth.truncation_count) return {};
  is_raising_size_ = true;
  const uint64_t begin_offset =
      is_growth_unconfirmed_ ? 0 : std::min(cached_size_, growth.size - 1);
  lock.unlock();
  cache.raise_size(inode_number_, growth.size, last_byte);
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

Result<size_t> CachedPages::read_pages(uint64_t offset, std::span<const char> buffer,
                                       absl::FunctionRef<Result<size_t>()> read) {
  const size_t size = buffer.size();
  const std::shared_lock cache_lock(cache_mutex_);
  may_have_pages_ = true;
  if (const std::lock_guard lock(version_mutex_); pending_overwrite_)
    pending_overwrite_->reloaded_ranges.emplace_back(offset, offset + size);
  ASSIGN_OR_RETURN(read_size, read());
  // A concurrent read with an older list of locks must not discard the new baselines.
  const std::lock_guard lock(version_mutex_);
  baselines_.record_read({buffer.data(), read_size}, offset, size,
                         registration_.list_exclusive_locks());
  // The kernel lowers its size to the end of a short read.
  if (read_size < size) record_reported_size(std::min(cached_size_, offset + read_size));
  return read_size;
}

Status CachedPages::write_pages(std::string_view bytes, uint64_t offset) {
  const std::lock_guard lock(cache_mutex_);
  ASSIGN_OR_RETURN(object, read_object_state(object_.get_descriptor()));
  const uint64_t end_offset = is_raising_size_ ? std::min(object.size, cached_size_) : object.size;
  const std::string_view pages = bytes.substr(0, std::max(end_offset, offset) - offset);
  bytes = pages;
  std::string patched_bytes;
  if (pending_overwrite_) {
    pending_overwrite_->patch_pages(patched_bytes = pages, offset);
    bytes = patched_bytes;
  }
  for (PageBaselines::Range change :
       baselines_.find_changes(pages, offset, registration_.list_exclusive_locks())) {
    while (change.size > 0) {  // The kernel does not continue a short write-back.
      ASSIGN_OR_RETURN(size, object_.write_bytes(bytes.substr(change.offset - offset, change.size),
                                                 change.offset));
      change = {change.offset + size, change.size - size};
    }
  }
  baselines_.record_write(pages, offset);
  return {};
}

Result<size_t> CachedPages::write_cached_bytes(std::string_view bytes, uint64_t offset,
                                               absl::FunctionRef<Result<size_t>()> write) {
  const std::lock_guard lock(cache_mutex_);
  ASSIGN_OR_RETURN(size, write());
  cached_size_ = std::max(cached_size_, offset + size);
  baselines_.record_write(bytes.substr(0, size), offset);
  return size;
}

Result<size_t> CachedPages::write_uncached_bytes(PageCache& cache, std::string_view bytes,
                                                 uint64_t offset, bool is_append,
                                                 absl::FunctionRef<Result<size_t>()> write) {
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  std::unique_lock cache_lock(cache_mutex_);
  ASSIGN_OR_RETURN(size, write());
  if (size == 0) return size;
  const Growth growth{offset + size, truncation_count_};
  if (may_have_pages_) {
    if (!is_append) pending_overwrite_ = {bytes.substr(0, size), offset};
    const uint64_t begin_offset = std::min(offset, cached_size_);
    const bool has_grown = growth.size > cached_size_;
    cache_lock.unlock();
    cache.invalidate_pages(inode_number_, begin_offset, growth.size - begin_offset);
    if (has_grown) std::ignore = raise_cached_size(cache, growth);  // The write has succeeded.
    cache_lock.lock();
    pending_overwrite_.reset();
  }
  cached_size_ = std::max(cached_size_, growth.size);
  return size;
}

Status CachedPages::zero_range(uint64_t offset, uint64_t length,
                               absl::FunctionRef<Status()> change) {
  const std::lock_guard lock(cache_mutex_);
  RETURN_IF_ERROR(change());  // The kernel then leaves its pages unchanged.
  baselines_.record_zeroing(offset, length);
  return {};
}

Status CachedPages::set_size(uint64_t size, absl::FunctionRef<Status()> change) {
  const std::lock_guard lock(cache_mutex_);
  RETURN_IF_ERROR(change());
  baselines_.record_truncation(size);
  ++truncation_count_;
  ++shrink_count_;  // The reply can still be an error.
  is_growth_unconfirmed_ = false;
  cached_size_ = size;
  return {};
}

void CachedPages::PendingOverwrite::patch_pages(std::span<char> pages,
                                                uint64_t pages_offset) const {
  const uint64_t end_offset = std::min(offset + bytes.size(), pages_offset + pages.size());
  for (uint64_t position = std::max(offset, pages_offset); position < end_offset; ++position) {
    const auto contains_position = [&](const auto& range) {
      return range.first <= position && position < range.second;
    };
    if (std::ranges::none_of(reloaded_ranges, contains_position))
      pages[position - pages_offset] = bytes[position - offset];
  }
}

}  // namespace canopy::fuse
