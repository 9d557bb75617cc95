#include "simulation/fault_injector.h"

#include <algorithm>

#include "simulation/server_faults.h"

namespace canopy::simulation {
namespace {

constexpr uint32_t kReplicaCount = 3;
constexpr uint32_t kMaxServerCount = 8;

ServerId get_server_id(NodeId node) { return static_cast<ServerId>(node.index); }

// Repeats for the rest of the run, because an earlier request can take effect late.
void keep_server_active(SimulatedCluster& cluster, ServerId server) {
  const std::vector<ServerEntry> servers = cluster.get_cluster_map().servers;
  if (server < servers.size() && servers[server].mode != ServerMode::kActive) {
    cluster.get_client().send_controller_request(SetServerMode{server, ServerMode::kActive});
  }
  cluster.get_scheduler().schedule_after(
      200 * kMillisecond, [&cluster, server] { keep_server_active(cluster, server); });
}

}  // namespace

FaultInjector::FaultInjector(SimulatedCluster& cluster, uint64_t seed)
    : cluster_(cluster),
      random_(seed),
      max_fault_count_(random_.draw_element({0, 1, 2, 2, 3, 3, 6})),
      max_repair_delay_ns_(random_.draw_element({20 * kMillisecond, kSecond, 3 * kSecond})) {
  const std::initializer_list<FaultKind> kinds = {
      {"fault.crash", &FaultInjector::crash_node, 12},
      {"fault.pause", &FaultInjector::pause_node, 4},
      {"fault.slow_server", &FaultInjector::slow_down_server, 3},
      {"fault.suspension", &FaultInjector::suspend_node, 2},
      {"fault.clock_rate", &FaultInjector::skew_clock, 2},
      {"fault.isolation", &FaultInjector::isolate_node, 3},
      {"fault.isolation_with_client", &FaultInjector::isolate_with_client, 4},
      {"fault.one_way_partition", &FaultInjector::block_random_links, 3},
      {"fault.partition", &FaultInjector::split_network, 2},
      {"fault.connection_reset", &FaultInjector::reset_connections, 4},
      {"fault.connection_delay", &FaultInjector::delay_connection, 6},
      {"fault.lost_replies", &FaultInjector::drop_replies, 3},
      {"fault.stalled_disk", &FaultInjector::stall_disk, 2},
      {"fault.full_disk", &FaultInjector::fill_disk, 1},
      {"fault.corrupt_block", &FaultInjector::corrupt_disk, 2},
      {"fault.empty_disk", &FaultInjector::wipe_disk, 2},
      {"fault.old_disk", &FaultInjector::roll_back_disk, 3},
      {"fault.all_disks_rolled_back", &FaultInjector::roll_back_all_disks, 4},
      {"fault.lost_server", &FaultInjector::lose_server, 1},
      {"fault.added_server", &FaultInjector::add_server, 1},
      {"fault.server_mode", &FaultInjector::change_server_mode, 3},
      {"fault.low_memory", &FaultInjector::limit_memory, 2},
      {"fault.total_power_loss", &FaultInjector::cut_all_power, 2},
      {"fault.clock_jump", &FaultInjector::shift_wall_clock, 2},
      {"fault.controller_outage", &FaultInjector::crash_all_controllers, 1},
      {"fault.etcd_outage", &FaultInjector::disrupt_etcd, 2},
  };
  const uint32_t enabled_percent = random_.draw_element({30, 60, 100});
  while (weighted_kinds_.empty()) {
    for (const FaultKind& kind : kinds) {
      if (!random_.draw_percent(enabled_percent)) continue;
      weighted_kinds_.insert(weighted_kinds_.end(), kind.weight, kind);
    }
  }
  if (cluster.get_options().shards_per_server > 1)
    weighted_kinds_.push_back({"fault.added_shards", &FaultInjector::add_shards, 1});
  cluster.set_trace_point_listener(
      [this](NodeId node, std::string_view name) { handle_trace_point(node, name); });
}

FaultInjector::~FaultInjector() { cluster_.set_trace_point_listener(nullptr); }

void FaultInjector::start_round(Nanoseconds duration_ns) {
  const ServerId server = random_.draw_index(cluster_.get_server_count());
  disk_images_[server] = cluster_.get_disk(server).copy_image();
  if (old_disks_.empty() && cluster_.is_healthy()) {
    old_disks_ = copy_disks();
    old_map_ = cluster_.get_cluster_map();
  }
  for (int64_t count = random_.draw_between(0, max_fault_count_); count > 0; --count) {
    if (random_.draw_percent(50)) {
      ++armed_count_;
      continue;
    }
    schedule_action(random_.draw_log_uniform(kMillisecond, duration_ns),
                    [this] { inject_fault(draw_node()); });
  }
}

void FaultInjector::stop_faults() {
  cluster_.log_event("faults stop");
  is_stopped_ = true;
  for (const auto& [id, repair] : std::exchange(pending_repairs_, {})) repair();
}

void FaultInjector::inject_fault(NodeId node) {
  const FaultKind& kind = random_.draw_element(weighted_kinds_);
  if (is_stopped_ || !(this->*kind.inject)(node)) return;
  cluster_.log_event(fmt::format("{} {}", kind.name, format_node(node)));
  ++fault_counts_[kind.name];
}

void FaultInjector::handle_trace_point(NodeId node, std::string_view name) {
  // The probability falls with the count, so that rare steps get their share of the faults.
  if (armed_count_ == 0 || random_.draw_index(4 * cluster_.get_trace_point_count(name)) != 0)
    return;
  --armed_count_;
  const Nanoseconds delay_ns =
      random_.draw_percent(25) ? 0 : random_.draw_log_uniform(20 * kMicrosecond, 4 * kMillisecond);
  const NodeId target = random_.draw_percent(70) ? node : draw_node();
  schedule_action(delay_ns, [this, target] { inject_fault(target); });
}

NodeId FaultInjector::draw_node() {
  const std::vector<NodeId> nodes = cluster_.list_nodes();
  return random_.draw_percent(60) ? nodes[random_.draw_index(cluster_.get_server_count())]
                                  : random_.draw_element(nodes);
}

CrashKind FaultInjector::draw_crash_kind() {
  return random_.draw_percent(70) ? CrashKind::kKill : CrashKind::kPowerLoss;
}

void FaultInjector::schedule_action(Nanoseconds delay_ns, std::function<void()> action) {
  cluster_.get_scheduler().schedule_after(
      delay_ns, [lifetime = std::weak_ptr(lifetime_), action = std::move(action)] {
        if (!lifetime.expired()) action();
      });
}

void FaultInjector::schedule_repair(std::function<void()> repair) {
  const uint64_t id = next_repair_id_++;
  pending_repairs_[id] = std::move(repair);
  const Nanoseconds delay_ns =
      random_.draw_percent(50) ? random_.draw_log_uniform(kMillisecond / 4, max_repair_delay_ns_)
                               : random_.draw_between(0, max_repair_delay_ns_);
  schedule_action(delay_ns, [this, id] {
    if (const auto entry = pending_repairs_.extract(id)) entry.mapped()();
  });
}

bool FaultInjector::can_crash_servers() const {
  if (!lost_server_) return true;
  const std::vector<ShardEntry> shards = cluster_.get_cluster_map().shards;
  return std::none_of(shards.begin(), shards.end(), [this](const ShardEntry& shard) {
    return std::count(shard.members.begin(), shard.members.end(), *lost_server_) > 0;
  });
}

bool FaultInjector::can_damage_disk(NodeId node) {
  if (cluster_.is_healthy()) {
    // The request for more shards may still be on its way.
    has_new_replicas_ =
        get_shards_per_server(cluster_.get_cluster_map()) < requested_shards_per_server_;
    if (damaged_server_ && cluster_.find_server(*damaged_server_) != nullptr)
      damaged_server_.reset();
  }
  return node.kind == NodeKind::kServer && cluster_.get_options().server_count >= kReplicaCount &&
         !runs_on_old_disks_ && !has_new_replicas_ &&
         damaged_server_.value_or(node.index) == node.index;
}

bool FaultInjector::damage_disk(NodeId node, const std::function<void(SimulatedDisk&)>& damage) {
  if (!can_damage_disk(node) || !crash_node(node)) return false;
  damaged_server_ = get_server_id(node);
  damage(cluster_.get_disk(*damaged_server_));
  return true;
}

bool FaultInjector::crash_node(NodeId node) {
  if (node.kind == NodeKind::kClient || cluster_.get_host(node).get_process() == nullptr) {
    return false;
  }
  const auto index = static_cast<uint32_t>(node.index);
  if (node.kind == NodeKind::kController) {
    cluster_.crash_controller(index, draw_crash_kind());
    schedule_repair([this, index] { cluster_.restart_controller(index); });
    return true;
  }
  if (!can_crash_servers()) return false;
  cluster_.crash_server(index, draw_crash_kind());
  schedule_repair([this, index] { cluster_.restart_server(index); });
  return true;
}

bool FaultInjector::pause_node(NodeId node) {
  cluster_.get_host(node).set_paused(true);
  schedule_repair([this, node] { cluster_.get_host(node).set_paused(false); });
  return true;
}

bool FaultInjector::slow_down_server(NodeId node) {
  if (node.kind != NodeKind::kServer) return false;
  schedule_repair(
      inject_server_fault(cluster_, get_server_id(node), random_.draw_element(kSlowServerFaults)));
  return true;
}

// As a suspended virtual machine, whose monotonic clock stops too.
bool FaultInjector::suspend_node(NodeId node) {
  cluster_.get_host(node).set_paused(true);
  cluster_.get_host(node).set_clock_rate(0);
  schedule_repair([this, node] {
    cluster_.get_host(node).set_clock_rate(100);
    cluster_.get_host(node).set_paused(false);
  });
  return true;
}

bool FaultInjector::skew_clock(NodeId node) {
  cluster_.get_host(node).set_clock_rate(random_.draw_element({5, 50, 200, 1000}));
  schedule_repair([this, node] { cluster_.get_host(node).set_clock_rate(100); });
  return true;
}

bool FaultInjector::isolate_node(NodeId node) {
  // Clients that still reach a deposed primary must get no stale answer from it.
  const bool keeps_clients = random_.draw_percent(50);
  for (const NodeId other : cluster_.list_nodes()) {
    if (keeps_clients && other.kind == NodeKind::kClient) continue;
    cluster_.get_network().block_link(node, other);
    cluster_.get_network().block_link(other, node);
  }
  schedule_repair([this] { cluster_.get_network().heal_partitions(); });
  return true;
}

// The client cannot learn of a failover, so it keeps reading from the deposed primary.
bool FaultInjector::isolate_with_client(NodeId node) {
  if (node.kind != NodeKind::kServer) return false;
  const NodeId client = cluster_.list_nodes().back();
  for (const NodeId other : cluster_.list_nodes()) {
    if (other == node || other == client) continue;
    for (const NodeId isolated : {node, client}) {
      cluster_.get_network().block_link(isolated, other);
      cluster_.get_network().block_link(other, isolated);
    }
  }
  schedule_repair([this] { cluster_.get_network().heal_partitions(); });
  return true;
}

bool FaultInjector::block_random_links(NodeId node) {
  const uint32_t outbound_percent = random_.draw_element({0, 30, 100});
  const uint32_t inbound_percent = outbound_percent == 30 ? 30 : 100 - outbound_percent;
  for (const NodeId other : cluster_.list_nodes()) {
    if (random_.draw_percent(outbound_percent)) cluster_.get_network().block_link(node, other);
    if (random_.draw_percent(inbound_percent)) cluster_.get_network().block_link(other, node);
  }
  schedule_repair([this] { cluster_.get_network().heal_partitions(); });
  return true;
}

bool FaultInjector::split_network(NodeId) {
  std::array<std::vector<NodeId>, 2> sides;
  for (const NodeId node : cluster_.list_nodes()) random_.draw_element(sides).push_back(node);
  for (const NodeId left : sides[0]) {
    for (const NodeId right : sides[1]) {
      cluster_.get_network().block_link(left, right);
      cluster_.get_network().block_link(right, left);
    }
  }
  schedule_repair([this] { cluster_.get_network().heal_partitions(); });
  return true;
}

bool FaultInjector::reset_connections(NodeId node) {
  const uint32_t percent = random_.draw_element({15, 50, 100});
  cluster_.get_host(node).get_network().reset_connections(
      [&](NodeId) { return random_.draw_percent(percent); });
  return true;
}

// Lets other traffic overtake one class of a node's messages.
bool FaultInjector::delay_connection(NodeId node) {
  const TrafficClass traffic_class = random_.draw_element(
      {TrafficClass::kControl, TrafficClass::kReplication, TrafficClass::kShard,
       TrafficClass::kShard, TrafficClass::kForward, TrafficClass::kBulk, TrafficClass::kClient});
  const bool is_outbound = random_.draw_percent(50);
  const uint64_t peer_mask = random_.draw_seed();
  const FilterId filter =
      cluster_.get_network().add_filter(FilterAction::kHold, [=](const MessageView& message) {
        const NodeId peer = is_outbound ? message.destination : message.sender;
        return (is_outbound ? message.sender : message.destination) == node &&
               (node.kind != NodeKind::kServer || message.traffic_class == traffic_class) &&
               (peer_mask >> peer.index & 1) != 0;
      });
  schedule_repair([this, filter] { cluster_.get_network().remove_filter(filter); });
  return true;
}

// One client retransmits requests that have executed, while their retry records move or expire.
bool FaultInjector::drop_replies(NodeId) {
  const FilterId filter = cluster_.get_network().add_filter(
      FilterAction::kDrop, [client = cluster_.list_nodes().back()](const MessageView& message) {
        return message.destination == client &&
               get_message_type(message) == MessageType::kClientReply;
      });
  schedule_repair([this, filter] { cluster_.get_network().remove_filter(filter); });
  return true;
}

bool FaultInjector::stall_disk(NodeId node) {
  if (node.kind != NodeKind::kServer) return false;
  cluster_.set_disk_stalled(get_server_id(node), true);
  schedule_repair([this, node] { cluster_.set_disk_stalled(get_server_id(node), false); });
  return true;
}

bool FaultInjector::fill_disk(NodeId node) {
  if (node.kind != NodeKind::kServer || node.index == lost_server_ || !can_crash_servers()) {
    return false;
  }
  const ServerId server = get_server_id(node);
  cluster_.get_disk(server).set_full(true);
  ++full_disk_count_;
  schedule_repair([this, server] {
    --full_disk_count_;
    cluster_.get_disk(server).set_full(false);
    cluster_.restart_server(server);
  });
  return true;
}

bool FaultInjector::corrupt_disk(NodeId node) {
  return damage_disk(
      node, [this](SimulatedDisk& disk) { cluster_.log_event("corrupt " + disk.corrupt_block()); });
}

bool FaultInjector::wipe_disk(NodeId node) { return damage_disk(node, &SimulatedDisk::wipe); }

bool FaultInjector::roll_back_disk(NodeId) {
  const auto& image = random_.draw_element(disk_images_);
  return damage_disk(make_server_node(image.first),
                     [&](SimulatedDisk& disk) { disk.restore_image(image.second); });
}

std::vector<SimulatedDisk::Image> FaultInjector::copy_disks() {
  std::vector<SimulatedDisk::Image> disks;
  for (ServerId server = 0; server < cluster_.get_server_count(); ++server)
    disks.push_back(cluster_.get_disk(server).copy_image());
  return disks;
}

std::vector<SimulatedDisk::Image> FaultInjector::swap_disks(
    const std::vector<SimulatedDisk::Image>& disks) {
  for (ServerId server = 0; server < disks.size(); ++server)
    cluster_.crash_server(server, draw_crash_kind());
  std::vector<SimulatedDisk::Image> previous_disks = copy_disks();
  for (ServerId server = 0; server < disks.size(); ++server)
    cluster_.get_disk(server).restore_image(disks[server]);
  return previous_disks;
}

bool FaultInjector::can_detect_old_disks() const {
  if (old_disks_.size() != cluster_.get_server_count()) return false;
  const ClusterMap map = cluster_.get_cluster_map();
  if (map.shards.size() != old_map_.shards.size()) return false;
  bool has_later_commit = false;
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    if (entry.change || entry.members != old_map_.shards[shard].members) return false;
    has_later_commit |= entry.committed_epoch > old_map_.shards[shard].epoch;
  }
  return has_later_commit;
}

