#include "client/admin/backup.h"

#include "client/admin/snapshot_reader.h"
#include "model/record.h"

namespace canopy {

BackupSummary create_backup(BlockingClient& client, const std::filesystem::path& file) {
  std::optional<BackupWriter> writer;
  const SnapshotResult snapshot = read_snapshot(
      client, SnapshotOrder::kRealTime, [&] { writer.emplace(file); },
      [&](Table table, std::string_view key, std::string_view value) {
        // A forwarding record expires by the uptime of its own cluster.
        if (table == Table::kInode && std::holds_alternative<Forwarding>(decode_record(value)))
          return;
        writer->add_record(table, key, value);
      });
  return writer->commit_file(snapshot.hybrid_time_ns, snapshot.allocated_inode_count);
}

}  // namespace canopy
