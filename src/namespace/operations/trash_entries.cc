// Lists, restores and purges trash entries. See model/trash_messages.h.
#include <map>

#include "namespace/handle_check.h"
#include "namespace/link_reader.h"
#include "namespace/links.h"
#include "namespace/operations/mount_calls.h"
#include "namespace/operations/trash.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxListedCount = 512;     // Of each table.
constexpr size_t kMaxSearchedCount = 4096;  // By one purge of a directory.

// The directory `handle`, which may be in the trash itself.
Result<Node> read_source_directory(Execution& execution, const Handle& handle) {
  ASSIGN_OR_RETURN(address, read_issued_handle(execution, handle));
  ASSIGN_OR_RETURN(directory, read_any_node(execution, address, ReadMode::kShared));
  if (!directory.inode.is_directory()) return Status{ENOTDIR};
  return std::move(directory);
}

bool is_key_in(const Node& directory, std::string_view key) {
  return is_record_key(key) && get_placement(key) == directory.inode.placement;
}

Result<TrashEntry> read_trash_entry(Execution& execution, std::string_view key) {
  ASSIGN_OR_RETURN(value, execution.read_record(key));
  if (!is_trash_entry(value)) return Status{ESTALE};
  return std::get<TrashEntry>(decode_record(value));
}

Result<TrashEntry> read_trash_entry(Execution& execution, const Node& directory,
                                    std::string_view key) {
  if (!is_key_in(directory, key)) return Status{EBADF};
  ASSIGN_OR_RETURN(entry, read_trash_entry(execution, key));
  if (entry.directory != directory.get_inode_number()) return Status{ESTALE};
  return std::move(entry);
}

// The first record key of `directory` that is not below `boundary`, which lies in its range. Empty
// if there is none.
std::string round_up_to_record_key(const Node& directory, std::string boundary) {
  if (is_key_in(directory, boundary)) return boundary;
  // No name is less than this one.
  if (std::string key = boundary + '\0'; is_key_in(directory, key)) return key;
  const std::string& placement = directory.inode.placement;
  const uint64_t slot = find_first_slot(placement, boundary);
  return slot == kSlotCount ? "" : make_hash_boundary(placement, slot << 32) + '\0';
}

// The keys of `name` and its removals, or those of all names if `name` is empty.
KeyRange make_name_range(std::string_view placement, std::string_view name) {
  KeyRange range = make_hash_range(placement, name.empty() ? 0 : hash_name(name));
  range.begin += '\0';
  if (name.empty()) range.end = get_prefix_range(placement).end;
  return range;
}

void add_to_page(const Node& directory, const std::string& name, std::string_view key,
                 std::string_view value, TrashPage& page) {
  Record record = decode_record(value);
  if (auto* entry = std::get_if<TrashEntry>(&record)) {
    if (entry->directory != directory.get_inode_number() || (!name.empty() && entry->name != name))
      return;
    const InodeAddressView address{entry->address.inode_number, entry->address.key};
    Handle handle = S_ISDIR(entry->mode) ? encode_directory_handle(address, entry->placement) : "";
    page.entries.push_back({std::string(key), std::move(*entry), std::move(handle)});
    return;
  }
  ListedChild child{std::string(split_record_key(key).suffix)};
  if (const auto* reference = std::get_if<Reference>(&record)) {
    if (S_ISDIR(reference->file_type)) child.handle = encode_handle(reference->address);
  } else if (const auto& inode = std::get<Inode>(record); inode.is_directory()) {
    child.handle = encode_directory_handle({inode.attributes.inode_number, key}, inode.placement);
  }
  if (name.empty() ? !child.handle.empty() : child.name == name)
    page.children.push_back(std::move(child));
}

TrashCharge compute_trash_charge(const Inode& inode, QuotaId id) {
  const auto charge = std::ranges::find(inode.charges.quotas, id, &QuotaCharge::id);
  if (charge == inode.charges.quotas.end() || !counts_as_trash(inode, *charge)) return {};
  return {compute_charged_bytes(inode), charge->trash_count, inode.attributes.ctime_ns,
          inode.attributes.link_count > 0};
}

