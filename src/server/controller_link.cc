#include "server/controller_link.h"

#include <absl/algorithm/container.h>
#include <fmt/core.h>

#include "model/link_messages.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

bool is_waiting_for_controller(const ReplicaReport& report) {
  return report.suspects_primary || report.is_primary_overdue || report.successor ||
         (report.is_marker_durable && !report.is_serving);
}

}  // namespace

ControllerLink::ControllerLink(const ServerSettings& settings, const Clock& clock, Network& network,
                               RevocationFile& revocations, LogStore& log_store)
    : settings_(settings),
      clock_(clock),
      network_(network),
      revocations_(revocations),
      log_store_(log_store) {
  network_.set_revoked_keys(revocations_.get_key_ids());
}

bool ControllerLink::has_own_incarnation() const {
  return settings_.server < map_.servers.size() &&
         map_.servers[settings_.server].incarnation == settings_.random_seed;
}

std::string ControllerLink::describe_problem() const {
  if (clock_.get_monotonic_ns() < refusal_expiry_ns_) return refusal_cause_;
  if (is_registered_) return {};
  return "no controller has registered this server; check that etcd and a controller are running, "
         "and for a new cluster run `canopy cluster create`";
}

void ControllerLink::check_not_superseded() const {
  if (is_id_refused_) throw SupersededError(refusal_cause_);
  if (!is_registered_ || has_own_incarnation()) return;
  throw SupersededError(
      fmt::format("the cluster map assigns id {} to address {:?}, where another process has "
                  "replaced this one at {}",
                  settings_.server, map_.servers[settings_.server].address, settings_.address));
}

MapChange ControllerLink::apply_update(const MapUpdate& update) {
  MapChange change;
  for (const auto& [server, entry] : update.servers) {
    network_.set_address(make_server_node(server), entry.address);
  }
  for (const auto& [shard, entry] : update.shards) {
    if (is_registered_) change.changed_shards.push_back(shard);
    if (shard >= map_.shards.size() || entry.epoch != map_.shards[shard].epoch) {
      change.new_epoch_shards.push_back(shard);
    }
  }
  apply_map_update(map_, update);
  map_request_deadlines_ns_.clear();
  revocations_.add_key_ids(map_.revoked_key_ids);
  network_.set_revoked_keys(revocations_.get_key_ids());
  if (!is_registered_ && has_own_incarnation()) {
    mark_trace_point("server.complete_registration");
    is_registered_ = true;
    log_store_.mark_directory_used();
    change.changed_shards.resize(map_.shards.size());
    absl::c_iota(change.changed_shards, 0);
  }
  // A controller registers only a process that reports its server's current entry, and the
  // cold-start barrier needs reports of the current version too.
  if (!is_registered_ || has_waiting_shard(map_)) report_deadline_ns_ = 0;
  return change;
}

std::optional<MapChange> ControllerLink::handle_message(const ControllerMessage& message) {
  if (is_id_refused_) return std::nullopt;
  if (const auto* refusal = std::get_if<ChangeRefusal>(&message)) {
    if (refusal->refused_incarnation) {
      if (is_registered_ || refusal->refused_incarnation != settings_.random_seed)
        return std::nullopt;
      is_id_refused_ = true;
    }
    refusal_expiry_ns_ = clock_.get_monotonic_ns() + settings_.report_interval_ns;
    if (std::exchange(refusal_cause_, refusal->cause) != refusal->cause) {
      settings_.log_event(refusal->cause);
    }
    return std::nullopt;
  }
  const auto& update = std::get<MapUpdate>(message);
  if (update.version <= map_.version) return std::nullopt;
  if (update.base_version <= map_.version) return apply_update(update);
  mark_trace_point("server.detect_map_gap");
  report_deadline_ns_ = 0;  // A controller answers a report with what its sender lacks.
  return std::nullopt;
}

void ControllerLink::request_map_if_behind(NodeId peer, ShardId shard, Epoch epoch) {
  if (shard < map_.shards.size() && epoch > map_.shards[shard].epoch) request_map(peer);
}

