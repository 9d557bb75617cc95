// plan_map_rebuild of request_planner.h.
#include <fmt/format.h>

#include <set>

#include "controller/request_planner.h"
#include "controller/shard_count.h"
#include "replication/membership.h"

namespace canopy {
namespace {

// An epoch that no remaining log shows never served, but an absent disk may hold its marker. Such
// epochs follow the last visible one at the rate of failovers, so they stay far below this count.
constexpr Epoch kSkippedEpochCount = 1 << 20;

// A process that has never had a map has promised no epoch, and its logs cannot change.
ServerEntry rebuild_server(ServerId server, const RebuildMap& request,
                           const ServerMonitor& monitor) {
  const ServerReport* report = monitor.find_report(server);
  if (contains_server(request.absent_servers, server)) {
    if (report != nullptr) refuse_request("server {} is listed as absent, but is running", server);
    return {.mode = ServerMode::kDrained};
  }
  if (report == nullptr) {
    refuse_request("server {} has not reported; start it, or list it as absent", server);
  }
  if (report->map_version != 0) {
    refuse_request("server {} still uses the lost map; stop all servers, then start them", server);
  }
  return {report->address, report->failure_domain, true, report->incarnation};
}

// The replicas of one shard on the running servers.
using Replicas = std::map<ServerId, const ReplicaReport*>;

size_t count_intact_replicas(const Replicas& replicas, const std::vector<ServerId>& servers) {
  return absl::c_count_if(servers, [&](ServerId server) {
    return replicas.contains(server) && replicas.at(server)->is_intact;
  });
}

// That with the most recent log, then the intact ones.
std::vector<ServerId> order_replica_servers(const Replicas& replicas) {
  std::vector<ServerId> servers;
  for (const auto& [server, replica] : replicas) servers.push_back(server);
  if (servers.empty()) return servers;
  const auto get_rank = [&](ServerId server) {
    return std::pair(replicas.at(server)->last, replicas.at(server)->is_intact);
  };
  absl::c_stable_sort(
      servers, [&](ServerId left, ServerId right) { return get_rank(left) > get_rank(right); });
  std::stable_partition(servers.begin() + 1, servers.end(),
                        [&](ServerId server) { return replicas.at(server)->is_intact; });
  return servers;
}

LoggedMembers find_latest_members(const Replicas& replicas) {
  LoggedMembers latest;
  for (const auto& [server, replica] : replicas) {
    if (replica->logged_members.version > latest.version) latest = replica->logged_members;
  }
  return latest;
}

// The sets of servers of which a majority may have the last commit. A majority of the members logs
// a change before its joining server votes, so a fence quorum of each set proves that no later set
// exists. Empty if only an earlier release has written the disks, or the shard has never served.
std::vector<std::vector<ServerId>> list_logged_voter_sets(const Replicas& replicas) {
  LoggedMembers latest = find_latest_members(replicas);
  if (latest.members.empty()) return {};
  if (!latest.change) return {latest.members};
  // Only an intact replica gets a vote.
  const auto joining = replicas.find(latest.change->joining);
  if (!latest.change->is_voting && joining != replicas.end() && !joining->second->is_intact &&
      joining->second->logged_members.change == latest.change) {
    return {latest.members};
  }
  latest.change->is_voting = true;
  return {latest.members, list_voters({.members = latest.members, .change = latest.change})};
}

// A log that has replaced a kept replica's has a later epoch.
bool has_diverged_last_log(const Replicas& replicas) {
  if (replicas.empty()) return false;
  const Epoch last_epoch = replicas.at(order_replica_servers(replicas).front())->last.epoch;
  return absl::c_any_of(replicas, [&](const auto& replica) {
    return replica.second->logged_members.has_lost_commits &&
           replica.second->last.epoch == last_epoch;
  });
}

// Whether `replicas` show no member and no entry beyond the first marker. That proves that the
// shard has never served only if no disk is lost, because a shard can have a single member.
bool is_new_shard(const Replicas& replicas) {
  return absl::c_all_of(replicas, [](const auto& replica) {
    return replica.second->logged_members.members.empty() && replica.second->last.index <= 1;
  });
}

// Why the most recent log of `shard` may lack a committed entry, or the empty string.
// `lost_disk_count` counts the servers that are absent, or whose directories are empty or damaged.
std::string describe_possible_loss(ShardId shard, const Replicas& replicas,
                                   size_t lost_disk_count) {
  if (has_diverged_last_log(replicas))
    return fmt::format("the most recent log of shard {} is one that it had replaced", shard);
  const std::vector<std::vector<ServerId>> voter_sets = list_logged_voter_sets(replicas);
  for (const std::vector<ServerId>& voters : voter_sets) {
    const size_t intact_count = count_intact_replicas(replicas, voters);
    if (intact_count >= get_fence_quorum(voters.size())) continue;
    return fmt::format(
        "shard {}, whose members are servers {}, needs {} intact replicas but has {}", shard,
        fmt::join(voters, ", "), get_fence_quorum(voters.size()), intact_count);
  }
  if (!voter_sets.empty() || (lost_disk_count == 0 && is_new_shard(replicas))) return {};
  // Any two servers may have had the last commit.
  constexpr size_t kQuorum = get_fence_quorum(kMaxMemberCount);
  const size_t intact_count = count_intact_replicas(replicas, order_replica_servers(replicas));
  if (intact_count < kQuorum)
    return fmt::format("shard {} needs {} intact replicas but has {}", shard, kQuorum,
                       intact_count);
  if (lost_disk_count + replicas.size() - intact_count < kQuorum) return {};
  return fmt::format(
      "no disk records the members of shard {}, and several servers are absent or without their "
      "data",
      shard);
}

// Indexed by ShardId. Its size is a multiple of `server_count`.
std::vector<ServerId> rebuild_preferred_primaries(uint32_t server_count,
                                                  const ServerMonitor& monitor) {
  std::map<ShardId, ServerId> primaries = find_logged_primaries(monitor.get_reports());
  size_t shards_per_server = 1;
  for (const auto& [server, report] : monitor.get_reports()) {
    for (const ReplicaReport& replica : report.replicas) {
      const auto primary = primaries.find(replica.shard);
      if ((primary != primaries.end() && primary->second >= server_count) ||
          replica.shard >= kMaxClusterShardCount) {
        refuse_request("server {} holds shard {}, so the cluster has more than {} servers", server,
                       replica.shard, server_count);
      }
      shards_per_server = std::max<size_t>(shards_per_server, replica.shard / server_count + 1);
    }
  }
  std::vector<size_t> shard_counts(server_count);
  for (const auto& [shard, primary] : primaries)
    shards_per_server = std::max(shards_per_server, ++shard_counts[primary]);
  std::vector<ServerId> result(server_count * shards_per_server);
  for (ShardId shard = 0; shard < result.size(); ++shard) {
    const auto [primary, is_unknown] = primaries.try_emplace(shard);
    if (is_unknown) {
      primary->second = absl::c_min_element(shard_counts) - shard_counts.begin();
      ++shard_counts[primary->second];
    }
    result[shard] = primary->second;
  }
  return result;
}

// The shard continues from the most recent of all logs, whichever servers were the members.
ShardEntry rebuild_shard(ServerId preferred_primary, const Replicas& replicas, bool may_lack_writes,
                         const ServerMonitor& monitor) {
  std::vector<ServerId> members = order_replica_servers(replicas);
  const Epoch last_epoch = members.empty() ? 0 : replicas.at(members.front())->last.epoch;
  if (members.empty())
    members.push_back(monitor.is_up(preferred_primary) ? preferred_primary
                                                       : monitor.get_reports().begin()->first);
  const size_t intact_count = count_intact_replicas(replicas, members);
  // The fence needs two intact replicas of three, or one of two.
  const bool has_quorum = intact_count >= 2 && !has_diverged_last_log(replicas);
  const size_t max_count = has_quorum ? kMaxMemberCount : may_lack_writes ? 1 : 2;
  members.resize(std::min(members.size(), max_count));

  std::vector<ServerId> preferred_members = {preferred_primary};
  absl::c_remove_copy(members, std::back_inserter(preferred_members), preferred_primary);
  preferred_members.resize(std::min(preferred_members.size(), kMaxMemberCount));
  // A cold start or a salvage after `last_epoch` has left no entry in the log that continues.
  LoggedMembers logged = find_latest_members(replicas);
  std::erase_if(logged.cold_starts,
                [&](const ColdStart& start) { return start.epoch > last_epoch; });
  return {.epoch = last_epoch + kSkippedEpochCount,
          .primary = members.front(),
          .members = members,
          .primary_incarnation = monitor.find_report(members.front())->incarnation,
          .preferred_members = std::move(preferred_members),
          .cold_starts = std::move(logged.cold_starts),
          .accepted_loss_epoch =
              logged.accepted_loss_epoch <= last_epoch ? logged.accepted_loss_epoch : 0};
}

// Their shards seem lost, although they have never existed. Disks that only earlier releases have
// written record no count, and then prove nothing.
void refuse_unrecorded_servers(const RebuildMap& request, const ServerMonitor& monitor) {
  const uint32_t count = count_recorded_servers(monitor.get_reports());
  const bool has_logged_count = absl::c_any_of(monitor.get_reports(), [](const auto& report) {
    return absl::c_any_of(report.second.replicas, [](const ReplicaReport& replica) {
      return replica.logged_members.server_count != 0;
    });
  });
  if (!has_logged_count || count >= request.server_count) return;
  refuse_request(
      "no disk records that server {0} has joined the cluster; pass --servers {0}, and further "
      "servers join afterwards",
      count);
}

// For a shard whose creation the loss of the map has interrupted.
void restart_creation(ShardEntry& entry, const std::vector<ServerEntry>& servers) {
  for (ServerId server = 0; server < servers.size(); ++server) {
    if (entry.preferred_members.size() < kMaxMemberCount &&
        !contains_server(entry.preferred_members, server))
      entry.preferred_members.push_back(server);
  }
  entry.members.clear();
}

// Adds the shards to `plan`. Returns those that may lack acknowledged writes.
std::vector<ShardId> rebuild_shards(Plan& plan, const RebuildMap& request,
                                    const ServerMonitor& monitor) {
  const std::vector<ServerId> preferred_primaries =
      rebuild_preferred_primaries(request.server_count, monitor);
  if (const uint32_t count = count_recorded_servers(monitor.get_reports());
      count > request.server_count) {
    refuse_request("the disks record {} servers, so the cluster has more than {} servers", count,
                   request.server_count);
  }
  std::vector<Replicas> replicas(preferred_primaries.size());
  size_t lost_disk_count = request.absent_servers.size();
  for (const auto& [server, report] : monitor.get_reports()) {
    if (server >= request.server_count) continue;
    lost_disk_count += !report.has_used_directory || report.has_damaged_directory;
    for (const ReplicaReport& replica : report.replicas) replicas[replica.shard][server] = &replica;
  }
  std::vector<ShardId> salvaged_shards;
  for (ShardId shard = 0; shard < replicas.size(); ++shard) {
    const std::string cause = describe_possible_loss(shard, replicas[shard], lost_disk_count);
    plan.map.shards.push_back(
        rebuild_shard(preferred_primaries[shard], replicas[shard], !cause.empty(), monitor));
    if (cause.empty()) {
      if (replicas[shard].size() < 2 && is_new_shard(replicas[shard]))
        restart_creation(plan.map.shards.back(), plan.map.servers);
      continue;
    }
    if (!request.accepts_loss) {
      refuse_unrecorded_servers(request, monitor);
      refuse_request(
          "{}, so acknowledged writes may be missing; start the other servers with their original "
          "data directories, or add --accept-data-loss",
          cause);
    }
    salvaged_shards.push_back(shard);
    plan.events.push_back(fmt::format("{}; it continues from server {}, and may lack writes", cause,
                                      plan.map.shards.back().primary));
  }
  return salvaged_shards;
}

void check_server_count(const RebuildMap& request, const ServerMonitor& monitor) {
  if (monitor.get_reports().empty()) refuse_request("no server has reported; start the servers");
  ServerId last_server = 0;
  for (const auto& [server, report] : monitor.get_reports()) {
    if (report.has_used_directory || !report.replicas.empty()) last_server = server;
  }
  for (const ServerId server : request.absent_servers) last_server = std::max(last_server, server);
  if (last_server >= request.server_count) {
    refuse_request("server {} is not among {} servers", last_server, request.server_count);
  }
}

}  // namespace

Plan plan_map_rebuild(const RebuildMap& request, const ClusterMap& map,
                      const ServerMonitor& monitor, Nanoseconds wall_ns) {
  if (request.accepts_loss && has_unrepaired_salvage(map)) return plan_repeated_salvage();
  if (map.version != 0) refuse_request("{} (version {})", kExistingMapRefusal, map.version);
  check_server_count(request, monitor);
  Plan plan;
  for (ServerId server = 0; server < request.server_count; ++server) {
    plan.map.servers.push_back(rebuild_server(server, request, monitor));
  }
  std::set<uint64_t> revoked_key_ids;
  for (const auto& [server, report] : monitor.get_reports()) {
    revoked_key_ids.insert(report.revoked_key_ids.begin(), report.revoked_key_ids.end());
  }
  plan.map.revoked_key_ids.assign(revoked_key_ids.begin(), revoked_key_ids.end());
  // The wall time exceeds the version that any running client has, and the epochs of an earlier
  // rebuild that was lost before it reached a log.
  plan.map.version = std::max<Nanoseconds>(wall_ns, 0) / kMillisecond;
  const std::vector<ShardId> salvaged_shards = rebuild_shards(plan, request, monitor);
  for (const ShardEntry& entry : plan.map.shards)
    plan.map.version = std::max(plan.map.version, entry.epoch);
  for (ServerEntry& entry : plan.map.servers) entry.changed_version = plan.map.version;
  for (ShardEntry& entry : plan.map.shards) entry.epoch = entry.changed_version = plan.map.version;
  plan.events.insert(plan.events.begin(),
                     fmt::format("rebuilt the cluster map of {} servers, from epoch {}",
                                 request.server_count, plan.map.version));
  for (const ShardId shard : salvaged_shards) {
    ShardEntry& entry = plan.map.shards[shard];
    // In `salvaged_epoch`, the primary marks its replica as intact, which only a sole member may
    // do.
    entry.salvaged_epoch = entry.members.size() == 1 ? entry.epoch : entry.epoch - 1;
    entry.accepted_loss_epoch = entry.epoch;
  }
  if (!salvaged_shards.empty()) freeze_shards(plan.map, /*repair_id=*/0);
  return plan;
}

}  // namespace canopy
