#include "server/server.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "replication/map_publisher.h"
#include "replication/membership.h"
#include "runtime/trace_point.h"
#include "server/batching_policy.h"
#include "server/commit_notifier.h"
#include "server/controller_link.h"
#include "server/peer_connector.h"
#include "server/process_load_meter.h"
#include "server/report_witness.h"
#include "server/shard_host.h"
#include "server/witnessed_commits.h"

namespace canopy {
namespace {

void handle_unexpected_type(MessageType type, std::string_view sender) {
  if (is_optional_type(type)) return;
  throw DecodeError(fmt::format("a server does not accept message type {} from {}",
                                static_cast<int>(type), sender));
}

}  // namespace

class Server::Components {
 public:
  Components(const ServerSettings& settings, const Clock& clock, Network& network, Disk& disk)
      : settings_(settings),
        network_(network),
        revocations_(disk, settings.cluster_id),
        log_store_(settings.log, clock, disk),
        process_{.server = settings.server,
                 .incarnation = settings.random_seed,
                 .settings = settings.replication,
                 .clock = clock,
                 .network = network,
                 .log_store = log_store_,
                 .log_event = settings.log_event,
                 .send_to_client =
                     [this](const ClientRoute& route, std::string_view message) {
                       router_.send_to_client(route, message);
                     },
                 .send_through_relay =
                     [this](ServerId peer, std::string_view message) {
                       router_.get_link_monitor().send_through_relay(peer, message);
                     }},
        cluster_clock_(clock, network),
        controller_link_(settings_, clock, network, revocations_, log_store_),
        publisher_(get_map(), network),
        router_(settings.link_timeout_ns, get_map(), process_),
        batching_policy_(settings.log.sync_interval_ns, process_, disk) {
    for (RecoveredReplica& replica :
         log_store_.recover_replicas(settings.cluster_id, settings.server)) {
      add_host(std::move(replica));
    }
    if (!log_store_.get_damage_report().empty()) settings.log_event(log_store_.get_damage_report());
  }

  const ClusterMap& get_map() const { return controller_link_.get_map(); }

  ShardHost* find_host(ShardId shard) const {
    const auto host = hosts_.find(shard);
    return host == hosts_.end() ? nullptr : host->second.get();
  }

  ServerStatus get_status() const {
    ServerStatus status{.busy_ns = process_.clock.get_busy_ns() + thread_busy_ns_,
                        .log_bytes = log_store_.get_log_bytes(),
                        .sync_count = log_store_.get_sync_count(),
                        .commit_latency = process_.commit_latency,
                        .problem = controller_link_.describe_problem()};
    for (const auto& [shard, host] : hosts_) {
      status.replicas.push_back(host->get_status());
      status.max_entry_bytes = std::max(status.max_entry_bytes, host->get_max_entry_bytes());
    }
    status.capacity = process_.capacity;
    status.map_version = get_map().version;
    status.clock_offset_ns = cluster_clock_.get_local_offset_ns();
    status.has_unsaved_revocations = !revocations_.is_durable();
    status.relayed_controllers = controller_link_.list_relayed_controllers();
    router_.fill_status(status);
    settings_.add_process_usage(status);
    return status;
  }

  std::vector<ShardMetrics> list_shard_metrics() const {
    std::vector<ShardMetrics> shards;
    for (const auto& [shard, host] : hosts_) {
      if (auto metrics = host->get_metrics()) shards.push_back(std::move(*metrics));
    }
    return shards;
  }

  void handle_message(const Peer& sender, std::string_view message) {
    Decoder decoder(message);
    const auto type = decoder.read<MessageType>();
    if (sender.role != Role::kServer || sender.node.kind == NodeKind::kClient) {
      handle_direct_client_message(sender, type, decoder);
    } else if (sender.node.kind == NodeKind::kServer) {
      handle_server_message(sender, type, decoder);
    } else if (type == MessageType::kControl) {
      handle_controller_message(decode<ControllerMessage>(decoder.get_remainder()));
    } else if (type == MessageType::kReportRequest) {
      if (controller_link_.is_registered()) witness_.handle_request(decoder.read<ReportRequest>());
    } else {
      handle_unexpected_type(type, "a controller");
    }
  }

