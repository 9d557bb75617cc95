// The steps of the link migration. See namespace/link_migrator.h.
#include "namespace/links.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"
#include "transaction/shard_client.h"

namespace canopy {
namespace {

constexpr size_t kMaxScannedCount = 2048;
constexpr size_t kMaxListedCount = 64;  // The migrator records these concurrently.

Status require_shard(const OperationContext& context) {
  return {is_shard_route(context.execution.get_route()) ? 0 : EPERM};
}

bool is_unrecorded_name(std::string_view value) {
  return is_reference(value) &&
         std::get<Reference>(decode_record(value)).link_id == kUnrecordedLinkId;
}

}  // namespace

// A transaction that an earlier release has decided can still add a name, but it holds the lock.
Status execute_call(OperationContext& context, const ListUnrecordedNames& call) {
  RETURN_IF_ERROR(require_shard(context));
  UnrecordedNames names;
  std::optional<std::string> page_end;
  const auto add_name = [&](std::string_view key, std::string_view value) {
    if (!page_end && names.keys.size() == kMaxListedCount) page_end = key;
    if (page_end) return;
    ++names.scanned_count;
    if (is_unrecorded_name(value)) names.keys.emplace_back(key);
  };
  ASSIGN_OR_RETURN(end,
                   context.execution.scan_entry_table(call.cursor, kMaxScannedCount, add_name));
  KeyRange range{call.cursor, page_end.value_or(end)};
  for (std::string& key : context.execution.list_locked_keys(range, kMaxListedCount))
    names.keys.push_back(std::move(key));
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
