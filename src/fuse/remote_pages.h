// The changes of one file, as they concern the pages that other mounts cache. See
// journal/mount-page-writeback.md.
#pragma once

#include "fuse/file_object.h"
#include "fuse/page_tokens.h"

namespace canopy::fuse {

// Thread-safe, except that calls of run_range_change and write_changes must not overlap.
class RemotePages {
 public:
  RemotePages(PageTokens& tokens, FileObject& object, uint64_t inode_number)
      : tokens_(tokens), object_(object), inode_number_(inode_number) {}

  // Waits until the other mounts have written back and dropped their pages of `range`.
  // `blocks_own_pages` tells that this mount cannot do the same before the current request has its
  // reply. No signal ends the wait, because other processes rely on the recall of a change that has
  // taken effect. Returns whether another mount had a token of the file.
  bool recall_pages(ByteRange range, bool blocks_own_pages = false) {
    return recall_ranges({&range, 1}, blocks_own_pages);
  }
  // A write-back cannot wait for a recall, because it can be a part of the answer to one.
  void defer_recall(ByteRange range);
  void run_deferred_recall(bool blocks_own_pages = false);

  // Runs `change` while no other mount is between the read and the write of write_changes.
  Status run_range_change(Caller& caller, ByteRange range, absl::FunctionRef<Status()> change);
  // Writes the `changes` of `pages`, which begin at `offset`, and alters no other byte.
  Status write_changes(Caller& caller, std::string_view pages, uint64_t offset,
                       const std::vector<ByteRange>& changes);

 private:
  struct DeferredRecall {
    ByteRange range;
    uint64_t sequence = 0;  // The value of `deferred_count_` after its last extension.
  };

  bool recall_ranges(std::span<const ByteRange> ranges, bool blocks_own_pages);
  Status write_all_bytes(std::string_view bytes, uint64_t offset);
  // Requires the exclusive lock of `range`.
  Status merge_changes(std::string_view pages, uint64_t offset,
                       const std::vector<ByteRange>& changes, ByteRange range);
  // Runs `change`, and then releases the lock of `range`.
  Status run_and_unlock(ByteRange range, absl::FunctionRef<Status()> change);

  PageTokens& tokens_;
  FileObject& object_;
  const uint64_t inode_number_;

  std::mutex mutex_;  // Guards the members below.
  uint64_t deferred_count_ = 0;
  std::vector<DeferredRecall> deferred_recalls_;  // Each remains until it has completed.
};

}  // namespace canopy::fuse
