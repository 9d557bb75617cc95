#include "bench/driver/replayer.h"

#include <thread>

#include "bench/driver/load_monitor.h"
#include "bench/driver/replay_loop.h"
#include "bench/driver/system_calls.h"
#include "io/cpu_affinity.h"

namespace canopy {
namespace {

// Operations per second. Well below a worker's capacity, so that its queueing delay stays small.
constexpr uint64_t kRatePerProcess = 30'000;
constexpr int64_t kRateWindowUs = 100'000;

uint32_t choose_process_count(const OperationTrace& trace, Partition part) {
  const std::vector<TraceOperation>& operations = trace.operations;
  size_t peak_count = 0;
  for (size_t begin = 0, end = 0; end < operations.size(); ++end) {
    while (operations[begin].time_us + kRateWindowUs <= operations[end].time_us) ++begin;
    peak_count = std::max(peak_count, end - begin);
  }
  const uint64_t peak_rate = peak_count * (1'000'000 / kRateWindowUs) / part.count;
  return std::min<uint64_t>(peak_rate / kRatePerProcess + 1, std::max(1U, get_core_count() / 3));
}

void sleep_until(Nanoseconds time_ns) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(time_ns - SystemClock().get_monotonic_ns()));
}

void add_tree_sections(const Workload& workload,
                       const std::function<TreeDifferences(std::span<const TreeEntry>)>& compare,
                       Report& report) {
  if (!workload.final_tree) return;
  const TreeDifferences differences = compare(workload.final_tree->entries);
  report["final_tree"] = {{"entries", workload.final_tree->entries.size()},
                          {"differences", differences.count}};
  Report& rows = report["tree_differences"] = Report::array();
  for (const std::string& example : differences.examples) rows.push_back({{"example", example}});
}

// The functions of the worker processes.
class ReplayWorkers {
 public:
  ReplayWorkers(const ClusterAccess* access, const OperationTrace& trace,
                const ReplayOptions& options)
      : access_(access), trace_(trace), options_(options), recorder_(trace) {}

  const ReplaySummary& get_empty_summary() const { return recorder_.get_summary(); }

  // Returns the encoded summary, followed by the history.
  std::string replay_share(Worker& worker, Partition partition, bool has_history) {
    if (!options_.mounts.directories.empty())
      return replay_on_mounts(worker, partition, has_history);
    options_.prepare_process();
    BenchClient client(*access_, options_.opens_connections);
    ReplayLoop loop(client, worker, trace_, [&](uint32_t number) {
      return is_client_assigned(number, options_.part, partition);
    });
    const Nanoseconds start_ns = worker.wait_for_start(options_.start_wall_ns);
    if (!options_.opens_connections) sleep_until(start_ns);  // Its first turn would connect.
    auto [summary, history] = run_and_record(loop, worker, start_ns, has_history);
    const ClientCounters& counters = client.get_runtime().get_core().get_counters();
    summary.connection_count = client.count_connections();
    summary.forward_count = counters.forward_count;
    summary.max_forward_count = counters.max_forward_count;
    summary.retransmission_count = counters.retransmission_count;
    summary.peak_busy_permille = loop.get_peak_busy_permille();
    return encode(summary) + history;
  }

  // Returns the encoded ClusterLoad.
  std::string monitor_replay(Worker& worker) const {
    const auto announce_start = [] { fmt::print(stderr, "replay started\n"); };
    std::optional<BenchClient> client;
    if (access_ != nullptr && options_.part.index == 0) client.emplace(*access_);
    const Nanoseconds start_ns = worker.wait_for_start(options_.start_wall_ns);
    if (client) {
      const int64_t interval_us = get_empty_summary().interval_us;
      return encode(
          monitor_load(*client, worker, {start_ns, interval_us, options_.is_live, announce_start}));
    }
    worker.mark_finished();
    sleep_until(start_ns);
    announce_start();
    return encode(ClusterLoad());
  }

  std::string run_concurrent_task(Worker& worker) const {
    BenchClient client(*access_);
    std::string output =
        options_.concurrent_task(client, worker.wait_for_start(options_.start_wall_ns));
    worker.mark_finished();
    return output;
  }

