#include "transaction/scheduler.h"

#include <algorithm>
#include <utility>

#include "channel/retransmit_timer.h"

namespace canopy {
namespace {

void extract_key(auto& map, std::string_view key, const auto& consume) {
  const auto entry = map.find(key);
  if (entry == map.end()) return;
  consume(entry->second);
  map.erase(entry);
}

void extract_range(auto& map, const KeyRange& range, const auto& consume) {
  auto entry = map.lower_bound(range.begin);
  for (; entry != map.end() && entry->first < range.end; entry = map.erase(entry)) {
    consume(entry->second);
  }
}

}  // namespace

void Scheduler::wait_for_event(KeyEvent event, std::string_view key, Waiter waiter) {
  waiters_by_event_[static_cast<size_t>(event)][std::string(key)].push_back(waiter);
}

void Scheduler::erase_waiters(WaiterPredicate is_stale) {
  for (auto& waiters_by_key : waiters_by_event_) {
    for (auto& [key, waiters] : waiters_by_key) std::erase_if(waiters, is_stale);
    absl::erase_if(waiters_by_key, [](const auto& entry) { return entry.second.empty(); });
  }
}

void Scheduler::block_query(std::string_view locked_key, QueryId id, std::string body) {
  // The first body is kept, because a probe records in it which locks it has already waited for.
  BlockedQueries& queries = blocked_queries_[std::string(locked_key)];
  queries.try_emplace(std::move(id), BlockedQuery{std::move(body)}).first->second.is_retransmitted =
      true;
}

void Scheduler::notify_event(KeyEvent event, std::string_view key) {
  extract_key(waiters_by_event_[static_cast<size_t>(event)], key,
              [this](std::vector<Waiter>& waiters) { make_all_ready(waiters); });
  if (event != KeyEvent::kUnlocked) return;
  extract_key(blocked_queries_, key,
              [this](const BlockedQueries& queries) { release_queries(queries); });
}

void Scheduler::notify_export(const KeyRange& range) {
  for (auto& waiters_by_key : waiters_by_event_) {
    extract_range(waiters_by_key, range,
                  [this](std::vector<Waiter>& waiters) { make_all_ready(waiters); });
  }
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
  for (; get_next_deadline() <= now_ns; timers_.erase(timers_.begin())) {
    make_ready(timers_.begin()->second);
  }
  if (now_ns >= next_expiry_scan_ns_) expire_queries(now_ns);
}

WaitId Scheduler::take_ready_waiter() { return ready_.extract(ready_.begin()).value().wait_id; }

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
