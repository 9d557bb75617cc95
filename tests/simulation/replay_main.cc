// Replays a `canopy bench generate` workload in simulated time, on more servers than real machines
// allow. Prints one line per second and per burst. See journal/scaling.md.
#include <CLI/CLI.hpp>
#include <deque>

#include "bench/report/latency_histogram.h"
#include "bench/trace_format.h"
#include "simulation/backlog_timeline.h"

// Read by jemalloc. Huge pages shorten a run, which is bound by TLB and cache misses.
extern "C" {
const char* malloc_conf = "thp:always,metadata_thp:always";
}

namespace canopy::simulation {
namespace {

constexpr size_t kSetupBatchSize = 4096;

void require_result(bool is_expected, std::string_view path, int error) {
  if (!is_expected) throw SimulationFailure(fmt::format("{}: unexpected error {}", path, error));
}

class SimulatedReplay {
 public:
  SimulatedReplay(const ClusterOptions& options, uint32_t process_count,
                  const std::filesystem::path& workload)
      : cluster_(options),
        process_count_(process_count),
        trace_(read_operations_file(workload / "ops.tsv")),
        writes_by_tag_(trace_.tags.size()) {
    load_tree(read_setup_file(workload / "setup.tsv").entries);
    for (uint32_t index = 0; index < process_count; ++index) {
      SimulatedHost& host = cluster_.add_client().get_host();
      host.post_task(0, [&host, server_count = options.server_count] {
        for (ServerId server = 0; server < server_count; ++server) {
          host.get_network().open_connection(make_server_node(server), TrafficClass::kClient);
        }
      });
    }
    cluster_.run_for(kSecond);
  }

  // The writes that finish from `time_ms` until the next fault are reported under `name`.
  void schedule_fault(const std::string& name, int64_t time_ms,
                      const std::function<void(SimulatedCluster&)>& inject_fault) {
    cluster_.get_scheduler().schedule_after(time_ms * kMillisecond, [=, this] {
      writes_by_fault_.emplace_back(name, LatencyHistogram());
      inject_fault(cluster_);
    });
  }

  void run_operations(bool prints_timeline) {
    std::optional<BacklogTimeline> timeline;
    if (prints_timeline) timeline.emplace(cluster_);
    start_ns_ = cluster_.get_now_ns();
    int64_t second = 0;
    for (const TraceOperation& operation : trace_.operations) {
      cluster_.run_for(start_ns_ + operation.time_us * kMicrosecond - cluster_.get_now_ns());
      if (operation.time_us / 1'000'000 > second) print_second(second++);
      ++outstanding_count_;
      auto& queue = queues_[operation.client];
      queue.push_back(&operation);
      if (queue.size() == 1) start_operation(operation);
    }
    wait_for_replies();
    for (size_t index = 0; index < trace_.tags.size(); ++index) {
      fmt::print("{}: {}\n", trace_.tags[index], format_latencies(writes_by_tag_[index]));
    }
    for (const auto& [name, writes] : writes_by_fault_) {
      fmt::print("{}: {}\n", name, format_latencies(writes));
    }
  }

 private:
  static std::string format_latencies(const LatencyHistogram& writes) {
    if (writes.count == 0) return "no write";
    return fmt::format("write median {} ms, p99.9 {} ms, maximum {} ms",
                       writes.get_quantile_us(500) / 1000, writes.get_quantile_us(999) / 1000,
                       writes.get_quantile_us(1000) / 1000);
  }

  void wait_for_replies() {
    if (!cluster_.run_until([&] { return outstanding_count_ == 0; })) {
      throw SimulationFailure(fmt::format("{} requests got no reply", outstanding_count_));
    }
  }

  // One depth at a time, so that each parent exists.
  void load_tree(std::vector<TreeEntry> entries) {
    const auto get_depth = [](const TreeEntry& entry) { return absl::c_count(entry.path, '/'); };
    std::ranges::stable_sort(entries, {}, get_depth);
    for (size_t index = 0; index < entries.size(); ++index) {
      const TreeEntry& entry = entries[index];
      if (index > 0 &&
          (index % kSetupBatchSize == 0 || get_depth(entry) > get_depth(entries[index - 1]))) {
        wait_for_replies();
      }
      ++outstanding_count_;
      const TraceCall call = entry.type == 'd' ? TraceCall::kMkdir : TraceCall::kCreate;
      cluster_.get_client().submit_request(make_trace_request({.call = call, .path = entry.path}),
                                           [this, &entry](const Response& response) {
                                             require_result(response.error == 0, entry.path,
                                                            response.error);
                                             --outstanding_count_;
                                           });
    }
    wait_for_replies();
  }

