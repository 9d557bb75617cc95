// The changes of one file, as they concern the pages that other mounts cache. See
// journal/mount-page-writeback.md.
#pragma once

#include "fuse/file_object.h"
#include "fuse/page_tokens.h"

namespace canopy::fuse {

// Thread-safe.
class RemotePages {
 public:
  RemotePages(PageTokens& tokens, FileObject& object, uint64_t inode_number)
      : tokens_(tokens), object_(object), inode_number_(inode_number) {}

  // Waits until the other mounts have written back and dropped the pages that they cache now.
  // `blocks_own_pages` tells that this mount cannot do the same before the current request has its
  // reply. No signal ends the wait, because other processes rely on the recall of a change that has
  // taken effect.
  void recall_pages(bool blocks_own_pages = false);
  // A write-back cannot wait for a recall, because it can be a part of the answer to one.
  void defer_recall() { ++deferred_count_; }
  void run_deferred_recall();

 private:
  PageTokens& tokens_;
  FileObject& object_;
  const uint64_t inode_number_;
  std::atomic<uint64_t> deferred_count_ = 0;

  std::mutex mutex_;              // Guards the next member.
  uint64_t completed_count_ = 0;  // Of the deferred recalls.
};

}  // namespace canopy::fuse
