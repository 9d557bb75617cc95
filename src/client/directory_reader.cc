#include "client/directory_reader.h"

#include <algorithm>

#include "model/key.h"

namespace canopy {
namespace {

constexpr uint64_t kMaxIntervalCount = 32;
// Three standard deviations below a full page, so that an interval rarely needs a second request.
constexpr uint64_t kEntriesPerInterval = kMaxPageEntryCount - 96;

// A smaller sample says too little about the size of the directory.
constexpr uint64_t kMaxExtrapolationFactor = 64;

uint64_t estimate_entry_count(uint64_t cookie, uint64_t entry_count) {
  if (cookie == 0) return 0;
  return entry_count * std::min<double>(0x1p64 / cookie, kMaxExtrapolationFactor);
}

}  // namespace

std::vector<CookieInterval> plan_intervals(uint64_t cookie, uint64_t entry_count) {
  // The intervals cover at most what has been read, which bounds the cost of a wrong estimate.
  const uint64_t interval_count = std::min(entry_count / kEntriesPerInterval, kMaxIntervalCount);
  const uint64_t width = interval_count == 0 ? 0 : cookie / entry_count * kEntriesPerInterval;
  std::vector<CookieInterval> intervals;
  for (; intervals.size() < interval_count && cookie + width > cookie; cookie += width) {
    intervals.push_back({cookie, cookie + width});
  }
  intervals.push_back({cookie, 0});
  return intervals;
}

void clip_page(Response& page, uint64_t end_cookie) {
  if (end_cookie == 0 || (page.next_cookie != 0 && page.next_cookie < end_cookie)) return;
  page.next_cookie = 0;
  const auto is_below_end = [&](const DirectoryEntry& entry) {
    return hash_name(entry.name) < end_cookie;
  };
  page.entries.erase(std::partition_point(page.entries.begin(), page.entries.end(), is_below_end),
                     page.entries.end());
}

int read_all_pages(const Request& listing, BatchExecutor execute,
                   absl::FunctionRef<void(std::vector<DirectoryEntry>&, uint64_t)> visit) {
  const auto read_pages = [&](const std::vector<CookieInterval>& intervals) {
    std::vector<Request> requests(intervals.size(), listing);
    for (size_t index = 0; index < intervals.size(); ++index)
      requests[index].cookie = intervals[index].cookie;
    return execute(std::move(requests));
  };
  uint64_t cookie = 0;
  uint64_t entry_count = 0;
  do {
    const uint64_t expected_count = estimate_entry_count(cookie, entry_count);
    const std::vector<CookieInterval> intervals = plan_intervals(cookie, entry_count);
    std::vector<Response> pages = read_pages(intervals);
    for (size_t index = 0; index < pages.size();) {
      Response& page = pages[index];
      if (page.error != 0) return page.error;
      clip_page(page, intervals[index].end_cookie);
      entry_count += page.entries.size();
      cookie = page.next_cookie;
      visit(page.entries, expected_count);
      if (cookie != 0 && intervals[index].end_cookie != 0) {
        page = std::move(read_pages({{cookie}}).front());
      } else {
        ++index;
      }
    }
  } while (cookie != 0);
  return 0;
}

int retry_stale_listing(absl::FunctionRef<int(Handle& handle)> list) {
  for (Handle handle;;) {
    const Handle previous_handle = handle;
    const int error = list(handle);
    if (error != ESTALE || handle == previous_handle) return error;
  }
}

}  // namespace canopy
