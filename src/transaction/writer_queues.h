// Resumes the tasks that compete for a lock one after another, so that an unlock causes bounded
// work.
#pragma once

#include <absl/container/btree_set.h>

#include <deque>
#include <map>

#include "transaction/waiter.h"

namespace canopy {

// A writer is a task that holds no lock, and may lock the key that it waits for. An unlock admits
// the oldest one, and each decision of a writer admits the next. A writer can also leave the shard,
// expire or wait elsewhere, so a timer admits twice as many per commit until the key is locked
// again.
class WriterQueues {
 public:
  explicit WriterQueues(const ShardContext& context) : context_(context) {}

  // Requires that `key` is locked.
  void add_writer(std::string_view key, Waiter waiter);
  void erase_writers(WaiterPredicate is_stale);

  // Returns whether the writers go before the blocked queries of `key`. They do so at every second
  // unlock, so that many writes share one revocation of grants, and no query starves.
  bool notify_unlock(std::string_view key);
  void notify_lock(std::string_view key);
  void notify_decision(std::string_view key);
  void notify_export(const KeyRange& range);
  void notify_time(Nanoseconds now_ns);

  bool has_admitted_writers() const { return !admitted_.empty(); }
  WaitId take_admitted_writer();
  Nanoseconds get_next_deadline() const {
    return timers_.empty() ? kNoDeadline : timers_.begin()->first;
  }

 private:
  struct Queue {
    absl::btree_set<Waiter> writers;        // Not empty.
    Nanoseconds deadline_ns = kNoDeadline;  // Set while the key is unlocked.
    size_t timer_batch_size = 1;
    bool precedes_queries = true;  // At the last unlock.
  };
  using Queues = std::map<std::string, Queue, std::less<>>;

  // Erases `queue` if it becomes empty.
  void admit_writers(Queues::iterator queue, size_t count);
  void start_timer(Queues::iterator queue);
  void cancel_timer(Queues::iterator queue);

  const ShardContext& context_;
  Queues queues_;
  absl::btree_set<std::pair<Nanoseconds, std::string_view>> timers_;  // With keys of `queues_`.
  std::deque<WaitId> admitted_;
};

}  // namespace canopy
