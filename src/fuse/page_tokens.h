// The tokens that this mount holds for the files whose cached pages can become dirty, and the
// answers to their recalls. See journal/mount-page-writeback.md.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <map>
#include <set>

#include "fuse/page_lock_file.h"

namespace canopy::fuse {

// A renewal leaves a new token to the next read, drops the file's pages, and then releases the old
// token. So each page was read under a token that is still held. The kernel also drops pinned
// pages, whose later contents are lost. So a renewal that only answers recalls of ranges takes the
// new token at once, and drops only those. Thread-safe.
class PageTokens {
 public:
  // Writes back and drops the pages of an inode in `ranges`, or all if that is empty. With
  // `frees_memory`, also its baselines.
  using DropPages = std::function<void(uint64_t inode_number, bool frees_memory,
                                       std::span<const ByteRange> ranges)>;

  // A recall ends after this time without progress, so that a paused mount cannot block the others.
  static constexpr std::chrono::seconds kRecallTimeout{10};
  // The minimum time between two reports of progress for a file.
  static constexpr std::chrono::milliseconds kProgressInterval{500};
  // From this `writeback_count` on, the kernel may be queueing further background requests.
  static constexpr size_t kCongestedWritebackCount = 128;

  // Renews all tokens whenever the baselines of all files exceed `max_baseline_bytes`.
  PageTokens(const DataDirectory& data, uint64_t max_baseline_bytes)
      : locks(data), max_baseline_bytes_(max_baseline_bytes) {}

  // Calls of these two nest. The last remove_file releases the file's tokens.
  void add_file(uint64_t inode_number);
  void remove_file(uint64_t inode_number);
  // Precedes each read of bytes that the kernel will cache. Requires add_file.
  void hold_token(uint64_t inode_number);
  // Delays a read while the baselines take twice their limit, so that the renewals can catch up.
  void throttle_read() const;
  // Renews the file's token soon, if it has one. With `releases_tokens`, no recall waits for that.
  void request_renewal(uint64_t inode_number, bool releases_tokens = false);
  // Follows each write-back. During a renewal, it restarts the timeout of the file's recalls.
  // From kCongestedWritebackCount on, it does so for all files, whose write-backs may be queued.
  void report_progress(uint64_t inode_number);
  // Another mount's token whose recall has timed out is unresponsive until serve_recalls sees its
  // release. So a later token with the same value is recalled again.
  void add_unresponsive_token(PageToken token);
  bool is_token_unresponsive(PageToken token);
  // Polls for recalls until `stop`, and runs each renewal in a thread of its own.
  void serve_recalls(const std::stop_token& stop, const DropPages& drop_pages);

  PageLockFile locks;
  std::atomic<uint64_t> baseline_bytes = 0;
  std::atomic<size_t> writeback_count = 0;  // Of all files; those whose handlers are running.

 private:
  struct FileTokens {
    size_t reference_count = 0;
    bool has_pages = false;      // That were read since the last renewal of all pages began.
    bool needs_renewal = false;  // Of all pages.
    // A time before the first recall of `current_token`.
    std::optional<std::chrono::steady_clock::time_point> recall_time;
    bool is_renewing = false;
    bool has_progress_flag = false;                       // Only during a renewal.
    std::chrono::steady_clock::time_point progress_time;  // Of the last toggle of that flag.
    std::optional<PageToken> current_token;
    std::optional<PageToken> previous_token;  // Until the renewal has ended.
  };

  void remove_released_tokens();
  void renew_token(uint64_t inode_number, FileTokens& file, bool frees_memory,
                   const DropPages& drop_pages);
  // These require `mutex_`.
  void acquire_token(uint64_t inode_number, FileTokens& file);
  void release_token(std::optional<PageToken>& token);
  void toggle_progress_flag(uint64_t inode_number, FileTokens& file);
  std::future<void> start_renewal(uint64_t inode_number, FileTokens& file, bool frees_memory,
                                  const DropPages& drop_pages);

  const uint64_t max_baseline_bytes_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable_any changed_;
  std::map<uint64_t, FileTokens> files_;  // By inode number.
  size_t cached_file_count_ = 0;          // Of those with `has_pages`.
  bool has_renewal_request_ = false;
  std::chrono::steady_clock::time_point shared_progress_time_;  // Of the last report for all files.
  std::set<PageToken> unresponsive_tokens_;
};

}  // namespace canopy::fuse
