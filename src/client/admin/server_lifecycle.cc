#include "client/admin/server_lifecycle.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include <map>

#include "client/admin/cluster_health.h"
#include "client/admin/replica_checker.h"
#include "client/admin/shard_outage.h"

namespace canopy {
namespace {

constexpr Nanoseconds kControllerTimeoutNs = 5 * kSecond;
constexpr Nanoseconds kStatusTimeoutNs = kSecond;

using Statuses = std::vector<std::optional<ServerStatus>>;
// Describes what is still awaited for `shard`, or returns the empty string.
using ShardCheck = std::function<std::string(ShardId, const ShardEntry&, const Statuses&)>;

// Grows with a state transfer that is being received, which may take longer than the timeout.
uint64_t sum_catch_up_bytes(const Statuses& statuses) {
  const auto is_catching_up = [](const ReplicaStatus& replica) {
    return replica.state == ReplicaState::kCatchingUp;
  };
  uint64_t byte_count = 0;
  for (const std::optional<ServerStatus>& status : statuses) {
    if (status && absl::c_any_of(status->replicas, is_catching_up)) {
      byte_count += status->capacity.memory.used_bytes + status->capacity.disk.used_bytes;
    }
  }
  return byte_count;
}

void wait_for_shards(BlockingClient& client, const ShardCheck& check_shard,
                     const ServerStatusRequest& request = {}) {
  const Nanoseconds start_ns = client.get_monotonic_ns();
  Nanoseconds progress_ns = start_ns;
  size_t least_pending_count = SIZE_MAX;
  uint64_t most_catch_up_mib = 0;
  while (true) {
    const Statuses statuses = client.fetch_server_statuses(kStatusTimeoutNs, request);
    const ClusterMap& map = client.wait_for_cluster_map();
    std::vector<std::string> pending;
    for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
      const std::string cause = check_shard(shard, map.shards[shard], statuses);
      if (!cause.empty()) pending.push_back(fmt::format("shard {}: {}", shard, cause));
    }
    if (pending.empty()) return;

    const uint64_t catch_up_mib = sum_catch_up_bytes(statuses) >> 20;
    if (pending.size() < least_pending_count || catch_up_mib > most_catch_up_mib) {
      least_pending_count = std::min(least_pending_count, pending.size());
      most_catch_up_mib = catch_up_mib;
      progress_ns = client.get_monotonic_ns();
    } else if (client.get_monotonic_ns() - progress_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError(fmt::format("timed out; {}; see `canopy status`", pending.front()));
    }
    client.report_progress("waiting for " + pending.front());
    client.wait_poll_interval(start_ns);
  }
}

// The lag of `restarted_server` does not count, because its restart may be the cure.
std::string check_redundancy(ShardId shard, const ShardEntry& entry, const Statuses& statuses,
                             std::optional<ServerId> restarted_server = std::nullopt) {
  if (entry.change) return fmt::format("server {} is joining", entry.change->joining);
  if (entry.members.empty()) return "it has not served yet";
  if (const std::string cause = describe_missing_members(entry, statuses.size()); !cause.empty())
    return "it " + cause;
  for (const ServerId member : entry.members) {
    const ReplicaStatus* replica = find_replica_status(statuses, member, shard);
    if (replica == nullptr) return fmt::format("server {} does not answer", member);
    if (!replica->problem.empty()) return fmt::format("server {}: {}", member, replica->problem);
    const auto expected = member == entry.primary ? ReplicaState::kServing : ReplicaState::kBackup;
    if (replica->state != expected || replica->epoch != entry.epoch ||
        (member != restarted_server && is_catching_up(entry, statuses, member, *replica))) {
      return fmt::format("server {} is catching up", member);
    }
  }
  return {};
}

// Also requires a sync after its first call from each other member of the shards of `server`,
// because the hung disk of an idle server causes no problem report. Needs `requests_sync`.
ShardCheck make_stop_check(ServerId server) {
  return [server, first_sync_counts = std::map<ServerId, uint64_t>()](
             ShardId shard, const ShardEntry& entry, const Statuses& statuses) mutable {
    std::string cause = check_redundancy(shard, entry, statuses, server);
    if (!cause.empty() || !absl::c_linear_search(entry.members, server)) return cause;
    for (const ServerId member : entry.members) {
      const std::optional<ServerStatus>& status = statuses[member];
      if (member == server || !status || !status->is_sync_requested) continue;
      if (first_sync_counts.try_emplace(member, status->sync_count).first->second ==
          status->sync_count)
        cause = fmt::format("server {} has not completed a sync", member);
    }
    return cause;
  };
}

ShardCheck make_return_check(ServerId server) {
  return [server](ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
    if (!absl::c_linear_search(entry.members, server)) {
      return absl::c_linear_search(entry.preferred_members, server)
                 ? fmt::format("server {} is not a member yet", server)
                 : "";
    }
    if (entry.preferred_members.front() == server && entry.primary != server) {
      return fmt::format("server {} is not the primary yet", server);
    }
    return check_redundancy(shard, entry, statuses, server);
  };
}

// Returns false, without waiting further, if `server` is drained.
bool wait_unless_drained(BlockingClient& client, ServerId server, const ShardCheck& check_shard,
                         const ServerStatusRequest& request = {}) {
  const auto is_drained = [&] {
    return client.wait_for_cluster_map().servers.at(server).is_drained();
  };
  wait_for_shards(
      client,
      [&](ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
        return is_drained() ? "" : check_shard(shard, entry, statuses);
      },
      request);
  return !is_drained();
}

bool hand_over_shards(BlockingClient& client, ServerId server) {
  call_controller(client, SetServerMode{server, ServerMode::kRestarting});
  return wait_unless_drained(
      client, server, [&](ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
        return entry.primary == server ? fmt::format("server {} is still the primary", server)
                                       : check_redundancy(shard, entry, statuses, server);
      });
}

// Returns whether it did, which it does if `server` is silent and one of its shards does not serve.
bool declare_absent_if_awaited(BlockingClient& client, ServerId server) {
  const Statuses statuses = client.fetch_server_statuses(kStatusTimeoutNs);
  const ClusterMap& map = client.get_core().get_cluster_map();
  if (server >= statuses.size() || statuses[server]) return false;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    if (!absl::c_linear_search(map.shards[shard].members, server) ||
        is_shard_serving(map, shard, statuses))
      continue;
    call_controller(client, DeclareAbsent{server});
    return true;
  }
  return false;
}

