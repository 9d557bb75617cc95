#include "simulation/backlog_timeline.h"

#include <absl/algorithm/container.h>
#include <fmt/ranges.h>

namespace canopy::simulation {
namespace {

constexpr Nanoseconds kIntervalNs = 10 * kMillisecond;
constexpr size_t kMinPrintedBacklog = 100;

}  // namespace

BacklogTimeline::BacklogTimeline(SimulatedCluster& cluster)
    : cluster_(cluster),
      start_ns_(cluster.get_now_ns()),
      trace_point_counts_(cluster.get_server_count()) {
  cluster.set_trace_point_listener([this](NodeId node, std::string_view name) {
    if (node.kind == NodeKind::kServer) ++trace_point_counts_[node.index][name];
  });
  print_interval();
}

void BacklogTimeline::print_interval() {
  const auto list_input_counts = [&](ServerId server) {
    return cluster_.get_host(make_server_node(server)).get_network().list_input_counts();
  };
  std::pair<size_t, ServerId> largest_backlog;
  for (ServerId server = 0; server < trace_point_counts_.size(); ++server) {
    largest_backlog = std::max(largest_backlog,
                               {absl::c_accumulate(list_input_counts(server), size_t{0}), server});
  }
  if (const auto [input_count, server] = largest_backlog; input_count >= kMinPrintedBacklog) {
    fmt::print("{} ms: server {}, queues {}", (cluster_.get_now_ns() - start_ns_) / kMillisecond,
               server, list_input_counts(server));
    for (const auto& [name, count] : trace_point_counts_[server])
      fmt::print(", {} {}", name, count);
    fmt::print("\n");
    std::fflush(stdout);
  }
  for (auto& counts : trace_point_counts_) counts.clear();
  cluster_.get_scheduler().schedule_after(kIntervalNs, [this] { print_interval(); });
}

}  // namespace canopy::simulation
