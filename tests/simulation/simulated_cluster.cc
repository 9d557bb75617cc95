#include "simulation/simulated_cluster.h"

#include <algorithm>
#include <cstdlib>

#include "controller/stored_map.h"
#include "model/record.h"
#include "runtime/trace_point.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kClusterId = 0xC0FFEE;

bool covers_range(const std::vector<RangeRow>& sorted_rows, const KeyRange& range) {
  std::string_view cursor = range.begin;
  for (const RangeRow& row : sorted_rows) {
    if (row.range.contains_key(cursor)) cursor = row.range.end;
  }
  return cursor >= range.end;
}

}  // namespace

struct SimulatedCluster::ServerMachine {
  ServerMachine(SimulatedCluster& cluster, ServerId server)
      : host(cluster.scheduler_, cluster.fabric_, {make_server_node(server), Role::kServer},
             cluster.options_.server_cpu),
        disk(cluster.random_.draw_seed(),
             [this](Nanoseconds delay_ns, std::function<void()> operation) {
               schedule_disk_operation(delay_ns, std::move(operation));
             }) {}

  void schedule_disk_operation(Nanoseconds delay_ns, std::function<void()> operation) {
    host.post_task(delay_ns, [this, operation = std::move(operation)] {
      is_disk_stalled ? stalled_operations.push_back(operation) : operation();
    });
  }

  SimulatedHost host;
  SimulatedDisk disk;
  // These two override the result of ClusterOptions::server.measure_capacity.
  std::optional<ResourceUsage> memory_usage;
  bool is_disk_full = false;
  bool is_disk_stalled = false;
  std::vector<std::function<void()>> stalled_operations;
};

struct SimulatedCluster::ControllerMachine {
  ControllerMachine(SimulatedCluster& cluster, uint32_t index)
      : host(cluster.scheduler_, cluster.fabric_, {make_controller_node(index), Role::kServer}) {}

  SimulatedHost host;
  std::unique_ptr<ConsensusStore> store;
};

SimulatedCluster::SimulatedCluster(const ClusterOptions& options, const DurableState& state)
    : options_(options),
      random_(options.seed),
      fabric_(scheduler_, random_.draw_seed(), options.network),
      etcd_(scheduler_, random_.draw_seed(), options.etcd),
      trace_point_observer_([this](std::string_view name) { record_trace_point(name); }) {
  trace_point_observer = &trace_point_observer_;
  options_.is_verbose |= std::getenv("CANOPY_SIMULATION_VERBOSE") != nullptr;
  const auto logger = [this](std::string_view text) { log_event(text); };
  history_.is_enabled = options.records_history;
  if (options_.is_verbose) history_.log_event = logger;
  options_.server.log_event = options_.controller.log_event = logger;
  options_.server.cluster_id = options_.controller.cluster_id = kClusterId;
  options_.server.controller_count = options_.controller.controller_count =
      options_.client.controller_count = options.controller_count;
  options_.controller.initial_server_count = options_.client.server_count = options.server_count;

  if (!state.cluster_map.empty())
    etcd_.apply_swap(make_cluster_map_key(kClusterId), 0, state.cluster_map);
  for (uint32_t index = 0; index < options.controller_count; ++index) {
    controllers_.push_back(std::make_unique<ControllerMachine>(*this, index));
    restart_controller(index);
  }
  for (const SimulatedDisk::Image& files : state.disks) add_server(files);
  while (servers_.size() < options.server_count) add_server();
  while (!is_healthy()) {
    if (get_now_ns() > kDefaultTimeout) throw SimulationFailure("the cluster did not start");
    if (get_cluster_map().version == 0) request_creation();
    run_for(kMillisecond);
  }
  add_client();
}

// Without a client, so that the history and the filters of a test see none of it.
void SimulatedCluster::request_creation() {
  SimulatedHost& host = controllers_.front()->host;
  host.post_task(0, [&host, request = CreateCluster{options_.shards_per_server}] {
    const Peer administrator{{NodeKind::kClient, UINT32_MAX}, Role::kAdministrator};
    host.get_process()->handle_message(
        administrator, encode(MessageType::kControllerRequest, 1, ControllerRequest(request)));
  });
}

