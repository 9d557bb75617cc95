#include "client/admin/backup.h"

#include <fmt/core.h>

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

BackupSummary verify_backup(const std::filesystem::path& file, NamespaceVisitor visit) {
  bool has_root = false;
  const BackupSummary summary =
      read_backup_file(file, [&](Table table, std::string_view key, std::string_view value) {
        try {
          validate_backup_record(table, key, value);
        } catch (const DecodeError& error) {
          throw std::runtime_error(fmt::format("{} has an invalid record at key {}: {}",
                                               file.string(), format_key(key), error.what()));
        }
        has_root |= key == get_root_inode_key();
        visit(table, key, value);
      });
  if (!has_root) throw std::runtime_error(file.string() + " has no root directory");
  return summary;
}

}  // namespace canopy
