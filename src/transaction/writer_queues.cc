#include "transaction/writer_queues.h"

#include <utility>

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kMinIntervalNs = kMillisecond;
constexpr Nanoseconds kMaxIntervalNs = 20 * kMillisecond;

}  // namespace

void WriterQueues::add_writer(std::string_view key, Waiter waiter) {
  queues_[std::string(key)].writers.insert(waiter);
}

void WriterQueues::erase_writers(WaiterPredicate is_stale) {
  for (auto queue = queues_.begin(); queue != queues_.end();) {
    absl::erase_if(queue->second.writers, is_stale);
    admit_writers(queue++, 0);
  }
}

bool WriterQueues::notify_unlock(std::string_view key) {
  const auto queue = queues_.find(key);
  if (queue == queues_.end()) return false;
  const bool precedes_queries = queue->second.precedes_queries = !queue->second.precedes_queries;
  queue->second.timer_batch_size = 1;
  start_timer(queue);
  admit_writers(queue, 1);
  return precedes_queries;
}

void WriterQueues::notify_lock(std::string_view key) {
  if (const auto queue = queues_.find(key); queue != queues_.end()) cancel_timer(queue);
}

void WriterQueues::notify_decision(std::string_view key) {
  const auto queue = queues_.find(key);
  if (queue != queues_.end() && queue->second.deadline_ns != kNoDeadline) admit_writers(queue, 1);
}

void WriterQueues::notify_export(const KeyRange& range) {
  auto queue = queues_.lower_bound(range.begin);
  while (queue != queues_.end() && queue->first < range.end) admit_writers(queue++, SIZE_MAX);
}

void WriterQueues::notify_time(Nanoseconds now_ns) {
  while (get_next_deadline() <= now_ns) {
    mark_trace_point("transaction.admitted_by_timer");
    const auto queue = queues_.find(timers_.begin()->second);
    start_timer(queue);
    size_t& batch_size = queue->second.timer_batch_size;
    admit_writers(queue, std::exchange(batch_size, 2 * batch_size));
  }
}

WaitId WriterQueues::take_admitted_writer() {
  const WaitId wait_id = admitted_.front();
  admitted_.pop_front();
  return wait_id;
}

void WriterQueues::admit_writers(Queues::iterator queue, size_t count) {
  absl::btree_set<Waiter>& writers = queue->second.writers;
  for (; count > 0 && !writers.empty(); --count)
    admitted_.push_back(writers.extract(writers.begin()).value().wait_id);
  if (!writers.empty()) return;
  cancel_timer(queue);
  queues_.erase(queue);
}

void WriterQueues::start_timer(Queues::iterator queue) {
  cancel_timer(queue);
  queue->second.deadline_ns =
      context_.clock.get_monotonic_ns() +
      std::clamp(context_.output.get_commit_latency_ns(), kMinIntervalNs, kMaxIntervalNs);
  timers_.emplace(queue->second.deadline_ns, queue->first);
}

void WriterQueues::cancel_timer(Queues::iterator queue) {
  timers_.erase({std::exchange(queue->second.deadline_ns, kNoDeadline), queue->first});
}

}  // namespace canopy
