// Keeps removed names, and lists, restores and purges them. See model/trash.h.
#include "namespace/operations/trash.h"

#include "model/removal_flags.h"
#include "model/retention.h"
#include "model/trash_id.h"
#include "namespace/links.h"
#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kMaxVisitedCount = 512;

// Every run of one transaction must choose the same key, so the id derives from the entry's value.
Result<std::string> find_vacant_key(Execution& execution, const Entry& entry,
                                    uint64_t inode_number) {
  for (uint32_t low_half = get_hash32(hash_name(entry.value));; ++low_half) {
    std::string key = make_inode_key(entry.key, make_trash_id(inode_number, low_half));
    ASSIGN_OR_RETURN(value, execution.read_record(key));
    if (value.empty()) return key;
  }
}

Result<Node> resolve_directory(OperationContext& context) {
  ASSIGN_OR_RETURN(node, context.resolver.resolve_target());
  if (!node.inode.is_directory()) return Status{ENOTDIR};
  return std::move(node);
}

Result<TrashPolicy> read_parent_policy(Execution& execution, const Node& directory) {
  if (directory.get_inode_number() == kRootInodeNumber) return TrashPolicy{};
  ASSIGN_OR_RETURN(parent,
                   read_addressed_node(execution, directory.inode.parent, ReadMode::kShared));
  return parent.inode.trash_policy;
}

// Records in the existing `directory` that an entry in it may last until `removal` expires, unless
// that is already implied. Returns whether `directory` has changed.
bool extend_retention(Inode& directory, const Removal& removal) {
  if (removal.policy.retention_seconds <= directory.trash_policy.retention_seconds ||
      (directory.retention &&
       removal.get_expiry_ns() <= directory.retention->removal.get_expiry_ns())) {
    return false;
  }
  directory.retention = Retention{removal};
  return true;
}

// Makes `removal` of `directory` last as long as its entries, which replaces its Retention.
void extend_removal(Removal& removal, Inode& directory) {
  uint32_t& seconds = removal.policy.retention_seconds;
  seconds = std::max(seconds, directory.trash_policy.retention_seconds);
  if (const auto retention = std::exchange(directory.retention, std::nullopt)) {
    const Nanoseconds remaining_ns = retention->removal.get_expiry_ns() - removal.time_ns;
    seconds =
        std::clamp<int64_t>((remaining_ns + kSecond - 1) / kSecond, seconds, kMaxRetentionSeconds);
  }
}

// Changes no attribute, so it also applies to a sealed directory.
Status assign_policy(OperationContext& context, Node& directory, TrashPolicy policy) {
  if (const TrashPolicy previous = std::exchange(directory.inode.trash_policy, policy);
      previous != policy) {
    extend_retention(directory.inode,
                     {context.execution.get_time_ns(), context.user.uid, previous});
    context.execution.write_record(directory.key, encode_record(directory.inode));
  }
  context.response.value = encode(policy);
  describe_node(directory, context.response);
  return {};
}

// The separate inode at `address`, with or without a link. Fails with ESTALE.
Result<Node> read_retained_node(Execution& execution, const InodeAddress& address, ReadMode mode) {
  std::string key = make_inode_key(address.key, address.inode_number);
  ASSIGN_OR_RETURN(value, mode == ReadMode::kShared ? execution.read_shared_record(key)
                                                    : execution.read_record(key));
  if (value.empty()) return Status{ESTALE};
  Record record = decode_record(value);
  Inode* inode = find_any_inode(record);
  if (inode == nullptr) return Status{ESTALE};
  return Node{std::move(*inode), std::move(key)};
}

// The directory that holds the record `key`. It may be in the trash itself.
Result<Node> read_source_directory(Execution& execution, const InodeAddress& address,
                                   std::string_view key) {
  if (!is_record_key(address.key) || !is_record_key(key)) return Status{EBADF};
  Result<Node> result = read_addressed_node(execution, address, ReadMode::kShared);
  if (result.get_status().error == ESTALE)
    result = read_retained_node(execution, address, ReadMode::kShared);
  ASSIGN_OR_RETURN(directory, std::move(result));
  if (!directory.inode.is_directory()) return Status{ENOTDIR};
  if (directory.inode.placement != get_placement(key)) return Status{EBADF};
  return std::move(directory);
}

