#include "simulation/random_recovery.h"

#include <fmt/format.h>

#include <numeric>

#include "client/admin/repair.h"
#include "client/admin/server_lifecycle.h"
#include "replication/membership.h"
#include "simulation/cluster_checks.h"

namespace canopy::simulation {
namespace {

using DiskCopies = std::vector<SimulatedDisk::Image>;  // Indexed by ServerId.

class RecoveryRound {
 public:
  RecoveryRound(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                TracePointCounts& counts)
      : cluster_(cluster), random_(random), workload_(workload), counts_(counts) {}

  // Each shard keeps two replicas that work and reach each other, except during the restart.
  void combine_faults() {
    workload_.start_round(kSecond);
    run_for_random_time(200 * kMillisecond);
    const std::vector<ServerId> servers = draw_server_order();
    const bool is_disk_hung = random_.draw_percent(40);
    if (is_disk_hung) {
      record_fault(fmt::format("server{}", servers[0]), "fault.lasting_hung_disk");
      cluster_.set_disk_stalled(servers[0], true);
    } else {
      record_fault(fmt::format("server{} server{}", servers[0], servers[1]),
                   "fault.lasting_broken_link");
      const auto [first, second] =
          std::pair(make_server_node(servers[0]), make_server_node(servers[1]));
      cluster_.get_network().block_link(first, second);
      if (random_.draw_percent(50)) cluster_.get_network().block_link(second, first);
    }
    run_for_random_time(8 * kSecond);

    const ServerId target = random_.draw_element(servers);
    // A hung server can be the only one that could join.
    const bool is_drain =
        servers.size() > kMaxMemberCount + is_disk_hung && random_.draw_percent(50);
    is_drain ? drain_server(target) : restart_server(target);
    wait_until([&] { return workload_.is_idle(); }, "the requests during the second fault");
    workload_.start_round(100 * kMillisecond);
    wait_until([&] { return workload_.is_idle(); }, "the requests after the second fault");
    cluster_.get_network().heal_partitions();
    cluster_.set_disk_stalled(servers[0], false);
    if (is_drain) set_server_mode(target, ServerMode::kActive);
  }

  // Requests run meanwhile, so a shard that serves from old disks shows in the history.
  void start_on_old_disks() {
    cluster_.run_for(kSecond);
    DiskCopies old_disks = copy_disks();
    const std::vector<uint64_t> old_indexes = list_committed_indexes();
    const ClusterMap old_map = cluster_.get_cluster_map();
    workload_.start_round(20 * kMillisecond);
    wait_until([&] { return workload_.is_idle(); }, "the requests before the stop");
    wait_until_quiescent(cluster_);
    // The controllers may know none, some or all of the last commits.
    run_for_random_time(2 * kSecond);
    // Only the controllers' memory then has the last commits. They know those of 2 s ago.
    const bool is_etcd_down = random_.draw_percent(30);
    const std::vector<uint64_t> known_indexes = list_committed_indexes();
    const uint32_t failure_percent = cluster_.get_etcd().get_settings().failure_percent;
    if (is_etcd_down) {
      record_fault("", "fault.etcd_outage_during_stop");
      cluster_.get_etcd().get_settings().failure_percent = 100;
      // After a failed request, a controller starts no write, which could still take effect.
      cluster_.get_client().make_blocking_client().fetch_process_statuses(kSecond);
      cluster_.run_for(2 * kSecond);
    }
    crash_servers(draw_server_order());
    DiskCopies current_disks = copy_disks();
    cluster_.run_for(3 * kSecond);

    workload_.start_round(20 * kMillisecond);
    const std::vector<ServerId> refused = list_refused_servers(
        old_map, old_indexes, is_etcd_down ? known_indexes : list_recorded_indexes());
    const bool has_empty_disk = random_.draw_percent(40);
    if (!refused.empty()) {
      record_fault(fmt::format("servers {}", fmt::join(refused, ",")), "fault.all_disks_old");
      if (has_empty_disk) {
        const ServerId server = random_.draw_element(refused);
        record_fault(fmt::format("server{}", server), "fault.empty_disk_among_old");
        old_disks[server] = {};
        if (random_.draw_percent(50)) current_disks[server] = {};
      }
      start_servers(draw_server_order(), old_disks);
      cluster_.run_for(3 * kSecond);
    }
    cluster_.get_etcd().get_settings().failure_percent = failure_percent;
    if (!refused.empty()) {
      if (is_etcd_down) cluster_.run_for(5 * kSecond);
      disturb_barrier(old_disks);
      crash_servers(draw_server_order());
    }
    start_servers(draw_server_order(), current_disks);
    wait_until([&] { return workload_.is_idle(); }, "the requests after the start");
  }