  void handle_disconnect(NodeId node) {
    publisher_.remove_subscriber(node);
    if (node.kind != NodeKind::kServer) return;
    process_.links.handle_disconnect(node.index);
    witness_.handle_disconnect(node.index);
    for (const auto& [shard, host] : hosts_) host->handle_disconnect(node.index);
    process_.is_report_stale = true;
  }

  Nanoseconds finish_turn() {
    const Nanoseconds now_ns = process_.clock.get_monotonic_ns();
    process_.is_heartbeat_due = now_ns >= heartbeat_deadline_ns_;
    if (process_.is_heartbeat_due) {
      load_meter_.finish_interval();
      add_thread_busy_time();
      heartbeat_deadline_ns_ = now_ns + settings_.replication.heartbeat_interval_ns;
      if (controller_link_.is_registered()) peer_connector_.connect_to_next_peers();
      if (controller_link_.is_registered()) cluster_clock_.send_due_queries();
      update_capacity();
      replace_diverged_replicas();
      send_commit_notices();
      controller_link_.check_not_superseded();
    }
    deliver_local_messages();
    for (const ServerId peer : router_.get_link_monitor().take_rerouted_peers()) {
      for (const auto& [shard, host] : hosts_) host->handle_route_change(peer);
    }

    Nanoseconds deadline_ns = heartbeat_deadline_ns_;
    for (const auto& [shard, host] : hosts_)
      deadline_ns = std::min(deadline_ns, host->finish_turn());
    log_store_.finish_turn();
    for (const auto& [shard, host] : hosts_) {
      if (host->run_background_work()) deadline_ns = kImmediateDeadline;
    }
    deadline_ns = std::min({deadline_ns, log_store_.finish_turn(), router_.check_links(),
                            witness_.finish_turn(), process_.links.finish_turn()});

    if (std::exchange(process_.is_report_stale, false) || process_.is_heartbeat_due) send_report();
    update_backpressure();
    batching_policy_.finish_turn(now_ns, find_max_held_reply_count());
    for (const auto& [shard, host] : hosts_) host->start_detached_turn();
    return router_.has_local_messages() ? kImmediateDeadline : deadline_ns;
  }

  bool has_concurrent_load() const { return process_.has_concurrent_load; }
  const BatchingPolicy& get_batching_policy() const { return batching_policy_; }

 private:
  ShardHost* add_host(RecoveredReplica replica) {
    std::unique_ptr<ShardHost>& host = hosts_[replica.shard];
    host = std::make_unique<ShardHost>(HostContext{settings_, get_map(), process_, cluster_clock_,
                                                   router_, process_.commit_latency},
                                       std::move(replica));
    return host.get();
  }

  void handle_direct_client_message(const Peer& sender, MessageType type, Decoder& decoder) {
    if (type == MessageType::kRelayed) {
      const auto relayed = decoder.read<RelayedMessage>();
      if (relayed.destination == settings_.server)
        throw DecodeError("a server is not its own relay");
      router_.relay_message({sender.node, relayed.destination, TrafficClass::kForward,
                             relayed.message, sender.role, sender.root, sender.key_id});
    } else if (type == MessageType::kNoticeRoute) {
      router_.set_notice_route({sender.node, decoder.read<ServerId>()});
    } else if (type == MessageType::kLinkPing) {
      network_.send(sender.node, TrafficClass::kClient,
                    encode(MessageType::kLinkPing, LinkPing{.is_answer = true}));
    } else {
      router_.get_client_links().record_direct_request(sender.node);
      handle_client_message(sender, type, decoder);
    }
  }

  void handle_relayed_message(ServerId relay, const RelayedMessage& relayed) {
    if (relayed.destination != settings_.server) return router_.relay_message(relayed);
    if (relayed.origin.kind != NodeKind::kServer) return handle_relayed_request(relay, relayed);
    Decoder decoder(relayed.message);
    const auto type = decoder.read<MessageType>();
    if (type == MessageType::kRelayed)
      return handle_relayed_request(relayed.origin.index, decoder.read<RelayedMessage>());
    handle_routed_message(relayed.origin.index, relay, type, decoder);
  }

