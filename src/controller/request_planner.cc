#include "controller/request_planner.h"

#include <fmt/format.h>

#include <set>

#include "replication/membership.h"

namespace canopy {
namespace {

// An epoch that no remaining log shows never served, but an absent disk may hold its marker. Such
// epochs follow the last visible one at the rate of failovers, so they stay far below this count.
constexpr Epoch kSkippedEpochCount = 1 << 20;

template <typename... Arguments>
[[noreturn]] void refuse_request(fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  throw RequestRefusal(fmt::format(format, std::forward<Arguments>(arguments)...));
}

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
  for (const ReplicaReport& replica : report->replicas) {
    if (replica.shard < request.server_count) continue;
    refuse_request("server {} holds shard {}, so the cluster has more than {} servers", server,
                   replica.shard, request.server_count);
  }
  return {report->address, report->failure_domain, true, report->incarnation};
}

// The running servers whose disks may have lost a replica of `shard`. A joining server's replica is
// not intact either, and no disk distinguishes it from that of a member.
std::vector<ServerId> list_servers_with_lost_disks(ShardId shard, const ServerMonitor& monitor) {
  std::vector<ServerId> servers;
  for (const auto& [server, report] : monitor.get_reports()) {
    const ReplicaReport* replica = monitor.find_replica(server, shard);
    if (!report.has_used_directory || report.has_damaged_directory ||
        (replica != nullptr && !replica->is_intact)) {
      servers.push_back(server);
    }
  }
  return servers;
}

// The running servers with a replica of `shard`: that with the most recent log, then intact ones.
std::vector<ServerId> list_replica_servers(ShardId shard, const ServerMonitor& monitor) {
  const auto find_replica = [&](ServerId server) { return monitor.find_replica(server, shard); };
  std::vector<ServerId> servers;
  for (const auto& [server, report] : monitor.get_reports()) {
    if (find_replica(server) != nullptr) servers.push_back(server);
  }
  if (servers.empty()) return servers;
  absl::c_stable_sort(servers, [&](ServerId left, ServerId right) {
    return find_replica(left)->last > find_replica(right)->last;
  });
  std::stable_partition(servers.begin() + 1, servers.end(),
                        [&](ServerId server) { return find_replica(server)->is_intact; });
  return servers;
}

// Counts the intact replicas of `shard`. With `requires_last_epoch`, only those whose logs end in
// the epoch of the most recent one.
size_t count_intact_replicas(ShardId shard, const ServerMonitor& monitor,
                             bool requires_last_epoch) {
  const std::vector<ServerId> servers = list_replica_servers(shard, monitor);
  return absl::c_count_if(servers, [&](ServerId server) {
    const ReplicaReport& replica = *monitor.find_replica(server, shard);
    return replica.is_intact &&
           (!requires_last_epoch ||
            replica.last.epoch == monitor.find_replica(servers.front(), shard)->last.epoch);
  });
}

// Why the most recent log of `shard` may lack a committed entry, or the empty string. Two disks had
// each such entry. No disk records the members, so an intact replica may be that of a former one.
std::string describe_possible_loss(ShardId shard, const RebuildMap& request,
                                   const ServerMonitor& monitor) {
  constexpr size_t kQuorum = get_seal_quorum(kMaxMemberCount);
  if (const size_t intact_count = count_intact_replicas(shard, monitor, false);
      intact_count < kQuorum) {
    return fmt::format("shard {} needs {} intact replicas but has {}", shard, kQuorum,
                       intact_count);
  }
  const std::vector<ServerId> lost_disk_servers = list_servers_with_lost_disks(shard, monitor);
  if (lost_disk_servers.size() >= kQuorum) {
    return fmt::format(
        "the data directories of servers {} are empty or damaged or have not caught up, and the "
        "intact replicas of shard {} may be those of former members",
        fmt::join(lost_disk_servers, ", "), shard);
  }
  // The operator asserts that all but one of these were drained; this detects most mistakes.
  if (lost_disk_servers.size() + request.absent_servers.size() >= kQuorum &&
      count_intact_replicas(shard, monitor, true) < kQuorum) {
    return fmt::format(
        "several servers are absent or without their data, and shard {} has fewer than {} intact "
        "replicas of its last epoch",
        shard, kQuorum);
  }
  return {};
}

// The shard continues from the most recent of all logs, whichever servers were the members.
ShardEntry rebuild_shard(ShardId shard, const ServerMonitor& monitor) {
  std::vector<ServerId> members = list_replica_servers(shard, monitor);
  const Epoch last_epoch =
      members.empty() ? 0 : monitor.find_replica(members.front(), shard)->last.epoch;
  if (members.empty())
    members.push_back(monitor.is_up(shard) ? shard : monitor.get_reports().begin()->first);
  const bool has_quorum =
      count_intact_replicas(shard, monitor, false) >= get_seal_quorum(kMaxMemberCount);
  members.resize(has_quorum ? std::min(members.size(), kMaxMemberCount) : 1);

  std::vector<ServerId> preferred_members = {shard};
  absl::c_remove_copy(members, std::back_inserter(preferred_members), shard);
  preferred_members.resize(std::min(preferred_members.size(), kMaxMemberCount));
  return {.epoch = last_epoch + kSkippedEpochCount,
          .primary = members.front(),
          .members = members,
          .primary_incarnation = monitor.find_report(members.front())->incarnation,
          .preferred_members = std::move(preferred_members)};
}

// Marks the shards of the rebuilt map that may lack acknowledged writes as salvaged.
void salvage_rebuilt_shards(Plan& plan, const RebuildMap& request, const ServerMonitor& monitor) {
  for (ShardId shard = 0; shard < request.server_count; ++shard) {
    const std::string cause = describe_possible_loss(shard, request, monitor);
    if (cause.empty()) continue;
    if (!request.accepts_loss) {
      refuse_request(
          "{}, so acknowledged writes may be missing; start the other servers with their original "
          "data directories, or add --accept-data-loss",
          cause);
    }
    ShardEntry& entry = plan.map.shards[shard];
    // In `salvaged_epoch`, each member marks its replica as intact, which only a sole one may do.
    entry.salvaged_epoch = entry.members.size() == 1 ? entry.epoch : entry.epoch - 1;
    plan.events.push_back(
        fmt::format("{}; it continues from server {}, and may lack writes", cause, entry.primary));
  }
  if (has_unrepaired_salvage(plan.map)) freeze_shards(plan.map, /*repair_id=*/0);
}

void check_server_count(const RebuildMap& request, const ServerMonitor& monitor) {
  if (monitor.get_reports().empty()) refuse_request("no server has reported; start the servers");
  ServerId last_server = monitor.get_reports().rbegin()->first;
  for (const ServerId server : request.absent_servers) last_server = std::max(last_server, server);
  if (last_server >= request.server_count) {
    refuse_request("server {} is not among {} servers", last_server, request.server_count);
  }
}

}  // namespace

