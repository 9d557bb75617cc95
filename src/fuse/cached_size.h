// Tracks and corrects the size that the kernel has cached for one open file. See
// journal/mount-capabilities.md.
//
// The kernel derives the offset of an append from that size, and cuts write-backs at it. When a
// reply changes it, the kernel zeroes its pages beyond the new size, but only some time later. So
// while pages can be dirty, a notification raises the size, and only a request of the mount's own
// lowers it, whose end the mount can await. Other replies that differ are discarded.
#pragma once

#include "fuse/cached_pages.h"
#include "fuse/size_range.h"

namespace canopy::fuse {

// How the kernel treats the size in a reply.
enum class SizeReply : uint8_t {
  kDiscardable,  // Of a getattr or lookup.
  kBinding,      // Of a setattr, link or create. The kernel applies it, under the inode lock.
};

// Thread-safe.
class CachedSize {
 public:
  using SizeReader = std::function<Result<uint64_t>(Caller&)>;

  // `read_size` returns the file's current size.
  CachedSize(KernelFile& kernel, CachedPages& pages, SizeReader read_size)
      : kernel_(kernel), pages_(pages), read_size_(std::move(read_size)) {}

  // Precedes all calls but report_size. Earlier replies have left the kernel one of `sizes`.
  void start_tracking(SizeRange sizes);
  // After the last close. Returns the sizes that the kernel can have.
  SizeRange stop_tracking();
  // The kernel's size is at least this.
  uint64_t get_min_size() const;
  // The sizes from which the kernel can have derived the offset of a write that is still to come.
  SizeRange get_usable_sizes() const;
  // Then the mount never learns that the kernel's size has fallen.
  bool has_lowering_failed() const;
  // Asks the kernel. Returns std::nullopt after a timeout.
  std::optional<uint64_t> fetch_kernel_size();

  // Returns the size for a reply, which `observed_size` was during the request, and prepares the
  // kernel for it.
  Result<uint64_t> report_size(Caller& caller, uint64_t observed_size, SizeReply reply);
  // Makes the kernel's size the same result without a reply. Lowers it only if `may_lower`.
  Result<uint64_t> update_size(Caller& caller, uint64_t observed_size, bool may_lower);
  // The size for a SizeReply::kBinding that no caller sees.
  uint64_t bind_min_size();
  // Raises the kernel's size to `size`, which the caller's capability keeps from shrinking. Removes
  // no page.
  void raise_size(uint64_t size);
  // Precedes the reading of a fill whose pages can become dirty. Fails with EIO if the kernel may
  // yet zero some of the file's `size` bytes in them; it then repeats the fill once.
  Status cover_fill(PageRange range, uint64_t size);

  // A system call that has read an earlier size can still be running. This starts to wait for the
  // inode lock, under which it corrects the size. Returns the argument for the next function.
  uint64_t start_synchronization();
  bool wait_for_synchronization(uint64_t sequence, std::chrono::milliseconds timeout);
  // Whether the kernel may be cutting its pages for such a correction.
  bool is_cutting_pages() const;
  // The caller of the current request holds the inode lock, and has not read the size before.
  void record_call_boundary();
  // No system call that has read an earlier size is running.
  void forget_earlier_sizes();

  // The kernel may have chosen the offset of a cached write, and is about to copy its bytes.
  void record_write_start();
  // From this offset on, the pages may have the bytes of an append that the mount has not placed.
  uint64_t get_unplaced_offset() const;

  // These precede the reply to a request. For an append, the kernel's `end_offset` may differ from
  // `object_end_offset`.
  void record_write(uint64_t end_offset, uint64_t object_end_offset);
  void record_failed_write();
  void record_truncation(uint64_t size);
  void prepare_short_fill(uint64_t end_offset);

  // Whether the kernel's page cache serves a description's reads.
  std::atomic<bool> has_cached_reads = false;
  // Whether a caller that the mount cannot trace may write at offsets.
  std::atomic<bool> needs_exact_sizes = false;
  // Of the fills that wait for a grant. The kernel would wait for their pages to lower the size,
  // and they would fail if another mount extended the file meanwhile. So they lower it afterwards.
  std::atomic<size_t> waiting_fill_count = 0;

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Clock = std::chrono::steady_clock;

  // A SizeReply::kBinding that the kernel may not have applied yet. It would undo a raise.
  struct BindingReply {
    uint64_t size = 0;
    bool may_cut_pages = false;
    Clock::time_point deadline;
  };

  // These require `mutex_`. Those with a Lock release it while they wait.
  Result<uint64_t> read_current_size(Lock& lock, Caller& caller);
  Result<uint64_t> confirm_size(Lock& lock, Caller& caller, uint64_t observed_size);
  // Whether a lowering or a seek since `lowering_count` has found less than `size`.
  bool may_undo_lowering(uint64_t lowering_count, uint64_t size) const;
  void record_lowering(uint64_t size);
  // Returns `size`, or the current one if a lowering has passed the raise.
  Result<uint64_t> raise_over_pages(Lock& lock, Caller& caller, uint64_t size);
  // These two return false, without a raise, after such a lowering.
  bool try_raise_over_pages(Lock& lock, uint64_t size);
  bool try_raise_size(Lock& lock, uint64_t size);
  void raise_size(Lock& lock, uint64_t size);
  void lower_size(Lock& lock, Caller& caller, bool may_defer);
  void wait_for_lowering(Lock& lock, Caller& caller);
  bool read_kernel_size(Lock& lock);
  uint64_t start_synchronization(const Lock& lock);
  void add_size(uint64_t size);
  void bind_size(uint64_t size, bool may_cut_pages);
  uint64_t get_cut_size() const;

  void run_synchronizations(Caller& caller);
  void synchronize_size(Caller& caller, bool has_inode_lock);

  KernelFile& kernel_;
  CachedPages& pages_;
  const SizeReader read_size_;

  mutable std::mutex mutex_;  // Guards the members below. Never held while the kernel can block.
  std::condition_variable changed_;
  SizeRange current_;         // Includes the effect of each reply that the mount has prepared.
  bool is_confirmed_ = true;  // Otherwise the kernel may be yet to raise its size for a write.
  SizeRange usable_;          // Includes `current_`.
  bool has_unplaced_write_ = false;
  std::optional<BindingReply> binding_reply_;
  uint64_t truncation_count_ = 0;
  uint64_t lowering_count_ = 0;  // Includes each update_size that could have lowered the size.
  uint64_t last_lowering_size_ = 0;
  uint64_t write_count_ = 0;
  uint64_t last_write_end_offset_ = 0;
  uint64_t last_seen_size_ = 0;  // By raise_over_pages.
  bool is_lowering_ = false;
  bool has_lowering_failed_ = false;  // Then replies must lower the size.
  uint64_t lowered_size_ = UINT64_MAX;
  uint64_t concurrent_write_end_offset_ = 0;  // The highest since the last lowering began.
  bool has_refused_fill_ = false;
  uint64_t requested_sequence_ = 0;
  uint64_t synchronized_sequence_ = 0;
  bool is_stopped_ = false;
};

}  // namespace canopy::fuse