  // `relay` is connected to the client.
  void handle_relayed_request(ServerId relay, const RelayedMessage& relayed) {
    mark_trace_point("server.handle_relayed_request");
    Decoder decoder(relayed.message);
    router_.get_client_links().set_relay(relayed.origin, relay);
    const Peer client{.node = relayed.origin,
                      .role = relayed.role,
                      .key_id = relayed.key_id,
                      .root = *relayed_roots_.emplace(relayed.root).first};
    try {
      const auto type = decoder.read<MessageType>();
      if (type != MessageType::kSubscribeClusterMap) handle_client_message(client, type, decoder);
    } catch (const DecodeError&) {
      // The fault is the client's, so the connection with the relay stays open.
      mark_trace_point("server.drop_malformed_relayed_message");
    }
  }

  // The messages between servers that may come through a relay.
  void handle_routed_message(ServerId sender, std::optional<ServerId> relay, MessageType type,
                             Decoder& decoder) {
    LinkMonitor& monitor = router_.get_link_monitor();
    if (type == MessageType::kShardMessages) {
      if (!relay) monitor.record_input(sender);
      handle_shard_input({make_server_node(sender), Role::kServer}, type, decoder);
    } else if (type == MessageType::kRelayedReply) {
      const auto client = decoder.read<NodeId>();
      network_.send(client, TrafficClass::kClient, decoder.get_remainder());
    } else if (type == MessageType::kLinkPing) {
      const auto ping = decoder.read<LinkPing>();
      monitor.handle_ping(sender, relay, ping);
      if (!relay) controller_link_.request_map_if_older(make_server_node(sender), ping.map_version);
    } else if (type == MessageType::kRelayedFence) {
      mark_trace_point("server.handle_relayed_fence");
      handle_replication_message(sender, decoder);
    } else {
      handle_unexpected_type(type, "a server");
    }
  }

  void handle_client_message(const Peer& sender, MessageType type, Decoder& decoder) {
    const bool is_administrative =
        type == MessageType::kAdminRequest || type == MessageType::kServerStatusRequest;
    if (is_administrative && sender.role == Role::kClient) {
      if (type == MessageType::kAdminRequest) decoder.read<ShardId>();
      const AdminReply reply = AdminError{
          .message = "this request needs an administrator key, but was made with a client key"};
      router_.send_to_client(sender.node,
                             encode(MessageType::kAdminReply, decoder.read_varint(), reply));
    } else if (type == MessageType::kClientRequest || type == MessageType::kAdminRequest ||
               type == MessageType::kSubscribeHints) {
      handle_shard_input(sender, type, decoder);
    } else if (type == MessageType::kServerStatusRequest) {
      const uint64_t call_id = decoder.read_varint();
      ServerStatus status = get_status();
      status.request_relay = router_.get_client_links().find_relay(sender.node);
      status.is_sync_requested =
          !decoder.is_at_end() && decoder.read<ServerStatusRequest>().requests_sync;
      if (status.is_sync_requested) log_store_.request_sync();
      router_.send_to_client(sender.node, encode(MessageType::kServerStatus, call_id, status));
    } else if (type == MessageType::kSubscribeClusterMap) {
      publisher_.add_subscriber(sender.node);
    } else if (type == MessageType::kRequestsWaiting) {
      if (ShardHost* host = find_host(decoder.read<ShardId>()))
        host->get_replica().handle_waiting_requests(decoder.read<uint32_t>());
    } else {
      handle_unexpected_type(type, "a client");
    }
  }

  // A replaced machine may still run, and must not vote in addition to its successor. Every vote
  // is a FenceReply or belongs to a session.
  bool is_from_other_incarnation(ServerId sender, const ReplicationMessage& message) const {
    const auto* start = std::get_if<SessionStart>(&message);
    const auto* reply = std::get_if<FenceReply>(&message);
    if ((start == nullptr && reply == nullptr) || sender >= get_map().servers.size()) return false;
    return (start != nullptr ? start->incarnation : reply->incarnation) !=
           get_map().servers[sender].incarnation;
  }

  void handle_replication_message(ServerId sender, Decoder& decoder) {
    const auto shard = decoder.read<ShardId>();
    const auto epoch = decoder.read<Epoch>();
    controller_link_.request_map_if_behind(make_server_node(sender), shard, epoch);
    ShardHost* host = find_host(shard);
    if (host == nullptr) return;
    const auto message = decode<ReplicationMessage>(decoder.get_remainder());
    if (is_from_other_incarnation(sender, message)) {
      return mark_trace_point("server.ignore_other_incarnation");
    }
    host->handle_replication_message(sender, epoch, message);
  }