SimulatedCluster::~SimulatedCluster() {
  for (const NodeId node : list_nodes()) get_host(node).crash_process(CrashKind::kKill);
  trace_point_observer = nullptr;
}

SimulatedHost& SimulatedCluster::get_host(NodeId node) {
  if (node.kind == NodeKind::kServer) return servers_.at(node.index)->host;
  if (node.kind == NodeKind::kController) return controllers_.at(node.index)->host;
  return get_client(node.index).get_host();
}

SimulatedDisk& SimulatedCluster::get_disk(ServerId server) { return servers_.at(server)->disk; }

const Server* SimulatedCluster::find_server(ServerId server) {
  return static_cast<const Server*>(servers_.at(server)->host.get_process());
}

std::vector<NodeId> SimulatedCluster::list_nodes() const {
  std::vector<NodeId> nodes;
  nodes.reserve(servers_.size() + controllers_.size() + clients_.size());
  for (const auto& server : servers_) nodes.push_back(server->host.get_node());
  for (const auto& controller : controllers_) nodes.push_back(controller->host.get_node());
  for (const auto& client : clients_) nodes.push_back(client->get_node());
  return nodes;
}

void SimulatedCluster::log_event(std::string_view text) const {
  if (!options_.is_verbose) return;
  const SimulatedHost* host = SimulatedHost::get_current_host();
  fmt::print(stderr, "{:.6f} {}: {}\n", static_cast<double>(get_now_ns()) / kSecond,
             host == nullptr ? "simulator" : format_node(host->get_node()), text);
}

void SimulatedCluster::run_for(Nanoseconds duration_ns) {
  const Nanoseconds limit_ns = get_now_ns() + duration_ns;
  while (scheduler_.run_next_event(limit_ns)) {
  }
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Nanoseconds timeout_ns) {
  const Nanoseconds limit_ns = get_now_ns() + timeout_ns;
  while (!condition()) {
    if (!scheduler_.run_next_event(limit_ns)) return false;
  }
  return true;
}

Response SimulatedCluster::wait_for_response(const Future<Response>& future) {
  if (!run_until([&] { return future->has_value(); })) {
    throw SimulationFailure("a request did not finish");
  }
  return **future;
}

std::optional<NodeId> SimulatedCluster::run_until_trace_point(std::string_view name,
                                                              Nanoseconds timeout_ns) {
  const uint64_t initial_count = get_trace_point_count(name);
  if (!run_until([&] { return get_trace_point_count(name) > initial_count; }, timeout_ns)) {
    return std::nullopt;
  }
  return last_trace_point_node_;
}

uint64_t SimulatedCluster::get_trace_point_count(std::string_view name) const {
  const auto count = trace_point_counts_.find(name);
  return count == trace_point_counts_.end() ? 0 : count->second;
}

void SimulatedCluster::set_trace_point_listener(
    std::function<void(NodeId, std::string_view)> listener) {
  trace_point_listener_ = std::move(listener);
}

void SimulatedCluster::record_trace_point(std::string_view name) {
  auto count = trace_point_counts_.find(name);
  if (count == trace_point_counts_.end()) count = trace_point_counts_.emplace(name, 0).first;
  ++count->second;
  // A BlockingClient submits its requests outside of any turn.
  const SimulatedHost* host = SimulatedHost::get_current_host();
  last_trace_point_node_ = host != nullptr ? host->get_node() : NodeId{NodeKind::kClient, 0};
  log_event(name);
  if (trace_point_listener_) trace_point_listener_(last_trace_point_node_, name);
}

void SimulatedCluster::crash_server(ServerId server, CrashKind kind) {
  if (find_server(server) == nullptr) return;
  log_event(fmt::format("{} server{}", kind == CrashKind::kKill ? "kill" : "power off", server));
  ServerMachine& machine = *servers_[server];
  machine.host.crash_process(kind);
  machine.disk.crash();
  machine.is_disk_stalled = false;
  machine.stalled_operations.clear();
}

