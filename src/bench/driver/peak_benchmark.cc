#include "bench/driver/peak_benchmark.h"

#include "bench/driver/bulk_load.h"
#include "bench/driver/client_multiplexer.h"
#include "bench/driver/load_monitor.h"
#include "client/admin/subtree.h"

namespace canopy {
namespace {

constexpr int64_t kSampleIntervalUs = 100'000;

// The paths of a run. A request stream is a sequence of requests, each sent when the previous one
// returns. For the renames, each request stream moves its own entry around directories pinned to
// different shards.
struct PeakPlan {
  const PeakOptions& options;
  uint64_t shard_count = 0;
  BulkTree layout = {{options.root, options.kind == PeakKind::kCreateFlat ? 0 : options.file_count},
                     options.kind == PeakKind::kCreateFlat};

  bool has_renames() const { return options.kind >= PeakKind::kRenameFile; }
  uint64_t count_request_streams() const {
    return uint64_t{options.process_count} * options.connection_count * options.pipeline_depth;
  }
  std::string get_shard_directory(uint64_t shard) const {
    return fmt::format("{}/shard-{}", options.root, shard);
  }
  std::string get_renamed_path(uint64_t stream, uint64_t step) const {
    return make_output_path(get_shard_directory((stream + step) % shard_count), stream);
  }

  TaskStep make_step(uint64_t stream, uint64_t step, RandomEngine& random) const {
    if (has_renames()) {
      return {TraceCall::kRename, get_renamed_path(stream, step),
              get_renamed_path(stream, step + 1)};
    }
    if (options.kind == PeakKind::kStat) {
      return {TraceCall::kStat, layout.get_file(draw_index(random, options.file_count))};
    }
    const std::string directory =
        layout.get_directory(draw_index(random, layout.count_directories()));
    return {TraceCall::kCreate,
            make_output_path(directory, step * count_request_streams() + stream)};
  }

  std::vector<std::pair<std::string, ShardId>> list_pins() const {
    if (options.shard) return {{options.root, *options.shard}};
    std::vector<std::pair<std::string, ShardId>> pins;
    for (ShardId shard = 0; has_renames() && shard < shard_count; ++shard) {
      pins.emplace_back(get_shard_directory(shard), shard);
    }
    return pins;
  }
};

struct PeakTotals {
  LatencyHistogram latencies;    // Of the requests that returned in the measured interval.
  uint64_t completed_count = 0;  // Including the warm-up.
  uint64_t connection_count = 0;
};
CANOPY_FIELDS(PeakTotals, latencies, completed_count, connection_count)

Nanoseconds convert_to_nanoseconds(double seconds) { return std::llround(seconds * kSecond); }

// The request streams of one worker process.
class ClosedLoop {
 public:
  ClosedLoop(const ClusterAccess& access, const PeakPlan& plan, Partition partition)
      : plan_(plan), random_(partition.index) {
    const uint64_t first_request_stream = partition.get_begin(plan.count_request_streams());
    const char type = plan.options.kind == PeakKind::kRenameDirectory ? 'd' : 'f';
    while (clients_.size() < plan.options.connection_count) {
      BenchClient& client = clients_.emplace_back(access);
      totals_.connection_count += client.count_connections();
      for (uint32_t count = 0; count < plan.options.pipeline_depth; ++count) {
        const uint64_t stream = first_request_stream + request_streams_.size();
        request_streams_.push_back({&client, stream});
        if (plan.has_renames()) client.submit_creation(type, plan.get_renamed_path(stream, 0));
      }
      client.drain_pipeline();
    }
  }

  const PeakTotals& run_request_streams(Worker& worker) {
    const Nanoseconds start_ns = worker.wait_for_start(plan_.options.start_wall_ns);
    begin_ns_ = start_ns + convert_to_nanoseconds(plan_.options.warmup_seconds);
    end_ns_ = begin_ns_ + convert_to_nanoseconds(plan_.options.seconds);
    clients_.front().wait_until_time(start_ns);
    for (RequestStream& stream : request_streams_) submit_request(stream);
    run_clients_until(clients_, [this] { return finished_count_ == request_streams_.size(); });
    worker.wait_for_end();
    return totals_;
  }

 private:
  struct RequestStream {
    BenchClient* client = nullptr;
    uint64_t index = 0;
    uint64_t step_count = 0;
    TaskStep step;
    Nanoseconds sent_ns = 0;

    TraceOperation get_operation() const {
      return {.call = step.call, .path = step.path, .argument = step.argument};
    }
  };

  void submit_request(RequestStream& stream) {
    BenchClient& client = *stream.client;
    stream.step = plan_.make_step(stream.index, stream.step_count++, random_);
    stream.sent_ns = client.get_monotonic_ns();
    client.get_runtime().get_core().submit_request(
        client.get_blocking_client().get_cache(), client.make_request(stream.get_operation()),
        [this, &stream](const Response& response) { handle_response(stream, response); });
  }