  // All servers lose power under load. One returns only after it has been declared absent.
  void start_without_one_server() {
    workload_.start_round(200 * kMillisecond);
    run_for_random_time(200 * kMillisecond);
    crash_servers(draw_server_order());
    std::vector<ServerId> servers = draw_server_order();
    const ServerId absent = servers.back();
    servers.pop_back();
    record_fault(fmt::format("server{}", absent), "fault.absent_server_in_cold_start");
    start_servers(servers, copy_disks());
    run_for_random_time(5 * kSecond);
    BlockingClient client = cluster_.get_client().make_blocking_client();
    require_refusal([&] { needs_repair(client); }, "fsck --repair");
    call_controller(client, DeclareAbsent{absent});
    wait_until([&] { return workload_.is_idle(); }, "the requests without the absent server");
    cluster_.restart_server(absent);
  }

  void lose_etcd_data() {
    record_fault("", "fault.lost_etcd");
    workload_.start_round(200 * kMillisecond);
    run_for_random_time(200 * kMillisecond);
    crash_servers(draw_server_order());
    const uint32_t controller_count = cluster_.get_options().controller_count;
    for (uint32_t index = 0; index < controller_count; ++index) cluster_.crash_controller(index);
    cluster_.run_for(kSecond);
    cluster_.get_etcd().lose_data();
    for (uint32_t index = 0; index < controller_count; ++index) cluster_.restart_controller(index);
    BlockingClient client = cluster_.get_client().make_blocking_client();
    const uint32_t server_count = cluster_.get_server_count();
    if (random_.draw_percent(30)) {
      record_fault("", "fault.rebuild_with_wrong_count");
      std::vector<ServerId> servers = draw_server_order();
      const uint32_t low_count = random_.draw_between(1, server_count - 1);
      std::erase_if(servers, [&](ServerId server) { return server >= low_count; });
      start_servers(servers, copy_disks());
      cluster_.run_for(3 * kSecond);
      require_refusal([&] { call_controller(client, RebuildMap{low_count}); }, "rebuild-map");
    }
    start_servers(draw_server_order(), copy_disks());
    cluster_.run_for(3 * kSecond);
    call_controller(client, RebuildMap{server_count});
    wait_until([&] { return workload_.is_idle(); }, "the requests after the rebuild");
  }

 private:
  void record_fault(std::string_view details, const char* name) {
    cluster_.log_event(fmt::format("{} {}", name, details));
    ++counts_[name];
  }

  static void require_refusal(const std::function<void()>& run_command, std::string_view name) {
    try {
      run_command();
    } catch (const SimulationFailure&) {
      throw;
    } catch (const std::runtime_error&) {
      return;
    }
    throw SimulationFailure(fmt::format("`{}` has proceeded while a server was missing", name));
  }

  void run_for_random_time(Nanoseconds max_ns) {
    cluster_.run_for(random_.draw_log_uniform(kMillisecond, max_ns));
  }

  void wait_until(const std::function<bool()>& condition, std::string_view subject) {
    if (cluster_.run_until(condition)) return;
    throw SimulationFailure(fmt::format("timeout of {}: {}", subject, describe_activity(cluster_)));
  }

  std::vector<ServerId> draw_server_order() {
    std::vector<ServerId> servers(cluster_.get_server_count());
    std::iota(servers.begin(), servers.end(), 0);
    for (size_t count = servers.size(); count > 1; --count)
      std::swap(servers[count - 1], servers[random_.draw_index(count)]);
    return servers;
  }

  void set_server_mode(ServerId server, ServerMode mode) {
    BlockingClient client = cluster_.get_client().make_blocking_client();
    call_controller(client, SetServerMode{server, mode});
  }

  void drain_server(ServerId server) {
    record_fault(fmt::format("server{}", server), "fault.drain_during_fault");
    set_server_mode(server, ServerMode::kDrained);
    const auto has_replica = [&](const ShardEntry& entry) {
      return contains_server(list_hosts(entry), server);
    };
    for (int second = 0; absl::c_any_of(cluster_.get_cluster_map().shards, has_replica); ++second) {
      if (second == 120)
        throw SimulationFailure("timeout of the drain: " + describe_activity(cluster_));
      cluster_.run_for(kSecond);
    }
  }

