#include "storage/log_recovery.h"

#include <fmt/format.h>

#include "base/check.h"
#include "storage/checkpoint_file.h"
#include "storage/log_scan.h"

namespace canopy {
namespace {

// Loads one replica's checkpoint and replays its entries.
struct ReplicaLoader {
  explicit ReplicaLoader(const ScannedReplica& replica)
      : scanned(replica),
        stored(replica.row.shard, replica.row.is_intact, replica.row.checkpoint) {}

  void load_replica(const StorageDirectory& directory, const LogLayout& layout) {
    const CatalogRow& row = scanned.row;
    try {
      recovered = {row.shard, row.is_intact, load_checkpoint(directory, row.checkpoint),
                   row.checkpoint.start};
    } catch (const DamageError& error) {
      damage = error.what();
      return;
    }
    check_indexes();
    replay_entries(directory, layout);
    stored.commit_entries(row.committed_index);
  }

  // The checkpoint and the entries must cover every index through the committed one.
  void check_indexes() const {
    const CatalogRow& row = scanned.row;
    const uint64_t start_index = row.checkpoint.start.index;
    const uint64_t base_index = scanned.entries.empty() ? start_index : scanned.first_index - 1;
    const uint64_t last_index = std::max(start_index, base_index + scanned.entries.size());
    if (base_index > start_index || row.committed_index < start_index ||
        row.committed_index > last_index) {
      throw DecodeError(fmt::format(
          "shard={} has checkpoint_index={} committed_index={} first_index={} entry_count={}",
          row.shard, start_index, row.committed_index, scanned.first_index,
          scanned.entries.size()));
    }
  }

  void replay_entries(const StorageDirectory& directory, const LogLayout& layout) {
    std::unique_ptr<DiskFrameReader> reader;
    const LogSegment* segment = nullptr;
    uint64_t next_index = scanned.first_index;
    for (const EntryLocation& entry : scanned.entries) {
      const LogPosition position = {entry.epoch, next_index++};
      if (position.index <= scanned.row.checkpoint.start.index) continue;
      if (segment != &layout.used[entry.segment_index]) {
        segment = &layout.used[entry.segment_index];
        reader = std::make_unique<DiskFrameReader>(
            directory.open_file(DataFileKind::kSegment, segment->number));
      }
      const std::string_view redo = reader->read_bytes(entry.redo_offset, entry.redo_size);
      if (compute_checksum(redo, 0) != entry.redo_checksum) {
        throw DiskError(fmt::format("two reads of {} in {} returned different data at offset {}",
                                    make_file_name(DataFileKind::kSegment, segment->number),
                                    directory.get_disk().get_path(), entry.redo_offset));
      }
      replay_entry(position, redo, segment->start);
    }
  }

  void replay_entry(LogPosition position, std::string_view redo, LogOffset segment_start) {
    stored.add_entry({recovered.shard, position, recovered.committed.index, redo}, segment_start);
    const bool is_committed = position.index <= scanned.row.committed_index;
    if (is_committed) {
      recovered.committed = position;
    } else {
      recovered.entries.push_back({position.epoch, std::string(redo)});
    }
    if (!decode_error.empty()) return;
    try {
      if (is_committed) return recovered.state.apply_batch(redo);
      for (MutationReader reader(redo); reader.read_mutation();) {
      }
    } catch (const DecodeError& error) {
      malformed_index = position.index;
      decode_error = fmt::format("entry {} of shard {} is malformed despite a valid checksum: {}",
                                 position.index, recovered.shard, error.what());
    }
  }

  const ScannedReplica& scanned;
  StoredReplica stored;
  RecoveredReplica recovered;
  std::string damage;
  std::string decode_error;  // Of the first malformed entry.
  uint64_t malformed_index = 0;
};

// Loads the replica again, because the malformed entry may have been applied in part. Returns what
// the log store tracks for the result.
StoredReplica load_valid_prefix(const StorageDirectory& directory, const LogLayout& layout,
                                ReplicaLoader& loader) {
  ScannedReplica prefix = loader.scanned;
  prefix.entries.resize(loader.malformed_index - prefix.first_index);
  prefix.row.committed_index = std::min(prefix.row.committed_index, loader.malformed_index - 1);
  prefix.row.is_intact = false;
  loader.recovered = {};
  ReplicaLoader prefix_loader(prefix);
  prefix_loader.load_replica(directory, layout);
  if (!prefix_loader.damage.empty()) throw DiskError(prefix_loader.damage);
  loader.recovered = std::move(prefix_loader.recovered);
  return std::move(prefix_loader.stored);
}

std::vector<ReplicaLoader> load_replicas(const StorageDirectory& directory, const LogScan& scan) {
  std::vector<ReplicaLoader> loaders;
  std::vector<std::function<void()>> tasks;
  for (const auto& [shard, replica] : scan.replicas) {
    tasks.emplace_back(
        [&, index = loaders.size()] { loaders[index].load_replica(directory, scan.layout); });
    loaders.emplace_back(replica);
  }
  directory.get_disk().run_load_tasks(tasks);
  return loaders;
}

}  // namespace

RecoveredLog recover_log(StorageDirectory& directory) try {
  LogScan scan;
  std::vector<std::string> damages;
  try {
    scan = scan_log(directory);
  } catch (const DamageError& error) {
    damages.push_back(fmt::format("{} (all replicas discarded)", error.what()));
  }
  if (!damages.empty() || !directory.has_identity()) directory.initialize_directory();

  RecoveredLog log = {scan.layout, scan.last_checkpoint_number, scan.has_records,
                      scan.witnessed_commits};
  std::vector<std::string> decode_errors;
  for (ReplicaLoader& loader : load_replicas(directory, scan)) {
    const CatalogRow& row = loader.scanned.row;
    log.members[row.shard] = loader.scanned.members;
    if (!loader.decode_error.empty()) {
      decode_errors.push_back(loader.decode_error);
      log.valid_prefixes.emplace(row.shard, load_valid_prefix(directory, scan.layout, loader));
    }
    if (loader.damage.empty()) {
      log.replicas.push_back(std::move(loader.recovered));
      log.stored_replicas.emplace(row.shard, std::move(loader.stored));
    } else {
      damages.push_back(
          fmt::format("{} (replica of shard {} discarded)", loader.damage, row.shard));
      log.damaged_shards.push_back(row.shard);
      directory.quarantine_file(
          make_file_name(DataFileKind::kCheckpoint, row.checkpoint.file_number));
    }
  }
  directory.upgrade_format_version();
  if (!damages.empty()) {
    log.damage_report = fmt::format(
        "data directory {} is damaged: {}. The affected files are kept as damaged-*; delete them "
        "once this server has caught up from the other replicas",
        directory.get_disk().get_path(), fmt::join(damages, "; "));
  }
  if (!decode_errors.empty()) {
    log.damage_report += fmt::format(
        "{}in data directory {}, {}. Each such replica ends before that entry, and the rest is "
        "kept until the other replicas or a salvage replace it",
        damages.empty() ? "" : "; ", directory.get_disk().get_path(),
        fmt::join(decode_errors, "; "));
  }
  return log;
} catch (const DecodeError& error) {
  // No disk fault explains this, so the other replicas may be no better and nothing is discarded.
  throw DiskError(fmt::format("data directory {} has a malformed record with a valid checksum: {}",
                              directory.get_disk().get_path(), error.what()));
}

}  // namespace canopy