Result<TrashEntry> read_trash_entry(Execution& execution, const Node& directory,
                                    std::string_view key) {
  ASSIGN_OR_RETURN(value, execution.read_record(key));
  if (value.empty()) return Status{ESTALE};
  Record record = decode_record(value);
  auto* entry = std::get_if<TrashEntry>(&record);
  if (entry == nullptr || entry->directory != directory.get_inode_number()) return Status{ESTALE};
  return std::move(*entry);
}

void release_retention(Inode& inode, const TrashEntry& entry) {
  std::optional<Retention>& retention = inode.retention;
  if (retention && entry.removal.time_ns >= retention->first_time_ns &&
      --retention->entry_count == 0) {
    retention.reset();
  }
}

// The first inode key of the directory `placement` that is not below `boundary`, which lies in its
// range. Empty if there is none.
std::string round_up_to_inode_key(std::string_view placement, std::string boundary) {
  if (is_record_key(boundary) && get_placement(boundary) == placement) return boundary;
  const uint64_t slot = find_first_slot(placement, boundary);
  if (slot == kSlotCount) return {};
  return make_inode_key(make_hash_boundary(placement, slot << 32), 0);
}

}  // namespace

Status apply_trash_policy(OperationContext& context, const Node& directory, const Entry& entry,
                          Node& node) {
  Execution& execution = context.execution;
  Inode& inode = node.inode;
  if (context.has_flag(kBypassTrash) && is_root(context.user) && !inode.is_directory()) return {};
  const TrashPolicy policy = (inode.is_trash_top() ? inode : directory.inode).trash_policy;
  const bool may_hold_entries =
      inode.is_directory() && (inode.trash_policy.is_enabled() || inode.retention);
  if (!policy.is_enabled() && !may_hold_entries) return {};
  const Attributes& attributes = inode.attributes;
  Removal removal{execution.get_time_after(attributes.ctime_ns), context.user.uid, policy};
  if (may_hold_entries) extend_removal(removal, inode);
  if (removal.policy.retention_seconds == 0) return {};

  ASSIGN_OR_RETURN(key, find_vacant_key(execution, entry, node.get_inode_number()));
  node.key = make_inode_key(node.key, node.get_inode_number());
  RETURN_IF_ERROR(execution.read_record(node.key).get_status());
  add_retention(inode, removal);
  // The two differ during an `enable` or `disable`, and the collector reads the period here.
  if (inode.is_directory() && !inode.is_trash_top())
    inode.trash_policy = {kRemovedDirectoryTree, policy.retention_seconds};
  if (may_hold_entries) {
    if (Inode parent = directory.inode; extend_retention(parent, removal)) {
      RETURN_IF_ERROR(execution.read_record(directory.key).get_status());
      execution.write_record(directory.key, encode_record(parent));
    }
  }

  mark_trace_point("trash.added_entry");
  std::string value = encode_record(
      TrashEntry{directory.get_inode_number(), std::string(split_record_key(entry.key).suffix),
                 removal, node.get_address(), attributes.mode, attributes.uid, attributes.size,
                 inode.placement, removal.policy.retention_seconds - policy.retention_seconds});
  context.added_trash_bytes = 2 * key.size() + value.size() + entry.value.size();
  execution.write_record(key, std::move(value));
  return {};
}

Status execute_call(OperationContext& context, const SetTrashPolicy& call) {
  if (call.retention_seconds > kMaxRetentionSeconds) return {EINVAL};
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  if (!has_owner_rights(context.user, directory.inode)) return {EPERM};
  if (call.retention_seconds > 0) {
    RETURN_IF_ERROR(enable_policy_lookup(context.execution, directory, kTrashPolicy));
    return assign_policy(context, directory,
                         {directory.get_inode_number(), call.retention_seconds});
  }
  ASSIGN_OR_RETURN(policy, read_parent_policy(context.execution, directory));
  return assign_policy(context, directory, policy);
}

Status execute_call(OperationContext& context, const InheritTrashPolicy& /*call*/) {
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  ASSIGN_OR_RETURN(policy, directory.inode.is_trash_top()
                               ? directory.inode.trash_policy
                               : read_parent_policy(context.execution, directory));
  return assign_policy(context, directory, policy);
}

Status execute_call(OperationContext& context, const GetTrashPolicy& /*call*/) {
  ASSIGN_OR_RETURN(directory, resolve_directory(context));
  return assign_policy(context, directory, directory.inode.trash_policy);
}