// Reads the entries and the trash entries of a first part of `range` at one instant, and returns
// the end of that part.
Result<std::string> read_page(Execution& execution, const Node& directory, const ListTrash& call,
                              KeyRange range, TrashPage& page) {
  // A busy directory may always have some lock, so a page waits only for those at its start.
  for (const std::string& key : execution.list_locked_keys(range, kMaxListedCount)) {
    if (is_key_in(directory, key) && get_record_boundary(key) > range.begin)
      range.end = std::min(range.end, std::string(get_record_boundary(key)));
  }
  std::vector<KeyValue> records;
  std::map<uint64_t, TrashCharge> charges;  // By inode number.
  const auto add_record = [&](std::string_view key, std::string_view value) {
    const bool is_entry = get_record_table(key) == Table::kEntry;
    if (is_entry ? is_traversable(value) : is_trash_entry(value)) {
      records.push_back({std::string(key), std::string(value)});
    } else if (!is_entry && call.quota_id != 0) {
      Record record = decode_record(value);
      if (const Inode* inode = find_any_inode(record))
        charges[inode->attributes.inode_number] = compute_trash_charge(*inode, call.quota_id);
    }
  };
  ASSIGN_OR_RETURN(entry_end, execution.scan_directory_entries(range, kMaxListedCount, add_record));
  range.end = std::move(entry_end);
  ASSIGN_OR_RETURN(end, execution.scan_directory_inodes(range, kMaxListedCount, add_record));
  for (const auto& [key, value] : records) {
    if (key < end) add_to_page(directory, call.name, key, value, page);
  }
  for (ListedTrashEntry& listed : page.entries) {
    listed.handle = issue_handle(execution, listed.handle);
    if (const auto charge = charges.find(listed.entry.address.inode_number);
        charge != charges.end())
      listed.charge = charge->second;
  }
  for (ListedChild& child : page.children) child.handle = issue_handle(execution, child.handle);
  return std::move(end);
}

// Until then, an inode does not count all its trash entries.
Status require_finished_migration(Execution& execution) {
  ASSIGN_OR_RETURN(root, read_addressed_node(execution, {kRootInodeNumber, get_root_inode_key()},
                                             ReadMode::kShared));
  return {root.inode.links.is_migration_finished ? 0 : EINPROGRESS};
}

// Searches a part of the removed `directory` for trash entries, and returns the cursor of the rest.
// The parts need not be read at one instant, because a removed directory gains no entries.
Result<std::string> search_directory(Execution& execution, const Node& directory,
                                     const std::string& cursor) {
  KeyRange range = make_name_range(directory.inode.placement, "");
  if (!cursor.empty()) range.begin = cursor;
  bool has_entry = false;
  const auto check_record = [&](std::string_view, std::string_view value) {
    has_entry = has_entry ||
                (is_trash_entry(value) && std::get<TrashEntry>(decode_record(value)).directory ==
                                              directory.get_inode_number());
  };
  ASSIGN_OR_RETURN(end, execution.scan_directory_inodes(range, kMaxSearchedCount, check_record));
  if (has_entry) return Status{ENOTEMPTY};
  return end < range.end ? round_up_to_record_key(directory, std::move(end)) : "";
}

void write_released_node(Execution& execution, Node& node) {
  node.inode.links.has_old_retention = false;
  execution.write_record(node.key, node.inode.is_unused() ? "" : encode_record(node.inode));
}

// Every purge, expiry and eviction.
Status purge_entry(OperationContext& context, const std::string& key, TrashEntry entry) {
  Execution& execution = context.execution;
  context.response.value = encode(true);
  execution.write_record(key, {});
  Result<Node> result = read_trashed_node(execution, key, entry);
  if (result.get_status().error == ESTALE) return {};
  ASSIGN_OR_RETURN(node, std::move(result));
  if (node.inode.is_directory()) {
    ASSIGN_OR_RETURN(cursor, search_directory(execution, node, entry.search_cursor));
    if (!cursor.empty()) {
      mark_trace_point("trash.continued_search");
      entry.search_cursor = std::move(cursor);
      execution.write_record(key, encode_record(entry));
      context.response.value = encode(false);
      return {};
    }
  }
  RETURN_IF_ERROR(remove_link(execution, node, entry.link_id, key));
  mark_trace_point("trash.purged_entry");
  write_released_node(execution, node);
  return {};
}

// Replaces the kProvisionalPolicy of `entry`, unless the cluster has never had a trash. Returns
// whether it has. A rename or a new policy may have followed the removal, so the longest period
// applies. The lookup has heard from the ancestors' shards, so the bound includes their periods.
Result<bool> resolve_provisional_policy(OperationContext& context, const std::string& key,
                                        TrashEntry entry) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(node, read_trashed_node(execution, key, entry));
  ASSIGN_OR_RETURN(directory, read_link_directory(execution, {key}));
  ASSIGN_OR_RETURN(policy, find_trash_policy(context, directory));
  const uint32_t retention_seconds =
      std::max(policy.retention_seconds, execution.get_retention_bound_seconds());
  if (retention_seconds == 0) return false;
  entry.removal.policy = {policy.is_enabled() ? policy.tree : kRootInodeNumber, retention_seconds};
  RETURN_IF_ERROR(move_link(execution, node, entry.link_id, key, key, entry.removal).get_status());
  mark_trace_point("trash.resolved_provisional_policy");
  execution.write_record(node.key, encode_record(node.inode));
  execution.write_record(key, encode_record(entry));
  context.response.value = encode(false);
  return true;
}

}  // namespace

