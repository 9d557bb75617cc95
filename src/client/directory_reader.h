// Reads the pages of a large directory concurrently. A cookie is a name hash, and hashes are
// uniform, so the entries read so far predict where the following pages begin.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "canopy/types.h"

namespace canopy {

// The name hashes [cookie, end_cookie). An `end_cookie` of 0 is the end of the directory.
struct CookieInterval {
  uint64_t cookie = 0;
  uint64_t end_cookie = 0;
};

// Divides the hashes from `cookie` on, below which `entry_count` entries were found. Each interval
// but the last is expected to fit in one page.
std::vector<CookieInterval> plan_intervals(uint64_t cookie, uint64_t entry_count);
// Removes the entries from `end_cookie` on, and sets `next_cookie` to 0 if the page reaches it.
void clip_page(Response& page, uint64_t end_cookie);

// Executes requests concurrently, and returns their responses in order.
using BatchExecutor = absl::FunctionRef<std::vector<Response>(std::vector<Request>)>;

// Visits the pages of the kReaddir request `listing` in cookie order. `expected_count` estimates
// the size of the directory. Returns 0 or the first error.
int read_all_pages(
    const Request& listing, BatchExecutor execute,
    absl::FunctionRef<void(std::vector<DirectoryEntry>& entries, uint64_t expected_count)> visit);

// `list` resolves a path, stores its handle, and returns the error of a listing by that handle. It
// is repeated if the directory is removed or replaced in between.
int retry_stale_listing(absl::FunctionRef<int(Handle& handle)> list);

}  // namespace canopy
