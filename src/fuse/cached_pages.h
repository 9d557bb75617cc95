// Keeps the kernel's pages and cached size of one open file coherent with its object. See
// journal/mount-page-cache.md.
//
// The kernel fills the last page with zeros beyond the end of the file. When a reply raises the
// size, it drops that page only afterwards, so a write-back can store the zeros. Therefore no reply
// may exceed the cached size before that page is dropped, except that of a write through the cache.
// A file that is neither mapped nor spliced has no pages, and needs none of this.
//
// The kernel discards the attributes of a getattr or lookup reply if it has processed another reply
// or a notification since the request. So a change of the size in such a reply is unconfirmed.
//
// While the pages can become dirty, each has a baseline and a token. Only read_pages and
// write_cached_bytes add pages, and every other change drops those that it concerns. See
// journal/mount-page-writeback.md.
#pragma once

#include <shared_mutex>

#include "fuse/file_object.h"
#include "fuse/page_baselines.h"
#include "fuse/page_cache.h"
#include "fuse/page_tokens.h"

namespace canopy::fuse {

// Thread-safe. Each `change` and `write` argument performs the call on the object.
class CachedPages {
 public:
  struct Truncation {
    PageBaselines::UncertainBytesId zeroed_tail;
    std::chrono::steady_clock::time_point deadline;  // For those who wait for its end.
  };
  using TruncationId = std::list<Truncation>::iterator;
  // After the reply to an fallocate(2), the kernel zeroes the pages that its range covers in part.
  // That hides a later write, if such a page has been read since.
  struct Zeroing {
    std::vector<ByteRange> parts;           // Of those pages.
    std::vector<ByteRange> outdated_parts;  // Those that have been read with other bytes.
    std::vector<PageBaselines::UncertainBytesId> zeros;  // Of those read before the reply.
    bool has_reply = false;
  };
  // Notifications that may be waiting for the reply to a request. Call `wait` on each after it.
  using PendingNotifications = std::vector<std::future<void>>;
  // Stores the `changes` of `pages` in the object.
  using WriteChanges =
      absl::FunctionRef<Status(std::string_view pages, const std::vector<ByteRange>& changes)>;

  CachedPages(FileObject& object, PageTokens& tokens, uint64_t inode_number, uint64_t size)
      : object_(object),
        tokens_(tokens),
        baselines_(tokens.baseline_bytes),
        inode_number_(inode_number),
        cached_size_(size),
        is_growth_unconfirmed_(size > 0) {}
  ~CachedPages() {
    if (mappable_count_ > 0) tokens_.remove_file(inode_number_);
  }

  // These two enclose each description through which a mapping can dirty pages.
  void add_mappable_description(PageCache& cache);
  void remove_mappable_description();
  // If so, other mounts recall the pages that they change.
  bool has_mappable_description() {
    const std::shared_lock lock(cache_mutex_);
    return mappable_count_ > 0;
  }
  // Writes back and drops all pages. With `frees_memory`, also their baselines.
  void drop_pages(PageCache& cache, bool frees_memory = false);

  // Precedes the reply to an open whose description can dirty pages. raise_size must follow, so
  // that no growth is unconfirmed while the pages are dirty.
  void expect_pages();
  bool may_have_pages() const { return may_have_pages_; }
  // Whether a mapping can have changed a page of the range. A `length` of 0 has no end.
  bool has_baseline(uint64_t offset, uint64_t length) {
    const std::optional<uint64_t> page_offset = baselines_.find_page(offset);
    return page_offset && (length == 0 || *page_offset < offset + length);
  }
  // Drops the pages, unless the last call had the same arguments. `content_version` is std::nullopt
  // while another mount may be writing.
  void revalidate_pages(PageCache& cache, uint64_t node, std::optional<uint64_t> content_version);
  // Follows a settlement that covered only this mount's writes.
  void advance_version(uint64_t content_version);

  // The size for a reply: `observed_size` or a later one. Prepares the kernel for it.
  Result<uint64_t> report_size(PageCache& cache, uint64_t observed_size);
  // Raises the kernel's size without a reply, also to a size that was only reported. Reads the
  // object's size only if `expected_size` exceeds the cached one. Fails with EAGAIN if the
  // object is shorter than the new size.
  Status raise_size(PageCache& cache, uint64_t expected_size = UINT64_MAX);
  // The argument for confirm_shrinks, or std::nullopt if the kernel's size cannot be too large.
  std::optional<uint64_t> get_unconfirmed_shrink_count();
  // `kernel_size` was read after a PageCache call that followed get_unconfirmed_shrink_count.
  // Returns false if it is too large.
  bool confirm_shrinks(uint64_t shrink_count, uint64_t kernel_size);