template <typename Body>
void set_map_version(Body& body, [[maybe_unused]] uint64_t map_version) {
  if constexpr (requires { body.map_version; }) body.map_version = map_version;
}

}  // namespace

ControllerResult execute_controller_request(BlockingClient& client, ControllerRequest request) {
  ControllerCaller& caller = client.get_core().get_controller_caller();
  const Nanoseconds start_ns = client.get_monotonic_ns();
  bool has_unknown_outcome = false;  // Of an earlier attempt.
  while (true) {
    const uint64_t map_version = client.get_core().get_cluster_map().version;
    std::visit([&](auto& body) { set_map_version(body, map_version); }, request);
    caller.start_attempt(request);
    client.wait_until([&] { return !caller.is_pending(); },
                      client.get_monotonic_ns() + kControllerTimeoutNs);
    const std::optional<AdminError>& error = caller.get_error();
    if (!error) return {caller.get_events(), map_version};
    if (has_unknown_outcome && error->message.starts_with(kExistingMapRefusal)) {
      throw UnavailableError(error->message +
                             ", which an unanswered attempt of this command may have rebuilt; "
                             "check `canopy status`, then run `canopy fsck`");
    }
    if (!error->is_retryable) throw std::runtime_error(error->message);
    const bool is_connection_refused = error->message.ends_with("Connection refused");
    has_unknown_outcome |=
        map_version == 0 && error->message != kBusyControllerRefusal && !is_connection_refused;
    if (client.get_monotonic_ns() - start_ns > BlockingClient::kProgressTimeoutNs) {
      throw UnavailableError("no controller completed the request: " + error->message);
    }
    client.report_progress("waiting for a controller: " + error->message);
    client.wait_poll_interval(start_ns);
  }
}

std::vector<std::string> call_controller(BlockingClient& client, const ControllerRequest& request) {
  return execute_controller_request(client, request).events;
}

void set_shards_per_server(BlockingClient& client, uint32_t count) {
  const size_t previous_count = client.wait_for_cluster_map().shards.size();
  call_controller(client, SetShardsPerServer{count});
  wait_for_shards(client, [&](ShardId shard, const ShardEntry& entry, const Statuses& statuses) {
    if (get_shards_per_server(client.wait_for_cluster_map()) < count)
      return std::string("the cluster map lacks the new shards");
    return shard < previous_count ? "" : check_redundancy(shard, entry, statuses);
  });
}

void drain_server(BlockingClient& client, ServerId server) {
  try {
    call_controller(client, SetServerMode{server, ServerMode::kDrained});
  } catch (const std::runtime_error& error) {
    if (!std::string_view(error.what()).ends_with(kTooFewServersRefusal) ||
        !declare_absent_if_awaited(client, server))
      throw;
    throw std::runtime_error(fmt::format(
        "the shards of server {} now recover without it, but its replicas cannot move: {}", server,
        error.what()));
  }
  declare_absent_if_awaited(client, server);
  wait_for_shards(client, [&](ShardId, const ShardEntry& entry, const Statuses&) {
    // An earlier map than the one with the new mode proves nothing.
    const std::vector<ServerEntry>& servers = client.wait_for_cluster_map().servers;
    const bool is_needed =
        server >= servers.size() || !servers[server].is_drained() ||
        absl::c_linear_search(entry.members.empty() ? entry.preferred_members : entry.members,
                              server) ||
        (entry.change && entry.change->joining == server);
    if (!is_needed) return std::string();
    return fmt::format("server {} is still a member{}{}", server, entry.change ? "" : ": ",
                       entry.change ? "" : kNoReplacementCause);
  });
}

void undrain_server(BlockingClient& client, ServerId server) {
  call_controller(client, SetServerMode{server, ServerMode::kActive});
  wait_for_shards(client, make_return_check(server));
}

bool restart_server(BlockingClient& client, ServerId server,
                    const std::function<void()>& restart_process) {
  if (!wait_unless_drained(client, server, make_stop_check(server), {.requests_sync = true}))
    return false;
  const ClusterMap& map = client.wait_for_cluster_map();
  const uint64_t old_incarnation = map.servers.at(server).incarnation;
  try {
    if (!hand_over_shards(client, server)) return false;
    restart_process();
    wait_unless_drained(client, server, [&](ShardId shard, const ShardEntry&, const Statuses&) {
      return shard == server && map.servers[server].incarnation == old_incarnation
                 ? fmt::format("no new process of server {} has registered", server)
                 : "";
    });
  } catch (const std::exception&) {
    call_controller(
        client,
        SetServerMode{.server = server, .mode = ServerMode::kActive, .preserves_drain = true});
    throw;
  }
  return wait_unless_drained(client, server, make_return_check(server));
}

}  // namespace canopy
