// Recovers from log and checkpoint frames that have valid checksums and arbitrary payloads, and
// compares the effects of a mutation batch with those on a std::map.
#include "fuzz/fuzz_target.h"
#include "storage/log_records.h"
#include "storage/state_scanner.h"
#include "storage/value_delta.h"
#include "unit/storage/log_store_harness.h"

namespace canopy::fuzz {
namespace {

struct DataFiles {
  std::vector<Encoded<LogRecord>> log_frames;
  std::string checkpoint_frame;
};
CANOPY_FIELDS(DataFiles, log_frames, checkpoint_frame)

std::string make_batch(int record_count) {
  MutationBatch batch;
  std::string placement;
  for (int index = 0; index < record_count; ++index) {
    const std::string name = std::to_string(index);
    if (index % 16 == 3) append_predicted_step(placement, name);
    const auto table = index % 3 == 0 ? static_cast<Table>(index % kTableCount) : Table::kEntry;
    batch.add_put(table, make_entry_key(placement, name), name);
  }
  batch.add_put(Table::kRetry, "client:lane1", "response");
  batch.add_erase(Table::kEntry, make_entry_key({}, "1"));
  batch.add_erase_range(Table::kEntry, "\x10", "\x40");
  return batch.take_bytes();
}

std::vector<std::string> make_log_corpus() {
  const std::string redo = make_batch(2);
  const CatalogRow checkpointed{0, true, 2, {kFirstFileNumber, kDiskBlockSize, {1, 1}}};
  const std::vector<LogRecord> records = {
      EntryRecord{0, {1, 1}, 0, redo},
      EntryRecord{1, {1, 1}, 0, redo},
      EntryRecord{0, {1, 2}, 1, redo},
      EntryRecord{0, {2, 2}, 1, redo},
      CatalogRecord{0, 1, {checkpointed}},
      EntryRecord{0, {2, 3}, 2, redo},
      EntryRecord{2, {1, 1}, 0, ""},
      CommitRecord{0, 3},
      WitnessRecord{5, {1, 2}},
      MemberCatalogRecord{{0, {}, {checkpointed}}, {{1, {0, 1, 2}, MemberChange{2, 3}}}}};
  DataFiles files{.checkpoint_frame = make_batch(8)};
  for (const LogRecord& record : records) files.log_frames.push_back({encode(record)});
  return {encode(files)};
}

void write_data_files(LogStoreHarness& harness, const DataFiles& files) {
  harness.crash_and_recover();  // Writes the identity file.
  harness.run_until_idle();
  const StorageDirectory directory(harness.disk,
                                   {LogStoreHarness::kClusterId, LogStoreHarness::kServer});
  SimulatedDisk::Image image{{"identity", harness.disk.copy_image().at("identity")}};
  const auto add_frame = [&](DataFileKind kind, std::string_view payload) {
    std::string& file = image[make_file_name(kind, kFirstFileNumber)];
    DiskFrameBuilder frame;
    frame.get_buffer().append(payload);
    file +=
        frame.take_frame(directory.get_file_seed(kind, kFirstFileNumber), file.size(), file.size());
  };
  for (const auto& frame : files.log_frames) add_frame(DataFileKind::kSegment, frame.bytes);
  add_frame(DataFileKind::kCheckpoint, files.checkpoint_frame);
  harness.disk.restore_image(image);
}

bool run_recovery(const DataFiles& files) {
  LogStoreHarness harness(1);
  write_data_files(harness, files);
  try {
    harness.crash_and_recover();
  } catch (const DiskError&) {
    return false;
  }
  harness.run_until_idle();
  return harness.log->get_damage_report().empty();
}

using Tables = std::map<std::pair<Table, std::string>, std::string>;

void apply_to_tables(Tables& tables, std::string_view batch) {
  for (MutationReader reader(batch); const auto mutation = reader.read_mutation();) {
    const Tables::key_type key{mutation->table, mutation->key};
    if (mutation->kind == StoreMutationKind::kPut) {
      tables[key] = mutation->operand;
    } else if (mutation->kind == StoreMutationKind::kErase) {
      tables.erase(key);
    } else if (mutation->kind == StoreMutationKind::kDelta) {
      if (!tables.contains(key)) continue;
      tables[key] = apply_delta(tables[key], mutation->operand).value_or(tables[key]);
    } else if (const Tables::key_type end{mutation->table, mutation->operand}; key < end) {
      tables.erase(tables.lower_bound(key), tables.lower_bound(end));
    }
  }
}

bool run_batch(std::string_view batch) {
  StateStore state;
  try {
    state.apply_batch(batch);
  } catch (const DecodeError&) {
    return false;
  }
  Tables expected;
  apply_to_tables(expected, batch);
  Tables scanned;
  for (StateScanner scanner; !scanner.is_finished();) {
    apply_to_tables(scanned, scanner.read_batch(state, 200));
  }
  CHECK_INVARIANT(scanned == expected,
                  "the store differs from the model: record_count={}, expected {}", scanned.size(),
                  expected.size());
  return true;
}

std::vector<std::string> make_batch_corpus() { return {make_batch(3), make_batch(150)}; }

}  // namespace

const FuzzTarget kLogTarget{"log", make_log_corpus, &Mutator::mutate_encoded<DataFiles>,
                            run_decoded<DataFiles, run_recovery>, 5000};
const FuzzTarget kBatchTarget{"batch", make_batch_corpus, &Mutator::mutate_bytes, run_batch,
                              10'000};

}  // namespace canopy::fuzz
