// Speed and memory use of StateStore. Run measure_memory first or alone: it needs an unused heap.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include "benchmarks/create_generator.h"
#include "storage/log_store.h"
#include "storage/state_scanner.h"

namespace canopy {
namespace {

constexpr uint64_t kFileCount = 31'000'000;
constexpr uint64_t kDirectoryCount = kFileCount / CreateGenerator::kFilesPerDirectory;
constexpr size_t kCreatesPerTurn = 250;
constexpr uint64_t kHandoffRecordCount = 512;

struct PopulatedStore {
  PopulatedStore() { generator.populate_store(store, kFileCount); }

  // Returns the first of `count` directories that no benchmark has used, or of all existing ones.
  uint64_t allocate_directories(uint64_t count) {
    return count == kDirectoryCount ? 0 : std::exchange(next_directory, next_directory + count);
  }

  CreateGenerator generator;
  StateStore store;
  uint64_t next_directory = kDirectoryCount;
};

PopulatedStore& get_populated_store() {
  static PopulatedStore populated;
  return populated;
}

double get_peak_resident_bytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_maxrss) * 1024;
}

void measure_memory(benchmark::State& state) {
  const double initial_bytes = get_peak_resident_bytes();
  while (state.KeepRunningBatch(kFileCount)) get_populated_store();
  state.counters["bytes_per_file"] = (get_peak_resident_bytes() - initial_bytes) / kFileCount;
}
BENCHMARK(measure_memory)->Iterations(kFileCount);

void create_files(benchmark::State& state) {
  PopulatedStore& populated = get_populated_store();
  const bool is_primary = state.range(0) != 0;
  const uint64_t first_directory = populated.allocate_directories(state.range(1));
  LoggedStore logged(populated.store);
  while (state.KeepRunningBatch(kCreatesPerTurn)) {
    state.PauseTiming();
    const auto creates =
        populated.generator.draw_creates(kCreatesPerTurn, first_directory, state.range(1));
    const std::string redo = populated.generator.make_redo(creates);
    state.ResumeTiming();
    if (is_primary) {
      for (const CreateKeys& keys : creates) {
        benchmark::DoNotOptimize(populated.generator.execute_create(logged, keys));
      }
      logged.take_changes();
    } else {
      populated.store.apply_batch(redo);
    }
  }
}
BENCHMARK(create_files)
    ->ArgNames({"is_primary", "directories"})
    ->ArgsProduct({{0, 1}, {1, 20'000, kDirectoryCount}})
    ->Iterations(5'000'000);

// The work of the exporter and of the importer, per record.
void migrate_records(benchmark::State& state) {
  LoggedStore exporter(get_populated_store().store);
  StateStore imported;
  LoggedStore importer(imported);
  MutationBatch handoff;
  while (state.KeepRunningBatch(kHandoffRecordCount)) {
    const std::string end =
        exporter.get_state().skip_entries({}, kKeySpaceEnd, kHandoffRecordCount).next_key;
    exporter.get_state().scan_range(Table::kEntry, {}, end,
                                    [&](std::string_view key, std::string_view value) {
                                      handoff.add_put(Table::kEntry, key, value);
                                      return true;
                                    });
    exporter.erase_range(Table::kEntry, {}, end);
    exporter.take_changes();
    importer.apply_batch(handoff.take_bytes());
    importer.take_changes();
  }
}
BENCHMARK(migrate_records)->Iterations(5'000'000);

// The time of one checkpoint slice.
void scan_slice(benchmark::State& state) {
  const StateStore& store = get_populated_store().store;
  StateScanner scanner;
  while (state.KeepRunning()) scanner.read_batch(store, LogStoreSettings().checkpoint_slice_bytes);
}
BENCHMARK(scan_slice)->Iterations(5000);

}  // namespace
}  // namespace canopy
