// The pages of one open file that the kernel may have cached. See journal/mount-capabilities.md.
//
// Mappings are invisible to a mount, but each page enters the cache through a request: a fill, or
// before Linux 6.6 a cached write. While the file has a description that can be mapped for writing,
// pages enter only under the exclusive capability, and leave before it ends.
#pragma once

#include <condition_variable>
#include <list>

#include "fuse/kernel_file.h"

namespace canopy::fuse {

// Thread-safe.
class CachedPages {
 public:
  CachedPages(KernelFile& kernel, bool is_file_new) : kernel_(kernel) {
    if (!is_file_new) resident_.add_range(kAllPages, stamp_);
  }

  // These two enclose each description through which a mapping can dirty pages.
  void add_mappable_description();
  void remove_mappable_description() { --mappable_count_; }
  bool is_mappable() const { return mappable_count_ > 0; }
  bool has_pages(PageRange range = kAllPages) const;
  // The maximal runs within `range`, in ascending order.
  std::vector<PageRange> list_pages(PageRange range) const;
  uint64_t count_bytes(PageRange range) const;
  bool may_have_dirty_pages() const { return is_mappable() && has_pages(); }

  // Follows the receipt of a fill, which proves that its pages are locked and empty.
  void remove_empty_pages(PageRange range);
  // Records pages that a fill or a cached write adds. Returns false if is_mappable() requires the
  // exclusive capability, or if drop_pages blocks them; wait_until_addable then precedes a retry.
  // `is_stalled` is its result.
  bool try_add_pages(PageRange range, bool has_exclusive, bool is_stalled);
  // The same for a cached write of [offset, end_offset). It adds no page that it covers in part.
  bool try_add_written_pages(uint64_t offset, uint64_t end_offset, bool has_exclusive,
                             bool is_stalled);
  // Removes the bytes of a cached write from the pages before its request is answered. Their
  // write-backs fail if they `may_overwrite` other bytes of the file.
  void evict_written_pages(uint64_t offset, uint64_t end_offset, bool may_overwrite);
  // Returns true early if an invalidation seems to wait for the locks of these pages.
  bool wait_until_addable(PageRange range);
  // The resident pages of `range` may have wrong bytes, so their write-backs must fail.
  void mark_outdated(PageRange range);
  // Whether the pages of a write-back are resident and not outdated.
  bool accept_writeback(PageRange range);

  // Writes back and removes the pages of `range`, and then runs `action` while none can be added.
  void drop_pages(PageRange range, absl::FunctionRef<void()> action);
  // The same without blocking new pages.
  void invalidate_pages(PageRange range);
  // The same for the pages of mark_outdated.
  void invalidate_outdated_pages();
  // Starts to remove the mappable pages, and waits for none whose write-back or fill is blocked.
  // Each of those keeps a thread, up to kMaxBlockedThreadCount in this process.
  void start_eviction(Caller& caller);
  // For each cached write. The kernel unlocks a page between its copy of the bytes and the request,
  // so a fill that follows invalidate_pages may lack them. Returns whether one overlaps `range`.
  bool take_unordered_fills(PageRange range);
  // Keeps the pages if it can. Makes a call on the mount's own descriptor.
  void write_back_pages();
  // The same for a request that holds the inode lock, but does not suspend write-backs.
  void write_back_under_inode_lock();

  // Removes pages that cannot be dirty, unless the last call had the same `content_version`. That
  // is std::nullopt while another mount may be writing.
  void revalidate_pages(std::optional<uint64_t> content_version);
  // Follows a settlement that covered only this mount's writes.
  void advance_version(uint64_t content_version);

 private:
  struct Drop {
    PageRange range;
    int pass_count = 0;
    bool is_complete = false;  // Its action is running.
  };

  // These require `mutex_`.
  void invalidate_run(std::unique_lock<std::mutex>& lock, PageRange run);
  void invalidate_runs(std::unique_lock<std::mutex>& lock, const std::vector<PageRange>& runs);
  bool is_blocked(PageRange range, bool is_stalled) const;

  KernelFile& kernel_;
  std::atomic<size_t> mappable_count_ = 0;
  std::mutex validation_mutex_;  // Held throughout revalidate_pages and add_mappable_description.

  mutable std::mutex mutex_;  // Guards the members below. Never held during a KernelFile call.
  std::condition_variable drop_ended_;
  uint64_t stamp_ = 0;  // Increases with each invalidation, which later pages may outlast.
  PageSet resident_;
  PageSet outdated_;
  bool has_invalidated_ = false;  // Since the last cached write.
  PageSet unordered_;             // The fills since then.
  std::list<Drop> drops_;
  std::list<PageRange> invalidations_;
  uint64_t writeback_count_ = 0;
  std::optional<uint64_t> validated_version_;
};

}  // namespace canopy::fuse
