#include "cli/monitoring/metrics.h"

#include <fmt/core.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <cmath>

namespace canopy {
namespace {

using prometheus::MetricType;

double convert_to_seconds(Nanoseconds duration_ns) {
  return static_cast<double>(duration_ns) / kSecond;
}

class MetricSet {
 public:
  using Labels = std::vector<prometheus::ClientMetric::Label>;

  // Applies to the metrics added afterwards.
  void set_labels(Labels labels) { labels_ = std::move(labels); }
  void add_gauge(const char* name, double value, const char* help) {
    add_metric(name, MetricType::Gauge, help).gauge.value = value;
  }
  void add_counter(const char* name, double value, const char* help) {
    add_metric(name, MetricType::Counter, help).counter.value = value;
  }
  void add_histogram(const char* name, const DurationHistogram& values, const char* help) {
    auto& histogram = add_metric(name, MetricType::Histogram, help).histogram;
    histogram.sample_sum = values.sum_us * convert_to_seconds(kMicrosecond);
    for (size_t index = 0; index < values.counts.size(); ++index) {
      histogram.sample_count += values.counts[index];
      histogram.bucket.push_back(
          {histogram.sample_count,
           convert_to_seconds(DurationHistogram::get_upper_bound_ns(index))});
    }
    histogram.bucket.back().upper_bound = INFINITY;
  }
  std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::ClientMetric& add_metric(const char* name, MetricType type, const char* help) {
    const auto [entry, is_new] = family_indexes_.emplace(name, families_.size());
    if (is_new) families_.push_back({name, help, type});
    return families_[entry->second].metric.emplace_back(prometheus::ClientMetric{labels_});
  }

