#include "bench/driver/move_benchmark.h"

#include <absl/cleanup/cleanup.h>

#include "bench/driver/replayer.h"
#include "bench/workload/generator.h"
#include "client/admin/subtree.h"

namespace canopy {
namespace {

// The files that are created before the move count toward MoveOptions::file_count.
constexpr int64_t kMoveStartUs = 100'000;
// Clients learn the new owner after the move, so writes in this interval still count toward it.
constexpr int64_t kSettlingUs = 200'000;
constexpr double kSlowestExpectedMoveRate = 100'000;  // Files per second.

struct MoveMeasurement {
  int64_t begin_us = 0;
  int64_t end_us = 0;
  uint64_t record_count = 0;
};
CANOPY_FIELDS(MoveMeasurement, begin_us, end_us, record_count)

WorkloadOptions make_workload_options(const MoveOptions& options) {
  const double default_seconds = 2 + options.file_count / kSlowestExpectedMoveRate;
  const auto created_count = static_cast<uint64_t>(options.create_rate * kMoveStartUs / 1e6);
  return {.root = options.root,
          .client_count = options.client_count,
          .background_rate = options.background_rate,
          .project_count = 1,
          .file_count = 1000,
          .burst_count = 1,
          .burst_rate = options.create_rate,
          .burst_seconds = options.seconds > 0 ? options.seconds : default_seconds,
          .warmup_seconds = 0,
          .burst_file_count = options.file_count - std::min(options.file_count, created_count)};
}

// The mapped files stay readable after their removal.
Workload generate_temporary_workload(const WorkloadOptions& options) {
  std::string directory = std::filesystem::temp_directory_path() / "canopy-move-XXXXXX";
  check_system_call(mkdtemp(directory.data()) == nullptr ? -1 : 0, "cannot create " + directory);
  const absl::Cleanup remove_directory = [&] { std::filesystem::remove_all(directory); };
  generate_workload(find_workload_kind("creates"), options, directory);
  return Workload(directory);
}

uint64_t fetch_exported_count(BlockingClient& admin, ShardId shard) {
  const std::vector<AdminReply> replies = admin.call_shards({{shard, GetShardStatus{}}});
  return std::get<ShardStatus>(replies.front()).counters.exported_record_count;
}

MoveMeasurement measure_move(BenchClient& client, const std::string& subtree,
                             const MoveOptions& options, Nanoseconds start_ns) {
  const auto get_time_us = [&] { return (client.get_monotonic_ns() - start_ns) / kMicrosecond; };
  BlockingClient& admin = client.get_blocking_client();
  const uint64_t initial_count = fetch_exported_count(admin, options.exporter);
  client.wait_until_time(start_ns + kMoveStartUs * kMicrosecond);
  const int64_t begin_us = get_time_us();
  move_subtree(admin, subtree, options.importer);
  return {begin_us, get_time_us(), fetch_exported_count(admin, options.exporter) - initial_count};
}

Report make_move_section(const MoveMeasurement& move, const ReplaySummary& summary) {
  const LatencyHistogram writes =
      summary.merge_intervals(&TimelineInterval::burst_writes, move.begin_us - summary.interval_us,
                              move.end_us + kSettlingUs);
  return {{"records_moved", move.record_count},
          {"duration_ms", make_ratio(move.end_us - move.begin_us, 1e3)},
          {"records_per_s", make_ratio(move.record_count * 1e6, move.end_us - move.begin_us)},
          {"longest_write_ms", make_quantile(writes, 1000)},
          {"median_write_ms", make_quantile(writes, 500)}};
}

}  // namespace

Report run_move_benchmark(const ClusterAccess& access, const MoveOptions& options) {
  const WorkloadOptions workload_options = make_workload_options(options);
  const Workload workload = generate_temporary_workload(workload_options);
  BenchClient(access).make_new_directory(options.root);
  pin_subtree(BenchClient(access).get_blocking_client(), options.root, options.exporter);
  create_entries(access, workload.setup.entries, {}, get_default_process_count());

  const auto run_move = [&](BenchClient& client, Nanoseconds start_ns) {
    return encode(measure_move(client, get_burst_root(workload_options, 0), options, start_ns));
  };
  const ReplayResult result =
      replay_trace(&access, workload.trace,
                   {.process_count = options.process_count, .concurrent_task = run_move}, nullptr);
  unpin_subtree(BenchClient(access).get_blocking_client(), options.root);

  const auto move = decode<MoveMeasurement>(result.task_output);
  Report report = make_replay_report(result.summary, 0);
  for (const char* section : {"bursts", "worst_burst"}) report.erase(section);
  verify_final_tree(access, workload, get_default_process_count(), report);
  report["move"] = make_move_section(move, result.summary);
  report["move"]["files_per_s"] = make_ratio(options.file_count * 1e6, move.end_us - move.begin_us);
  report["move"]["finished_under_load"] = move.end_us <= workload_options.burst_seconds * 1e6;
  return report;
}

}  // namespace canopy