  void handle_server_message(const Peer& sender, MessageType type, Decoder& decoder) {
    if (type == MessageType::kReplication) {
      handle_replication_message(sender.node.index, decoder);
    } else if (type == MessageType::kClockSample) {
      wait_for_detached_turns();
      cluster_clock_.handle_message(sender.node.index,
                                    decode<ClockSample>(decoder.get_remainder()));
    } else if (type == MessageType::kCommitNotice) {
      handle_commit_notice(decoder.read<CommitReport>());
    } else if (type == MessageType::kFragment) {
      handle_fragment(sender, decoder.read<Fragment>());
    } else if (type == MessageType::kRelayed) {
      handle_relayed_message(sender.node.index, decoder.read<RelayedMessage>());
    } else if (type == MessageType::kSubscribeClusterMap) {
      controller_link_.send_map_update(sender.node, decoder.read<uint64_t>());
    } else if (type == MessageType::kClusterMapUpdate) {
      handle_controller_message(decoder.read<MapUpdate>());
    } else if (type == MessageType::kReportRequest) {
      controller_link_.handle_report_request(sender.node.index, decoder.read<ReportRequest>());
    } else if (type == MessageType::kRelayedReport) {
      witness_.relay_report(decoder.read<RelayedReport>());
    } else {
      handle_routed_message(sender.node.index, std::nullopt, type, decoder);
    }
  }

  void handle_commit_notice(const CommitReport& notice) {
    if (!controller_link_.is_registered() || notice.shard >= get_map().shards.size() ||
        process_.capacity.is_disk_exhausted())
      return;
    log_store_.record_witnessed_commit(notice.shard, notice.committed);
  }

  void send_commit_notices() {
    for (const auto& [shard, host] : hosts_) {
      const Primary* primary = host->get_replica().find_primary();
      if (primary != nullptr && primary->is_serving())
        commit_notifier_.send_due_notice(shard, primary->get_committed_position());
    }
  }

  void handle_fragment(const Peer& sender, const Fragment& fragment) {
    const Reassembly reassembly = process_.links.handle_fragment(sender.node.index, fragment);
    if (fragment.traffic_class == TrafficClass::kReplication) {
      for (const auto& [shard, host] : hosts_) {
        host->get_replica().handle_transfer_progress(sender.node.index, reassembly.transfer_ns);
      }
    }
    if (!reassembly.message) return;
    Decoder decoder(*reassembly.message);
    const auto type = decoder.read<MessageType>();
    if (type == MessageType::kFragment)
      throw DecodeError("a fragmented message is itself a fragment");
    handle_server_message(sender, type, decoder);
  }

  void handle_shard_input(const Peer& sender, MessageType type, Decoder& decoder) {
    const ShardInput input{
        type, sender, decoder.read<ShardId>(), decoder.get_remainder(),
        router_.get_client_links().find_relay(sender.node).value_or(settings_.server)};
    if (ShardHost* host = find_host(input.shard)) {
      if (type != MessageType::kAdminRequest) load_meter_.record_input();
      batching_policy_.record_input(sender.node, type);
      host->handle_input(input);
    } else {
      refuse_input(input, router_);
    }
  }

  // Precedes each change of the cluster map or of the cluster clock, which the shards read.
  void wait_for_detached_turns() const {
    for (const auto& [shard, host] : hosts_) host->wait_for_turn();
  }

  void handle_controller_message(const ControllerMessage& message) {
    wait_for_detached_turns();
    process_.is_report_stale = true;
    const uint64_t previous_version = get_map().version;
    const std::optional<MapChange> change = controller_link_.handle_message(message);
    if (!change) return;
    process_.shards_per_server = get_shards_per_server(get_map());
    for (const ShardId shard : change->changed_shards) apply_shard_entry(shard);
    if (controller_link_.is_registered() && !hosts_.empty())
      hosts_.begin()->second->get_replica().log_server_count(get_map().servers.size());
    cluster_clock_.set_peers(list_replica_peers());
    for (const auto& [shard, host] : hosts_) {
      host->handle_map_change(change->new_epoch_shards);
      if (shard < get_map().shards.size()) connect_to_members(get_map().shards[shard]);
    }
    witnessed_commits_.clear();
    if (has_waiting_shard(get_map())) {
      for (const auto& [shard, committed] : log_store_.get_witnessed_commits())
        append_unrecorded_commit(shard, committed, get_map(), witnessed_commits_);
      for (const auto& [shard, host] : hosts_) {
        const ReplicaStore& store = host->get_replica().get_store();
        append_unrecorded_commit(shard, store.get_committed_position(), get_map(),
                                 witnessed_commits_);
        append_witnessed_commits(store, get_map(), witnessed_commits_);
      }
    }
    publisher_.publish_update(previous_version);
  }

