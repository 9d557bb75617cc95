#include "controller/cold_start_barrier.h"

#include <fmt/format.h>

#include "replication/log_history.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// A disk that has missed more cold starts than the map holds is compared only with the retained
// log.
constexpr size_t kMaxColdStartCount = 8;
constexpr size_t kMaxTotalColdStartCount = 4096;  // The map must fit in one etcd request.

// What the members of one shard have reported.
struct ShardEvidence {
  size_t missing_count = 0;  // Members without a current report that are not declared absent.
  size_t intact_count = 0;
  bool is_warm = false;  // Its primary does not need a log position to continue.
  LogPosition last;      // The most recent one.
  const ReplicaReport* candidate = nullptr;  // Null unless it has fenced and awaits its admission.
};

class BarrierPlanner {
 public:
  BarrierPlanner(Plan& plan, const ServerMonitor& monitor)
      : plan_(plan), map_(plan.map), monitor_(monitor) {}

  void plan_barrier() {
    for (ServerId server = 0; server < map_.servers.size(); ++server) check_absence(server);
    for (ShardId shard = 0; shard < map_.shards.size(); ++shard) check_arrival(shard);
    if (!has_waiting_shard(map_)) return;
    for (const ServerEntry& entry : map_.servers)
      min_version_ = std::max(min_version_, entry.changed_version);
    for (const ShardEntry& entry : map_.shards) {
      if (waits_at_barrier(entry)) min_version_ = std::max(min_version_, entry.changed_version);
    }

    bool is_open = true;
    for (ShardId shard = 0; shard < map_.shards.size(); ++shard) is_open &= verify_shard(shard);
    const auto blocks_admission = [](const ServerEntry& entry) {
      return entry.has_old_disk && !entry.is_absent;
    };
    if (!is_open || absl::c_any_of(map_.servers, blocks_admission)) return;
    for (ShardId shard = 0; shard < map_.shards.size(); ++shard) admit_shard(shard);
  }

 private:
  void add_event(ShardId shard, std::string_view text) {
    ShardEntry& entry = map_.shards[shard];
    entry.changed_version = map_.version;
    plan_.events.push_back(
        fmt::format("shard {}, epoch {}, primary {}: {}", shard, entry.epoch, entry.primary, text));
    plan_.justifies_takeover = true;
  }

  void check_absence(ServerId server) {
    ServerEntry& entry = map_.servers[server];
    if (!entry.is_absent) return;
    const ServerReport* report = monitor_.find_report(server);
    if (report == nullptr || report->map_version < entry.changed_version) return;
    entry.is_absent = false;
    entry.changed_version = map_.version;
    plan_.events.push_back(fmt::format("server {}: no longer absent", server));
  }

  const ReplicaReport* find_candidate(ShardId shard) const {
    const ShardEntry& entry = map_.shards[shard];
    const ReplicaReport* replica = monitor_.find_replica(entry.primary, shard);
    return replica != nullptr && replica->epoch == entry.epoch && replica->needs_admission
               ? replica
               : nullptr;
  }

  // A candidate that has adopted a longer log since its report does not use its admission.
  void check_arrival(ShardId shard) {
    ShardEntry& entry = map_.shards[shard];
    const ReplicaReport* candidate = find_candidate(shard);
    if (candidate == nullptr || waits_at_barrier(entry)) return;
    if (const ColdStart* admission = find_admission(entry)) {
      if (candidate->last <= get_last_position(*admission)) return;
      entry.cold_starts.pop_back();
    }
    entry.barrier_epoch = entry.epoch;
    add_event(shard, "cold start; waits until every shard has shown its last commits");
  }

