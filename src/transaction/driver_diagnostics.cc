// The part of TransactionDriver that explains why requests wait.
#include <algorithm>
#include <map>
#include <set>

#include "transaction/driver.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedTaskCount = 2048;  // Each costs a cache miss.

// The owners of the name hashes for which `gather` still needs a segment.
std::vector<ShardId> list_unanswered_shards(const Gather& gather, const RangeOwnership& ownership) {
  const Query& query = gather.query;
  if (query.kind == QueryKind::kRecord) return {ownership.get_map().find_owner(query.key).shard};
  std::set<ShardId> shards;
  auto segment = gather.segments.begin();
  for (uint64_t hash = query.first_hash;;) {
    uint64_t last_hash = 0;
    if (segment != gather.segments.end() && segment->first_hash <= hash) {
      last_hash = (segment++)->last_hash;
    } else {
      shards.insert(ownership.get_map().find_owner(make_hash_boundary(query.key, hash)).shard);
      last_hash = ownership.find_segment_last_hash(
          query.key, hash, segment == gather.segments.end() ? UINT64_MAX : segment->first_hash - 1);
    }
    if (last_hash == UINT64_MAX || !query.needs_all_segments()) break;
    hash = last_hash + 1;
  }
  return {shards.begin(), shards.end()};
}

}  // namespace

std::vector<ShardId> TransactionDriver::list_awaited_shards(const Task& task) const {
  const std::string& key = task.awaited_key;
  std::vector<ShardId> shards;
  if (task.wait_cause == WaitCause::kGrantRelease) {
    const std::vector<Sharer> sharers = grant_issuer_.load_sharers(key);
    const auto is_unresponsive = [this](const Sharer& sharer) {
      return grant_issuer_.is_unresponsive(sharer.shard);
    };
    // The other sharers' grants are not revoked until the unresponsive ones have answered.
    const bool has_unresponsive_sharer = std::ranges::any_of(sharers, is_unresponsive);
    for (const Sharer& sharer : sharers) {
      if (!has_unresponsive_sharer || is_unresponsive(sharer)) shards.push_back(sharer.shard);
    }
  } else if (task.wait_cause == WaitCause::kLock) {
    if (const auto holder = sources_.records.find_lock_holder(key)) {
      shards.push_back(holder->get_shard());
    }
  } else if (task.wait_cause == WaitCause::kEarlierAttempt) {
    for (ShardId shard = 0; shard < context_.shard_count; ++shard) {
      if (transport_.channels.get_unacknowledged_bytes(shard) > 0) shards.push_back(shard);
    }
  } else if (key.empty()) {
    if (task.wait_cause == WaitCause::kRemoteRead && task.optimistic_read.gather)
      shards = list_unanswered_shards(*task.optimistic_read.gather, transport_.ownership);
  } else {
    shards.push_back(transport_.ownership.get_map().find_owner(key).shard);
  }
  return shards;
}

// A shard forgets its waiting attempts in each new epoch, so only the client knows the whole wait.
std::vector<BlockedRequest> TransactionDriver::list_blocked_requests(size_t max_count) const {
  struct Wait {
    Nanoseconds duration_ns = 0;  // The longest of all attempts.
    const Task* task = nullptr;   // The executing attempt, if it is on this shard.
  };
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  std::map<RequestId, Wait> waits_by_id;
  size_t visited_count = 0;
  for (const auto& [wait_id, task] : waiting_tasks_) {
    if (visited_count++ == kMaxVisitedTaskCount) break;
    const ClientRequest& attempt = task->transaction.client_request;
    Wait& wait = waits_by_id[attempt.id.request];
    wait.duration_ns =
        std::max(wait.duration_ns, now_ns - task->first_wait_ns + attempt.wait_ms * kMillisecond);
    if (wait.task == nullptr || wait.task->wait_cause == WaitCause::kEarlierAttempt)
      wait.task = task.get();
  }
  std::vector<Wait> waits;
  waits.reserve(waits_by_id.size());
  for (const auto& [id, wait] : waits_by_id) waits.push_back(wait);
  std::ranges::stable_sort(waits, std::greater(), &Wait::duration_ns);
  waits.resize(std::min(max_count, waits.size()));

  std::vector<BlockedRequest> requests;
  for (const auto& [duration_ns, task] : waits) {
    const Request& request = task->transaction.client_request.request;
    requests.push_back({task->transaction.route.client.index, request.operation,
                        request.location.path, duration_ns, task->wait_cause,
                        list_awaited_shards(*task)});
  }
  return requests;
}

}  // namespace canopy