void SimulatedCluster::restart_server(ServerId server) {
  if (find_server(server) != nullptr) return;
  log_event(fmt::format("start server{}", server));
  ServerMachine& machine = *servers_[server];
  ServerSettings settings = options_.server;
  settings.server = server;
  settings.measure_capacity = [this, &machine] {
    Capacity capacity = options_.server.measure_capacity();
    if (machine.memory_usage) capacity.memory = *machine.memory_usage;
    if (machine.is_disk_full) capacity.free_disk_bytes = 0;
    return capacity;
  };
  if (!settings.start_shard_task) {
    settings.start_shard_task = [this, &machine](ShardId, const std::function<void()>& task,
                                                 std::function<void()> completion) {
      task();
      machine.host.post_task(random_.draw_between(0, options_.max_shard_task_ns),
                             std::move(completion));
    };
  }
  settings.address = fmt::format("server{}:7000", server);
  settings.failure_domain = options_.failure_domains[server];
  settings.random_seed = random_.draw_seed();
  settings.shard.file_system.random_handle_secret = {settings.random_seed, 1};
  machine.host.start_process([&] {
    SimulatedNetwork& network = machine.host.get_network();
    network.set_addresses(NodeKind::kController, options_.controller_count);
    return std::make_unique<Server>(settings, machine.host, network, machine.disk);
  });
}

ServerId SimulatedCluster::add_server(const SimulatedDisk::Image& files) {
  const ServerId server = get_server_count();
  servers_.push_back(std::make_unique<ServerMachine>(*this, server));
  if (!files.empty()) get_disk(server).restore_image(files);
  restart_server(server);
  return server;
}

void SimulatedCluster::crash_controller(uint32_t index, CrashKind kind) {
  ControllerMachine& machine = *controllers_.at(index);
  if (machine.store == nullptr) return;
  log_event(fmt::format("crash controller{}", index));
  machine.host.crash_process(kind);
  machine.store.reset();
}

void SimulatedCluster::restart_controller(uint32_t index) {
  ControllerMachine& machine = *controllers_.at(index);
  if (machine.store != nullptr) return;
  log_event(fmt::format("start controller{}", index));
  machine.store = etcd_.connect_host(machine.host);
  ControllerSettings settings = options_.controller;
  settings.index = index;
  machine.host.start_process([&] {
    return std::make_unique<Controller>(settings, machine.host, machine.host.get_network(),
                                        *machine.store);
  });
}

void SimulatedCluster::set_disk_stalled(ServerId server, bool is_stalled) {
  ServerMachine& machine = *servers_.at(server);
  machine.is_disk_stalled = is_stalled;
  for (auto& operation : std::exchange(machine.stalled_operations, {})) {
    machine.schedule_disk_operation(0, std::move(operation));
  }
}

void SimulatedCluster::set_memory_percent(ServerId server, uint64_t percent) {
  servers_.at(server)->memory_usage = ResourceUsage{percent, 100};
}

void SimulatedCluster::set_disk_full(ServerId server, bool is_full) {
  get_disk(server).set_full(is_full);
  servers_.at(server)->is_disk_full = is_full;
}

void SimulatedCluster::isolate_node(NodeId node) {
  for (const NodeId other : list_nodes()) {
    fabric_.block_link(node, other);
    fabric_.block_link(other, node);
  }
}

ClusterMap SimulatedCluster::get_cluster_map() const {
  const auto entry = etcd_.get_values().find(make_cluster_map_key(kClusterId));
  if (entry == etcd_.get_values().end() || entry->second.revision == 0) return {};
  return decode_stored_map(entry->second.value);
}

std::optional<ReplicaStatus> SimulatedCluster::find_replica_status(ServerId server, ShardId shard) {
  if (const Server* process = find_server(server)) {
    for (const ReplicaStatus& replica : process->get_status().replicas) {
      if (replica.shard == shard) return replica;
    }
  }
  return std::nullopt;
}

bool SimulatedCluster::is_healthy() {
  const ClusterMap map = get_cluster_map();
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const ShardEntry& entry = map.shards[shard];
    if (entry.members.empty() || entry.change) return false;
    for (const ServerId member : entry.members) {
      const auto status = find_replica_status(member, shard);
      const auto expected =
          member == entry.primary ? ReplicaState::kServing : ReplicaState::kBackup;
      if (!status || status->state != expected || status->epoch != entry.epoch) return false;
    }
  }
  return map.servers.size() == servers_.size();
}