  void apply_shard_entry(ShardId shard) {
    const ShardEntry& entry = get_map().shards[shard];
    ShardHost* host = find_host(shard);
    const bool is_host = contains_server(list_hosts(entry), settings_.server);
    if (host != nullptr && host->get_replica().check_lost_commits(entry))
      return host->get_replica().apply_entry(entry);
    // With a later epoch than `entry`, the replica may be a member again.
    if (host != nullptr && entry.epoch >= host->get_replica().get_epoch() &&
        (!is_host || host->get_replica().must_rejoin_empty(entry))) {
      std::exchange(host, nullptr)->get_replica().remove_data();
      hosts_.erase(shard);
    }
    if (!is_host) return;
    if (host == nullptr) host = add_host({.shard = shard});
    host->get_replica().apply_entry(entry);
  }

  void replace_diverged_replicas() {
    std::vector<ShardId> shards;
    for (const auto& [shard, host] : hosts_) {
      if (host->get_replica().has_diverged()) shards.push_back(shard);
    }
    for (const ShardId shard : shards) apply_shard_entry(shard);
  }

  // The other servers that hold a replica of one of this server's shards.
  std::set<ServerId> list_replica_peers() const {
    std::set<ServerId> peers;
    for (const auto& [shard, host] : hosts_) {
      if (shard >= get_map().shards.size()) continue;
      for (const ServerId server : list_hosts(get_map().shards[shard])) peers.insert(server);
    }
    peers.erase(settings_.server);
    return peers;
  }

  // Keeps the handshake between two backups out of a failover.
  void connect_to_members(const ShardEntry& entry) {
    if (!controller_link_.is_registered()) return;
    for (const ServerId member : entry.members) {
      if (member == settings_.server || !get_map().servers[member].is_up) continue;
      network_.open_connection(make_server_node(member), TrafficClass::kReplication);
    }
  }

  // The duplicates' size is an estimate, so it only offsets growth since the previous measurement.
  void exclude_duplicate_memory(uint64_t previous_bytes) {
    uint64_t duplicate_bytes = log_store_.get_disposed_bytes();
    for (const auto& [shard, host] : hosts_)
      duplicate_bytes += host->get_replica().get_duplicate_bytes();
    uint64_t& used_bytes = process_.capacity.memory.used_bytes;
    duplicate_bytes = std::min(estimate_heap_bytes(duplicate_bytes),
                               used_bytes - std::min(used_bytes, previous_bytes));
    used_bytes -= duplicate_bytes;
    process_.duplicate_memory_bytes = duplicate_bytes;
  }

  void add_thread_busy_time() {
    Nanoseconds max_busy_ns = 0;
    for (const auto& [shard, host] : hosts_)
      max_busy_ns = std::max(max_busy_ns, host->take_thread_busy_ns());
    thread_busy_ns_ += max_busy_ns;
  }

  void update_capacity() {
    const bool was_exhausted = process_.capacity.is_disk_exhausted();
    const uint64_t previous_memory_bytes = process_.capacity.memory.used_bytes;
    process_.capacity = settings_.measure_capacity();
    exclude_duplicate_memory(previous_memory_bytes);
    log_store_.set_space_low(process_.capacity.disk.get_level() >= CapacityLevel::kShedding);
    if (process_.capacity.is_disk_exhausted() == was_exhausted) return;
    settings_.log_event(was_exhausted
                            ? "the data directory has free space again"
                            : "the file system of the data directory is full; free some space");
  }

  void deliver_local_messages() {
    const std::string messages = router_.take_local_messages();
    for (Decoder decoder(messages); !decoder.is_at_end();) {
      handle_message({make_server_node(settings_.server), Role::kServer},
                     decoder.read<std::string_view>());
    }
  }

