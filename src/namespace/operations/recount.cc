// The steps of a recount. Each rewrites records unchanged, and OperationCharges corrects them.
#include "namespace/operations/mount_calls.h"
#include "namespace/operations/trash.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedCount = 128;

// The first key of the directory `placement` from `boundary` on, without its subdirectories.
std::string round_up_to_directory_key(std::string_view placement, std::string boundary) {
  if (round_down_to_boundary(boundary) != boundary && get_placement(boundary) == placement)
    return boundary;
  const uint64_t slot = find_first_slot(placement, boundary);
  return slot == kSlotCount ? get_prefix_range(placement).end : make_slot(placement, slot);
}

// Halves the rest of `range` while that probably has several pages, for parallel steps.
std::vector<KeyRange> plan_remaining_ranges(std::string_view placement, const KeyRange& range,
                                            std::string scan_end) {
  std::string begin = round_up_to_directory_key(placement, std::move(scan_end));
  if (begin >= range.end) return {};
  const uint64_t begin_slot = find_first_slot(placement, begin);
  const uint64_t slot_count = find_first_slot(placement, range.end) - begin_slot;
  if (slot_count <= 4 * (begin_slot - find_first_slot(placement, range.begin) + 1))
    return {{std::move(begin), range.end}};
  const std::string middle = make_slot(placement, begin_slot + slot_count / 2);
  return {{middle, range.end}, {std::move(begin), middle}};
}

Result<Node> read_named_node(Execution& execution, const std::string& key, std::string_view value) {
  if (get_record_table(key) == Table::kEntry) return read_entry_node(execution, {key, value});
  if (!is_trash_entry(value)) return Status{ESTALE};
  return read_trashed_node(execution, key, std::get<TrashEntry>(decode_record(value)));
}

}  // namespace

Status execute_call(OperationContext& context, const RecountEntries& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(directory, read_any_node(execution, call.directory, ReadMode::kShared));
  const std::string& placement = directory.inode.placement;
  const KeyRange range = call.range.end.empty()
                             ? KeyRange{make_slot(placement, 0), get_prefix_range(placement).end}
                             : call.range;
  if (!execution.is_local_key(range.begin) && call.range.end.empty()) {
    context.response.value = encode(RecountPage{.remaining_ranges = {range}});
    return {};
  }
  ASSIGN_OR_RETURN(scope, context.charges.prepare_recount(directory));

  RecountPage page;
  std::vector<std::string> file_keys;
  const auto add_name = [&](std::string_view key, const QuotaIds& ids, InodeAddress subdirectory) {
    if (ids != scope->quota_ids) {
      page.wrong_names.push_back({call.directory, std::string(key), std::move(subdirectory)});
    } else if (subdirectory.inode_number != 0) {
      page.subdirectories.push_back(std::move(subdirectory));
    }
  };
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    const Record record = decode_record(value);
    if (const auto* reference = std::get_if<Reference>(&record)) {
      return add_name(key, reference->quota_ids,
                      S_ISDIR(reference->file_type) ? reference->address : InodeAddress{});
    }
    const auto& inode = std::get<Inode>(record);
    const QuotaIds ids = list_linked_quotas(inode.charges);
    // The write of a record that has sharers would lock the whole page.
    if (is_traversable(value)) {
      add_name(key, ids,
               inode.is_directory() ? InodeAddress{inode.attributes.inode_number, std::string(key)}
                                    : InodeAddress{});
    } else if (ids != scope->quota_ids) {
      file_keys.emplace_back(key);
    }
  };
  const auto add_trash_entry = [&](std::string_view key, std::string_view value) {
    const auto entry = std::get<TrashEntry>(decode_record(value));
    if (entry.directory == directory.get_inode_number())
      add_name(key, entry.quota_ids, S_ISDIR(entry.mode) ? entry.address : InodeAddress{});
  };
  // Both tables are read at one instant, because a name can move between them.
  std::vector<KeyValue> records;
  const auto add_record = [&](std::string_view key, std::string_view value) {
    if (get_record_table(key) == Table::kEntry || is_trash_entry(value))
      records.push_back({std::string(key), std::string(value)});
  };
  ASSIGN_OR_RETURN(entry_end,
                   execution.scan_directory_entries(range, kMaxVisitedCount, add_record));
  ASSIGN_OR_RETURN(
      end, execution.scan_directory_inodes({range.begin, entry_end}, kMaxVisitedCount, add_record));
  for (const auto& [key, value] : records) {
    if (key < end) is_trash_entry(value) ? add_trash_entry(key, value) : add_entry(key, value);
  }
  for (const std::string& key : file_keys) {
    ASSIGN_OR_RETURN(value, execution.read_record(key));
    execution.write_record(key, std::string(value));
  }
  mark_trace_point("quota.recounted_page");
  page.remaining_ranges = plan_remaining_ranges(placement, range, std::move(end));
  context.response.value = encode(page);
  return {};
}

Status execute_call(OperationContext& context, const RecountName& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(directory, read_any_node(execution, call.directory, ReadMode::kShared));
  RETURN_IF_ERROR(context.charges.prepare_recount(directory).get_status());
  ASSIGN_OR_RETURN(value, execution.read_record(call.key));
  if (value.empty()) return {};
  ASSIGN_OR_RETURN(node, read_named_node(execution, call.key, value));
  mark_trace_point("quota.recounted_name");
  execution.write_record(call.key, std::string(value));
  execution.write_record(node.key, encode_record(node.inode));
  return {};
}

Status execute_call(OperationContext& context, const FinishRecount& call) {
  RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(directory,
                   read_any_node(context.execution, call.directory, ReadMode::kExclusive));
  Inode& inode = directory.inode;
  if (call.version != 0 && call.version == inode.charges.recount.version) {
    mark_trace_point("quota.finished_recount");
    inode.charges.recount = {};
    inode.quota.was_at_inode_limit = inode.quota.was_at_byte_limit = false;
    context.execution.write_record(directory.key, encode_record(inode));
  }
  context.response.value = encode(inode.charges.recount.version);
  return {};
}

Status execute_call(OperationContext& context, const AdoptOldQuota& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  const QuotaId id = call.root.inode_number;
  Result<Node> result =
      id == 0 ? Status{ESTALE} : read_addressed_node(execution, call.root, ReadMode::kExclusive);
  if (result.get_status().error != ESTALE) {
    ASSIGN_OR_RETURN(root, std::move(result));
    if (root.inode.is_quota_root() && root.inode.quota.version == 0) {
      mark_trace_point("quota.adopted_old_quota");
      RETURN_IF_ERROR(separate_node(execution, root));
      root.inode.quota.version = root.inode.attributes.ctime_ns;
      request_recount(root.inode, {.added_ids = {id}});
      execution.write_record(root.key, encode_record(root.inode));
    }
  }
  const std::string measurement_key = make_old_measurement_key(id);
  RETURN_IF_ERROR(execution.read_record(measurement_key).get_status());
  execution.write_record(measurement_key, {});
  return {};
}

}  // namespace canopy
