#include "namespace/trash_purger.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kWindowSize = 512;
// Requests that wait for an unavailable shard leave the window after kStallTimeoutNs.
constexpr Nanoseconds kStallTimeoutNs = kSecond;
constexpr size_t kMaxPendingCount = 32 * kWindowSize;

}  // namespace

void TrashPurger::begin_pass() {
  is_migration_running_ = false;
  directories_.clear();
}

void TrashPurger::purge_entry(TrashPurge purge) {
  submit_purge(purge);
  if (purge.directory != 0 && !is_migration_running_)
    directories_[purge.directory] = std::move(purge);
}

void TrashPurger::release_old_retention(const std::string& key) {
  if (!begin_request(key)) return;
  client_.submit_request(key, make_mount_request({}, ReleaseOldRetention{key}),
                         [this, key](const Response& response) { finish_request(key, response); });
}

Nanoseconds TrashPurger::get_backlog_deadline_ns(Nanoseconds now_ns) {
  if (is_repeated_.size() < stalled_count_ + kWindowSize) return now_ns;
  if (now_ns >= progress_ns_ + kStallTimeoutNs) stalled_count_ = is_repeated_.size();
  return progress_ns_ + kStallTimeoutNs;
}

void TrashPurger::submit_purge(const TrashPurge& purge) {
  if (!begin_request(purge.call.key)) return;
  client_.submit_request(
      purge.call.key, make_mount_request({}, purge.call),
      [this, purge](const Response& response) { handle_purge_response(purge, response); });
}

void TrashPurger::handle_purge_response(const TrashPurge& purge, const Response& response) {
  const bool is_repeated = finish_request(purge.call.key, response);
  if (response.error == ENOTEMPTY) {
    mark_trace_point("trash.kept_directory");
    if (is_repeated) submit_purge(purge);
    return;
  }
  if (response.error == 0 && !decode<bool>(response.value)) return submit_purge(purge);
  directories_.erase(purge.directory);
  if (response.error != 0) return;
  mark_trace_point(purge.is_eviction ? "trash.evicted" : "trash.expired");
  if (purge.is_eviction) ++transport_.context.counters.trash_eviction_count;
  if (const auto parent = directories_.find(purge.parent); parent != directories_.end())
    submit_purge(parent->second);
}

bool TrashPurger::begin_request(const std::string& key) {
  if (is_migration_running_ || is_repeated_.size() >= kMaxPendingCount) return false;
  const auto [request, is_new] = is_repeated_.try_emplace(key);
  request->second = !is_new;
  if (is_new) progress_ns_ = transport_.context.clock.get_monotonic_ns();
  return is_new;
}

bool TrashPurger::finish_request(const std::string& key, const Response& response) {
  const bool is_repeated = is_repeated_.extract(key).mapped();
  stalled_count_ = std::min(stalled_count_, is_repeated_.size());
  progress_ns_ = transport_.context.clock.get_monotonic_ns();
  if (response.error == EINPROGRESS) is_migration_running_ = true;
  return is_repeated;
}

}  // namespace canopy
