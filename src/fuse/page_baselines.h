// Reduces the write-back of a page that contains the boundary of an exclusive lock to the bytes
// that have changed, if all of those are locked, because another mount may hold the rest. See
// journal/bug-dirty-page-undoes-remote-write.md.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "model/file_state.h"

namespace canopy::fuse {

uint64_t get_page_size();

// A page's baseline is its content when the kernel last read it or wrote it. Thread-safe.
class PageBaselines {
 public:
  using PageIndexes = std::set<uint64_t>;
  struct Range {
    uint64_t offset = 0;
    uint64_t size = 0;
  };

  // `bytes` begin a read of `size` bytes, whose rest the kernel fills with zeros. Keeps baselines
  // only for the boundary pages of `exclusive_locks`.
  void record_read(std::string_view bytes, uint64_t offset, uint64_t size,
                   const std::vector<FileLock>& exclusive_locks);
  // The parts of a write-back that must be written, in order.
  std::vector<Range> find_changes(std::string_view bytes, uint64_t offset,
                                  const std::vector<FileLock>& exclusive_locks);
  // `bytes` have been written to the object, and are in the kernel's pages.
  void record_write(std::string_view bytes, uint64_t offset);
  // The kernel zeroes or drops its pages from `size` on.
  void record_truncation(uint64_t size);
  // The object's range has been zeroed, and the kernel zeroes or drops it in its pages.
  void record_zeroing(uint64_t offset, uint64_t length);

 private:
  std::mutex mutex_;
  std::map<uint64_t, std::string> baselines_;  // By page index.
};

// The pages of which `range` covers only a part.
PageBaselines::PageIndexes find_boundary_pages(const FileLock& range);

}  // namespace canopy::fuse