// The barrier must hold until the repair puts the current disks back, whatever else fails
// meanwhile.
bool FaultInjector::roll_back_all_disks(NodeId) {
  if (runs_on_old_disks_ || lost_server_ || !can_detect_old_disks()) return false;
  runs_on_old_disks_ = true;
  auto current_disks = swap_disks(old_disks_);
  for (ServerId server = 0; server < old_disks_.size(); ++server) {
    schedule_action(random_.draw_log_uniform(kMillisecond / 4, max_repair_delay_ns_),
                    [this, server] {
                      if (runs_on_old_disks_) cluster_.restart_server(server);
                    });
  }
  schedule_repair([this, disks = std::move(current_disks)] {
    runs_on_old_disks_ = false;
    swap_disks(disks);
    for (ServerId server = 0; server < disks.size(); ++server) cluster_.restart_server(server);
  });
  return true;
}

bool FaultInjector::lose_server(NodeId node) {
  // The replicas need a spare server, and must be rebuilt before the run ends.
  const bool is_replaceable = cluster_.get_server_count() > kReplicaCount &&
                              cluster_.get_options().controller.replacement_delay_ns <= 2 * kSecond;
  if (lost_server_ || !is_replaceable || full_disk_count_ > 0 || !can_damage_disk(node) ||
      cluster_.find_server(get_server_id(node)) == nullptr || !cluster_.is_healthy()) {
    return false;
  }
  lost_server_ = get_server_id(node);
  cluster_.crash_server(*lost_server_, draw_crash_kind());
  return true;
}

