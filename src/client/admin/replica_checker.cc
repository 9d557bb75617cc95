#include "client/admin/replica_checker.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

namespace canopy {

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
    PrimaryHistory& primary_history = primaries_[shard];
    std::vector<uint64_t>& digests = primary_history.digests;
    if (is_serving && (digests.empty() || digests.back() != primary->namespace_digest)) {
      digests.push_back(primary->namespace_digest);
      primary_history.changed_index = primary->applied_index;
      primary_history.changed_ns = now_ns;
    }
    for (const ServerId server : map.shards[shard].members) {
      const std::string name = fmt::format("the replica of shard {} on server {}", shard, server);
      const ReplicaStatus* replica = find_replica_status(statuses, server, shard);
      ReplicaHistory& history = replicas_[{shard, server}];
      record_progress(history, replica);
      const bool is_comparable =
          is_serving && replica != nullptr && replica->state != ReplicaState::kCatchingUp;
      if (history.has_matched ||
          (is_comparable && absl::c_linear_search(digests, replica->namespace_digest))) {
        history.has_matched = true;
        ++report_.matching_replica_count;
      } else if (!is_comparable || !compare_backup(name, primary_history, history)) {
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

bool ReplicaChecker::compare_backup(const std::string& name, const PrimaryHistory& primary,
                                    ReplicaHistory& history) {
  const ReplicaStatus& backup = history.last_sample;
  if (!history.first_difference) history.first_difference = {primary.changed_index, now_ns_};
  const auto [first_index, first_ns] = *history.first_difference;
  if (primary.changed_ns - first_ns >= kSettleDuration && backup.applied_index >= first_index) {
    report_.warnings.push_back(name + " was not compared, because the shard is being modified");
    return true;
  }
  if (backup.applied_index < primary.changed_index) return false;
  if (history.divergence_ns < primary.changed_ns) history.divergence_ns = now_ns_;
  if (now_ns_ - *history.divergence_ns < kSettleDuration) return false;
  report_.problems.push_back(
      {ProblemKind::kReplicaMismatch, name, 0,
       fmt::format("{} has digest {:016x} at index {}, its primary has {:016x}", name,
                   backup.namespace_digest, backup.applied_index, primary.digests.back())});
  return true;
}

bool ReplicaChecker::check_stalled_replica(const std::string& name, bool is_server_down,
                                           const ReplicaHistory& history) {
  const Nanoseconds stalled_ns = now_ns_ - *history.progress_ns;
  // A server that was just restarted does not answer yet.
  if (stalled_ns < (is_server_down ? kSettleDuration : BlockingClient::kProgressTimeout)) {
    return false;
  }
  if (is_server_down) {
    report_.warnings.push_back(name + " was not compared, because the server is down");
  } else {
    const std::string& cause = history.last_sample.problem;
    report_.problems.push_back(
        {ProblemKind::kLaggingReplica, name, 0,
         fmt::format("{} made no progress in {} s{}{}", name, stalled_ns / kSecond,
                     cause.empty() ? "" : ": ", cause)});
  }
  return true;
}

}  // namespace canopy
