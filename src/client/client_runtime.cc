#include "client/client_runtime.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "io/wire_format.h"
#include "model/record.h"

namespace canopy {
namespace {

constexpr size_t kConclusiveRejectionCount = 3;
constexpr Nanoseconds kReconnectIntervalNs = 100 * kMillisecond;

std::set<ServerId> list_gaps(const std::vector<std::string>& addresses) {
  std::set<ServerId> servers;
  for (ServerId server = 0; server < addresses.size(); ++server) {
    if (addresses[server].empty()) servers.insert(server);
  }
  return servers;
}

}  // namespace

ClientRuntime::ClientRuntime(const ClientConfiguration& configuration,
                             const TlsContext& tls_context, Nanoseconds request_timeout_ns)
    : network_(loop_, tls_context, node_),
      core_({.random_seed = node_.index,
             .controller_count = static_cast<uint32_t>(configuration.controllers.size()),
             .server_count = static_cast<uint32_t>(configuration.servers.size()),
             .timeout_ns = request_timeout_ns,
             .servers_without_address = list_gaps(configuration.servers),
             .root_placement = std::string(get_handle_placement(tls_context.get_identity().root))},
            loop_.get_clock(), network_),
      rejection_limit_(std::min(kConclusiveRejectionCount,
                                configuration.controllers.size() + configuration.servers.size() -
                                    core_.get_settings().servers_without_address.size())) {
  for (uint32_t index = 0; index < configuration.controllers.size(); ++index) {
    network_.set_address(make_controller_node(index), configuration.controllers[index]);
  }
  for (ServerId server = 0; server < configuration.servers.size(); ++server) {
    network_.set_address(make_server_node(server), configuration.servers[server]);
  }
}

void ClientRuntime::run_loop(std::function<Nanoseconds()> finish_turn) {
  finish_turn_ = std::move(finish_turn);
  loop_.run(*this);
  throw_if_rejected();
}

void ClientRuntime::throw_if_rejected() {
  if (!rejection_.empty()) throw ConfigurationError(std::exchange(rejection_, {}));
}

void ClientRuntime::run_turns(const std::function<Nanoseconds()>& on_turn) {
  run_loop([&] {
    core_.finish_turn();  // Lets `on_turn` see the effects of timeouts.
    const Nanoseconds deadline_ns = on_turn();
    return std::min(deadline_ns, core_.get_next_timer_ns());
  });
}

void ClientRuntime::run_until(const std::function<bool()>& is_done, Nanoseconds deadline_ns) {
  run_turns([&] {
    if (is_done() || get_clock().get_monotonic_ns() >= deadline_ns) loop_.stop();
    return deadline_ns;
  });
}

Nanoseconds ClientRuntime::poll_once() {
  finish_turn_ = [this] { return core_.finish_turn(); };
  const Nanoseconds deadline_ns = loop_.poll_once(*this);
  throw_if_rejected();
  return deadline_ns;
}

void ClientRuntime::wait_for_cluster_map(Nanoseconds timeout_ns) {
  const auto has_map = [&] { return core_.get_cluster_map().version != 0; };
  run_until(has_map, get_clock().get_monotonic_ns() + timeout_ns);
  if (has_map()) return;
  const ClientSettings& settings = core_.get_settings();
  for (const auto& [kind, count] : {std::pair(NodeKind::kController, settings.controller_count),
                                    std::pair(NodeKind::kServer, settings.server_count)}) {
    for (NodeId node{kind, 0}; node.index < count; ++node.index) {
      if (!network_.is_connected(node, TrafficClass::kClient)) continue;
      throw UnavailableError(fmt::format(
          "{} is running, but no process sent a cluster map within {} ms; run `canopy status`",
          format_node(node), timeout_ns / kMillisecond));
    }
  }
  throw UnavailableError(fmt::format("no server or controller answered within {} ms{}{}",
                                     timeout_ns / kMillisecond,
                                     last_network_error_.empty() ? "" : "; ", last_network_error_));
}

void ClientRuntime::connect_to_all_primaries(Nanoseconds timeout_ns) {
  const Nanoseconds deadline_ns = get_clock().get_monotonic_ns() + timeout_ns;
  wait_for_cluster_map(timeout_ns);
  const std::vector<ShardEntry>& shards = core_.get_cluster_map().shards;
  const auto are_all_connected = [&] {
    return std::all_of(shards.begin(), shards.end(), [&](const ShardEntry& shard) {
      return network_.is_connected(make_server_node(shard.primary), TrafficClass::kClient);
    });
  };
  while (!are_all_connected()) {
    const Nanoseconds now_ns = get_clock().get_monotonic_ns();
    if (now_ns >= deadline_ns) {
      throw UnavailableError("cannot connect to every primary; " + last_network_error_);
    }
    for (const ShardEntry& shard : shards) {
      network_.open_connection(make_server_node(shard.primary), TrafficClass::kClient);
    }
    run_until(are_all_connected, now_ns + kReconnectIntervalNs);
  }
}

void ClientRuntime::handle_message(const Peer& sender, std::string_view message) {
  rejecting_nodes_.clear();
  core_.handle_message(sender, message);
}

void ClientRuntime::handle_disconnect(NodeId node, std::string_view cause) {
  last_network_error_ = fmt::format("{}: {}", format_node(node), cause);
  if (node.kind == NodeKind::kController) failed_controllers_.insert(node);
  core_.handle_disconnect(node, cause);
}

void ClientRuntime::handle_rejection(NodeId node, std::string_view cause) {
  handle_disconnect(node, cause);
  // Another server or cluster may have taken over the address of a drained server. Without a map,
  // any server can be a drained one, so a controller's answer is awaited.
  const ClusterMap& map = core_.get_cluster_map();
  if (node.kind == NodeKind::kServer && node.index < map.servers.size() &&
      (map.servers[node.index].is_drained() || expects_outdated_addresses_)) {
    return;
  }
  rejecting_nodes_.insert(node);
  if (rejecting_nodes_.size() < rejection_limit_) return;
  if (map.version == 0 && failed_controllers_.size() < core_.get_settings().controller_count &&
      std::ranges::count(rejecting_nodes_, NodeKind::kController, &NodeId::kind) == 0) {
    return;
  }
  rejection_ = "cannot connect to " + last_network_error_;
  loop_.stop();
}

}  // namespace canopy