  // These two enclose each invalidation that can overlap a write.
  void begin_invalidation() { ++begun_invalidation_count_; }
  void end_invalidation() { ++ended_invalidation_count_; }
  // Precedes read_pages if writes can be cached. The kernel unlocks a page between its copy of such
  // a write and the request. If the page is dropped meanwhile, its read must follow that request.
  void order_read(ByteRange range, std::function<void()> wait_for_inode_lock,
                  PendingNotifications& notifications);
  // A read into `buffer` of pages that the kernel will cache.
  Result<size_t> read_pages(uint64_t offset, std::span<const char> buffer,
                            absl::FunctionRef<Result<size_t>()> read);
  // Follows read_pages. The kernel cuts a write-back at its size, so if `range` shows a mapping
  // bytes beyond that, calls `raise` with the object's size. That returns whether it has raised it.
  void cover_read(ByteRange range, absl::FunctionRef<bool(uint64_t)> raise);
  // The write-back of pages that are dirty in a shared mapping. Never extends the object.
  Status write_pages(std::string_view bytes, uint64_t offset, WriteChanges write);
  // A write(2) that the kernel has also stored in its pages, at `offset`. `cache` and
  // `notifications` are required while there is a mappable description.
  Result<size_t> write_cached_bytes(PageCache* cache, PendingNotifications* notifications,
                                    std::string_view bytes, uint64_t offset,
                                    absl::FunctionRef<Result<size_t>()> write);
  // A write(2) that has bypassed them. `offset` of an append is the kernel's size.
  Result<size_t> write_uncached_bytes(PageCache& cache, uint64_t offset,
                                      absl::FunctionRef<Result<size_t>()> write);
  // An fallocate(2), after which the kernel zeroes the range in its pages.
  Status zero_range(PageCache& cache, ByteRange range, absl::FunctionRef<Status()> change);
  // Precedes the reply to each fallocate(2). With a result, end_zeroing must follow once the kernel
  // has applied that reply.
  std::shared_ptr<Zeroing> record_zeroing_reply();
  void end_zeroing(PageCache& cache, const std::shared_ptr<Zeroing>& zeroing);
  // A truncation. Waits for no PageCache call, because the kernel suspends write-backs meanwhile.
  Status set_size(uint64_t size, absl::FunctionRef<Status()> change);
  // Precedes a kernel request for a truncation to `size`. With a result, the next two must follow:
  // one at the reply, and the other once the kernel has applied it.
  //
  // The kernel then zeroes its last page from the old size on, and writes it back. It also sets its
  // size, which would undo a growth that the mount has reported meanwhile.
  std::optional<TruncationId> begin_truncation(uint64_t size);
  void record_truncation_reply(TruncationId id);
  void end_truncation(TruncationId id);
  // Call while the request's caller holds the inode's lock, which proves that the kernel has
  // applied all truncations. Their end_truncation may be waiting for that lock.
  void confirm_truncations();

 private:
  // A size that the object had after `truncation_count` local truncations.
  struct Growth {
    uint64_t size = 0;
    uint64_t truncation_count = 0;
  };

  void wait_for_truncations(std::unique_lock<std::shared_mutex>& cache_lock);
  // Requires `cache_mutex_`; if that is shared, also `version_mutex_`.
  void record_reported_size(uint64_t size);
  // Requires the same, and `zeroing_`. `bytes` have been read into the pages from `offset` on.
  void find_outdated_parts(std::string_view bytes, uint64_t offset);
  // Requires `invalidation_mutex_`, and follows an invalidation of the last page. Fails with
  // EAGAIN if another mount has truncated the object meanwhile.
  Status raise_cached_size(PageCache& cache, const Growth& growth);
  // Drops the pages of a cached write, which may or may not contain its `bytes`.
  void drop_written_pages(PageCache& cache, PendingNotifications& notifications,
                          PageBaselines::UncertainBytesId bytes);

  FileObject& object_;
  PageTokens& tokens_;
  PageBaselines baselines_;
  const uint64_t inode_number_;
  std::atomic<bool> may_have_pages_ = false;
  std::atomic<uint64_t> begun_invalidation_count_ = 0;
  std::atomic<uint64_t> ended_invalidation_count_ = 0;
  std::atomic<uint64_t> ordered_invalidation_count_ = 0;  // These overlap no unhandled write.

  // The mutexes are in lock order. This one is held from an uncached write, the first mappable
  // description, or the detection of a growth, until its pages are dropped.
  std::mutex invalidation_mutex_;

  // Guards the members up to `version_mutex_`. Never held during a PageCache call.
  std::shared_mutex cache_mutex_;
  std::condition_variable_any truncation_changed_;
  uint64_t cached_size_;  // The kernel's size, if it applies all replies in order.
  bool is_growth_unconfirmed_;
  uint64_t shrink_count_ = 1;  // The replies before the first open are unknown.
  uint64_t confirmed_shrink_count_ = 0;
  uint64_t truncation_count_ = 0;
  bool is_raising_size_ = false;
  std::list<Truncation> truncations_;
  std::shared_ptr<Zeroing> zeroing_;  // A write ends it, because its caller holds the inode's lock.
  size_t mappable_count_ = 0;
  // The reads that may have come between the kernel's copy of a cached write and its request.
  std::vector<ByteRange> unordered_reads_;

  // Guards the next two members, and the previous ones under a shared `cache_mutex_`.
  std::mutex version_mutex_;
  uint64_t validated_node_ = 0;
  std::optional<uint64_t> validated_version_;
};

}  // namespace canopy::fuse
