// Backup and restore of the whole namespace. See docs/backup.md. The functions throw
// UnavailableError, or std::runtime_error for a problem with `file` or a refusal.
#pragma once

#include "client/admin/backup_file.h"
#include "client/blocking_client.h"

namespace canopy {

struct CreatedBackup : BackupSummary {
  size_t omitted_snapshot_count = 0;
};

// Writes a consistent cut to `file`, which must not exist.
CreatedBackup create_backup(BlockingClient& client, const std::filesystem::path& file);

// Checks every record of `file` as a restore does, and then visits it.
BackupMetadata verify_backup(const std::filesystem::path& file, NamespaceVisitor visit);

struct PartialBackup {
  CreatedBackup summary;
  std::vector<FsckProblem> problems;  // Each says how the backup differs from the cluster.
};

// The same without the records of `skipped_shards`, and with the repairs that make the rest one
// tree. Needs the space for a second copy beside `file`.
PartialBackup create_partial_backup(BlockingClient& client, const std::filesystem::path& file,
                                    const std::set<ShardId>& skipped_shards);

// Loads `file` into an empty cluster, or resumes an interrupted restore of the same file. Changes
// nothing unless the whole file is intact.
BackupSummary restore_backup(BlockingClient& client, const std::filesystem::path& file);

enum class AbortResult : uint8_t {
  kNoRestore,
  kAborted,   // The cluster is as it was before the restore.
  kFinished,  // All records had been loaded, and clients may have used them.
};

// Ends an unfinished restore and lifts its fence. Can be repeated after an interruption.
AbortResult abort_restore(BlockingClient& client);

}  // namespace canopy
