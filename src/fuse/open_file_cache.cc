// Keeps the kernel's page cache valid while a file grows. See journal/mount-page-cache.md.
//
// The kernel fills the last page with zeros beyond the end of the file. When a reply raises the
// size, it drops that page only afterwards, so reads return the zeros and write-backs store them.
// Therefore no reply may exceed `cached_size_` before that page is dropped, except that of a write
// through the cache.
#include "fuse/open_file.h"

namespace canopy::fuse {

Result<Attributes> OpenFile::report_attributes(PageCache& cache) {
  std::unique_lock growth_lock(growth_mutex_, std::defer_lock);
  std::unique_lock size_lock(size_mutex_);
  Result<Attributes> attributes = read_attributes();
  const auto has_grown = [&] {
    return attributes.get_status().is_ok() && attributes.get_value().size > cached_size_;
  };
  if (has_grown()) {
    size_lock.unlock();
    std::lock(growth_lock, size_lock);
    attributes = read_attributes();
  }
  RETURN_IF_ERROR(attributes.get_status());
  const uint64_t size = attributes.get_value().size;
  if (has_grown()) {
    size_lock.unlock();
    RETURN_IF_ERROR(extend_cache(cache, size));
  } else {
    cached_size_ = size;
  }
  return attributes;
}

Result<size_t> OpenFile::write_cached_bytes(Caller& caller, const Credentials& user,
                                            const KernelWrite& write) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  const std::lock_guard lock(size_mutex_);
  ASSIGN_OR_RETURN(size, write_object(user, write.bytes, write.get_object_offset()));
  cached_size_ = std::max(cached_size_, write.offset + size);
  return size;
}

Result<size_t> OpenFile::write_uncached_bytes(Caller& caller, const Credentials& user,
                                              const KernelWrite& write, PageCache& cache) {
  RETURN_IF_ERROR(open_object(caller, /*creates=*/true));
  const std::lock_guard growth_lock(growth_mutex_);
  ASSIGN_OR_RETURN(size, write_object(user, write.bytes, write.get_object_offset()));
  cache.invalidate_pages(inode_number_, write.offset);
  const std::lock_guard size_lock(size_mutex_);
  cached_size_ = std::max(cached_size_, write.offset + size);
  return size;
}

// The version changes afterwards, so that a concurrent lock call cannot return too early.
void OpenFile::revalidate_pages(PageCache& cache, uint64_t content_version) {
  std::unique_lock lock(data_mutex_);
  if (cached_content_version_ == content_version) return;
  lock.unlock();
  cache.invalidate_pages(inode_number_, 0);
  lock.lock();
  cached_content_version_ = content_version;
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
  cache.invalidate_pages(inode_number_, 0);
  // The kernel now discards the size in the reply, and only a store can raise it instead.
  char last_byte = 0;
  if (const Status opened = read_object_size().get_status(); opened.error != ENOENT) {
    RETURN_IF_ERROR(opened);
    const ssize_t read_size = pread(object_descriptor_, &last_byte, 1, size - 1);
    if (read_size <= 0) return get_call_status(read_size);  // 0 after a truncation.
  }
  cache.raise_size(inode_number_, size, last_byte);
  // A concurrent write may have outdated `last_byte`.
  cache.invalidate_pages(inode_number_, size - 1);
  const std::lock_guard lock(size_mutex_);
  cached_size_ = std::max(cached_size_, size);
  return {};
}

Status OpenFile::truncate_object(const Credentials& user, uint64_t size) {
  // Keeps extend_cache from raising the size after the truncation. The wait needs a timeout,
  // because extend_cache may be waiting for a write-back that this request suspends. It then has
  // not yet read its last byte, or has already raised the size.
  constexpr std::chrono::milliseconds kGrowthTimeout{100};
  const std::unique_lock growth_lock(growth_mutex_,
                                     std::chrono::system_clock::now() + kGrowthTimeout);
  const std::lock_guard size_lock(size_mutex_);
  RETURN_IF_ERROR(get_call_status(ftruncate(object_descriptor_, size)));
  record_write(user);
  cached_size_ = size;
  return {};
}

}  // namespace canopy::fuse