 private:
  std::string replay_on_mounts(Worker& worker, Partition partition, bool has_history) {
    MountReplay replay(options_.mounts, trace_, [&](uint32_t number) -> std::optional<size_t> {
      if (!is_client_assigned(number, options_.part, partition)) return std::nullopt;
      return number / options_.part.count % options_.mounts.directories.size();
    });
    const auto [summary, history] =
        run_and_record(replay, worker, worker.wait_for_start(options_.start_wall_ns), has_history);
    return encode(summary) + history;
  }

  template <typename Replay>
  std::pair<ReplaySummary, std::string> run_and_record(Replay& replay, Worker& worker,
                                                       Nanoseconds start_ns, bool has_history) {
    const std::clock_t start_cpu_ticks = std::clock();
    replay.run_operations(start_ns);
    const Nanoseconds cpu_ns = (std::clock() - start_cpu_ticks) * (kSecond / CLOCKS_PER_SEC);
    worker.wait_for_end();

    std::string history;
    replay.visit_history([&](const HistoryRow& row) {
      recorder_.record_row(row);
      if (has_history) append_history_line(history, row);
    });
    ReplaySummary summary = recorder_.get_summary();
    summary.process_count = 1;
    summary.client_cpu_ns = cpu_ns;
    return {std::move(summary), std::move(history)};
  }

  const ClusterAccess* access_;
  const OperationTrace& trace_;
  const ReplayOptions& options_;
  SummaryRecorder recorder_;
};

}  // namespace

Workload::Workload(const std::filesystem::path& directory)
    : setup(read_setup_file(directory / "setup.tsv")),
      trace(read_operations_file(directory / "ops.tsv")) {
  if (exists(directory / "final.tsv")) final_tree = read_final_file(directory / "final.tsv");
}

ReplayResult replay_trace(const ClusterAccess* access, const OperationTrace& trace,
                          const ReplayOptions& options, TsvWriter* history_writer) {
  const uint32_t process_count =
      options.process_count > 0 ? options.process_count : choose_process_count(trace, options.part);
  ReplayWorkers workers(access, trace, options);
  std::vector<WorkerFunction> functions =
      partition_work(process_count, [&](Worker& worker, Partition partition) {
        return workers.replay_share(worker, partition, history_writer != nullptr);
      });
  functions.emplace_back(std::bind_front(&ReplayWorkers::monitor_replay, &workers));
  if (options.concurrent_task) {
    functions.emplace_back(std::bind_front(&ReplayWorkers::run_concurrent_task, &workers));
  }
  const bool has_progress = !options.is_live && options.mounts.directories.empty();
  const uint64_t item_count = has_progress ? trace.operations.size() / options.part.count : 0;
  const std::vector<std::string> outputs = run_workers(functions, "operations", item_count);

  ReplayResult result{workers.get_empty_summary()};
  for (const std::string& output : std::span(outputs).first(process_count)) {
    Decoder decoder(output);
    result.summary.merge_from(decoder.read<ReplaySummary>());
    if (history_writer != nullptr) history_writer->get_buffer() += decoder.get_remainder();
  }
  if (history_writer != nullptr) history_writer->flush();
  decode_into(outputs[process_count], result.summary.load);
  if (options.concurrent_task) result.task_output = outputs.back();
  return result;
}

void verify_final_tree(const ClusterAccess& access, const Workload& workload,
                       uint32_t process_count, Report& report) {
  const auto compare = [&](std::span<const TreeEntry> expected) {
    return compare_tree(access, expected, workload.setup.entries, workload.trace, process_count);
  };
  add_tree_sections(workload, compare, report);
}

void verify_local_tree(const std::string& root, const Workload& workload, Report& report) {
  const auto compare = [&](std::span<const TreeEntry> expected) {
    return compare_local_tree(root, expected, workload.setup.entries);
  };
  add_tree_sections(workload, compare, report);
}

void require_correct_replay(const Report& report) {
  const auto get_count = [&](const char* pointer) {
    return report.value(Report::json_pointer(pointer), uint64_t{0});
  };
  if (const uint64_t count = get_count("/run/wrong_results")) {
    throw WrongResultError(fmt::format("{} results differ from the expected ones", count));
  }
  if (const uint64_t count = get_count("/run/unknown_results")) {
    throw UnavailableError(fmt::format("{} operations got no reply before the timeout", count));
  }
  if (const uint64_t count = get_count("/final_tree/differences")) {
    throw WrongResultError(fmt::format("the tree differs from final.tsv in {} entries", count));
  }
}

}  // namespace canopy
