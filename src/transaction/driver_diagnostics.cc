// The part of TransactionDriver that explains why requests wait.
#include <algorithm>

#include "transaction/driver.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedTaskCount = 2048;  // Each costs a cache miss.

}  // namespace

std::vector<ShardId> TransactionDriver::list_awaited_shards(const Task& task) const {
  const std::string& key = task.awaited_key;
  std::vector<ShardId> shards;
  if (task.wait_cause == WaitCause::kGrantRelease) {
    for (const Sharer& sharer : grant_issuer_.load_sharers(key)) {
      shards.push_back(sharer.shard);
    }
  } else if (task.wait_cause == WaitCause::kLock) {
    if (const auto holder = sources_.records.find_lock_holder(key)) {
      shards.push_back(holder->get_shard());
    }
  } else if (task.wait_cause == WaitCause::kEarlierAttempt) {
    for (ShardId shard = 0; shard < context_.shard_count; ++shard) {
      if (transport_.channels.get_unacknowledged_bytes(shard) > 0) shards.push_back(shard);
    }
  } else if (!key.empty()) {
    shards.push_back(transport_.ownership.get_map().find_owner(key).shard);
  }
  return shards;
}

std::map<RequestId, const Task*> TransactionDriver::find_oldest_attempts() const {
  std::map<RequestId, const Task*> attempts;
  size_t visited_count = 0;
  for (const auto& [wait_id, task] : waiting_tasks_) {
    if (visited_count++ == kMaxVisitedTaskCount) break;
    const Task*& oldest = attempts[task->transaction.client_request.id.request];
    if (oldest == nullptr || task->first_wait_ns < oldest->first_wait_ns) oldest = task.get();
  }
  return attempts;
}

void TransactionDriver::share_wait_starts() {
  const std::map<RequestId, const Task*> attempts = find_oldest_attempts();
  for (const auto& [wait_id, task] : waiting_tasks_) {
    const auto oldest = attempts.find(task->transaction.client_request.id.request);
    if (oldest == attempts.end()) continue;
    task->first_wait_ns = std::min(task->first_wait_ns, oldest->second->first_wait_ns);
  }
}

std::vector<BlockedRequest> TransactionDriver::list_blocked_requests(size_t max_count) const {
  std::vector<std::pair<Nanoseconds, const Task*>> tasks;
  for (const auto& [request, task] : find_oldest_attempts()) {
    tasks.emplace_back(task->first_wait_ns, task);
  }
  const auto end = tasks.begin() + static_cast<ptrdiff_t>(std::min(max_count, tasks.size()));
  std::partial_sort(tasks.begin(), end, tasks.end());
  tasks.erase(end, tasks.end());

  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  std::vector<BlockedRequest> requests;
  for (const auto& [first_wait_ns, task] : tasks) {
    const Request& request = task->transaction.client_request.request;
    requests.push_back({task->transaction.route.client.index, request.operation,
                        request.location.path, now_ns - first_wait_ns, task->wait_cause,
                        list_awaited_shards(*task)});
  }
  return requests;
}

}  // namespace canopy
