#include "fuse/remote_pages.h"

#include <thread>

namespace canopy::fuse {
namespace {

constexpr std::chrono::microseconds kMinPollInterval{100};
constexpr std::chrono::microseconds kMaxPollInterval{2000};
// After this time, two mounts that block their own pages may be waiting for each other.
constexpr std::chrono::milliseconds kDeadlockTimeout{50};

}  // namespace

// No cycle of waits remains: a mount that blocks its pages releases its tokens after it has listed
// those of the others, and waits for no token that is newer than that list.
void RemotePages::recall_pages(bool blocks_own_pages) {
  std::ignore = object_.flush_writes();  // The object keeps an error for the next sync.
  std::vector<PageToken> tokens = tokens_.locks.list_tokens(inode_number_);
  std::erase_if(tokens, [&](PageToken token) { return tokens_.is_token_unresponsive(token); });
  // The sum of the intervals, so that a pause of this mount does not count.
  std::chrono::microseconds wait_time{0};
  for (auto interval = kMinPollInterval; !tokens.empty();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    // Repeated, because another thread of this mount can withdraw the same recall.
    for (const PageToken token : tokens) tokens_.locks.set_recall(token, true);
    std::this_thread::sleep_for(interval);
    wait_time += interval;
    if (wait_time > kDeadlockTimeout && std::exchange(blocks_own_pages, false))
      tokens_.request_renewal(inode_number_, /*releases_tokens=*/true);
    const bool is_expired = wait_time > PageTokens::kRecallTimeout;
    std::erase_if(tokens, [&](PageToken token) {
      if (tokens_.locks.is_token_held(token)) {
        if (!is_expired) return false;
        tokens_.add_unresponsive_token(token);
      }
      tokens_.locks.set_recall(token, false);
      return true;
    });
  }
}

void RemotePages::run_deferred_recall() {
  const uint64_t deferred_count = deferred_count_;
  if (const std::lock_guard lock(mutex_); completed_count_ >= deferred_count) return;
  recall_pages();
  const std::lock_guard lock(mutex_);
  completed_count_ = std::max(completed_count_, deferred_count);
}

}  // namespace canopy::fuse
