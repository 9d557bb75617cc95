// The steps of the link migration. See namespace/link_migrator.h.
#include "namespace/links.h"
#include "namespace/operations/mount_calls.h"
#include "namespace/operations/trash.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxScannedCount = 2048;
constexpr size_t kMaxListedCount = 64;  // The migrator records these concurrently.

bool is_unrecorded_name(std::string_view value) {
  if (is_trash_entry(value))
    return std::get<TrashEntry>(decode_record(value)).link_id == kUnrecordedLinkId;
  return is_reference(value) &&
         std::get<Reference>(decode_record(value)).link_id == kUnrecordedLinkId;
}

// Earlier releases erased an inode and its trash entries independently, so this one may have none.
Status record_trash_link(OperationContext& context, const std::string& key, TrashEntry entry) {
  Execution& execution = context.execution;
  Result<Node> result = read_trashed_node(execution, key, entry);
  if (result.get_status().error == ESTALE) {
    execution.write_record(key, {});
    return {};
  }
  ASSIGN_OR_RETURN(node, std::move(result));
  ASSIGN_OR_RETURN(link_id, move_link(execution, node, kUnrecordedLinkId, key, key, entry.removal));
  mark_trace_point("links.migrated_trash_entry");
  entry.link_id = link_id;
  execution.write_record(node.key, encode_record(node.inode));
  execution.write_record(key, encode_record(entry));
  context.response.created = true;
  return {};
}

}  // namespace

// A transaction that an earlier release has decided can still add a name, but it holds the lock.
Status execute_call(OperationContext& context, const ListUnrecordedNames& call) {
  RETURN_IF_ERROR(require_shard(context));
  UnrecordedNames names;
  std::vector<std::string>& keys = names.keys;
  KeyRange range{call.cursor, std::string(kKeySpaceEnd)};
  const auto add_name = [&](std::string_view key, std::string_view value) {
    if (key >= range.end) return;
    ++names.scanned_count;
    // Those releases had no retention bound.
    context.enabled_retention_seconds =
        std::max(context.enabled_retention_seconds, decode_retention_seconds(value));
    if (!is_unrecorded_name(value)) return;
    keys.insert(std::ranges::upper_bound(keys, key), std::string(key));
    if (keys.size() <= kMaxListedCount) return;
    range.end = std::move(keys.back());
    keys.pop_back();
  };
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(entry_end, execution.scan_entry_table(call.cursor, kMaxScannedCount, add_name));
  range.end = std::min(range.end, entry_end);
  ASSIGN_OR_RETURN(inode_end, execution.scan_inode_table(call.cursor, kMaxScannedCount, add_name));
  range.end = std::min(range.end, inode_end);
  keys.erase(std::ranges::lower_bound(keys, range.end), keys.end());
  for (std::string& key : execution.list_locked_keys(range, kMaxListedCount))
    keys.push_back(std::move(key));
  names.next_cursor = std::move(range.end);
  context.response.value = encode(names);
  return {};
}

// Changes no attribute, so it also applies in a sealed tree.
Status execute_call(OperationContext& context, const RecordLink& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(value, execution.read_record(call.key));
  if (!is_unrecorded_name(value)) return {};
  if (is_trash_entry(value))
    return record_trash_link(context, call.key, std::get<TrashEntry>(decode_record(value)));
  auto reference = std::get<Reference>(decode_record(value));
  Result<Node> result = read_addressed_node(execution, reference.address, ReadMode::kExclusive);
  // After a salvage, a name can lack its inode until the repair.
  if (result.get_status().error == ESTALE) return {};
  ASSIGN_OR_RETURN(node, std::move(result));
  if (node.is_inline() || node.inode.attributes.link_count == 0) return {};

  ASSIGN_OR_RETURN(link_id, move_link(execution, node, kUnrecordedLinkId, call.key, call.key));
  mark_trace_point("links.migrated_name");
  reference.link_id = link_id;
  execution.write_record(node.key, encode_record(node.inode));
  execution.write_record(call.key, encode_record(reference));
  context.response.created = true;
  return {};
}

Status execute_call(OperationContext& context, const AdvanceLinkMigration& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(root, read_addressed_node(execution, {kRootInodeNumber, get_root_inode_key()},
                                             ReadMode::kExclusive));
  const std::string key = make_link_migration_key();
  ASSIGN_OR_RETURN(progress, read_mount_record<LinkMigrationProgress>(execution, key));
  if (root.inode.links.is_migration_finished) {
    progress.cursor = kKeySpaceEnd;
  } else if (call.progress.cursor == kKeySpaceEnd) {
    mark_trace_point("links.finished_migration");
    progress = call.progress;
    root.inode.links.is_migration_finished = true;
    execution.write_record(root.key, encode_record(root.inode));
    execution.write_record(key, {});
  } else if (call.progress.cursor > progress.cursor) {
    mark_trace_point("links.stored_cursor");
    progress = call.progress;
    write_mount_record(execution, key, progress);
  }
  context.response.value = encode(progress);
  return {};
}

}  // namespace canopy
