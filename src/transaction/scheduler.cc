#include "transaction/scheduler.h"

#include <algorithm>
#include <utility>

namespace canopy {

void Scheduler::wait_for_event(KeyEvent event, std::string_view key, Waiter waiter) {
  waiters_by_event_[static_cast<size_t>(event)][std::string(key)].push_back(std::move(waiter));
}

void Scheduler::wait_until(Nanoseconds deadline_ns, Waiter waiter) {
  timers_.emplace(deadline_ns, std::move(waiter));
}

void Scheduler::erase_waiters(WaiterPredicate is_stale) {
  for (auto& waiters_by_key : waiters_by_event_) {
    for (auto& [key, waiters] : waiters_by_key) std::erase_if(waiters, is_stale);
    absl::erase_if(waiters_by_key, [](const auto& entry) { return entry.second.empty(); });
  }
}

void Scheduler::notify_event(KeyEvent event, std::string_view key) {
  auto& waiters_by_key = waiters_by_event_[static_cast<size_t>(event)];
  const auto found = waiters_by_key.find(key);
  if (found == waiters_by_key.end()) return;
  make_all_ready(found->second);
  waiters_by_key.erase(found);
}

void Scheduler::notify_export(const KeyRange& range) {
  for (auto& waiters_by_key : waiters_by_event_) {
    auto entry = waiters_by_key.lower_bound(range.begin);
    while (entry != waiters_by_key.end() && entry->first < range.end) {
      make_all_ready(entry->second);
      entry = waiters_by_key.erase(entry);
    }
  }
}

void Scheduler::notify_reply(RemoteWait& wait) {
  make_all_ready(wait.lock_holders);
  make_all_ready(wait.others);
}

void Scheduler::notify_blocker(RemoteWait& wait, const TransactionId& blocker) {
  wait.blocker = std::min(wait.blocker.value_or(blocker), blocker);
  make_all_ready(wait.lock_holders);
}

void Scheduler::run_ready_waiters() {
  while (!ready_.empty()) {
    std::vector<Waiter> waiters = std::exchange(ready_, {});
    std::stable_sort(waiters.begin(), waiters.end(), [](const Waiter& left, const Waiter& right) {
      return left.priority < right.priority;
    });
    for (const Waiter& waiter : waiters) waiter.resume();
  }
}

void Scheduler::run_timers(Nanoseconds now_ns) {
  while (get_next_deadline() <= now_ns) {
    make_ready(std::move(timers_.begin()->second));
    timers_.erase(timers_.begin());
  }
  run_ready_waiters();
}

void Scheduler::make_all_ready(std::vector<Waiter>& waiters) {
  for (Waiter& waiter : waiters) make_ready(std::move(waiter));
  waiters.clear();
}

}  // namespace canopy
