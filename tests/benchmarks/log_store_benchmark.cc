// Commit, checkpoint and restart times on the file system of $TMPDIR. Needs 16 GB there.
#include <benchmark/benchmark.h>

#include "benchmarks/create_generator.h"
#include "support/file_log.h"
#include "support/temporary_directory.h"

namespace canopy {
namespace {

constexpr ShardId kReplicaCount = 3;
constexpr uint64_t kFilesPerReplica = 31'400'000;

// One entry per sync. The checkpoints, of an empty state, let the log recycle its segments.
void commit_entry(benchmark::State& state) {
  const TemporaryDirectory directory;
  FileLog file_log(directory.get_path(), {.sync_interval_ns = 0});
  const std::string redo(state.range(0), 'r');
  for (uint64_t index = 1; state.KeepRunning(); ++index) {
    file_log.wait_until_durable(file_log.log.append_entry(0, {1, index}, index - 1, redo));
    if (state.range(1) == 0 || !file_log.log.is_checkpoint_due(0, index)) continue;
    file_log.write_checkpoint(0, {1, index}, StateStore());
    file_log.log.commit_checkpoint(0, index);
  }
  state.SetBytesProcessed(state.iterations() * state.range(0));
}
BENCHMARK(commit_entry)
    ->ArgNames({"bytes", "is_recycling"})
    ->ArgsProduct({{1000, 100'000}, {0, 1}})
    ->Iterations(20'000)
    ->UseRealTime();

// Writes a checkpoint of each replica, then logs creates until the next checkpoint is due.
void fill_directory(benchmark::State& state, const std::filesystem::path& directory) {
  FileLog file_log(directory, {});
  CreateGenerator generator;
  StateStore store;
  generator.populate_store(store, kFilesPerReplica);
  const Nanoseconds start_ns = file_log.loop.get_clock().get_monotonic_ns();
  for (ShardId shard = 0; shard < kReplicaCount; ++shard) {
    file_log.write_checkpoint(shard, {}, store);
    file_log.log.install_checkpoint(shard);
  }
  state.counters["checkpoint_seconds"] =
      static_cast<double>(file_log.loop.get_clock().get_monotonic_ns() - start_ns) / kSecond;
  for (uint64_t index = 0; !file_log.log.is_checkpoint_due(0, index); ++index) {
    const std::string redo = generator.make_redo(generator.draw_creates(1000, 0, 20'000, 20'000));
    for (ShardId shard = 0; shard < kReplicaCount; ++shard) {
      file_log.wait_until_durable(file_log.log.append_entry(shard, {1, index + 1}, index, redo));
    }
  }
  state.counters["log_bytes"] = static_cast<double>(file_log.log.get_log_bytes());
}

void restart_full_server(benchmark::State& state) {
  const TemporaryDirectory directory;
  fill_directory(state, directory.get_path());
  std::optional<FileLog> file_log;
  while (state.KeepRunning()) file_log.emplace(directory.get_path(), LogStoreSettings());
  for (const RecoveredReplica& replica : file_log.value().replicas) {
    state.counters["entries"] += static_cast<double>(replica.state.get_record_count(Table::kEntry));
  }
}
BENCHMARK(restart_full_server)->Iterations(1)->UseRealTime()->Unit(benchmark::kSecond);

}  // namespace
}  // namespace canopy