void ControllerLink::request_map_if_older(NodeId peer, uint64_t version) {
  if (version > map_.version) request_map(peer);
}

void ControllerLink::request_map(NodeId peer) {
  if (!is_registered_) return;
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  Nanoseconds& deadline_ns = map_request_deadlines_ns_[peer];
  if (now_ns < deadline_ns) return;
  deadline_ns = now_ns + settings_.replication.heartbeat_interval_ns;
  mark_trace_point("server.request_map_from_peer");
  network_.send(peer, TrafficClass::kReplication,
                encode(MessageType::kSubscribeClusterMap, map_.version));
}

void ControllerLink::send_map_update(NodeId peer, uint64_t base_version) {
  if (map_.version <= base_version) return;
  network_.send(peer, TrafficClass::kReplication,
                encode(MessageType::kClusterMapUpdate, make_map_update(map_, base_version)));
}

void ControllerLink::send_report(std::vector<ReplicaReport> replicas,
                                 std::vector<CommitReport> commits, CapacityLevel capacity_level,
                                 ServerLoad load, bool is_heartbeat_due) {
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  const bool is_waiting =
      !has_own_incarnation() || absl::c_any_of(replicas, is_waiting_for_controller);
  if (replicas == report_.replicas && capacity_level == report_.capacity_level &&
      now_ns < report_deadline_ns_ && !(is_waiting && is_heartbeat_due)) {
    return;
  }
  report_deadline_ns_ = now_ns + settings_.report_interval_ns;
  report_ = {
      .cluster_id = settings_.cluster_id,
      .incarnation = settings_.random_seed,
      .address = settings_.address,
      .failure_domain = settings_.failure_domain,
      .map_version = map_.version,
      .replicas = std::move(replicas),
      .is_registered = is_registered_,
      .capacity_level = capacity_level,
      .commits = std::move(commits),
      .revoked_key_ids = map_.version == 0 ? revocations_.get_key_ids() : std::vector<uint64_t>(),
      .load = std::move(load),
      .has_used_directory = log_store_.is_directory_used(),
      .has_damaged_directory = log_store_.is_directory_damaged(),
      .sequence = report_.sequence + 1,
      .core_count = settings_.core_count};
  const std::string message = encode(MessageType::kControl, report_);
  for (uint32_t index = 0; index < settings_.controller_count; ++index) {
    network_.send(make_controller_node(index), TrafficClass::kControl, message);
  }
  std::erase_if(report_routes_,
                [&](const auto& route) { return now_ns >= route.second.expiry_ns; });
  for (const auto& [controller, route] : report_routes_)
    send_through_witness(controller, route.witness);
}

void ControllerLink::send_through_witness(uint32_t controller, ServerId witness) {
  network_.send(
      make_server_node(witness), TrafficClass::kShard,
      encode(MessageType::kRelayedReport, RelayedReport{controller, settings_.server, report_}));
}

void ControllerLink::handle_report_request(ServerId witness, const ReportRequest& request) {
  if (!report_.is_registered || request.controller >= settings_.controller_count) return;
  request_map_if_older(make_server_node(witness), request.map_version);
  const Nanoseconds now_ns = clock_.get_monotonic_ns();
  ReportRoute& route = report_routes_[request.controller];
  route = {.witness = witness,
           .first_request_ns = now_ns < route.expiry_ns ? route.first_request_ns : now_ns,
           .last_request_ns = now_ns,
           .expiry_ns = now_ns + 4 * request.get_bounded_timeout_ns()};
  ++report_.sequence;
  send_through_witness(request.controller, witness);
}

std::vector<uint32_t> ControllerLink::list_relayed_controllers() const {
  std::vector<uint32_t> controllers;
  for (const auto& [controller, route] : report_routes_) {
    if (route.last_request_ns - route.first_request_ns >= kMinReportedRelayNs)
      controllers.push_back(controller);
  }
  return controllers;
}

}  // namespace canopy
