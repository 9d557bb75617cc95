// The file that holds a backup. See docs/backup.md for the format. Every method throws
// std::runtime_error, naming the file.
#pragma once

#include <filesystem>
#include <string>

#include "client/admin/protocol_state.h"
#include "io/file_descriptor.h"
#include "storage/mutation_batch.h"

namespace canopy {

struct BackupSummary {
  uint64_t entry_count = 0;
  Nanoseconds hybrid_time_ns = 0;  // When the cut was taken.
  uint64_t allocated_inode_count = 0;
  uint64_t backup_id = 0;  // A hash of the contents.
};
CANOPY_FIELDS(BackupSummary, entry_count, hybrid_time_ns, allocated_inode_count, backup_id)

struct BackupMetadata : BackupSummary {
  // Each has its own frame, unless it is 0.
  Nanoseconds trash_delay_ns = 0;
  uint32_t retention_bound_seconds = 0;
};

// Writes a temporary file beside `file`, which must not exist. The destructor removes it.
class BackupWriter {
 public:
  explicit BackupWriter(const std::filesystem::path& file);
  ~BackupWriter();

  void add_record(Table table, std::string_view key, std::string_view value);
  // Of the snapshots that the added records list. A backup has nothing of them.
  size_t get_omitted_snapshot_count() const { return omitted_snapshot_count_; }
  // Makes the backup durable under its final name.
  BackupSummary commit_file(Nanoseconds hybrid_time_ns, uint64_t allocated_inode_count,
                            Nanoseconds trash_delay_ns = 0, uint32_t retention_bound_seconds = 0);
  // Instead of commit_file, completes the file without a name. The result is valid for the lifetime
  // of the writer.
  std::filesystem::path finish_unlinked_file();

 private:
  void write_records();
  void write_frame(std::string_view payload);

  std::filesystem::path file_;
  std::string temporary_file_;
  FileDescriptor output_;
  std::string unwritten_bytes_;
  MutationBatch records_;
  uint64_t checksum_ = 0;  // Of the last frame.
  uint64_t entry_count_ = 0;
  size_t omitted_snapshot_count_ = 0;
};

// Verifies each frame before it visits its records, so damage may be found after the first visit.
BackupMetadata read_backup_file(const std::filesystem::path& file, NamespaceVisitor visit);

}  // namespace canopy