Plan plan_server_mode(const SetServerMode& request, const ClusterMap& map) {
  if (map.version == 0) refuse_request("etcd has no cluster map; see `canopy status`");
  if (request.mode > ServerMode::kDrained) refuse_request("unknown server mode");
  if (request.server >= map.servers.size()) {
    refuse_request("server {} does not exist: the ids are 0 to {}", request.server,
                   map.servers.size() - 1);
  }
  Plan plan{map};
  ServerEntry& entry = plan.map.servers[request.server];
  if (request.map_version && entry.changed_version > *request.map_version) throw OutdatedRequest();
  if (entry.is_drained() && (request.preserves_drain || request.mode == ServerMode::kRestarting)) {
    return {.is_preview = true};
  }
  plan.events.push_back(
      fmt::format("server {}: {} by request", request.server, get_mode_name(request.mode)));
  const bool starts_drain = request.mode == ServerMode::kDrained && !entry.is_drained();
  entry.mode = request.mode;
  entry.changed_version = ++plan.map.version;
  const size_t remaining_count = absl::c_count_if(plan.map.servers, [](const ServerEntry& other) {
    return other.is_up && !other.is_drained();
  });
  if (starts_drain && remaining_count < kMaxMemberCount) {
    refuse_request(
        "draining server {} would leave {} running servers for {} replicas; add a server first",
        request.server, remaining_count, kMaxMemberCount);
  }
  return plan;
}

Plan plan_key_revocation(const RevokeKey& request, const ClusterMap& map) {
  if (map.version == 0) refuse_request("etcd has no cluster map; see `canopy status`");
  Plan plan{map, {fmt::format("key {:016x}: revoked by request", request.key_id)}};
  ++plan.map.version;
  std::vector<uint64_t>& key_ids = plan.map.revoked_key_ids;
  if (!absl::c_binary_search(key_ids, request.key_id)) {
    key_ids.insert(absl::c_lower_bound(key_ids, request.key_id), request.key_id);
  }
  return plan;
}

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
  for (ShardId shard = 0; shard < request.server_count; ++shard) {
    plan.map.shards.push_back(rebuild_shard(shard, monitor));
    plan.map.version = std::max(plan.map.version, plan.map.shards.back().epoch);
  }
  for (ServerEntry& entry : plan.map.servers) entry.changed_version = plan.map.version;
  for (ShardEntry& entry : plan.map.shards) entry.epoch = entry.changed_version = plan.map.version;
  plan.events.push_back(fmt::format("rebuilt the cluster map of {} servers, from epoch {}",
                                    request.server_count, plan.map.version));
  salvage_rebuilt_shards(plan, request, monitor);
  return plan;
}

}  // namespace canopy
