#include "fuse/page_tokens.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <thread>

namespace canopy::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// The interval is a fraction of the time since the last recall, because recalls come in series.
constexpr int kPollIntervalDivisor = 8;
constexpr Clock::duration kMinPollInterval = std::chrono::microseconds(250);
constexpr Clock::duration kMaxPollInterval = std::chrono::milliseconds(50);

}  // namespace

void PageTokens::add_file(uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  ++files_[inode_number].reference_count;
}

void PageTokens::remove_file(uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  FileTokens& file = files_.at(inode_number);
  if (--file.reference_count > 0) return;
  release_token(file.current_token);
  release_token(file.previous_token);
  cached_file_count_ -= std::exchange(file.has_pages, false);
  if (!file.is_renewing) files_.erase(inode_number);
}

void PageTokens::hold_token(uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  FileTokens& file = files_.at(inode_number);
  if (!file.current_token) acquire_token(inode_number, file);
  if (!std::exchange(file.has_pages, true) && ++cached_file_count_ == 1) changed_.notify_all();
}

// The wait is limited, because a renewal can be waiting for the pages of this read.
void PageTokens::throttle_read() const {
  const Clock::time_point deadline = Clock::now() + kMaxPollInterval;
  while (baseline_bytes / 2 > max_baseline_bytes_ && Clock::now() < deadline)
    std::this_thread::sleep_for(kMinPollInterval);
}

void PageTokens::request_renewal(uint64_t inode_number, bool releases_tokens) {
  const std::lock_guard lock(mutex_);
  const auto entry = files_.find(inode_number);
  if (entry == files_.end()) return;
  if (releases_tokens) {
    release_token(entry->second.current_token);
    release_token(entry->second.previous_token);
  }
  if (!entry->second.has_pages) return;
  has_renewal_request_ = entry->second.needs_renewal = true;
  changed_.notify_all();
}

void PageTokens::report_progress(uint64_t inode_number) {
  const std::lock_guard lock(mutex_);
  if (writeback_count >= kCongestedWritebackCount &&
      Clock::now() - shared_progress_time_ >= kProgressInterval) {
    shared_progress_time_ = Clock::now();
    for (auto& [other_number, file] : files_) toggle_progress_flag(other_number, file);
  } else if (const auto entry = files_.find(inode_number); entry != files_.end()) {
    toggle_progress_flag(inode_number, entry->second);
  }
}

void PageTokens::toggle_progress_flag(uint64_t inode_number, FileTokens& file) {
  if (!file.is_renewing || Clock::now() - file.progress_time < kProgressInterval) return;
  file.progress_time = Clock::now();
  file.has_progress_flag = !file.has_progress_flag;
  std::ignore = locks.set_flag(inode_number, PageFlag::kProgress, file.has_progress_flag);
}

void PageTokens::add_unresponsive_token(PageToken token) {
  const std::lock_guard lock(mutex_);
  unresponsive_tokens_.insert(token);
  changed_.notify_all();
}

bool PageTokens::is_token_unresponsive(PageToken token) {
  const std::lock_guard lock(mutex_);
  return unresponsive_tokens_.contains(token);
}

void PageTokens::serve_recalls(const std::stop_token& stop, const DropPages& drop_pages) {
  std::vector<std::future<void>> renewals;  // Their destructors wait without `lock`.
  std::unique_lock lock(mutex_);
  Clock::time_point poll_time = Clock::now();
  Clock::time_point recall_time = poll_time;
  while (!stop.stop_requested()) {
    if (cached_file_count_ == 0) {
      changed_.wait(lock, stop,
                    [&] { return cached_file_count_ > 0 || !unresponsive_tokens_.empty(); });
      poll_time = Clock::now();
    }
    const Clock::duration interval = (Clock::now() - recall_time) / kPollIntervalDivisor;
    changed_.wait_for(lock, stop, std::clamp(interval, kMinPollInterval, kMaxPollInterval),
                      [&] { return has_renewal_request_; });
    has_renewal_request_ = false;
    lock.unlock();
    const Clock::time_point previous_poll_time = std::exchange(poll_time, Clock::now());
    const std::vector<PageToken> recalled_tokens = locks.list_recalled_tokens();
    remove_released_tokens();
    const bool may_have_missed_recall = Clock::now() - previous_poll_time > kRecallTimeout / 2;
    if (!recalled_tokens.empty()) recall_time = poll_time;
    std::erase_if(renewals, [](const std::future<void>& renewal) {
      return renewal.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
    });
    lock.lock();
    const bool frees_memory = baseline_bytes > max_baseline_bytes_;
    for (auto& [inode_number, file] : files_) {
      if (!file.recall_time && std::ranges::count(recalled_tokens, file.current_token) > 0)
        file.recall_time = previous_poll_time;
      if (!file.has_pages) file.recall_time.reset();
      file.needs_renewal |= may_have_missed_recall;
      file.needs_renewal &= file.has_pages;
      if (file.is_renewing || !(file.needs_renewal || file.recall_time || frees_memory)) continue;
      if (auto renewal = start_renewal(inode_number, file, frees_memory, drop_pages);
          renewal.valid())
        renewals.push_back(std::move(renewal));
    }
  }
}

