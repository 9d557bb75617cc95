// Speed and memory use of StateStore. Run measure_memory first or alone: it needs an unused heap.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include <chrono>

#include "benchmarks/create_generator.h"
#include "storage/log_store.h"
#include "storage/state_scanner.h"

namespace canopy {
namespace {

constexpr uint64_t kFileCount = 31'000'000;
constexpr uint64_t kDirectoryCount = kFileCount / CreateGenerator::kFilesPerDirectory;
constexpr size_t kCreatesPerTurn = 32;
constexpr uint64_t kHandoffRecordCount = 512;

struct PopulatedStore {
  PopulatedStore() { CreateGenerator().populate_store(store, kFileCount); }

  // Returns the first of `count` directories that no benchmark has used, or of all existing ones.
  uint64_t allocate_directories(uint64_t count) {
    return count == kDirectoryCount ? 0 : std::exchange(next_directory, next_directory + count);
  }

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

void execute_creates(const CreateGenerator& generator, LoggedStore& store,
                     const std::vector<CreateKeys>& creates, bool is_prefetching) {
  if (is_prefetching) {
    absl::InlinedVector<TableKey, 3 * kCreatesPerTurn> keys;
    for (const CreateKeys& create : creates) {
      keys.push_back({Table::kEntry, create.entry});
      keys.push_back({Table::kDirectoryTime, create.get_directory()});
      keys.push_back({Table::kRetry, create.retry});
    }
    store.get_state().prefetch_records(keys);
  }
  for (const CreateKeys& create : creates) {
    benchmark::DoNotOptimize(generator.execute_create(store, create));
  }
  store.take_changes();
}

// The arguments are is_primary, is_prefetching (a backup always is), directories and clients.
void create_files(benchmark::State& state, StateStore& store, uint64_t first_directory) {
  static CreateGenerator generator;
  LoggedStore logged(store);
  while (state.KeepRunningBatch(kCreatesPerTurn)) {
    const auto creates =
        generator.draw_creates(kCreatesPerTurn, first_directory, state.range(2), state.range(3));
    const std::string redo = generator.make_redo(creates);
    const auto start_time = std::chrono::steady_clock::now();
    if (state.range(0) != 0) {
      execute_creates(generator, logged, creates, state.range(1) != 0);
    } else {
      store.apply_batch(redo);
    }
    state.SetIterationTime(
        std::chrono::duration<double>(std::chrono::steady_clock::now() - start_time).count());
  }
}

template <int64_t kActiveDirectoryCount, int64_t kClientCount>
void add_create_cases(benchmark::internal::Benchmark* cases) {
  cases->ArgNames({"is_primary", "is_prefetching", "directories", "clients"})
      ->Args({0, 1, kActiveDirectoryCount, kClientCount})
      ->Args({1, 1, kActiveDirectoryCount, kClientCount})
      ->Args({1, 0, kActiveDirectoryCount, kClientCount})
      ->Iterations(5'000'000)
      ->UseManualTime();
}

void create_in_empty_store(benchmark::State& state) {
  StateStore store;
  create_files(state, store, 0);
}
BENCHMARK(create_in_empty_store)
    ->Apply(add_create_cases<1, 1000>)
    ->Apply(add_create_cases<100, 1000>);

void create_in_full_store(benchmark::State& state) {
  PopulatedStore& populated = get_populated_store();
  create_files(state, populated.store, populated.allocate_directories(state.range(2)));
}
BENCHMARK(create_in_full_store)
    ->Apply(add_create_cases<20'000, 20'000>)
    ->Apply(add_create_cases<kDirectoryCount, 20'000>);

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
    const std::string records = handoff.take_bytes();
    handoff.add_erase_range(Table::kEntry, {}, end);
    const std::string erasure = handoff.take_bytes();
    exporter.apply_batch(erasure, records);
    exporter.take_changes();
    importer.apply_batch(records, erasure);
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