ShardStatus SimulatedCluster::fetch_shard_status(ShardId shard) {
  AdminReply reply = get_client().execute_admin_request(shard, GetShardStatus{});
  if (const auto* error = std::get_if<AdminError>(&reply)) throw SimulationFailure(error->message);
  return std::get<ShardStatus>(std::move(reply));
}

size_t SimulatedCluster::erase_calls(const std::function<bool(const checker::Call&)>& is_erased) {
  std::vector<Nanoseconds> return_times_ns;
  for (size_t index = 0; index < history_.calls.size(); ++index) {
    if (!is_erased(history_.calls[index]))
      return_times_ns.push_back(history_.return_times_ns[index]);
  }
  history_.return_times_ns = std::move(return_times_ns);
  return std::erase_if(history_.calls, is_erased);
}

SimulatedClient& SimulatedCluster::add_client(Role role, std::string_view root) {
  ClientSettings settings = options_.client;
  settings.random_seed = random_.draw_seed();
  const NodeId node{NodeKind::kClient, static_cast<uint32_t>(clients_.size())};
  return *clients_.emplace_back(std::make_unique<SimulatedClient>(
      scheduler_, fabric_, history_,
      Peer{.node = node, .role = role, .key_id = node.index + 1, .root = root}, settings));
}

Response SimulatedCluster::require_success(const Request& request) {
  Response response = execute_request(request);
  if (response.error != 0) {
    throw SimulationFailure("a request failed: " + checker::format_call({request, response}));
  }
  return response;
}

std::vector<std::string> SimulatedCluster::list_directory(const std::string& path) {
  std::vector<std::string> names;
  Request request = make_request(Operation::kReaddir, path);
  do {
    const Response page = require_success(request);
    for (const DirectoryEntry& entry : page.entries) names.push_back(entry.name);
    request.cookie = page.next_cookie;
  } while (request.cookie != 0);
  std::sort(names.begin(), names.end());
  return names;
}

std::string SimulatedCluster::fetch_placement(const std::string& directory_path) {
  const Request request = make_request(Operation::kStat, directory_path, kSkipDirectoryTimes);
  return std::string(get_handle_placement(require_success(request).handle));
}

KeyRange SimulatedCluster::fetch_subtree_range(const std::string& directory_path) {
  return get_prefix_range(fetch_placement(directory_path));
}

KeyRange SimulatedCluster::fetch_entry_range(const std::string& path) {
  const size_t name_offset = path.rfind('/') + 1;
  const uint32_t hash32 = get_hash32(hash_name(path.substr(name_offset)));
  return get_prefix_range(make_slot(fetch_placement(path.substr(0, name_offset)), hash32));
}

std::vector<ShardId> SimulatedCluster::fetch_owners(const KeyRange& range) {
  std::vector<ShardId> owners;
  for (ShardId shard = 0, count = get_shard_count(); shard < count; ++shard) {
    const std::vector<RangeRow> rows = fetch_shard_status(shard).owned_rows;
    if (std::any_of(rows.begin(), rows.end(),
                    [&](const RangeRow& row) { return row.range.overlaps_range(range); })) {
      owners.push_back(shard);
    }
  }
  return owners;
}

void SimulatedCluster::start_move(const KeyRange& range, ShardId importer) {
  log_event(fmt::format("move [{}, {}) to shard {}", format_key(range.begin), format_key(range.end),
                        importer));
  for (ShardId shard = 0, count = get_shard_count(); shard < count; ++shard) {
    get_client().submit_admin_request(shard, MoveRange{range, importer}, [](const AdminReply&) {});
  }
}

void SimulatedCluster::move_range(const KeyRange& range, ShardId importer) {
  const Nanoseconds limit_ns = get_now_ns() + kDefaultTimeout;
  // The request is repeated, because a shard may receive a part of `range` after it.
  for (Nanoseconds interval_ns = kMillisecond; get_now_ns() < limit_ns; interval_ns *= 2) {
    start_move(range, importer);
    run_for(interval_ns);
    if (covers_range(fetch_shard_status(importer).owned_rows, range)) return;
  }
  throw SimulationFailure(fmt::format("a move to shard {} did not finish", importer));
}

}  // namespace canopy::simulation