  // A report of `min_version_` was made after the last registration and the last arrival, so it
  // describes the disk that its server has now, and includes the commits that it has witnessed.
  ShardEvidence collect_evidence(ShardId shard) const {
    const ShardEntry& entry = map_.shards[shard];
    ShardEvidence evidence;
    for (const ServerId member : entry.members) {
      const ServerReport* report = monitor_.find_report(member);
      const ReplicaReport* replica = monitor_.find_replica(member, shard);
      if (replica == nullptr || report->map_version < min_version_) {
        evidence.missing_count += !map_.servers[member].is_absent;
        continue;
      }
      evidence.intact_count += replica->is_intact;
      evidence.is_warm |= replica->is_eligible && !waits_at_barrier(entry);
      evidence.last = std::max(evidence.last, replica->last);
      if (member == entry.primary && waits_at_barrier(entry))
        evidence.candidate = find_candidate(shard);
    }
    return evidence;
  }

  // Returns whether `shard` gives no reason to wait.
  bool verify_shard(ShardId shard) {
    const ShardEntry& entry = map_.shards[shard];
    const ShardEvidence evidence = collect_evidence(shard);
    // A shard that has lost its quorum of disks needs a salvage, but shows nothing about the
    // others.
    if (evidence.intact_count < get_fence_quorum(entry.members.size()))
      return evidence.missing_count == 0;
    const LogPosition committed = get_known_commit(shard, entry, monitor_);
    if (evidence.is_warm || evidence.last >= committed) return true;
    if (evidence.candidate != nullptr && evidence.missing_count == 0)
      refuse_disks(shard, committed);
    return false;
  }

  // A majority has synced each commit, so a fence quorum of intact logs without it has an old copy.
  void refuse_disks(ShardId shard, LogPosition committed) {
    ShardEntry& entry = map_.shards[shard];
    bool is_changed = get_recorded_commit(entry) < committed;
    for (const ServerId member : entry.members) {
      ServerEntry& server = map_.servers[member];
      if (server.is_absent || std::exchange(server.has_old_disk, true)) continue;
      server.changed_version = map_.version;
      is_changed = true;
    }
    if (!is_changed) return;
    mark_trace_point("controller.refuse_old_disks");
    entry.committed_epoch = committed.epoch;
    entry.committed_index = committed.index;
    add_event(shard, fmt::format("the logs of servers {} lack the committed entry {} of epoch {}, "
                                 "so no cold shard starts",
                                 fmt::join(entry.members, ", "), committed.index, committed.epoch));
  }

  void admit_shard(ShardId shard) {
    const ShardEvidence evidence = collect_evidence(shard);
    // The candidate's promises can be those of processes that have restarted on other disks.
    if (evidence.candidate == nullptr || evidence.missing_count > 0 ||
        evidence.candidate->last < evidence.last ||
        evidence.intact_count < get_fence_quorum(map_.shards[shard].members.size())) {
      return;
    }
    mark_trace_point("controller.admit_cold_shard");
    std::vector<ColdStart>& starts = map_.shards[shard].cold_starts;
    // Those epochs have left no entry in the log.
    std::erase_if(starts,
                  [&](const ColdStart& start) { return start.epoch > evidence.last.epoch; });
    const size_t max_count =
        std::clamp<size_t>(kMaxTotalColdStartCount / map_.shards.size(), 1, kMaxColdStartCount);
    while (starts.size() >= max_count) starts.erase(starts.begin());
    starts.push_back({map_.shards[shard].epoch, evidence.last.epoch, evidence.last.index});
    add_event(shard, fmt::format("continues after entry {} of epoch {}", evidence.last.index,
                                 evidence.last.epoch));
  }

  Plan& plan_;
  ClusterMap& map_;
  const ServerMonitor& monitor_;
  uint64_t min_version_ = 0;
};

}  // namespace

void plan_cold_starts(Plan& plan, const ServerMonitor& monitor) {
  BarrierPlanner(plan, monitor).plan_barrier();
}

LogPosition get_known_commit(ShardId shard, const ShardEntry& entry, const ServerMonitor& monitor) {
  const LogPosition reported = monitor.get_committed_position(shard);
  const bool is_valid =
      reported.epoch >= entry.accepted_loss_epoch && reported.epoch <= entry.epoch;
  return is_valid ? std::max(reported, get_recorded_commit(entry)) : get_recorded_commit(entry);
}

}  // namespace canopy