bool FaultInjector::add_server(NodeId) {
  if (cluster_.get_server_count() == kMaxServerCount || runs_on_old_disks_) return false;
  cluster_.add_server();
  has_new_replicas_ = true;
  return true;
}

bool FaultInjector::add_shards(NodeId) {
  if (runs_on_old_disks_ || damaged_server_ || lost_server_) return false;
  requested_shards_per_server_ = cluster_.get_options().shards_per_server + 1;
  cluster_.get_client().send_controller_request(SetShardsPerServer{requested_shards_per_server_});
  has_new_replicas_ = true;
  return true;
}

bool FaultInjector::change_server_mode(NodeId node) {
  if (node.kind != NodeKind::kServer) return false;
  const ServerMode mode = random_.draw_percent(70) ? ServerMode::kDrained : ServerMode::kRestarting;
  cluster_.get_client().send_controller_request(SetServerMode{get_server_id(node), mode});
  schedule_repair([this, node] { keep_server_active(cluster_, get_server_id(node)); });
  return true;
}

// Stays below the limit, because the checker's model has no ENOSPC for a create.
bool FaultInjector::limit_memory(NodeId node) {
  if (node.kind != NodeKind::kServer) return false;
  cluster_.set_memory_percent(get_server_id(node), 95);
  schedule_repair([this, node] { cluster_.set_memory_percent(get_server_id(node), 0); });
  return true;
}

