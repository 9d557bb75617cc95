#include "transaction/scheduler.h"

#include <algorithm>
#include <utility>

#include "channel/retransmit_timer.h"

namespace canopy {
namespace {

void extract_range(auto& map, const KeyRange& range, const auto& consume) {
  auto entry = map.lower_bound(range.begin);
  for (; entry != map.end() && entry->first < range.end; entry = map.erase(entry)) {
    consume(entry->second);
  }
}

}  // namespace

void Scheduler::wait_for_event(KeyEvent event, std::string_view key, Waiter waiter,
                               const RequestId& request) {
  waiters_by_event_[static_cast<size_t>(event)][std::string(key)][request].push_back(waiter);
}

void Scheduler::erase_waiters(WaiterPredicate is_stale) {
  const auto has_empty_value = [](const auto& entry) { return entry.second.empty(); };
  for (auto& waiters_by_key : waiters_by_event_) {
    for (auto& [key, waiters_by_request] : waiters_by_key) {
      for (auto& [request, waiters] : waiters_by_request) std::erase_if(waiters, is_stale);
      absl::erase_if(waiters_by_request, has_empty_value);
    }
    absl::erase_if(waiters_by_key, has_empty_value);
  }
  writers_.erase_writers(is_stale);
}

void Scheduler::block_query(std::string_view locked_key, QueryId id, std::string body) {
  // The first body is kept, because a probe records in it which locks it has already waited for.
  BlockedQueries& queries = blocked_queries_[std::string(locked_key)];
  queries.try_emplace(std::move(id), BlockedQuery{std::move(body)}).first->second.is_retransmitted =
      true;
}

void Scheduler::notify_event(KeyEvent event, std::string_view key, const RequestId& request) {
  auto& waiters_by_key = waiters_by_event_[static_cast<size_t>(event)];
  if (const auto entry = waiters_by_key.find(key); entry != waiters_by_key.end()) {
    if (auto waiters = entry->second.extract(request)) make_all_ready(waiters.mapped());
    if (entry->second.empty()) waiters_by_key.erase(entry);
  }
  if (event != KeyEvent::kUnlocked) return;
  const bool are_writers_first = writers_.notify_unlock(key);
  const auto queries = blocked_queries_.find(key);
  if (queries == blocked_queries_.end()) return;
  if (are_writers_first) {
    overtaken_queries_.push_back(std::move(queries->second));
  } else {
    release_queries(queries->second);
  }
  blocked_queries_.erase(queries);
}

bool Scheduler::release_overtaken_queries() {
  if (overtaken_queries_.empty()) return false;
  for (const BlockedQueries& queries : std::exchange(overtaken_queries_, {}))
    release_queries(queries);
  return true;
}

void Scheduler::release_blocked_queries(std::string_view slot) {
  const auto queries = blocked_queries_.find(slot);
  if (queries == blocked_queries_.end()) return;
  release_queries(queries->second);
  blocked_queries_.erase(queries);
}

void Scheduler::notify_export(const KeyRange& range) {
  for (auto& waiters_by_key : waiters_by_event_) {
    extract_range(waiters_by_key, range, [this](RequestWaiters& waiters_by_request) {
      for (auto& [request, waiters] : waiters_by_request) make_all_ready(waiters);
    });
  }
  writers_.notify_export(range);
  extract_range(blocked_queries_, range,
                [this](const BlockedQueries& queries) { release_queries(queries); });
}

void Scheduler::notify_reply(RemoteWait& wait) {
  make_all_ready(wait.lock_holders);
  make_all_ready(wait.others);
}

void Scheduler::notify_blocker(RemoteWait& wait, const TransactionId& blocker) {
  wait.blocker = std::min(wait.blocker.value_or(blocker), blocker);
  make_all_ready(wait.lock_holders);
}

void Scheduler::notify_time(Nanoseconds now_ns) {
  for (; !timers_.empty() && timers_.begin()->first <= now_ns; timers_.erase(timers_.begin())) {
    make_ready(timers_.begin()->second);
  }
  writers_.notify_time(now_ns);
  if (now_ns >= next_expiry_scan_ns_) expire_queries(now_ns);
}

WaitId Scheduler::take_ready_waiter() {
  if (ready_.empty()) return writers_.take_admitted_writer();
  return ready_.extract(ready_.begin()).value().wait_id;
}

size_t Scheduler::count_blocked_queries() const {
  size_t query_count = 0;
  for (const auto& [key, queries] : blocked_queries_) query_count += queries.size();
  return query_count;
}

void Scheduler::make_all_ready(std::vector<Waiter>& waiters) {
  ready_.insert(waiters.begin(), waiters.end());
  waiters.clear();
}

void Scheduler::release_queries(const BlockedQueries& queries) {
  for (const auto& [id, query] : queries) {
    router_.queue_local_message(encode(KeyedMessage{id.type, 0, 0, id.key, query.body}));
  }
}

void Scheduler::expire_queries(Nanoseconds now_ns) {
  next_expiry_scan_ns_ =
      now_ns + 2 * (context_.retransmit_interval_ns << RetransmitTimer::kMaxDoublingCount);
  for (auto& [key, queries] : blocked_queries_) {
    absl::erase_if(
        queries, [](auto& entry) { return !std::exchange(entry.second.is_retransmitted, false); });
  }
  absl::erase_if(blocked_queries_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace canopy
