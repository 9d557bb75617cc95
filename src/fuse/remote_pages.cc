#include "fuse/remote_pages.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>

#include <thread>

namespace canopy::fuse {
namespace {

constexpr std::chrono::microseconds kMinPollInterval{100};
constexpr std::chrono::microseconds kMaxPollInterval{2000};
// After this time, two mounts that block their own pages may be waiting for each other.
constexpr std::chrono::milliseconds kDeadlockTimeout{50};
// Up to this number, separate writes cost no more than a read and a write.
constexpr size_t kMaxSeparateWriteCount = 2;

}  // namespace

// No cycle of waits remains: a mount that blocks its pages releases its tokens after it has listed
// those of the others, and waits for no token that is newer than that list.
bool RemotePages::recall_pages(Caller& /*caller*/, bool blocks_own_pages) {
  std::ignore = object_.flush_writes();  // The object keeps an error for the next sync.
  std::vector<PageToken> tokens = tokens_.locks.list_tokens(inode_number_);
  const bool has_tokens = !tokens.empty();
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
  return has_tokens;
}

void RemotePages::run_deferred_recall(Caller& caller) {
  const uint64_t deferred_count = deferred_count_;
  if (const std::lock_guard lock(mutex_); completed_count_ >= deferred_count) return;
  recall_pages(caller);
  const std::lock_guard lock(mutex_);
  completed_count_ = std::max(completed_count_, deferred_count);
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

// An array of small numbers has a change every few bytes, and each write to NFS is a request. So
// the exclusive lock gets one attempt for each that the separate writes would cost, within a limit.
Status RemotePages::write_changes(Caller& caller, std::string_view pages, uint64_t offset,
                                  const std::vector<ByteRange>& changes) {
  if (changes.empty()) return {};
  const absl::Cleanup defer = [&] { defer_recall(); };
  const ByteRange range{changes.front().offset,
                        changes.back().get_end_offset() - changes.front().offset};
  const size_t max_count = std::min<size_t>(changes.size(), 100);
  for (size_t count = kMaxSeparateWriteCount; count < max_count; ++count) {
    const Status status =
        tokens_.locks.set_range_lock(inode_number_, range.offset, range.size, F_WRLCK);
    if (status.is_ok())
      return run_and_unlock(range, [&] { return merge_changes(pages, offset, changes, range); });
    if (status.error != EAGAIN) break;
    std::this_thread::sleep_for(kMinPollInterval);
  }
  return run_range_change(caller, range, [&] {
    for (const ByteRange& change : changes)
      RETURN_IF_ERROR(
          write_all_bytes(pages.substr(change.offset - offset, change.size), change.offset));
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
