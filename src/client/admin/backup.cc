#include "client/admin/backup.h"

#include <fmt/core.h>

#include "client/admin/cut_reader.h"
#include "client/admin/tree_repair.h"
#include "model/record.h"

namespace canopy {

namespace {

// Leaves the records in `writer`, which it does not commit.
CutResult write_cut(BlockingClient& client, const std::filesystem::path& file,
                    const std::set<ShardId>& skipped_shards, std::optional<BackupWriter>& writer) {
  return read_cut(
      client, CutOrder::kRealTime, [&] { writer.emplace(file); },
      [&](Table table, std::string_view key, std::string_view value) {
        // A forwarding record expires by the uptime of its own cluster.
        if (table == Table::kInode && std::holds_alternative<Forwarding>(decode_record(value)))
          return;
        writer->add_record(table, key, value);
      },
      skipped_shards);
}

}  // namespace

CreatedBackup create_backup(BlockingClient& client, const std::filesystem::path& file) {
  std::optional<BackupWriter> writer;
  const CutResult cut = write_cut(client, file, {}, writer);
  return {writer->commit_file(cut.hybrid_time_ns, cut.allocated_inode_count, cut.trash_delay_ns,
                              cut.retention_bound_seconds),
          writer->get_omitted_snapshot_count()};
}

PartialBackup create_partial_backup(BlockingClient& client, const std::filesystem::path& file,
                                    const std::set<ShardId>& skipped_shards) {
  const size_t shard_count = client.wait_for_cluster_map().shards.size();
  if (skipped_shards.size() >= shard_count ||
      skipped_shards.lower_bound(shard_count) != skipped_shards.end()) {
    throw std::runtime_error(
        fmt::format("expected to skip some, but not all, of the shards 0 to {}", shard_count - 1));
  }
  BackupWriter writer(file);
  std::optional<BackupWriter> unrepaired;
  const CutResult cut = write_cut(client, file, skipped_shards, unrepaired);
  const std::filesystem::path unrepaired_file = unrepaired->finish_unlinked_file();
  const auto scan = [&](NamespaceVisitor visit) { read_backup_file(unrepaired_file, visit); };
  TreeRepair repair = plan_tree_repair(scan, cut.allocated_inode_count, /*has_lost_records=*/true,
                                       get_data_directory_id(client.wait_for_cluster_map()),
                                       cut.retention_bound_seconds);
  scan([&](Table table, std::string_view key, std::string_view value) {
    if (table == Table::kDirectoryTime || !repair.writes.contains(key))
      writer.add_record(table, key, value);
  });
  for (const auto& [key, value] : repair.writes) {
    if (!value.empty()) writer.add_record(get_record_table(key), key, value);
  }
  return {{writer.commit_file(cut.hybrid_time_ns, cut.allocated_inode_count, cut.trash_delay_ns,
                              cut.retention_bound_seconds),
           unrepaired->get_omitted_snapshot_count()},
          std::move(repair.problems)};
}

BackupMetadata verify_backup(const std::filesystem::path& file, NamespaceVisitor visit) {
  bool has_root = false;
  const BackupMetadata summary =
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