Status execute_call(OperationContext& context, const ListTrash& call) {
  const std::optional<InodeAddress> cursor = decode_handle(context.request.location.base);
  if (!cursor) return {EBADF};
  if (call.name.size() > kMaxNameSize) return {ENAMETOOLONG};
  ASSIGN_OR_RETURN(directory,
                   read_source_directory(context.execution, call.directory, cursor->key));
  RETURN_IF_ERROR(
      check_access(context.user, directory.inode, call.name.empty() ? R_OK | X_OK : X_OK));
  const std::string& placement = directory.inode.placement;
  const KeyRange range{
      cursor->key,
      get_prefix_range(call.name.empty() ? placement
                                         : make_slot(placement, get_hash32(hash_name(call.name))))
          .end};
  if (range.begin >= range.end) return {EBADF};

  TrashPage page;
  page.restored_id = directory.inode.links.restored_trash_id;
  const auto add_entry = [&](std::string_view key, std::string_view value) {
    Record record = decode_record(value);
    auto* entry = std::get_if<TrashEntry>(&record);
    if (entry != nullptr && entry->directory == directory.get_inode_number() &&
        (call.name.empty() || entry->name == call.name)) {
      page.entries.push_back({std::string(key), std::move(*entry)});
    }
  };
  ASSIGN_OR_RETURN(end,
                   context.execution.scan_directory_inodes(range, kMaxVisitedCount, add_entry));
  if (end < range.end) {
    std::string next_key = round_up_to_inode_key(placement, std::move(end));
    if (!next_key.empty()) page.next_cursor = encode_handle({0, std::move(next_key)});
  }
  context.response.value = encode(page);
  context.response.attributes = directory.inode.attributes;  // A kStat fails once it is removed.
  return {};
}

Status execute_call(OperationContext& context, const RestoreTrashEntry& call) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(source, read_source_directory(execution, call.directory, call.key));
  RETURN_IF_ERROR(check_may_create(context.user, source.inode));
  ASSIGN_OR_RETURN(name, resolve_new_name(context, context.request.location, false));
  RETURN_IF_ERROR(check_may_create(context.user, name.directory->inode));
  RETURN_IF_ERROR(context.charges.prepare_new_name(*name.directory));
  if (execution.is_full_at(name.key) || execution.has_too_many_collisions(name.key))
    return {ENOSPC};
  ASSIGN_OR_RETURN(entry, read_trash_entry(execution, source, call.key));
  ASSIGN_OR_RETURN(node, read_retained_node(execution, entry.address, ReadMode::kExclusive));
  Inode& inode = node.inode;
  // A mount may be deleting the object of an orphan without a Retention.
  if (inode.attributes.link_count == 0 && !inode.retention) return {ESTALE};
  RETURN_IF_ERROR(check_may_delete(context.user, source.inode, inode, inode.is_directory()));

  if (inode.is_directory()) {
    if (inode.attributes.link_count > 0) return {ESTALE};  // A salvage has combined two states.
    if (source.get_inode_number() != name.directory->get_inode_number())
      RETURN_IF_ERROR(check_access(context.user, inode, W_OK));
    inode.parent = name.directory->get_address();
    inode.links.restored_trash_id = get_trash_id(call.key);
    if (!inode.is_trash_top()) inode.trash_policy = name.directory->inode.trash_policy;
  }
  mark_trace_point("trash.restored_entry");
  release_retention(inode, entry);
  if (inode.is_directory()) extend_retention(inode, entry.removal);
  ASSIGN_OR_RETURN(link_id, add_link(execution, node, name.key));
  update_node(execution, node);
  execution.write_record(call.key, {});
  write_entry(execution, *name.directory, name.key, make_reference(node, link_id));
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const PurgeTrashEntry& call) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(directory, read_source_directory(execution, call.directory, call.key));
  RETURN_IF_ERROR(check_access(context.user, directory.inode, X_OK));
  ASSIGN_OR_RETURN(entry, read_trash_entry(execution, directory, call.key));
  if (context.user.uid != entry.uid && !has_owner_rights(context.user, directory.inode))
    return {EPERM};
  execution.write_record(call.key, {});
  Result<Node> result = read_retained_node(execution, entry.address, ReadMode::kExclusive);
  if (result.get_status().error == ESTALE) return {};
  ASSIGN_OR_RETURN(node, std::move(result));
  mark_trace_point("trash.purged_entry");
  release_retention(node.inode, entry);
  execution.write_record(node.key, node.inode.is_unused() ? "" : encode_record(node.inode));
  return {};
}

}  // namespace canopy