  void start_operation(const TraceOperation& operation) {
    cluster_.get_client(1 + operation.client % process_count_)
        .submit_request(
            make_trace_request(operation),
            [this, &operation](const Response& response) { finish_operation(operation, response); },
            operation.client / process_count_);
  }

  void finish_operation(const TraceOperation& operation, const Response& response) {
    require_result(trace_.is_expected(operation, response.error), operation.path, response.error);
    if (is_write(operation.call)) {
      const int64_t latency_us =
          (cluster_.get_now_ns() - start_ns_) / kMicrosecond - operation.time_us;
      (writes_by_fault_.empty() ? writes_by_tag_[operation.tag_index]
                                : writes_by_fault_.back().second)
          .add_value(latency_us);
      recent_writes_.add_value(latency_us);
    }
    --outstanding_count_;
    auto& queue = queues_[operation.client];
    queue.erase(queue.begin());
    if (!queue.empty()) start_operation(*queue.front());
  }

  void print_second(int64_t second) {
    fmt::print("second {}: {}", second, format_latencies(std::exchange(recent_writes_, {})));
    for (const char* name : {"balancer.split_by_heat", "router.forwarded", "client.retransmit",
                             "gossip.delayed_burst", "replication.append_entry"}) {
      const uint64_t count = cluster_.get_trace_point_count(name);
      fmt::print(", {} {}", name, count - std::exchange(printed_counts_[name], count));
    }
    fmt::print("\n");
    std::fflush(stdout);
  }

  SimulatedCluster cluster_;
  const uint32_t process_count_;
  const OperationTrace trace_;
  Nanoseconds start_ns_ = 0;
  size_t outstanding_count_ = 0;
  // By logical client. The first operation is running.
  absl::flat_hash_map<uint32_t, std::vector<const TraceOperation*>> queues_;
  std::vector<LatencyHistogram> writes_by_tag_;
  std::vector<std::pair<std::string, LatencyHistogram>> writes_by_fault_;
  LatencyHistogram recent_writes_;
  TracePointCounts printed_counts_;
};

int run_command(int argument_count, char** arguments) {
  ClusterOptions options{
      .records_history = false,
      .server = {},
      .server_cpu = {.message_ns = 25 * kMicrosecond, .kibibyte_ns = 10 * kMicrosecond},
      .network = {.minimum_delay_ns = kMillisecond, .maximum_delay_ns = 2 * kMillisecond}};
  uint32_t process_count = 1;
  std::string workload;
  bool prints_timeline = false;
  std::optional<int64_t> kill_ms, pause_ms;
  CLI::App app("Replay a workload in the simulator");
  app.add_option("WORKLOAD", workload)->required();
  app.add_option("--servers", options.server_count)->required();
  app.add_option("--processes", process_count, "Client processes")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed);
  app.add_flag("--timeline", prints_timeline, "Print the largest backlog every 10 ms");
  app.add_option("--kill-at-ms", kill_ms, "Kill server N/2")->check(CLI::NonNegativeNumber);
  app.add_option("--pause-at-ms", pause_ms, "Pause server N/4")->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argument_count, arguments);
  SimulatedReplay replay(options, process_count, workload);
  if (kill_ms) {
    replay.schedule_fault("kill", *kill_ms, [](SimulatedCluster& cluster) {
      cluster.crash_server(cluster.get_server_count() / 2);
    });
  }
  if (pause_ms) {
    replay.schedule_fault("pause", *pause_ms, [](SimulatedCluster& cluster) {
      cluster.get_host(make_server_node(cluster.get_server_count() / 4)).set_paused(true);
    });
  }
  replay.run_operations(prints_timeline);
  return 0;
}

}  // namespace
}  // namespace canopy::simulation

int main(int argument_count, char** arguments) {
  try {
    return canopy::simulation::run_command(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "%s\n", error.what());
    return 1;
  }
}
