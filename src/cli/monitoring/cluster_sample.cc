#include "cli/monitoring/cluster_sample.h"

#include <fmt/format.h>

#include "client/admin/replica_checker.h"
#include "client/admin/status_poll.h"

namespace canopy {
namespace {

template <typename Value>
bool extract_reply(AdminReply& reply, Value& field) {
  auto* value = std::get_if<Value>(&reply);
  if (value != nullptr) field = std::move(*value);
  return value != nullptr;
}

void store_reply(AdminReply& reply, ShardSample& shard) {
  if (!extract_reply(reply, shard.status) && !extract_reply(reply, shard.activity) &&
      !extract_reply(reply, shard.blocked_requests) && !extract_reply(reply, shard.history)) {
    shard = {};
  }
}

}  // namespace

std::vector<ShardId> ClusterSample::list_silent_shards() const {
  std::vector<ShardId> silent_shards;
  for (ShardId shard = 0; shard < shards.size(); ++shard) {
    if (!shards[shard].has_answered) silent_shards.push_back(shard);
  }
  return silent_shards;
}

ClusterSample take_cluster_sample(BlockingClient& client,
                                  const std::vector<AdminRequest>& requests) {
  client.wait_for_cluster_map();
  ClusterSample sample{.time_ns = client.get_monotonic_ns()};
  ProcessStatuses statuses = fetch_settled_statuses(client, kPollTimeoutNs);
  sample.servers = std::move(statuses.servers);
  sample.controllers = std::move(statuses.controllers);
  sample.map = client.get_core().get_cluster_map();
  for (ShardId shard = 0; shard < sample.map.shards.size(); ++shard) {
    const ReplicaStatus* primary =
        find_replica_status(sample.servers, sample.map.shards[shard].primary, shard);
    sample.shards.push_back({primary != nullptr && primary->state == ReplicaState::kServing});
  }
  const auto is_skipped = [&](ShardId shard) {
    return shard >= sample.shards.size() || !sample.shards[shard].has_answered;
  };
  for (const AdminRequest& request : requests) {
    std::vector<AdminReply> replies = client.poll_shards(request, kPollTimeoutNs, is_skipped);
    for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
      store_reply(replies[shard], sample.shards[shard]);
    }
  }
  return sample;
}

void warn_of_silent_shards(const ClusterSample& sample) {
  if (const std::vector<ShardId> shards = sample.list_silent_shards(); !shards.empty()) {
    fmt::print(stderr, "canopy: skipped the unavailable shards {}; run `canopy status`\n",
               fmt::join(shards, ", "));
  }
}

std::optional<DirectoryPaths> fetch_available_paths(BlockingClient& client,
                                                    const ClusterSample& sample,
                                                    const std::vector<std::string>& keys) {
  if (!sample.list_silent_shards().empty()) return std::nullopt;
  return fetch_enclosing_paths(client, keys);
}

}  // namespace canopy
