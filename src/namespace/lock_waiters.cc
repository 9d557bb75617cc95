#include "namespace/lock_waiters.h"

#include "namespace/file_locks.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxWaiterCount = 1 << 17;  // Per shard. Further ones only repeat their calls.
constexpr size_t kMaxExaminedCount = 128;    // Per change. Each granted waiter is another change.
// The first waiter finds out whether the holder's session has ended, so the others can wait longer.
constexpr Nanoseconds kMinRetryDelayNs = kSecond;
constexpr Nanoseconds kRetryDelayPerPositionNs = 20 * kMillisecond;
constexpr Nanoseconds kMaxRetryDelayNs = 30 * kSecond;
// A waiter that does not follow its notification has been interrupted, or has crashed.
constexpr Nanoseconds kNotificationTimeoutNs = 50 * kMillisecond;
constexpr Nanoseconds kExpiryIntervalNs = kSecond;

}  // namespace

Nanoseconds LockWaiters::add_waiter(uint64_t inode_number, const ClientRoute& route,
                                    const SetFileLock& call) {
  const WaiterId id{route.client.index, call.wait_id};
  const auto found = queues_.find(inode_number);
  const bool is_new = found == queues_.end() || !found->second.tickets.contains(id);
  if (is_new && waiter_count_ == kMaxWaiterCount) return kMinRetryDelayNs;
  Queue& queue = queues_[inode_number];
  if (is_new) {
    queue.tickets[id] = ++queue.last_ticket;
    ++waiter_count_;
  }
  const uint64_t ticket = queue.tickets[id];
  Waiter& waiter = queue.waiters[ticket];
  // At least the number of earlier waiters.
  const auto position = static_cast<int64_t>(
      std::min<uint64_t>(ticket - queue.waiters.begin()->first, queue.waiters.size() - 1));
  const Nanoseconds delay_ns =
      std::min(kMinRetryDelayNs + position * kRetryDelayPerPositionNs, kMaxRetryDelayNs);
  const bool was_notified = waiter.is_notified;
  waiter = {route, call.wait_id, call.lock, queue.change_count,
            context_.clock.get_monotonic_ns() + delay_ns + kExpiryIntervalNs};
  if (was_notified) notify_waiters(inode_number, {});
  return delay_ns;
}

void LockWaiters::remove_waiter(uint64_t inode_number, NodeId client, uint64_t wait_id) {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return;
  const auto ticket = queue->second.tickets.extract({client.index, wait_id});
  if (!ticket) return;
  queue->second.waiters.erase(ticket.mapped());
  --waiter_count_;
  if (queue->second.waiters.empty()) queues_.erase(queue);
}

void LockWaiters::handle_lock_change(uint64_t inode_number, const std::vector<FileLock>& locks) {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return;
  ++queue->second.change_count;
  notify_waiters(inode_number, locks);
}

// A waiter is notified at most once per change, so a conflict that `locks` lacks causes no loop.
void LockWaiters::notify_waiters(uint64_t inode_number, const std::vector<FileLock>& locks) {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return;
  std::vector<FileLock> earlier_locks;  // That the notified waiters are about to take.
  size_t examined_count = 0;
  for (auto& [ticket, waiter] : queue->second.waiters) {
    if (++examined_count > kMaxExaminedCount) break;
    if (!waiter.is_notified) {
      if (waiter.change_count == queue->second.change_count ||
          find_conflicting_lock(earlier_locks, waiter.lock) ||
          find_conflicting_lock(locks, waiter.lock)) {
        continue;
      }
      mark_trace_point("session.notified_lock_waiter");
      waiter.is_notified = true;
      waiter.expiry_ns = context_.clock.get_monotonic_ns() + kNotificationTimeoutNs;
      notifications_.push_back(
          {waiter.expiry_ns, inode_number, {waiter.route.client.index, waiter.wait_id}});
      context_.output.reply_without_commit(waiter.route,
                                           encode(MessageType::kLockAvailable, waiter.wait_id));
    }
    earlier_locks.push_back(waiter.lock);
  }
}

void LockWaiters::expire_waiters(Nanoseconds now_ns) {
  next_expiry_ns_ = now_ns + kExpiryIntervalNs;
  for (auto& [inode_number, queue] : queues_) {
    waiter_count_ -= absl::erase_if(queue.waiters, [&, &queue = queue](const auto& entry) {
      const Waiter& waiter = entry.second;
      if (waiter.is_notified || waiter.expiry_ns > now_ns) return false;
      queue.tickets.erase({waiter.route.client.index, waiter.wait_id});
      return true;
    });
  }
  absl::erase_if(queues_, [](const auto& entry) { return entry.second.waiters.empty(); });
}

Nanoseconds LockWaiters::finish_turn(Nanoseconds now_ns) {
  if (!queues_.empty() && now_ns >= next_expiry_ns_) expire_waiters(now_ns);
  while (!notifications_.empty() && notifications_.front().deadline_ns <= now_ns) {
    const auto [deadline_ns, inode_number, id] = notifications_.front();
    notifications_.pop_front();
    const auto queue = queues_.find(inode_number);
    if (queue == queues_.end() || !queue->second.tickets.contains(id)) continue;
    const Waiter& waiter = queue->second.waiters.at(queue->second.tickets.at(id));
    if (waiter.expiry_ns > now_ns) continue;
    mark_trace_point("session.skipped_lock_waiter");
    remove_waiter(inode_number, waiter.route.client, waiter.wait_id);
    notify_waiters(inode_number, {});
  }
  return notifications_.empty() ? kNoDeadline : notifications_.front().deadline_ns;
}

}  // namespace canopy