  void restart_server(ServerId server) {
    record_fault(fmt::format("server{}", server), "fault.restart_during_fault");
    crash_servers({server});
    run_for_random_time(3 * kSecond);
    cluster_.restart_server(server);
  }

  DiskCopies copy_disks() {
    DiskCopies copies;
    for (ServerId server = 0; server < cluster_.get_server_count(); ++server)
      copies.push_back(cluster_.get_disk(server).copy_image());
    return copies;
  }

  void crash_servers(const std::vector<ServerId>& servers) {
    const CrashKind kind = random_.draw_percent(70) ? CrashKind::kKill : CrashKind::kPowerLoss;
    for (const ServerId server : servers) cluster_.crash_server(server, kind);
  }

  // Skips the running servers.
  void start_servers(const std::vector<ServerId>& servers, const DiskCopies& disks) {
    for (const ServerId server : servers) {
      if (cluster_.find_server(server) != nullptr) continue;
      cluster_.get_disk(server).restore_image(disks[server]);
      cluster_.restart_server(server);
      run_for_random_time(kSecond);
    }
  }

  // Indexed by shard, like the next one.
  std::vector<uint64_t> list_committed_indexes() {
    std::vector<uint64_t> indexes;
    for (const ShardEntry& entry : cluster_.get_cluster_map().shards) {
      const auto status = cluster_.find_replica_status(entry.primary, indexes.size());
      indexes.push_back(status ? status->committed_index : 0);
    }
    return indexes;
  }

  std::vector<uint64_t> list_recorded_indexes() {
    std::vector<uint64_t> indexes;
    for (const ShardEntry& entry : cluster_.get_cluster_map().shards)
      indexes.push_back(entry.committed_index);
    return indexes;
  }

  // The members of one shard whose known commit follows `old_indexes`. Empty if there is none, or
  // if any members have changed, because a former member's copy is like an empty disk.
  std::vector<ServerId> list_refused_servers(const ClusterMap& old_map,
                                             const std::vector<uint64_t>& old_indexes,
                                             const std::vector<uint64_t>& known_indexes) {
    const std::vector<ShardEntry> shards = cluster_.get_cluster_map().shards;
    std::vector<ServerId> servers;
    for (ShardId shard = 0; shard < shards.size(); ++shard) {
      if (shards[shard].members != old_map.shards[shard].members) return {};
      if (known_indexes[shard] > old_indexes[shard] + 1) servers = shards[shard].members;
    }
    return servers;
  }

  // Neither a restart on an old disk nor one of a controller may open the barrier.
  void disturb_barrier(const DiskCopies& old_disks) {
    for (int64_t count = random_.draw_between(0, 4); count > 0; --count) {
      if (random_.draw_percent(30)) {
        const uint32_t index = random_.draw_index(cluster_.get_options().controller_count);
        cluster_.crash_controller(index);
        cluster_.restart_controller(index);
      } else {
        const ServerId server = random_.draw_index(cluster_.get_server_count());
        crash_servers({server});
        run_for_random_time(3 * kSecond);
        start_servers({server}, old_disks);
      }
      run_for_random_time(3 * kSecond);
    }
    counts_["fault.shard_at_barrier"] +=
        absl::c_count_if(cluster_.get_cluster_map().shards, waits_at_barrier);
  }

  SimulatedCluster& cluster_;
  Random& random_;
  RandomWorkload& workload_;
  TracePointCounts& counts_;
};

}  // namespace

void run_recovery_round(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                        TracePointCounts& counts) {
  RecoveryRound round(cluster, random, workload, counts);
  (round.*random.draw_element({&RecoveryRound::combine_faults, &RecoveryRound::combine_faults,
                               &RecoveryRound::start_on_old_disks,
                               &RecoveryRound::start_without_one_server,
                               &RecoveryRound::lose_etcd_data}))();
  wait_until_quiescent(cluster);
}

void run_cold_start_round(SimulatedCluster& cluster, Random& random, RandomWorkload& workload,
                          TracePointCounts& counts) {
  RecoveryRound round(cluster, random, workload, counts);
  random.draw_percent(65) ? round.start_on_old_disks() : round.start_without_one_server();
  wait_until_quiescent(cluster);
}

}  // namespace canopy::simulation
