#include "fuse/page_ranges.h"

#include <gtest/gtest.h>

#include <optional>
#include <random>

namespace canopy::fuse {
namespace {

TEST(PageSetTest, AgreesWithOneStampPerPage) {
  constexpr uint64_t kPageCount = 24;
  std::mt19937_64 random(1);
  const auto draw_range = [&] {
    const uint64_t offset = random() % kPageCount;
    return PageRange{offset, offset + 1 + random() % (kPageCount - offset)};
  };
  PageSet pages;
  std::vector<std::optional<uint64_t>> stamps(kPageCount);
  for (int step = 0; step < 20'000; ++step) {
    const PageRange changed = draw_range();
    const uint64_t stamp = random() % 3;
    const bool is_addition = random() % 2 == 0;
    is_addition ? pages.add_range(changed, stamp) : pages.remove_range(changed, stamp);
    for (uint64_t page = changed.offset; page < changed.end_offset; ++page) {
      if (is_addition) stamps[page] = stamp;
      if (!is_addition && stamps[page] <= stamp) stamps[page].reset();
    }
    const PageRange range = draw_range();
    std::vector<PageRange> expected_runs;
    for (uint64_t page = range.offset; page < range.end_offset; ++page) {
      if (!stamps[page]) continue;
      if (expected_runs.empty() || expected_runs.back().end_offset != page)
        expected_runs.push_back({page});
      expected_runs.back().end_offset = page + 1;
    }
    ASSERT_EQ(pages.list_runs(range), expected_runs) << step;
    ASSERT_EQ(pages.overlaps(range), !expected_runs.empty()) << step;
  }
}

TEST(PageRangeTest, LastPossiblePageHasNoEnd) {
  EXPECT_EQ(get_page_range(0, INT64_MAX), kAllPages);
  EXPECT_EQ(get_page_range(1, 2), (PageRange{0, static_cast<uint64_t>(getpagesize())}));
}

}  // namespace
}  // namespace canopy::fuse
