// Sets of the pages of one file.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

namespace canopy::fuse {

// The bytes [offset, end_offset). Both are multiples of the page size, except kAllPages.end_offset.
struct PageRange {
  uint64_t offset = 0;
  uint64_t end_offset = 0;

  bool operator==(const PageRange&) const = default;
  bool overlaps(const PageRange& other) const {
    return offset < other.end_offset && other.offset < end_offset;
  }
};

inline constexpr PageRange kAllPages{0, UINT64_MAX};

// The pages that contain any of the bytes [offset, end_offset).
PageRange get_page_range(uint64_t offset, uint64_t end_offset = UINT64_MAX);

// Each page has the stamp of its last add_range. Not thread-safe.
class PageSet {
 public:
  void add_range(PageRange range, uint64_t stamp);
  // Keeps the pages whose stamp exceeds `max_stamp`.
  void remove_range(PageRange range, uint64_t max_stamp = UINT64_MAX);
  // The maximal runs of the set's pages within `range`, in ascending order.
  std::vector<PageRange> list_runs(PageRange range) const;
  bool overlaps(PageRange range) const;
  bool contains(PageRange range) const { return list_runs(range) == std::vector{range}; }

 private:
  struct Run {
    uint64_t offset = 0;
    uint64_t stamp = 0;
  };

  void split_run(uint64_t offset);

  std::map<uint64_t, Run> runs_;  // By their end offset.
};

}  // namespace canopy::fuse