  void handle_response(RequestStream& stream, const Response& response) {
    require_success(stream.get_operation(), response.error);
    ++totals_.completed_count;
    const Nanoseconds now_ns = stream.client->get_monotonic_ns();
    if (now_ns >= end_ns_) {
      ++finished_count_;
      return;
    }
    if (now_ns >= begin_ns_) totals_.latencies.add_value((now_ns - stream.sent_ns) / kMicrosecond);
    submit_request(stream);
  }

  const PeakPlan& plan_;
  RandomEngine random_;
  std::deque<BenchClient> clients_;
  std::vector<RequestStream> request_streams_;
  size_t finished_count_ = 0;
  Nanoseconds begin_ns_ = 0;  // The measured interval.
  Nanoseconds end_ns_ = 0;
  PeakTotals totals_;
};

PeakPlan prepare_directories(const ClusterAccess& access, const PeakOptions& options) {
  BenchClient client(access);
  BlockingClient& admin = client.get_blocking_client();
  PeakPlan plan{options, admin.wait_for_cluster_map().shards.size()};
  if (plan.has_renames() && options.shard) {
    throw std::invalid_argument("cross-shard renames cannot be pinned to one shard");
  }
  client.make_new_directory(options.root);
  for (const auto& [path, shard] : plan.list_pins()) {
    if (path != options.root) client.make_new_directory(path);
    pin_subtree(admin, path, shard);
  }
  return plan;
}

void remove_pins(const ClusterAccess& access, const PeakPlan& plan) {
  BenchClient client(access);
  for (const auto& [path, shard] : plan.list_pins()) {
    unpin_subtree(client.get_blocking_client(), path);
  }
}

void verify_entries(const ClusterAccess& access, const PeakPlan& plan, uint64_t completed_count) {
  const uint32_t process_count = plan.options.process_count;
  if (plan.has_renames()) {
    require_entry_count(access, plan.shard_count,
                        std::bind_front(&PeakPlan::get_shard_directory, &plan),
                        plan.count_request_streams(), process_count);
  } else if (plan.options.kind != PeakKind::kStat) {
    require_entry_count(access, plan.layout.count_directories(),
                        std::bind_front(&BulkTree::get_directory, &plan.layout),
                        plan.layout.tree.file_count + completed_count, process_count);
  }
}

std::pair<PeakTotals, ClusterLoad> apply_load(const ClusterAccess& access, const PeakPlan& plan) {
  const PeakOptions& options = plan.options;
  std::vector<WorkerFunction> functions =
      partition_work(options.process_count, [&](Worker& worker, Partition partition) {
        return encode(ClosedLoop(access, plan, partition).run_request_streams(worker));
      });
  functions.emplace_back([&](Worker& worker) {
    BenchClient client(access);
    const MonitorOptions monitor{
        .start_ns = worker.wait_for_start(options.start_wall_ns) +
                    convert_to_nanoseconds(options.warmup_seconds),
        .interval_us = kSampleIntervalUs,
        .on_start = [&] { fmt::print(stderr, "measuring for {} s\n", options.seconds); }};
    return encode(monitor_load(client, worker, monitor));
  });
  const std::vector<std::string> outputs = run_workers(functions, "", 0);
  PeakTotals totals;
  for (const std::string& output : std::span(outputs).first(options.process_count)) {
    const auto share = decode<PeakTotals>(output);
    totals.latencies.merge_from(share.latencies);
    totals.completed_count += share.completed_count;
    totals.connection_count += share.connection_count;
  }
  return {totals, decode<ClusterLoad>(outputs.back())};
}

}  // namespace

Report run_peak_benchmark(const ClusterAccess& access, const PeakOptions& options) {
  const PeakPlan plan = prepare_directories(access, options);
  if (!plan.has_renames()) populate_tree(access, plan.layout, options.process_count);
  const auto [totals, load] = apply_load(access, plan);
  remove_pins(access, plan);
  verify_entries(access, plan, totals.completed_count);
  return {{"peak",
           {{"root", escape_text(options.root)},
            {"operations", totals.latencies.count},
            {"operations_per_s", make_ratio(totals.latencies.count, options.seconds)},
            {"median_ms", make_quantile(totals.latencies, 500)},
            {"p999_ms", make_quantile(totals.latencies, 999)},
            {"longest_ms", make_quantile(totals.latencies, 1000)},
            {"processes", options.process_count},
            {"connections", totals.connection_count},
            {"outstanding_requests", plan.count_request_streams()}}},
          {"servers", make_server_section(load)}};
}

}  // namespace canopy
