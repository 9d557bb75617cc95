// Backup and restore of the whole namespace. See docs/backup.md. Both functions throw
// UnavailableError, or std::runtime_error for a problem with `file` or a refusal.
#pragma once

#include "client/admin/backup_file.h"
#include "client/blocking_client.h"

namespace canopy {

// Writes a consistent snapshot to `file`, which must not exist.
BackupSummary create_backup(BlockingClient& client, const std::filesystem::path& file);

// Loads `file` into an empty cluster, or resumes an interrupted restore of the same file. Changes
// nothing unless the whole file is intact.
BackupSummary restore_backup(BlockingClient& client, const std::filesystem::path& file);

}  // namespace canopy
