#include "simulation/backlog_timeline.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kIntervalNs = 10 * kMillisecond;
constexpr Nanoseconds kMinPrintedBacklogNs = 20 * kMillisecond;
constexpr Nanoseconds kInputNs = 25 * kMicrosecond;  // The estimated cost of a queued message.
constexpr std::string_view kFailoverTracePoints[] = {
    "replication.suspect_busy_primary", "replication.suspect_primary", "replication.begin_fence",
    "server.start_shard"};

}  // namespace

BacklogTimeline::BacklogTimeline(SimulatedCluster& cluster)
    : cluster_(cluster),
      start_ns_(cluster.get_now_ns()),
      trace_point_counts_(cluster.get_server_count()) {
  cluster.set_trace_point_listener([this](NodeId node, std::string_view name) {
    if (node.kind != NodeKind::kServer) return;
    ++trace_point_counts_[node.index][name];
    if (name.starts_with("balancer.") || absl::c_linear_search(kFailoverTracePoints, name)) {
      fmt::print("{} ms: server {}, {}\n", (cluster_.get_now_ns() - start_ns_) / kMillisecond,
                 node.index, name);
    }
  });
  print_interval();
}

void BacklogTimeline::print_interval() {
  const auto get_network = [&](ServerId server) -> SimulatedNetwork& {
    return cluster_.get_host(make_server_node(server)).get_network();
  };
  std::vector<std::pair<Nanoseconds, ServerId>> backlogs;
  for (ServerId server = 0; server < trace_point_counts_.size(); ++server) {
    if (cluster_.get_host(make_server_node(server)).is_paused()) continue;
    const size_t input_count =
        absl::c_accumulate(get_network(server).list_input_counts(), size_t{0});
    const Nanoseconds queue_ns =
        get_network(server).get_packet_queue().get_backlog_ns(cluster_.get_now_ns());
    backlogs.emplace_back(queue_ns + input_count * kInputNs, server);
  }
  absl::c_sort(backlogs, std::greater());
  for (const auto& [backlog_ns, server] : backlogs) {
    if (backlog_ns < kMinPrintedBacklogNs) break;
    fmt::print("{} ms: server {}, backlog {} ms, queues {}",
               (cluster_.get_now_ns() - start_ns_) / kMillisecond, server,
               backlog_ns / kMillisecond, get_network(server).list_input_counts());
    for (const auto& [name, count] : trace_point_counts_[server])
      fmt::print(", {} {}", name, count);
    fmt::print("\n");
  }
  std::fflush(stdout);
  for (auto& counts : trace_point_counts_) counts.clear();
  cluster_.get_scheduler().schedule_after(kIntervalNs, [this] { print_interval(); });
}

}  // namespace canopy::simulation
