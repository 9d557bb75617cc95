// Keeps the kernel's pages and cached size of one open file coherent with its object. See
// journal/mount-page-cache.md.
//
// The kernel fills the last page with zeros beyond the end of the file. When a reply raises the
// size, it drops that page only afterwards, so a write-back can store the zeros. Therefore no reply
// may exceed the cached size before that page is dropped, except that of a write through the cache.
// A file that is neither mapped nor spliced has no pages, and needs none of this.
#pragma once

#include <shared_mutex>

#include "fuse/file_object.h"
#include "fuse/page_cache.h"

namespace canopy::fuse {

// Thread-safe. Each `change` and `write` argument performs the call on the object.
class CachedPages {
 public:
  CachedPages(FileObject& object, uint64_t inode_number, uint64_t size)
      : object_(object), inode_number_(inode_number), cached_size_(size) {}

  // Precedes the reply to an open whose description can dirty pages.
  void expect_pages();
  // Drops the pages, unless the last call had the same arguments. `content_version` is std::nullopt
  // while another mount may be writing.
  void revalidate_pages(PageCache& cache, uint64_t node, std::optional<uint64_t> content_version);
  // Follows a settlement that covered only this mount's writes.
  void advance_version(uint64_t content_version);

  // The size for a reply: `observed_size` or a later one. Prepares the kernel for it.
  Result<uint64_t> report_size(PageCache& cache, uint64_t observed_size);
  // Raises the cached size without a reply. `max_size` is an upper bound of the object's size.
  Status raise_size(PageCache& cache, uint64_t max_size = UINT64_MAX);

  // A read of pages that the kernel will cache.
  Result<size_t> read_pages(uint64_t offset, size_t size, absl::FunctionRef<Result<size_t>()> read);
  // The write-back of pages that are dirty in a shared mapping. Never extends the object.
  Status write_pages(std::string_view bytes, uint64_t offset);
  // A write(2) that the kernel has also stored in its pages, at `offset`.
  Result<size_t> write_cached_bytes(uint64_t offset, absl::FunctionRef<Result<size_t>()> write);
  // A write(2) that has bypassed them. `offset` of an append is the kernel's size.
  Result<size_t> write_uncached_bytes(PageCache& cache, std::string_view bytes, uint64_t offset,
                                      bool is_append, absl::FunctionRef<Result<size_t>()> write);
  // A truncation. Waits for no PageCache call, because the kernel suspends write-backs meanwhile.
  Status set_size(uint64_t size, absl::FunctionRef<Status()> change);

 private:
  // A write that is in the object, while older copies of its pages may still be written back.
  struct PendingOverwrite {
    std::string_view bytes;
    uint64_t offset = 0;
    std::vector<std::pair<uint64_t, uint64_t>> reloaded_ranges;  // Read since the write; half-open.

    // Copies `bytes` into those of `pages` that are older.
    void patch_pages(std::span<char> pages, uint64_t pages_offset) const;
  };

  // A size that the object had after `truncation_count` local truncations.
  struct Growth {
    uint64_t size = 0;
    uint64_t truncation_count = 0;
    std::optional<char> last_byte;
  };

  // These require `invalidation_mutex_`.
  Result<uint64_t> adopt_object_size(PageCache& cache, std::optional<uint64_t> size_without_object);
  Status raise_cached_size(PageCache& cache, const Growth& growth);

  FileObject& object_;
  const uint64_t inode_number_;
  std::atomic<bool> may_have_pages_ = false;

  // The mutexes are in lock order. This one is held from an uncached write, or the detection of a
  // growth, until its pages are dropped.
  std::mutex invalidation_mutex_;

  // Guards the next four members. Never held during a PageCache call.
  std::shared_mutex cache_mutex_;
  uint64_t cached_size_;  // The kernel's size, once it has processed all replies.
  uint64_t truncation_count_ = 0;
  bool is_raising_size_ = false;
  std::optional<PendingOverwrite> pending_overwrite_;

  // Guards the next two members, and `pending_overwrite_` under a shared `cache_mutex_`.
  std::mutex version_mutex_;
  uint64_t validated_node_ = 0;
  std::optional<uint64_t> validated_version_;
};

}  // namespace canopy::fuse
