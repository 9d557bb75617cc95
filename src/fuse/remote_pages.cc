#include "fuse/remote_pages.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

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
// Up to this number, separate writes cost no more than a read and a write.
constexpr size_t kMaxSeparateWriteCount = 2;
constexpr size_t kMaxLockAttemptCount = 100;
constexpr uint64_t kWordSize = 8;

uint64_t compute_gap_size(ByteRange left, ByteRange right) {
  const uint64_t begin_offset = std::min(left.get_end_offset(), right.get_end_offset());
  return std::max({left.offset, right.offset, begin_offset}) - begin_offset;
}

// An array of small numbers has a change every few bytes, and each write to NFS is a request. So
// the exclusive lock gets one attempt for each that the separate writes would cost, within a limit.
// It gets all attempts if separate writes would tear an aligned word.
size_t compute_lock_attempt_count(const std::vector<ByteRange>& changes) {
  const auto shares_word = [](ByteRange left, ByteRange right) {
    return (left.get_end_offset() - 1) / kWordSize == right.offset / kWordSize;
  };
  if (std::ranges::adjacent_find(changes, shares_word) != changes.end())
    return kMaxLockAttemptCount;
  return std::clamp(changes.size(), kMaxSeparateWriteCount, kMaxLockAttemptCount) -
         kMaxSeparateWriteCount;
}

}  // namespace

// No cycle of waits remains: a mount that blocks its pages releases its tokens after it has listed
// those of the others, and waits for no token that is newer than that list.
bool RemotePages::recall_ranges(std::span<const ByteRange> ranges, bool blocks_own_pages) {
  std::ignore = object_.flush_writes();  // The object keeps an error for the next sync.
  if (tokens_.locks.list_tokens(inode_number_).empty()) return false;
  // The tokens are listed again afterwards, as PageTokens::renew_token requires.
  tokens_.locks.add_recalled_ranges(inode_number_, ranges);
  const absl::Cleanup remove_ranges = [&] {
    tokens_.locks.remove_recalled_ranges(inode_number_, ranges);
  };
  std::vector<PageToken> tokens = tokens_.locks.list_tokens(inode_number_);
  std::erase_if(tokens, [&](PageToken token) { return tokens_.is_token_unresponsive(token); });
  // The sum of the intervals, so that a pause of this mount does not count.
  std::chrono::microseconds wait_time{0};
  std::chrono::microseconds progress_time{0};  // The `wait_time` when a progress flag last changed.
  std::map<PageToken, bool> progress_flags;
  for (auto interval = kMinPollInterval; !tokens.empty();
       interval = std::min(2 * interval, kMaxPollInterval)) {
    // Repeated, because another thread of this mount can withdraw the same recall.
    for (const PageToken token : tokens) tokens_.locks.set_recall(token, true);
    std::this_thread::sleep_for(interval);
    wait_time += interval;
    if (wait_time > kDeadlockTimeout && std::exchange(blocks_own_pages, false))
      tokens_.request_renewal(inode_number_, /*releases_tokens=*/true);
    if (wait_time - progress_time > PageTokens::kProgressInterval) {
      for (const PageToken token : tokens) {
        const bool is_set = tokens_.locks.has_progress_flag(token);
        if (std::exchange(progress_flags[token], is_set) != is_set) progress_time = wait_time;
      }
    }
    const bool is_expired = wait_time - progress_time > PageTokens::kRecallTimeout;
    std::erase_if(tokens, [&](PageToken token) {
      if (tokens_.locks.is_token_held(token)) {
        if (!is_expired) return false;
        tokens_.add_unresponsive_token(token);
      }
      tokens_.locks.set_recall(token, false);
      return true;
    });
  }
  return true;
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

void RemotePages::run_deferred_recall(bool blocks_own_pages) {
  std::unique_lock lock(mutex_);
  if (deferred_recalls_.empty()) return;
  const uint64_t deferred_count = deferred_count_;
  std::vector<ByteRange> ranges(deferred_recalls_.size());
  std::ranges::transform(deferred_recalls_, ranges.begin(), &DeferredRecall::range);
  lock.unlock();
  recall_ranges(ranges, blocks_own_pages);
  lock.lock();
  std::erase_if(deferred_recalls_,
                [&](const DeferredRecall& recall) { return recall.sequence <= deferred_count; });
}

// If the storage refuses the lock, it also refuses that of merge_changes.
Status RemotePages::run_range_change(Caller& caller, ByteRange range,
                                     absl::FunctionRef<Status()> change) {
  for (auto interval = kMinPollInterval;
       tokens_.locks.set_range_lock(inode_number_, range.offset, range.size, F_RDLCK).error ==
       EAGAIN;
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
    std::this_thread::sleep_for(interval);
  }
  return run_and_unlock(range, change);
}

Status RemotePages::write_changes(Caller& caller, std::string_view pages, uint64_t offset,
                                  const std::vector<ByteRange>& changes) {
  if (changes.empty()) return {};
  // Also after an error, which can follow some of the writes.
  const absl::Cleanup defer = [&] {
    defer_recall({offset, pages.size()});
    tokens_.report_progress(inode_number_);
  };
  // Whole words, because the kernel can copy the ends of an unaligned range byte by byte.
  const uint64_t begin_offset = changes.front().offset / kWordSize * kWordSize;
  const uint64_t end_offset =
      (changes.back().get_end_offset() + kWordSize - 1) / kWordSize * kWordSize;
  const ByteRange range{begin_offset, end_offset - begin_offset};
  for (size_t count = compute_lock_attempt_count(changes); count > 0; --count) {
    const Status status =
        tokens_.locks.set_range_lock(inode_number_, range.offset, range.size, F_WRLCK);
    if (status.is_ok())
      return run_and_unlock(range, [&] { return merge_changes(pages, offset, changes, range); });
    if (status.error != EAGAIN) break;
    std::this_thread::sleep_for(kMinPollInterval);
  }
  return run_range_change(caller, range, [&] {
    for (const ByteRange& change : changes) {
      RETURN_IF_ERROR(
          write_all_bytes(pages.substr(change.offset - offset, change.size), change.offset));
      tokens_.report_progress(inode_number_);  // These writes can outlast kRecallTimeout.
    }
    return Status{};
  });
}

// The kernel does not continue a short write-back.
Status RemotePages::write_all_bytes(std::string_view bytes, uint64_t offset) {
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(size, object_.write_bytes(bytes, offset));
    bytes.remove_prefix(size);
    offset += size;
  }
  return {};
}

Status RemotePages::merge_changes(std::string_view pages, uint64_t offset,
                                  const std::vector<ByteRange>& changes, ByteRange range) {
  std::string merged(range.size, '\0');
  ASSIGN_OR_RETURN(size, object_.read_bytes(merged, range.offset));
  for (const ByteRange& change : changes)
    pages.copy(&merged[change.offset - range.offset], change.size, change.offset - offset);
  return write_all_bytes(std::string_view(merged).substr(0, size), range.offset);
}

Status RemotePages::run_and_unlock(ByteRange range, absl::FunctionRef<Status()> change) {
  const Status status = change();
  const Status flush = object_.flush_writes();
  std::ignore = tokens_.locks.set_range_lock(inode_number_, range.offset, range.size, F_UNLCK);
  return status.is_ok() ? flush : status;
}

}  // namespace canopy::fuse
