// Suspends and resumes work inside one shard. All of its state is volatile.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "transaction/transaction.h"

namespace canopy {

struct Waiter {
  TransactionId priority;  // The default value runs first.
  std::function<void()> resume;
  std::optional<uint64_t> task_wait_id;  // Set if it resumes a task of the TransactionDriver.
};
using WaiterPredicate = absl::FunctionRef<bool(const Waiter&)>;

enum class KeyEvent : uint8_t { kUnlocked, kGrantReleased, kCompleted };

// The waiters for the reply to a grant request or a probe, or for the end of a write pause.
struct RemoteWait {
  std::optional<TransactionId> blocker;  // The oldest lock holder reported to delay the reply.
  std::vector<Waiter> lock_holders;
  std::vector<Waiter> others;
};

class Scheduler {
 public:
  // Resumes `waiter` at `event`, or when `key` leaves the shard.
  void wait_for_event(KeyEvent event, std::string_view key, Waiter waiter);
  void wait_until(Nanoseconds deadline_ns, Waiter waiter);
  void make_ready(Waiter waiter) { ready_.push_back(std::move(waiter)); }
  // Considers only the waiters for events.
  void erase_waiters(WaiterPredicate is_stale);

  void notify_event(KeyEvent event, std::string_view key);
  void notify_export(const KeyRange& range);
  void notify_reply(RemoteWait& wait);
  // Lock holders resume, to apply wait-die to `blocker`.
  void notify_blocker(RemoteWait& wait, const TransactionId& blocker);

  // Resumes the notified waiters, oldest first, until none is left.
  void run_ready_waiters();
  void run_timers(Nanoseconds now_ns);
  Nanoseconds get_next_deadline() const {
    return timers_.empty() ? kNoDeadline : timers_.begin()->first;
  }

 private:
  void make_all_ready(std::vector<Waiter>& waiters);

  std::array<absl::btree_map<std::string, std::vector<Waiter>, std::less<>>, 3> waiters_by_event_;
  absl::btree_multimap<Nanoseconds, Waiter> timers_;
  std::vector<Waiter> ready_;
};

}  // namespace canopy
