#include "fuse/remote_pages.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <thread>

namespace canopy::fuse {
namespace {

constexpr std::chrono::microseconds kMinPollInterval{100};
constexpr std::chrono::microseconds kMaxPollInterval{2000};
// After this time, two mounts that block their own pages may be waiting for each other.
constexpr std::chrono::milliseconds kDeadlockTimeout{50};
// Each range is a lock, and the kernel searches a file's locks linearly.
constexpr size_t kMaxDeferredRangeCount = 64;

uint64_t compute_gap_size(ByteRange left, ByteRange right) {
  const uint64_t begin_offset = std::min(left.get_end_offset(), right.get_end_offset());
  return std::max({left.offset, right.offset, begin_offset}) - begin_offset;
}

}  // namespace

// No cycle of waits remains: a mount that blocks its pages and waits for another such mount
// releases its tokens. It does so after it has listed those of the others, and waits for no token
// that is newer than that list.
Status recall_tokens(PageTokens& own_tokens, uint64_t inode_number,
                     std::span<const ByteRange> ranges, bool blocks_own_pages) {
  if (own_tokens.locks.list_tokens(inode_number).empty()) return {};
  // The tokens are listed again afterwards, as PageTokens::renew_token requires.
  const Status naming = own_tokens.locks.add_recalled_ranges(inode_number, ranges);
  const absl::Cleanup remove_ranges = [&] {
    own_tokens.locks.remove_recalled_ranges(inode_number, ranges);
  };
  // The holders would drop only the ranges that are named, which can be those of another recall.
  if (!naming.is_ok()) return {ENOLCK};
  std::vector<PageToken> tokens = own_tokens.locks.list_tokens(inode_number);
  std::erase_if(tokens, [&](PageToken token) { return own_tokens.is_token_unresponsive(token); });
  // The sum of the intervals, so that a pause of this mount does not count.
  std::chrono::microseconds wait_time{0};
  std::chrono::microseconds progress_time{0};  // The `wait_time` when a progress flag last changed.
  std::map<PageToken, bool> progress_flags;
  bool has_blocked_flag = false;
  const absl::Cleanup clear_blocked_flag = [&] {
    if (has_blocked_flag)
      std::ignore = own_tokens.locks.set_flag(inode_number, PageFlag::kBlocked, false);
  };
  const auto is_holder_blocked = [&](PageToken token) {
    return own_tokens.locks.has_flag(token, PageFlag::kBlocked);
  };
  for (auto interval = kMinPollInterval; !tokens.empty();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    // Repeated, because another thread of this mount can withdraw the same recall.
    if (!std::ranges::all_of(tokens, [&](PageToken token) {
          return own_tokens.locks.set_recall(token, true).is_ok();
        })) {
      for (const PageToken token : tokens) std::ignore = own_tokens.locks.set_recall(token, false);
      return {ENOLCK};
    }
    std::this_thread::sleep_for(interval);
    wait_time += interval;
    if (wait_time > kDeadlockTimeout && blocks_own_pages) {
      // Repeated, because another thread of this mount can clear the same flag.
      has_blocked_flag = true;
      if (!own_tokens.locks.set_flag(inode_number, PageFlag::kBlocked, true).is_ok() ||
          std::ranges::any_of(tokens, is_holder_blocked)) {
        own_tokens.request_renewal(inode_number, /*releases_tokens=*/true);
        blocks_own_pages = false;
      }
    }
    if (wait_time - progress_time > PageTokens::kProgressInterval) {
      for (const PageToken token : tokens) {
        const bool is_set = own_tokens.locks.has_flag(token, PageFlag::kProgress);
        if (std::exchange(progress_flags[token], is_set) != is_set) progress_time = wait_time;
      }
      // This mount's renewal waits for this recall, so those who wait for it must not time out.
      if (progress_time == wait_time && blocks_own_pages) own_tokens.report_progress(inode_number);
    }
    const bool is_expired = wait_time - progress_time > PageTokens::kRecallTimeout;
    std::erase_if(tokens, [&](PageToken token) {
      if (own_tokens.locks.is_token_held(token)) {
        if (!is_expired) return false;
        own_tokens.add_unresponsive_token(token);
      }
      std::ignore = own_tokens.locks.set_recall(token, false);
      return true;
    });
  }
  return {};
}

Status RemotePages::recall_ranges(std::span<const ByteRange> ranges, bool blocks_own_pages) {
  std::ignore = object_.flush_writes();  // The object keeps an error for the next sync.
  return recall_tokens(tokens_, inode_number_, ranges, blocks_own_pages);
}

// Extends the nearest range if `range` touches it, or if the list is full.
void RemotePages::defer_recall(ByteRange range) {
  const std::lock_guard lock(mutex_);
  const auto get_gap_size = [&](const DeferredRecall& recall) {
    return compute_gap_size(recall.range, range);
  };
  const auto nearest = std::ranges::min_element(deferred_recalls_, {}, get_gap_size);
  if (nearest == deferred_recalls_.end() ||
      (get_gap_size(*nearest) > 0 && deferred_recalls_.size() < kMaxDeferredRangeCount)) {
    deferred_recalls_.push_back({range, ++deferred_count_});
    return;
  }
  const uint64_t offset = std::min(range.offset, nearest->range.offset);
  const uint64_t end_offset = std::max(range.get_end_offset(), nearest->range.get_end_offset());
  *nearest = {{offset, end_offset - offset}, ++deferred_count_};
}

Status RemotePages::run_deferred_recall(bool blocks_own_pages) {
  std::unique_lock lock(mutex_);
  if (deferred_recalls_.empty()) return {};
  const uint64_t deferred_count = deferred_count_;
  std::vector<ByteRange> ranges(deferred_recalls_.size());
  std::ranges::transform(deferred_recalls_, ranges.begin(), &DeferredRecall::range);
  lock.unlock();
  RETURN_IF_ERROR(recall_ranges(ranges, blocks_own_pages));
  lock.lock();
  std::erase_if(deferred_recalls_,
                [&](const DeferredRecall& recall) { return recall.sequence <= deferred_count; });
  return {};
}

}  // namespace canopy::fuse