  void send_report() {
    std::vector<ReplicaReport> reports;
    reports.reserve(hosts_.size());
    std::vector<CommitReport> commits = witnessed_commits_;
    ServerLoad load = load_meter_.get_load();
    load.memory = process_.capacity.memory;
    load.disk = process_.capacity.disk;
    for (const auto& [shard, host] : hosts_) {
      reports.push_back(host->get_replica().make_report());
      reports.back().needs_freeze = host->needs_freeze();
      reports.back().has_conflict = host->find_conflict().has_value();
      reports.back().sessions = host->find_unrecorded_sessions();
      // The registration may remove this replica, and with it the only evidence of its commits.
      if (!controller_link_.is_registered())
        commits.push_back({shard, host->get_replica().get_store().get_committed_position()});
      const Primary* primary = host->get_replica().find_primary();
      if (primary != nullptr && primary->is_serving()) {
        commits.push_back({shard, primary->get_committed_position(),
                           host->get_replica().estimate_namespace_bytes()});
        primary->append_replica_latencies(load.replica_latencies);
      }
    }
    controller_link_.send_report(std::move(reports), std::move(commits),
                                 process_.capacity.get_level(), std::move(load),
                                 process_.is_heartbeat_due);
  }

  size_t find_max_held_reply_count() const {
    size_t max_count = 0;
    for (const auto& [shard, host] : hosts_)
      max_count = std::max(max_count, host->get_held_reply_count());
    return max_count;
  }

  void update_backpressure() {
    const bool is_overloaded =
        log_store_.get_unsynced_bytes() > settings_.max_pending_bytes ||
        absl::c_any_of(hosts_, [](const auto& host) { return host.second->is_overloaded(); });
    if (std::exchange(are_clients_paused_, is_overloaded) == is_overloaded) return;
    if (is_overloaded) mark_trace_point("server.pause_clients");
    network_.set_clients_paused(is_overloaded);
  }

  const ServerSettings settings_;
  Network& network_;
  RevocationFile revocations_;
  LogStore log_store_;
  ProcessContext process_;
  ClusterClock cluster_clock_;
  ControllerLink controller_link_;
  MapPublisher publisher_;
  MessageRouter router_;
  ReportWitness witness_{get_map(), process_};
  PeerConnector peer_connector_{settings_.server, get_map(), network_, router_.get_link_monitor()};
  CommitNotifier commit_notifier_{get_map(), process_.clock, network_};
  std::set<std::string, std::less<>> relayed_roots_;  // Peer::root of the relayed clients.
  std::map<ShardId, std::unique_ptr<ShardHost>> hosts_;
  std::vector<CommitReport> witnessed_commits_;  // As of the last change of the map.
  Nanoseconds heartbeat_deadline_ns_ = kImmediateDeadline;
  BatchingPolicy batching_policy_;
  ProcessLoadMeter load_meter_{process_.clock};
  // The sum over all heartbeats of the time by which the busiest shard exceeded the event loop.
  Nanoseconds thread_busy_ns_ = 0;
  bool are_clients_paused_ = false;
};

Server::Server(const ServerSettings& settings, const Clock& clock, Network& network, Disk& disk)
    : components_(std::make_unique<Components>(settings, clock, network, disk)) {}

Server::~Server() = default;

void Server::handle_message(const Peer& sender, std::string_view message) {
  components_->handle_message(sender, message);
}

void Server::handle_disconnect(NodeId node, std::string_view /*cause*/) {
  components_->handle_disconnect(node);
}

Nanoseconds Server::finish_turn() { return components_->finish_turn(); }

bool Server::has_concurrent_load() const { return components_->has_concurrent_load(); }

Nanoseconds Server::get_max_turn_interval_ns() const {
  return components_->get_batching_policy().get_max_turn_interval_ns();
}

Nanoseconds Server::get_poll_deadline_ns() const {
  return components_->get_batching_policy().get_poll_deadline_ns();
}

ServerStatus Server::get_status() const { return components_->get_status(); }

std::vector<ShardMetrics> Server::list_shard_metrics() const {
  return components_->list_shard_metrics();
}

const ClusterMap& Server::get_cluster_map() const { return components_->get_map(); }

const StateStore* Server::find_replica_state(ShardId shard) const {
  const ShardHost* host = components_->find_host(shard);
  return host == nullptr ? nullptr : &host->get_replica().get_state();
}

}  // namespace canopy
