#include "simulation/random_simulation.h"

#include "simulation/cluster_checks.h"
#include "simulation/fault_injector.h"
#include "simulation/feature_workload.h"
#include "simulation/random_options.h"
#include "simulation/random_recovery.h"
#include "simulation/random_workload.h"
#include "simulation/server_faults.h"

namespace canopy::simulation {
namespace {

constexpr uint64_t kMaxSettledForwardCount = 2;

void wait_for_workload(SimulatedCluster& cluster, const RandomWorkload& workload,
                       std::string_view phase) {
  if (cluster.run_until([&] { return workload.is_idle(); })) return;
  std::string details;
  for (const checker::Call& call : cluster.get_history()) {
    if (call.end_time == 0) details += "\n" + checker::format_call(call);
  }
  throw SimulationFailure(
      fmt::format("requests did not finish {}: {}{}", phase, describe_activity(cluster), details));
}

void block_directions(SimulatedCluster& cluster, NodeId first, NodeId second, int directions) {
  cluster.log_event(fmt::format("break the link of {} and {}, directions={}", format_node(first),
                                format_node(second), directions));
  if ((directions & 1) != 0) cluster.get_network().block_link(first, second);
  if ((directions & 2) != 0) cluster.get_network().block_link(second, first);
}

// Breaks the link between two servers, or those between one server and all clients. Returns
// whether each of the two servers also shares its machine with a controller.
bool break_random_link(SimulatedCluster& cluster, Random& random,
                       const std::vector<ServerId>& servers) {
  const size_t index = random.draw_index(servers.size());
  const NodeId server = make_server_node(servers[index]);
  std::vector<NodeId> peers = cluster.list_nodes();
  std::erase_if(peers, [](NodeId node) { return node.kind != NodeKind::kClient; });
  const bool is_between_servers = random.draw_percent(65);
  if (is_between_servers) {
    const size_t offset = 1 + random.draw_index(servers.size() - 1);
    peers = {make_server_node(servers[(index + offset) % servers.size()])};
  }
  const int directions = random.draw_element({1, 2, 3, 3});
  for (const NodeId peer : peers) block_directions(cluster, server, peer, directions);
  // Draws no random number, so that the other seeds keep their runs.
  if (!is_between_servers || cluster.get_options().seed % 5 >= 2) return false;
  const uint32_t active = cluster.get_cluster_map().active_controller;
  const uint32_t standby = (active + 1) % cluster.get_options().controller_count;
  block_directions(cluster, make_controller_node(active), peers.front(), directions);
  if (standby != active)
    block_directions(cluster, server, make_controller_node(standby), directions);
  return true;
}

// Outlasts the controllers' timeouts, and then runs another round.
void check_servers_stay_up(SimulatedCluster& cluster, RandomWorkload& workload,
                           const std::vector<ServerId>& servers) {
  cluster.run_for(2 * cluster.get_options().controller.report_timeout_ns);
  workload.start_round(200 * kMillisecond);
  wait_for_workload(cluster, workload, "while a link beside the active controller was broken");
  const ClusterMap map = cluster.get_cluster_map();
  for (const ServerId server : servers) {
    if (!map.servers.at(server).is_up)
      throw SimulationFailure(fmt::format("one broken link has marked server {} as down", server));
  }
}

// Every request and move of one more round must finish while a link is broken or a server is slow.
void run_round_with_lasting_fault(SimulatedCluster& cluster, Random& random,
                                  RandomWorkload& workload) {
  std::vector<ServerId> servers;
  for (ServerId server = 0; server < cluster.get_server_count(); ++server) {
    if (cluster.find_server(server) != nullptr) servers.push_back(server);
  }
  for (const ShardEntry& shard : cluster.get_cluster_map().shards) {
    if (shard.members.size() < 3) return;  // The fault could affect every majority.
  }
  const bool is_server_slow = random.draw_percent(33);
  // The controllers need over a second to recognize a slow server.
  const Nanoseconds duration_ns = is_server_slow ? 3 * kSecond : 200 * kMillisecond;
  workload.start_round(duration_ns);
  cluster.run_for(random.draw_log_uniform(kMillisecond, 200 * kMillisecond));
  if (is_server_slow) {
    const auto repair_fault = inject_server_fault(cluster, random.draw_element(servers),
                                                  random.draw_element(kSlowServerFaults));
    wait_for_workload(cluster, workload, "while one server was slow");
    repair_fault();
  } else {
    const bool affects_controllers = break_random_link(cluster, random, servers);
    wait_for_workload(cluster, workload, "while one link was broken");
    if (affects_controllers) check_servers_stay_up(cluster, workload, servers);
    cluster.get_network().heal_partitions();
  }
  wait_until_quiescent(cluster);
}

// Clients outlast every fault of a run, so only the expiry of a retry record can hide an outcome.
void check_outcomes(const SimulatedCluster& cluster, TracePointCounts& counts) {
  const bool can_expire = cluster.get_options().server.shard.transaction.retry_retention_ns <
                          ShardSettings().transaction.retry_retention_ns;
  for (const checker::Call& call : cluster.get_history()) {
    if (call.response.error == kOutcomeUnknown) {
      if (!can_expire) throw SimulationFailure("unknown outcome: " + checker::format_call(call));
      ++counts["call.unknown_outcome"];
    } else if (call.response.error != 0) {
      ++counts["call.error"];
    } else {
      ++counts[is_mutation(call.request.operation) ? "call.mutation" : "call.read"];
    }
  }
}

// The input, the tasks and the handoffs of a turn each have a limit, which their last step exceeds.
void check_entry_sizes(SimulatedCluster& cluster) {
  constexpr uint64_t kLastStepsBytes = 100 << 10;  // Several of the workload's largest records.
  const uint64_t limit = 10 * cluster.get_options().server.work.turn_bytes + kLastStepsBytes;
  for (ServerId server = 0; server < cluster.get_server_count(); ++server) {
    const Server* process = cluster.find_server(server);
    const uint64_t size = process == nullptr ? 0 : process->get_status().max_entry_bytes;
    if (size <= limit) continue;
    throw SimulationFailure(
        fmt::format("oversized log entry: server={} size={} limit={}", server, size, limit));
  }
}

// Each forward of a request names a higher generation than the previous one.
void check_forward_counts(SimulatedCluster& cluster, RandomWorkload& workload) {
  uint64_t max_generation = 0;
  for (ShardId shard = 0, count = cluster.get_shard_count(); shard < count; ++shard) {
    for (const RangeRow& row : cluster.fetch_shard_status(shard).owned_rows) {
      max_generation = std::max(max_generation, row.ownership.generation);
    }
  }
  for (const NodeId node : cluster.list_nodes()) {
    if (node.kind != NodeKind::kClient) continue;
    const uint64_t count = cluster.get_client(node.index).get_counters().max_forward_count;
    if (count <= max_generation) continue;
    throw SimulationFailure(
        fmt::format("forwarding loop: forward_count={} max_generation={}", count, max_generation));
  }
  if (const uint64_t count = workload.measure_max_forward_count();
      count > kMaxSettledForwardCount) {
    throw SimulationFailure(fmt::format("forward_count={} after all moves settled", count));
  }
}

// The round takes away one more disk, and would restart a lost server.
bool can_start_cold(SimulatedCluster& cluster) {
  for (ServerId server = 0; server < cluster.get_server_count(); ++server) {
    if (cluster.find_server(server) == nullptr) return false;
  }
  return absl::c_all_of(cluster.get_cluster_map().shards,
                        [](const ShardEntry& entry) { return entry.members.size() == 3; });
}

void run_fault_rounds(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                      FaultInjector& faults) {
  for (int64_t round_count = random.draw_between(2, 12); round_count > 0; --round_count) {
    const Nanoseconds duration_ns = random.draw_log_uniform(20 * kMillisecond, 1280 * kMillisecond);
    workload.start_round(duration_ns);
    faults.start_round(duration_ns);
    cluster.run_for(duration_ns);
    check_entry_sizes(cluster);
  }
  faults.stop_faults();
  wait_for_workload(cluster, workload, "after the faults stopped");
  wait_until_quiescent(cluster);
  if (random.draw_percent(45)) run_round_with_lasting_fault(cluster, random, workload);
}

}  // namespace

SimulationResult run_random_simulation(uint64_t seed, SimulationMode mode) {
  Random random(seed);
  std::string description;
  ClusterOptions options = draw_cluster_options(random, description);
  if (mode.is_congested) {
    options.server.replication.fragment_bytes = 200;
    options.server_cpu.message_ns = 150 * kMicrosecond;
  }
  if (mode.is_recovery) options.server_count = std::max(options.server_count, 3U);
  if (mode.has_several_shards) {
    options.shards_per_server = random.draw_element({2, 2, 3, 4});
    options.server.min_shard_task_bytes = random.draw_element({1, 1, 300});
    options.max_shard_task_ns = random.draw_element({50 * kMicrosecond, 2 * kMillisecond});
  }
  if (mode.has_features) FeatureWorkload::adjust_options(options);
  options.is_verbose = mode.is_verbose;
  if (mode.is_verbose) fmt::print(stderr, "settings: {}\n", description);
  SimulatedCluster cluster(options);
  for (ServerId server = 0; server < options.server_count; ++server) {
    const Nanoseconds skew_ns = random.draw_element<Nanoseconds>({0, kMillisecond, 5 * kSecond});
    cluster.get_host(make_server_node(server))
        .shift_wall_clock(random.draw_between(-skew_ns, skew_ns));
    if (random.draw_percent(15)) cluster.get_disk(server).set_latency(0, 10 * kMillisecond);
  }

  RandomWorkload workload(cluster, random.draw_seed(), mode.is_congested);
  std::optional<FeatureWorkload> features;
  if (mode.has_features) {
    const uint64_t feature_seed = random.draw_seed();
    workload.set_features(&features.emplace(cluster, feature_seed, workload.get_names()));
    // It raises the CPU time of a run by about 50%.
    if (seed % 6 == 0) features->add_snapshot_operator(feature_seed + 1);
  }
  std::optional<FaultInjector> faults;
  TracePointCounts fault_counts;
  if (mode.is_recovery) {
    for (int64_t round_count = random.draw_between(1, 3); round_count > 0; --round_count)
      run_recovery_round(cluster, random, workload, fault_counts);
  } else {
    run_fault_rounds(cluster, random, workload, faults.emplace(cluster, random.draw_seed()));
    fault_counts = faults->get_fault_counts();
    if (can_start_cold(cluster) && random.draw_percent(features ? 100 : 30))
      run_cold_start_round(cluster, random, workload, fault_counts);
  }
  if (features) features->finish_workload(fault_counts);
  check_entry_sizes(cluster);
  check_forward_counts(cluster, workload);
  verify_cluster(cluster);

  SimulationResult result{cluster.get_network().get_traffic_digest(),
                          cluster.get_trace_point_counts()};
  result.counts.merge(fault_counts);
  check_outcomes(cluster, result.counts);
  return result;
}

}  // namespace canopy::simulation
