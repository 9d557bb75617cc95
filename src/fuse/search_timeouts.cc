#include "fuse/search_timeouts.h"

#include "fuse/table_shrinking.h"

namespace canopy::fuse {
namespace {

constexpr Nanoseconds kProbeIntervalNs = 20 * kMillisecond;
// Of the suspending calls of one directory. Each multiple is probed, which bounds their memory.
constexpr size_t kProbedCallCount = 64;

}  // namespace

bool SearchTimeouts::try_grant_timeout(KernelNodeId node, Nanoseconds now_ns) {
  std::unique_lock lock(mutex_);
  Directory& directory = directories_[node];
  if (directory.is_disabled) return false;
  std::erase_if(directory.suspensions,
                [](const Suspension& suspension) { return suspension.call->has_ended.load(); });
  if (directory.suspensions.empty()) return directory.may_have_timeout = true;
  if (now_ns >= directory.next_probe_ns) {
    directory.next_probe_ns = now_ns + kProbeIntervalNs;
    probe_calls(node, lock);
  }
  return false;
}

void SearchTimeouts::suspend_timeouts(KernelNodeId node, std::shared_ptr<CallLifetime> call,
                                      Invalidator invalidate) {
  std::unique_lock lock(mutex_);
  Directory& directory = directories_[node];
  if (directory.is_disabled) return;
  if (std::exchange(directory.may_have_timeout, false)) invalidate(node);
  std::erase_if(directory.suspensions, [&](const Suspension& suspension) {
    return suspension.call == call || suspension.call->has_ended;
  });
  directory.suspensions.push_back({std::move(call), ++suspension_count_});
  if (directory.suspensions.size() % kProbedCallCount == 0) probe_calls(node, lock);
}

void SearchTimeouts::disable_timeouts(KernelNodeId node, Invalidator invalidate) {
  const std::lock_guard lock(mutex_);
  Directory& directory = directories_[node];
  if (directory.may_have_timeout) invalidate(node);
  directory = {.is_disabled = true};
}

void SearchTimeouts::remove_node(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  if (directories_.erase(node) > 0) shrink_sparse_table(directories_);
}

void SearchTimeouts::probe_calls(KernelNodeId node, std::unique_lock<SpinningMutex>& lock) {
  std::vector<Suspension> ended = directories_.at(node).suspensions;
  lock.unlock();
  std::erase_if(ended, [&](const Suspension& suspension) {
    return !has_left_call_(suspension.call->thread, suspension.call->number);
  });
  lock.lock();
  const auto directory = directories_.find(node);
  if (directory == directories_.end()) return;
  std::erase_if(directory->second.suspensions, [&](const Suspension& suspension) {
    return std::ranges::count(ended, suspension.id, &Suspension::id) > 0;
  });
}

}  // namespace canopy::fuse