// Each check can be a request to NFS, and so runs without `mutex_`.
void PageTokens::remove_released_tokens() {
  std::unique_lock lock(mutex_);
  std::set<PageToken> released_tokens = unresponsive_tokens_;
  lock.unlock();
  std::erase_if(released_tokens, [&](PageToken token) { return locks.is_token_held(token); });
  lock.lock();
  for (const PageToken token : released_tokens) unresponsive_tokens_.erase(token);
}

void PageTokens::acquire_token(uint64_t inode_number, FileTokens& file) {
  Result<PageToken> token = locks.acquire_token(inode_number);
  // The sequence numbers wrap around, and equal tokens would share one lock.
  while (token.get_status().is_ok() && token.get_value() == file.previous_token)
    token = locks.acquire_token(inode_number);
  static std::atomic_flag has_warned;
  if (token.get_status().is_ok()) {
    file.current_token = token.get_value();
  } else if (!has_warned.test_and_set()) {
    spdlog::warn("cannot lock {} in the data directory, so mappings can miss remote writes: {}",
                 kImportLockName, std::strerror(token.get_status().error));
  }
}

void PageTokens::release_token(std::optional<PageToken>& token) {
  if (token) locks.release_token(*std::exchange(token, std::nullopt));
}

// A recall names its ranges before it lists the tokens, and a renewal takes the new token before it
// lists the ranges. So a recall either is in that list or also waits for the new token.
void PageTokens::renew_token(uint64_t inode_number, FileTokens& file, bool frees_memory,
                             const DropPages& drop_pages) {
  bool keeps_pages = !frees_memory && !locks.list_recalled_ranges(inode_number).empty();
  std::unique_lock lock(mutex_);
  if (file.reference_count > 0) {
    const std::optional<Clock::time_point> recall_time = std::exchange(file.recall_time, {});
    file.previous_token = std::exchange(file.current_token, std::nullopt);
    keeps_pages &= !std::exchange(file.needs_renewal, false) && recall_time && file.previous_token;
    if (keeps_pages) acquire_token(inode_number, file);
    keeps_pages &= file.current_token.has_value();
    if (!keeps_pages) cached_file_count_ -= std::exchange(file.has_pages, false);
    lock.unlock();
    std::vector<ByteRange> ranges;
    if (keeps_pages && recall_time) {
      ranges = locks.list_recalled_ranges(inode_number);
      // A recall that has timed out has removed its ranges.
      if (Clock::now() - *recall_time > kRecallTimeout / 2) ranges.clear();
    }
    drop_pages(inode_number, frees_memory, ranges);
    lock.lock();
    release_token(file.previous_token);
  }
  if (std::exchange(file.has_progress_flag, false))
    std::ignore = locks.set_flag(inode_number, PageFlag::kProgress, false);
  file.is_renewing = false;
  if (file.reference_count == 0) files_.erase(inode_number);
}

// Returns an invalid future if no thread can start, and leaves the renewal to the next poll.
std::future<void> PageTokens::start_renewal(uint64_t inode_number, FileTokens& file,
                                            bool frees_memory, const DropPages& drop_pages) {
  try {
    std::future<void> renewal =
        std::async(std::launch::async, &PageTokens::renew_token, this, inode_number, std::ref(file),
                   frees_memory, std::cref(drop_pages));
    file.is_renewing = true;
    return renewal;
  } catch (const std::system_error&) {
    return {};
  }
}

}  // namespace canopy::fuse
