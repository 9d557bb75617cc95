#include "client/admin/replica_checker.h"

#include <fmt/core.h>

namespace canopy {
namespace {

// A server that was just restarted does not answer yet.
constexpr Nanoseconds kRestartTimeoutNs = 3 * kSecond;

}  // namespace

const ReplicaStatus* find_replica_status(const std::vector<std::optional<ServerStatus>>& statuses,
                                         ServerId server, ShardId shard) {
  if (server >= statuses.size() || !statuses[server]) return nullptr;
  for (const ReplicaStatus& replica : statuses[server]->replicas) {
    if (replica.shard == shard) return &replica;
  }
  return nullptr;
}

bool ReplicaChecker::add_sample(const ClusterMap& map,
                                const std::vector<std::optional<ServerStatus>>& statuses,
                                Nanoseconds now_ns) {
  now_ns_ = now_ns;
  report_ = {};
  bool is_complete = true;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ReplicaStatus* primary = find_replica_status(statuses, map.shards[shard].primary, shard);
    const bool is_serving = primary != nullptr && primary->state == ReplicaState::kServing;
    if (is_serving) {
      uint64_t index = primary->executed_digests.first_index;
      for (const uint64_t digest : primary->executed_digests.digests) {
        primary_digests_[{shard, index++}] = digest;
      }
    }
    for (const ServerId server : map.shards[shard].members) {
      const std::string name = fmt::format("the replica of shard {} on server {}", shard, server);
      const ReplicaStatus* replica = find_replica_status(statuses, server, shard);
      ReplicaHistory& history = replicas_[{shard, server}];
      record_progress(history, replica);
      if (is_serving && replica != nullptr && replica->state != ReplicaState::kCatchingUp) {
        compare_replica(name, *primary, history);
      }
      if (history.mismatch) {
        report_.problems.push_back(*history.mismatch);
      } else if (history.has_matched) {
        ++report_.matching_replica_count;
      } else {
        const bool is_server_down = server >= statuses.size() || !statuses[server];
        is_complete &= check_stalled_replica(name, is_server_down, history);
      }
    }
  }
  return is_complete;
}

void ReplicaChecker::record_progress(ReplicaHistory& history, const ReplicaStatus* replica) const {
  if (!history.progress_ns) history.progress_ns = now_ns_;
  if (replica == nullptr) return;
  if (replica->applied_index != history.last_sample.applied_index ||
      replica->entry_count != history.last_sample.entry_count) {
    history.progress_ns = now_ns_;
  }
  history.last_sample = *replica;
}

void ReplicaChecker::compare_replica(const std::string& name, const ReplicaStatus& primary,
                                     ReplicaHistory& history) {
  const ReplicaStatus& replica = history.last_sample;
  // A difference here means nothing, because the primary's digest includes its current turn.
  history.has_matched |= replica.namespace_digest == primary.namespace_digest;
  // A primary that the sampled map does not name holds uncommitted changes.
  if (history.has_matched || replica.state != ReplicaState::kBackup) return;
  history.digests[replica.applied_index] = replica.namespace_digest;
  for (const auto& [index, digest] : history.digests) {
    const auto expected = primary_digests_.find({primary.shard, index});
    if (expected == primary_digests_.end()) continue;
    if (digest == expected->second) {
      history.has_matched = true;
    } else {
      history.mismatch = {ProblemKind::kReplicaMismatch,
                          fmt::format("{} has digest {:016x} at index {}, its primary has {:016x}",
                                      name, digest, index, expected->second)};
    }
  }
}

bool ReplicaChecker::check_stalled_replica(const std::string& name, bool is_server_down,
                                           const ReplicaHistory& history) {
  const Nanoseconds stalled_ns = now_ns_ - *history.progress_ns;
  if (stalled_ns < (is_server_down ? kRestartTimeoutNs : BlockingClient::kProgressTimeoutNs)) {
    return false;
  }
  if (is_server_down) {
    report_.warnings.push_back(name + " was not compared, because the server is down");
  } else {
    const std::string& cause = history.last_sample.problem;
    report_.problems.push_back(
        {ProblemKind::kLaggingReplica,
         fmt::format("{} made no progress in {} s{}{}", name, stalled_ns / kSecond,
                     cause.empty() ? "" : ": ", cause)});
  }
  return true;
}

}  // namespace canopy
