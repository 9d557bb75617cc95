// Keeps the kernel's page cache coherent with the object. See journal/mount-page-cache.md.
//
// The kernel fills the last page with zeros beyond the end of the file. When a reply raises the
// size, it drops that page only afterwards, so a write-back can store the zeros. Therefore no reply
// may exceed `cached_size_` before that page is dropped, except that of a write through the cache.
#include <algorithm>

#include "fuse/open_file.h"

namespace canopy::fuse {

Result<Attributes> OpenFile::report_attributes(PageCache& cache) {
  std::unique_lock invalidation_lock(invalidation_mutex_, std::defer_lock);
  std::unique_lock cache_lock(cache_mutex_);
  Result<Attributes> attributes = read_attributes();
  const auto has_grown = [&] {
    return attributes.get_status().is_ok() && attributes.get_value().size > cached_size_;
  };
  if (has_grown()) {
    cache_lock.unlock();
    invalidation_lock.lock();
    cache_lock.lock();
    attributes = read_attributes();
  }
  RETURN_IF_ERROR(attributes.get_status());
  const uint64_t size = attributes.get_value().size;
  if (has_grown()) {
    cache_lock.unlock();
    RETURN_IF_ERROR(extend_cache(cache, size));
  } else {
    cached_size_ = size;
  }
  return attributes;
}

Result<size_t> OpenFile::read_pages(Caller& caller, std::span<char> buffer, uint64_t offset) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/false));
  const std::shared_lock cache_lock(cache_mutex_);
  if (const std::lock_guard data_lock(data_mutex_); pending_overwrite_)
    pending_overwrite_->reloaded_ranges.emplace_back(offset, offset + buffer.size());
  return read_object(buffer, offset);
}

Result<size_t> OpenFile::write_pages(Caller& caller, const Credentials& user,
                                     const KernelWrite& write) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  const std::lock_guard lock(cache_mutex_);
  if (!pending_overwrite_ && !is_raising_size_)
    return write_object(user, write.bytes, write.offset);
  std::string bytes(write.bytes);
  if (pending_overwrite_) pending_overwrite_->patch_pages(bytes, write.offset);
  if (is_raising_size_ && write.offset + bytes.size() > cached_size_)
    bytes.resize(std::max(cached_size_, write.offset) - write.offset);
  ASSIGN_OR_RETURN(size, write_object(user, bytes, write.offset));
  return size == bytes.size() ? write.bytes.size() : size;
}

Result<size_t> OpenFile::write_cached_bytes(Caller& caller, const Credentials& user,
                                            const KernelWrite& write) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  const std::lock_guard lock(cache_mutex_);
  ASSIGN_OR_RETURN(size, write_object(user, write.bytes, write.get_object_offset()));
  cached_size_ = std::max(cached_size_, write.offset + size);
  return size;
}

Result<size_t> OpenFile::write_uncached_bytes(Caller& caller, const Credentials& user,
                                              const KernelWrite& write, PageCache& cache) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  const std::lock_guard invalidation_lock(invalidation_mutex_);
  std::unique_lock cache_lock(cache_mutex_);
  ASSIGN_OR_RETURN(size, write_object(user, write.bytes, write.get_object_offset()));
  if (!write.is_append) pending_overwrite_ = {write.bytes.substr(0, size), write.offset};
  const uint64_t begin_offset = std::min(write.offset, cached_size_);
  const uint64_t end_offset = write.offset + size;
  const bool has_grown = size > 0 && end_offset > cached_size_;
  cache_lock.unlock();
  cache.invalidate_pages(inode_number_, begin_offset, end_offset - begin_offset);
  if (has_grown) std::ignore = raise_cached_size(cache, end_offset);  // The write has succeeded.
  cache_lock.lock();
  pending_overwrite_.reset();
  cached_size_ = std::max(cached_size_, end_offset);
  return size;
}

// The version changes afterwards, so that a concurrent lock call cannot return too early.
void OpenFile::revalidate_pages(PageCache& cache, uint64_t content_version) {
  std::unique_lock lock(data_mutex_);
  if (cached_content_version_ == content_version) return;
  lock.unlock();
  cache.invalidate_all_pages(inode_number_);
  lock.lock();
  cached_content_version_ = content_version;
}

void OpenFile::PendingOverwrite::patch_pages(std::span<char> pages, uint64_t pages_offset) const {
  const uint64_t end_offset = std::min(offset + bytes.size(), pages_offset + pages.size());
  for (uint64_t position = std::max(offset, pages_offset); position < end_offset; ++position) {
    const auto contains_position = [&](const auto& range) {
      return range.first <= position && position < range.second;
    };
    if (std::ranges::none_of(reloaded_ranges, contains_position))
      pages[position - pages_offset] = bytes[position - offset];
  }
}

Result<Attributes> OpenFile::read_attributes() {
  // In this order, a concurrent publication cannot hide the size from both sources.
  uint64_t size = 0;
  if (object_descriptor_ >= 0) {
    ASSIGN_OR_RETURN(object_size, read_object_size());
    size = object_size;
  }
  ASSIGN_OR_RETURN(inode, services_.inodes.find_inode(inode_number_));
  inode.attributes.size = std::max(size, inode.attributes.size);
  return inode.attributes;
}

Status OpenFile::extend_cache(PageCache& cache, uint64_t size) {
  // The mount that extended the file may also have overwritten it.
  cache.invalidate_all_pages(inode_number_);
  // The kernel now discards the size in the reply, and only a store can raise it instead.
  if (const Status opened = read_object_size().get_status(); opened.error != ENOENT)
    RETURN_IF_ERROR(opened);
  return raise_cached_size(cache, size);
}

// Until the size is raised, each write-back zeroes the rest of the last page, even of one that has
// just been read. So that page is dropped again, and meanwhile its rest is not written back.
Status OpenFile::raise_cached_size(PageCache& cache, uint64_t size) {
  char last_byte = 0;
  ASSIGN_OR_RETURN(read_size, read_object({&last_byte, 1}, size - 1));
  if (read_size == 0) return {};  // The file has been truncated.
  std::unique_lock lock(cache_mutex_);
  is_raising_size_ = true;
  const uint64_t begin_offset = std::min(cached_size_, size - 1);  // `last_byte` may be outdated.
  lock.unlock();
  cache.raise_size(inode_number_, size, last_byte);
  cache.invalidate_pages(inode_number_, begin_offset, size - begin_offset);
  lock.lock();
  is_raising_size_ = false;
  cached_size_ = std::max(cached_size_, size);
  return {};
}

Status OpenFile::truncate_object(const Credentials& user, uint64_t size) {
  // Keeps extend_cache from raising the size after the truncation. The wait needs a timeout,
  // because extend_cache may be waiting for a write-back that this request suspends. It then has
  // not yet read its last byte, or has already raised the size.
  constexpr std::chrono::milliseconds kInvalidationTimeout{100};
  const std::unique_lock invalidation_lock(invalidation_mutex_,
                                           std::chrono::system_clock::now() + kInvalidationTimeout);
  const std::lock_guard cache_lock(cache_mutex_);
  RETURN_IF_ERROR(get_call_status(ftruncate(object_descriptor_, size)));
  record_write(user);
  cached_size_ = size;
  return {};
}

}  // namespace canopy::fuse