bool FaultInjector::cut_all_power(NodeId node) {
  if (!can_crash_servers()) return false;
  for (ServerId server = 0; server < cluster_.get_server_count(); ++server) {
    if (cluster_.find_server(server) == nullptr) continue;
    cluster_.crash_server(server, CrashKind::kPowerLoss);
    schedule_repair([this, server] { cluster_.restart_server(server); });
  }
  return crash_all_controllers(node);
}

bool FaultInjector::shift_wall_clock(NodeId node) {
  constexpr Nanoseconds kHour = 3600 * kSecond;
  const Nanoseconds limit_ns = random_.draw_element({5 * kSecond, kHour, 365 * 24 * kHour});
  cluster_.get_host(node).shift_wall_clock(random_.draw_between(-limit_ns, limit_ns));
  return true;
}

bool FaultInjector::crash_all_controllers(NodeId) {
  for (uint32_t index = 0; index < cluster_.get_options().controller_count; ++index) {
    crash_node(make_controller_node(index));
  }
  return true;
}

bool FaultInjector::disrupt_etcd(NodeId) {
  cluster_.get_etcd().get_settings().failure_percent = random_.draw_element({40, 100});
  schedule_repair([this] { cluster_.get_etcd().get_settings().failure_percent = 0; });
  return true;
}

}  // namespace canopy::simulation