  Labels labels_;
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string_view, size_t> family_indexes_;
};

struct ServerReading {
  ServerStatus status;
  std::vector<ShardMetrics> shards;
  uint64_t map_version = 0;
};

struct ControllerReading {
  ControllerStatus status;
  std::vector<ServerEntry> servers;
  size_t shard_count = 0;
  uint64_t map_version = 0;
  bool is_active = false;
};

ServerReading take_reading(const Server& server) {
  return {server.get_status(), server.list_shard_metrics(), server.get_cluster_map().version};
}

ControllerReading take_reading(const Controller& controller) {
  const ClusterMap& map = controller.get_cluster_map();
  return {controller.get_status(), map.servers, map.shards.size(), map.version,
          controller.is_active()};
}

std::string describe_first_replica_problem(const ServerStatus& status) {
  for (const ReplicaStatus& replica : status.replicas) {
    if (!replica.problem.empty())
      return fmt::format("shard {}: {}", replica.shard, replica.problem);
    if (replica.state == ReplicaState::kCatchingUp || replica.state == ReplicaState::kRecovering) {
      return fmt::format("shard {}: the replica is catching up or recovering", replica.shard);
    }
  }
  return {};
}

// Empty for a healthy process.
std::string describe_problem(const ServerReading& server) {
  const std::string& server_problem = server.status.problem;
  if (server.map_version == 0) {
    return server_problem.empty() ? "no controller has sent the cluster map" : server_problem;
  }
  const std::string replica_problem = describe_first_replica_problem(server.status);
  const bool has_both = !replica_problem.empty() && !server_problem.empty();
  return replica_problem + (has_both ? "; " : "") + server_problem;
}

std::string describe_problem(const ControllerReading& controller) {
  return controller.status.problem;
}

void add_shard_counters(MetricSet& metrics, const ShardCounters& counters) {
  metrics.add_counter("canopy_operations_total", counters.operation_count, "Operations decided.");
  metrics.add_counter("canopy_mutations_total", counters.mutation_count, "Operations that wrote.");
  metrics.add_counter("canopy_cross_shard_operations_total", counters.cross_shard_count,
                      "Operations that involved another shard.");
  metrics.add_counter("canopy_forwards_total", counters.forward_count, "Messages forwarded.");
  metrics.add_counter("canopy_transaction_restarts_total", counters.restart_count,
                      "Transactions that released their locks to start again.");
  metrics.add_counter("canopy_grant_fetches_total", counters.grant_fetch_count, "Grants fetched.");
  metrics.add_counter("canopy_revocations_total", counters.revocation_count, "Grants revoked.");
  metrics.add_counter("canopy_trash_evictions_total", counters.trash_eviction_count,
                      "Removed names erased before their expiry, because the trash was full.");
  metrics.add_counter("canopy_moves_total", counters.export_count, "Exports finished.");
  metrics.add_counter("canopy_exported_records_total", counters.exported_record_count,
                      "Records moved to other shards.");
  metrics.add_counter("canopy_imported_records_total", counters.imported_record_count,
                      "Records moved from other shards.");
}

void add_shard_metrics(MetricSet& metrics, const ShardMetrics& shard) {
  const std::string id = std::to_string(shard.shard);
  metrics.set_labels({{"shard", id}});
  add_shard_counters(metrics, shard.status.counters);
  metrics.add_gauge("canopy_waiting_requests", shard.status.waiting_count,
                    "Requests and messages that wait for a lock, another shard or a handoff.");
  metrics.add_gauge("canopy_longest_wait_seconds", convert_to_seconds(shard.longest_wait_ns),
                    "Wait so far of the oldest blocked request.");
  metrics.add_gauge("canopy_balancer_paused", shard.status.is_balancer_paused,
                    "1 after canopy balancer pause.");
  for (size_t table = 0; table < kTableCount; ++table) {
    metrics.set_labels({{"shard", id}, {"table", kTableNames[table]}});
    metrics.add_gauge("canopy_records", shard.status.record_counts[table], "Records stored.");
  }
}

void add_process_metrics(MetricSet& metrics, const ServerReading& server) {
  const ServerStatus& status = server.status;
  metrics.add_counter("process_cpu_seconds_total", convert_to_seconds(status.cpu_ns),
                      "User and system time.");
  metrics.add_gauge("process_resident_memory_bytes", status.resident_bytes, "Resident memory.");
  metrics.add_counter("canopy_busy_seconds_total", convert_to_seconds(status.busy_ns),
                      "Time that the event loop or the busiest shard's thread was not idle.");
  metrics.add_gauge("canopy_log_bytes", status.log_bytes, "Size of the log on disk.");
  metrics.add_counter("canopy_log_syncs_total", status.sync_count, "Syncs of the log.");
  metrics.add_histogram("canopy_commit_latency_seconds", status.commit_latency,
                        "Time from the execution of a request to the release of its reply.");
  for (const ReplicaStatus& replica : status.replicas) {
    metrics.set_labels({{"shard", std::to_string(replica.shard)}});
    metrics.add_gauge("canopy_replica_serving", replica.state == ReplicaState::kServing,
                      "1 for the primary while it serves.");
    metrics.add_gauge("canopy_replica_applied_index", replica.applied_index, "Last log entry.");
  }
  for (const auto& [resource, usage] :
       {std::pair("memory", status.capacity.memory), std::pair("disk", status.capacity.disk)}) {
    metrics.set_labels({{"resource", resource}});
    metrics.add_gauge("canopy_capacity_used_bytes", usage.used_bytes, "Use of a resource.");
    metrics.add_gauge("canopy_capacity_limit_bytes", usage.limit_bytes, "Use that causes ENOSPC.");
  }
  for (const ShardMetrics& shard : server.shards) add_shard_metrics(metrics, shard);
}

void add_process_metrics(MetricSet& metrics, const ControllerReading& controller) {
  metrics.add_gauge("canopy_controller_active", controller.is_active,
                    "1 if this controller wrote the cluster map.");
  metrics.add_counter("canopy_failovers_total", controller.status.failover_count,
                      "Changes of a shard's primary after its failure.");
  metrics.add_counter("canopy_false_failovers_total", controller.status.false_failover_count,
                      "Failovers from a server that answered within 300 ms.");
  metrics.add_counter("canopy_handovers_total", controller.status.handover_count,
                      "Planned changes of a shard's primary.");
  for (ShardId shard = 0; shard < controller.shard_count; ++shard) {
    metrics.set_labels({{"shard", std::to_string(shard)}});
    metrics.add_gauge("canopy_shard_info", 1, "1 for each shard of the cluster map.");
  }
  for (ServerId server = 0; server < controller.servers.size(); ++server) {
    metrics.set_labels({{"server", std::to_string(server)}});
    metrics.add_gauge("canopy_server_up",
                      controller.servers[server].is_up && !controller.status.hears_no_server,
                      "1 unless the server is marked as down, or this controller hears no server.");
    metrics.add_gauge("canopy_server_slow", controller.servers[server].is_slow,
                      "1 while the server is too slow to be a primary.");
  }
}

template <typename Core>
std::unique_ptr<HttpServer> start_endpoint(const std::string& address, EventLoop& loop,
                                           const Core& core) {
  if (address.empty()) return nullptr;
  const auto read_core = [&core] { return take_reading(core); };
  const auto report_health = [&loop, read_core](const std::string&) {
    const std::string problem = describe_problem(read_from_loop(loop, read_core));
    return problem.empty() ? HttpResponse{200, "ok\n"} : HttpResponse{503, problem + "\n"};
  };
  const auto report_metrics = [&loop, read_core](const std::string&) {
    const auto reading = read_from_loop(loop, read_core);
    MetricSet metrics;
    metrics.add_gauge("canopy_healthy", describe_problem(reading).empty(), "1 if /health is ok.");
    metrics.add_gauge("canopy_cluster_map_version", reading.map_version, "Latest version seen.");
    add_process_metrics(metrics, reading);
    return HttpResponse{200, metrics.format_text(), "text/plain; version=0.0.4"};
  };
  return std::make_unique<HttpServer>(
      address, HttpRoutes{{"/health", report_health}, {"/metrics", report_metrics}});
}

}  // namespace

std::unique_ptr<HttpServer> serve_metrics(const std::string& address, EventLoop& loop,
                                          const Server& server) {
  return start_endpoint(address, loop, server);
}

std::unique_ptr<HttpServer> serve_metrics(const std::string& address, EventLoop& loop,
                                          const Controller& controller) {
  return start_endpoint(address, loop, controller);
}

}  // namespace canopy
