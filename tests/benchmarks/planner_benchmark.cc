// The time of one plan of a large cluster. See journal/thousand-servers.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include "controller/planner.h"
#include "replication/membership.h"

namespace canopy {
namespace {

enum class Scenario : uint8_t {
  kSteady,
  kEmptyServer,  // It has no replica, so every shard is a candidate for it.
  kLostRack,     // A third of the servers is replaced.
  kLostRackWithoutSpace,
};

class StoppedClock final : public Clock {
 public:
  Nanoseconds get_monotonic_ns() const override { return 0; }
  Nanoseconds get_wall_ns() const override { return 0; }
  Nanoseconds get_busy_ns() const override { return 0; }
};

ClusterMap make_map(uint32_t server_count, Scenario scenario) {
  ClusterMap map{.version = 1};
  const bool has_lost_rack = scenario >= Scenario::kLostRack;
  const uint32_t ring_size = server_count - (scenario == Scenario::kEmptyServer ? 1 : 0);
  for (ServerId server = 0; server < server_count; ++server) {
    map.servers.push_back({.address = fmt::format("host-{}:7000", server),
                           .failure_domain = std::to_string(has_lost_rack ? server % 3 : server),
                           .is_up = true,
                           .incarnation = 1,
                           .changed_version = 1});
    if (has_lost_rack && server % 3 == 2) map.servers.back().mode = ServerMode::kDrained;
    std::vector<ServerId> members{server % ring_size, (server + 1) % ring_size,
                                  (server + 2) % ring_size};
    if (has_lost_rack && server % 3 == 2) std::swap(members[0], members[1]);
    map.shards.push_back({.epoch = 1,
                          .primary = members[0],
                          .members = members,
                          .primary_incarnation = 1,
                          .preferred_members = members,
                          .changed_version = 1});
  }
  return map;
}

void record_reports(const ClusterMap& map, Scenario scenario, ServerMonitor& monitor) {
  std::vector<ServerReport> reports(map.servers.size());
  for (ShardId shard = 0; shard < map.shards.size(); ++shard) {
    const std::vector<ServerId>& members = map.shards[shard].members;
    for (const ServerId member : members) {
      const bool is_primary = member == members[0];
      reports[member].replicas.push_back(
          {.shard = shard, .epoch = 1, .entry_version = 1, .is_eligible = true, .is_intact = true});
      reports[member].replicas.back().is_serving = is_primary;
      if (is_primary) reports[member].replicas.back().ready_backups = {members[1], members[2]};
    }
  }
  for (ServerId server = 0; server < map.servers.size(); ++server) {
    reports[server].incarnation = reports[server].map_version = 1;
    reports[server].is_registered = true;
    if (scenario == Scenario::kLostRackWithoutSpace)
      reports[server].capacity_level = CapacityLevel::kShedding;
    monitor.record_report(server, reports[server]);
  }
}

void measure_plan(benchmark::State& state) {
  const auto scenario = static_cast<Scenario>(state.range(1));
  const ClusterMap map = make_map(state.range(0), scenario);
  const ControllerSettings settings;
  const StoppedClock clock;
  ServerMonitor monitor(settings, clock);
  monitor.record_map({}, map);
  record_reports(map, scenario, monitor);
  while (state.KeepRunning()) {
    const std::optional<Plan> plan =
        plan_next_map(map, monitor, settings, /*records_all_commits=*/false);
    state.counters["changes"] = plan ? plan->events.size() : 0;
  }
}
BENCHMARK(measure_plan)
    ->ArgNames({"servers", "scenario"})
    ->ArgsProduct({{63, 255, 999}, {0, 1, 2, 3}})
    ->Unit(benchmark::kMillisecond);

}  // namespace
}  // namespace canopy
