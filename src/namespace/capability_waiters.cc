#include "namespace/capability_waiters.h"

#include "model/client_messages.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxWaiterCount = 1 << 16;  // Per shard. Further ones only repeat their calls.
constexpr ptrdiff_t kMaxPollingCount = 4;    // Of waiters with kFirstRetryDelayNs.
constexpr Nanoseconds kMinRetryDelayNs = kSecond;
constexpr Nanoseconds kRetryDelayPerPositionNs = 20 * kMillisecond;
constexpr Nanoseconds kMaxRetryDelayNs = 30 * kSecond;
constexpr Nanoseconds kLatenessNs = 2 * kSecond;  // That a repeated call may have.
// A waiter that does not follow its notification has been interrupted, or has crashed.
constexpr Nanoseconds kNotificationTimeoutNs = 250 * kMillisecond;
constexpr Nanoseconds kExpiryIntervalNs = 50 * kMillisecond;

}  // namespace

bool CapabilityWaiters::has_earlier_conflict(uint64_t inode_number,
                                             const Registration& registration,
                                             Capability requested) const {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return false;
  for (const Waiter& waiter : queue->second) {
    if (waiter.registration == registration) break;
    if (are_conflicting(waiter.requested, requested)) return true;
  }
  return false;
}

std::optional<ByteInterval> CapabilityWaiters::find_recalled_range(uint64_t inode_number,
                                                                   Capability held) const {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return std::nullopt;
  for (const Waiter& waiter : queue->second) {
    if (are_conflicting(waiter.requested, held)) return waiter.range;
  }
  return std::nullopt;
}

Nanoseconds CapabilityWaiters::add_waiter(uint64_t inode_number, const ClientRoute& route,
                                          const Registration& registration, Capability requested,
                                          const ByteInterval& range) {
  if (waiter_count_ == kMaxWaiterCount && !has_waiters(inode_number)) return kMinRetryDelayNs;
  std::deque<Waiter>& queue = queues_[inode_number];
  auto waiter = std::ranges::find(queue, registration, &Waiter::registration);
  if (waiter == queue.end()) {
    if (waiter_count_ == kMaxWaiterCount) return kMinRetryDelayNs;
    waiter = queue.emplace(queue.end());
    ++waiter_count_;
  }
  const Nanoseconds delay_ns =
      waiter - queue.begin() < kMaxPollingCount
          ? kFirstRetryDelayNs
          : std::min(kMinRetryDelayNs + (waiter - queue.begin()) * kRetryDelayPerPositionNs,
                     kMaxRetryDelayNs);
  *waiter = {route, registration, requested, range,
             context_.clock.get_monotonic_ns() + delay_ns + kLatenessNs};
  return delay_ns;
}

void CapabilityWaiters::remove_waiter(uint64_t inode_number, const Registration& registration) {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return;
  waiter_count_ -= std::erase_if(
      queue->second, [&](const Waiter& waiter) { return waiter.registration == registration; });
  if (queue->second.empty()) queues_.erase(queue);
}

void CapabilityWaiters::notify_waiters(uint64_t inode_number, const std::vector<Writer>& writers) {
  const auto queue = queues_.find(inode_number);
  if (queue == queues_.end()) return;
  const Waiter& first = queue->second.front();
  if (std::ranges::any_of(writers, [&](const Writer& writer) {
        return writer.registration != first.registration &&
               writer.blocks_request(first.requested, first.range);
      })) {
    return;
  }
  for (Waiter& waiter : queue->second) {
    if (&waiter != &first && are_conflicting(first.requested, waiter.requested)) break;
    if (std::exchange(waiter.is_notified, true)) continue;
    mark_trace_point("capability.notified_waiter");
    waiter.expiry_ns = context_.clock.get_monotonic_ns() + kNotificationTimeoutNs;
    send_notice(waiter.route, waiter.registration,
                {NoticeKind::kCapabilityAvailable, inode_number});
  }
}

void CapabilityWaiters::send_notice(const ClientRoute& route, const Registration& recipient,
                                    const MountNotice& notice) const {
  context_.output.reply_without_commit(route, encode(MessageType::kMountNotice, recipient, notice));
}

Nanoseconds CapabilityWaiters::finish_turn(Nanoseconds now_ns) {
  if (queues_.empty()) return kNoDeadline;
  if (now_ns < next_expiry_ns_) return next_expiry_ns_;
  for (auto queue = queues_.begin(); queue != queues_.end();) {
    const size_t expired_count = std::erase_if(
        queue->second, [&](const Waiter& waiter) { return waiter.expiry_ns <= now_ns; });
    waiter_count_ -= expired_count;
    if (expired_count > 0) mark_trace_point("capability.skipped_waiter");
    if (queue->second.empty()) {
      queue = queues_.erase(queue);
      continue;
    }
    if (expired_count > 0) notify_waiters(queue->first, {});
    ++queue;
  }
  return next_expiry_ns_ = now_ns + kExpiryIntervalNs;
}

}  // namespace canopy
