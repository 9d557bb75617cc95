// The changes of one file, as they concern the pages that other mounts cache. See
// journal/mount-page-writeback.md.
#pragma once

#include "fuse/file_object.h"
#include "fuse/page_tokens.h"

namespace canopy::fuse {

// The wait of RemotePages::recall_pages, without the flush of the object.
Status recall_tokens(PageTokens& own_tokens, uint64_t inode_number,
                     std::span<const ByteRange> ranges, bool blocks_own_pages);

// Thread-safe.
class RemotePages {
 public:
  RemotePages(PageTokens& tokens, FileObject& object, uint64_t inode_number)
      : tokens_(tokens), object_(object), inode_number_(inode_number) {}

  // Waits until the other mounts have written back and dropped their pages of `range`.
  // `blocks_own_pages` tells that this mount cannot do the same before the current request has its
  // reply. No signal ends the wait, because other processes rely on the recall of a change that has
  // taken effect. Fails with ENOLCK if the storage refuses a lock of the recall.
  Status recall_pages(ByteRange range, bool blocks_own_pages = false) {
    return recall_ranges({&range, 1}, blocks_own_pages);
  }
  // A write-back cannot wait for a recall, because it can be a part of the answer to one.
  void defer_recall(ByteRange range);
  // After a failure, the ranges remain for the next call.
  Status run_deferred_recall(bool blocks_own_pages = false);
  void report_writeback_progress() { tokens_.report_progress(inode_number_); }

 private:
  struct DeferredRecall {
    ByteRange range;
    uint64_t sequence = 0;  // The value of `deferred_count_` after its last extension.
  };

  Status recall_ranges(std::span<const ByteRange> ranges, bool blocks_own_pages);

  PageTokens& tokens_;
  FileObject& object_;
  const uint64_t inode_number_;

  std::mutex mutex_;  // Guards the members below.
  uint64_t deferred_count_ = 0;
  std::vector<DeferredRecall> deferred_recalls_;  // Each remains until it has completed.
};

}  // namespace canopy::fuse