Status execute_call(OperationContext& context, const ListTrash& call) {
  Execution& execution = context.execution;
  if (call.name.size() > kMaxNameSize) return {ENAMETOOLONG};
  if (call.quota_id != 0) RETURN_IF_ERROR(require_shard(context));
  ASSIGN_OR_RETURN(directory, read_source_directory(execution, call.directory));
  RETURN_IF_ERROR(
      check_access(context.user, directory.inode, call.name.empty() ? R_OK | X_OK : X_OK));
  KeyRange range = make_name_range(directory.inode.placement, call.name);
  if (!call.cursor.empty()) {
    if (!is_key_in(directory, call.cursor) || !range.contains_key(call.cursor)) return {EBADF};
    range.begin = call.cursor;
  }

  TrashPage page{.next_cursor = range.begin,
                 .restored_id = directory.inode.links.restored_trash_id};
  // A transaction that moves would log its page in a retry record.
  if (!call.cursor.empty() || execution.is_local_key(range.begin)) {
    ASSIGN_OR_RETURN(end, read_page(execution, directory, call, range, page));
    page.next_cursor = end < range.end ? round_up_to_record_key(directory, std::move(end)) : "";
    if (page.next_cursor >= range.end) page.next_cursor.clear();
  }
  context.response.value = encode(page);
  context.response.attributes = directory.inode.attributes;  // A kStat fails once it is removed.
  return {};
}

Status execute_call(OperationContext& context, const GetTrashCharge& call) {
  RETURN_IF_ERROR(require_shard(context));
  context.execution.declare_read_only();
  ASSIGN_OR_RETURN(node, read_any_node(context.execution, call.address, ReadMode::kExclusive));
  context.response.value = encode(compute_trash_charge(node.inode, call.quota_id));
  return {};
}

Status execute_call(OperationContext& context, const RestoreTrashEntry& call) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(source, read_source_directory(execution, call.directory));
  RETURN_IF_ERROR(check_may_create(context.user, source.inode));
  ASSIGN_OR_RETURN(name, resolve_new_name(context, context.request.location, false));
  RETURN_IF_ERROR(check_may_create(context.user, name.directory->inode));
  RETURN_IF_ERROR(context.charges.prepare_new_name(*name.directory));
  if (execution.is_full_at(name.key) || execution.has_too_many_collisions(name.key))
    return {ENOSPC};
  ASSIGN_OR_RETURN(entry, read_trash_entry(execution, source, call.key));
  ASSIGN_OR_RETURN(node, read_trashed_node(execution, call.key, entry));
  Inode& inode = node.inode;
  RETURN_IF_ERROR(check_may_delete(context.user, source.inode, inode, inode.is_directory()));

  if (inode.is_directory()) {
    if (source.get_inode_number() != name.directory->get_inode_number())
      RETURN_IF_ERROR(check_access(context.user, inode, W_OK));
    RETURN_IF_ERROR(context.charges.prepare_directory_restore(*name.directory, source));
    inode.parent = name.directory->get_address();
    inode.links.restored_trash_id = get_trash_id(call.key);
    inode.links.has_old_retention = false;
  }
  ASSIGN_OR_RETURN(link_id, move_link(execution, node, entry.link_id, call.key, name.key));
  mark_trace_point("trash.restored_entry");
  update_node(execution, node);
  execution.write_record(call.key, {});
  write_entry(execution, *name.directory, name.key, make_reference(node, link_id));
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const PurgeTrashEntry& call) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_finished_migration(execution));
  ASSIGN_OR_RETURN(directory, read_source_directory(execution, call.directory));
  RETURN_IF_ERROR(check_access(context.user, directory.inode, X_OK));
  ASSIGN_OR_RETURN(entry, read_trash_entry(execution, directory, call.key));
  if (context.user.uid != entry.uid && !has_owner_rights(context.user, directory.inode))
    return {EPERM};
  return purge_entry(context, call.key, std::move(entry));
}

Status execute_call(OperationContext& context, const CollectTrashEntry& call) {
  RETURN_IF_ERROR(require_shard(context));
  RETURN_IF_ERROR(require_finished_migration(context.execution));
  ASSIGN_OR_RETURN(entry, read_trash_entry(context.execution, call.key));
  if (entry.removal != call.removal) return {ESTALE};
  if (entry.removal.policy == kProvisionalPolicy) {
    // A cluster that has never had a trash may have erased the directory.
    Result<bool> result = resolve_provisional_policy(context, call.key, entry);
    if (result.get_status().error != ESTALE) {
      ASSIGN_OR_RETURN(is_kept, result);
      if (is_kept) return {};
    }
  }
  return purge_entry(context, call.key, std::move(entry));
}

Status execute_call(OperationContext& context, const ReleaseOldRetention& call) {
  RETURN_IF_ERROR(require_shard(context));
  Execution& execution = context.execution;
  RETURN_IF_ERROR(require_finished_migration(execution));
  const uint64_t inode_number = load_big_endian64(split_record_key(call.key).suffix.data());
  ASSIGN_OR_RETURN(node, read_any_node(execution, {inode_number, call.key}, ReadMode::kExclusive));
  if (!node.inode.links.has_old_retention) return {};
  mark_trace_point("trash.released_old_retention");
  write_released_node(execution, node);
  return {};
}

}  // namespace canopy
