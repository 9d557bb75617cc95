#include "storage/log_scan.h"

#include <fmt/core.h>

namespace canopy {
namespace {

// Visits every valid frame, and keeps the effects of the last run of consecutive ones. A gap is
// harmless if the last catalog requires no frame before it.
class LogScanner {
 public:
  explicit LogScanner(const StorageDirectory& directory) : directory_(directory) {}

  void scan_segment(uint64_t number, uint64_t file_size) {
    LogLayout& layout = scan_.layout;
    file_size -= file_size % kDiskBlockSize;
    layout.spares.push_back({number, file_size, file_size});
    DiskFrameReader reader = directory_.open_file(DataFileKind::kSegment, number);
    for (uint64_t file_offset = 0; file_offset < file_size;) {
      const std::optional<DiskFrame> frame = reader.read_frame(file_offset);
      if (frame) add_frame(*frame, file_offset);
      file_offset += frame ? frame->size : kDiskBlockSize;
    }
  }

  LogScan take_result() {
    if (run_start_ > required_start_) {
      throw DamageError(fmt::format("the log is corrupt or incomplete before {}", run_location_));
    }
    LogLayout& layout = scan_.layout;
    if (layout.used.empty()) {
      // No other file is created until the first frame of the first segment is durable.
      std::erase_if(layout.spares,
                    [](const LogSegment& segment) { return segment.number == kFirstFileNumber; });
      if (!layout.spares.empty() || !directory_.list_files(DataFileKind::kCheckpoint).empty()) {
        throw DamageError("the log has no valid frame");
      }
    }
    return std::move(scan_);
  }

 private:
  void add_frame(const DiskFrame& frame, uint64_t file_offset) {
    LogLayout& layout = scan_.layout;
    if (!layout.spares.empty()) {
      // Earlier files without a valid frame become empty segments, which truncation releases.
      for (LogSegment& segment : std::exchange(layout.spares, {})) {
        segment.start = frame.stream_offset - file_offset;
        layout.used.push_back(segment);
      }
    }
    if (frame.stream_offset != layout.end) {
      scan_.replicas.clear();
      run_start_ = frame.stream_offset;
      run_location_ =
          fmt::format("offset {} of {}", file_offset,
                      make_file_name(DataFileKind::kSegment, layout.used.back().number));
    }
    layout.end = frame.stream_offset + frame.size;
    for (Decoder decoder(frame.payload); !decoder.is_at_end();) {
      const auto record = decoder.read<LogRecord>();
      scan_.has_records = true;
      if (const auto* entry = std::get_if<EntryRecord>(&record)) {
        add_entry(*entry, frame.payload_offset + (entry->redo.data() - frame.payload.data()));
      } else if (const auto* commit = std::get_if<CommitRecord>(&record)) {
        add_commit(*commit);
      } else if (const auto* witness = std::get_if<WitnessRecord>(&record)) {
        scan_.witnessed_commits[witness->shard] = witness->committed;
      } else if (const auto* catalog = std::get_if<MemberCatalogRecord>(&record)) {
        add_member_catalog(*catalog);
      } else {
        add_catalog(std::get<CatalogRecord>(record));
      }
    }
  }

  void add_entry(const EntryRecord& entry, uint64_t redo_offset) {
    ScannedReplica& replica = scan_.replicas[entry.shard];
    replica.row.shard = entry.shard;
    replica.row.committed_index = std::max(replica.row.committed_index, entry.committed_index);
    const uint64_t index = entry.position.index;
    if (replica.entries.empty() || index < replica.first_index) replica.first_index = index;
    if (index - replica.first_index > replica.entries.size()) {
      throw DecodeError(fmt::format("shard={} has a gap before index={}", entry.shard, index));
    }
    replica.entries.resize(index - replica.first_index);
    replica.entries.push_back({entry.position.epoch, scan_.layout.used.size() - 1, redo_offset,
                               entry.redo.size(), compute_checksum(entry.redo, 0)});
  }

  // Without a replica, its entries have been truncated, and a later catalog has the index.
  void add_commit(const CommitRecord& commit) {
    const auto replica = scan_.replicas.find(commit.shard);
    if (replica == scan_.replicas.end()) return;
    uint64_t& committed_index = replica->second.row.committed_index;
    committed_index = std::max(committed_index, commit.committed_index);
  }

  void add_member_catalog(const MemberCatalogRecord& record) {
    const std::vector<CatalogRow>& rows = record.catalog.rows;
    if (record.members.size() != rows.size()) {
      throw DecodeError(fmt::format("a catalog has row_count={} but member_list_count={}",
                                    rows.size(), record.members.size()));
    }
    add_catalog(record.catalog);
    for (size_t index = 0; index < rows.size(); ++index)
      scan_.replicas[rows[index].shard].members = record.members[index];
  }

  void add_catalog(const CatalogRecord& catalog) {
    required_start_ = catalog.log_start;
    if (catalog.cleared_shard) scan_.replicas.erase(*catalog.cleared_shard);
    for (const CatalogRow& row : catalog.rows) {
      scan_.replicas[row.shard].row = row;
      scan_.last_checkpoint_number =
          std::max(scan_.last_checkpoint_number, row.checkpoint.file_number);
    }
  }

  const StorageDirectory& directory_;
  LogScan scan_;
  LogOffset required_start_ = 0;
  LogOffset run_start_ = 0;
  std::string run_location_;
};

}  // namespace

LogScan scan_log(const StorageDirectory& directory) {
  const auto segment_sizes = directory.list_files(DataFileKind::kSegment);
  if (!directory.has_identity() && !segment_sizes.empty()) {
    throw DamageError("the identity file is corrupt or missing");
  }
  LogScanner scanner(directory);
  for (const auto& [number, file_size] : segment_sizes) scanner.scan_segment(number, file_size);
  return scanner.take_result();
}

}  // namespace canopy
