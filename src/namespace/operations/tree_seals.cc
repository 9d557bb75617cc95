// The states, marks and holders of sealed trees.
#include <absl/algorithm/container.h>

#include "namespace/operations/mount_calls.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Several records, so that a call reads only a small part of 20,000 holders.
constexpr uint64_t kHolderRecordCount = 32;
constexpr size_t kMaxHoldersPerRecord = 4096;
constexpr size_t kMaxListedHolderCount = 1024;

using Holders = std::vector<SessionId>;

std::string make_session_holder_key(const Node& top, SessionId session) {
  return make_holder_key(top.inode.placement, session % kHolderRecordCount);
}

Result<Holders> read_holders(Execution& execution, std::string_view key) {
  ASSIGN_OR_RETURN(value, execution.read_record(key));
  return decode_payload_record<Holders>(value);
}

void write_holders(Execution& execution, std::string_view key, const Holders& holders) {
  execution.write_record(key, holders.empty() ? "" : encode_payload_record(holders));
}

Result<Holders> list_some_holders(Execution& execution, const Node& top) {
  Holders holders;
  for (uint64_t index = 0; index < kHolderRecordCount && holders.size() < kMaxListedHolderCount;
       ++index) {
    ASSIGN_OR_RETURN(part, read_holders(execution, make_holder_key(top.inode.placement, index)));
    absl::c_copy(part, std::back_inserter(holders));
  }
  return holders;
}

Result<Node> read_base_directory(OperationContext& context, ReadMode mode) {
  std::optional<InodeAddress> address = decode_handle(context.request.location.base);
  if (!address) return Status{EBADF};
  ASSIGN_OR_RETURN(node, read_addressed_node(context.execution, std::move(*address), mode));
  if (!node.inode.is_directory()) return Status{ENOTDIR};
  return std::move(node);
}

Result<Node> read_top_directory(OperationContext& context, uint64_t tree) {
  ASSIGN_OR_RETURN(directory, read_base_directory(context, ReadMode::kShared));
  if (directory.inode.attributes.sealed_tree != tree) return Status{ECANCELED};
  ASSIGN_OR_RETURN(top, find_ancestor(context.execution, directory, tree));
  if (!top) return Status{ECANCELED};
  return read_addressed_node(context.execution, std::move(*top), ReadMode::kShared);
}

bool is_valid_transition(TreeSealState current, TreeSealState next) {
  using enum TreeSealState;
  switch (next) {
    case kUnsealed:
      return current == kUnmarking || current == kUnsealed;
    case kMarking:
      return current != kSealed;
    case kSealed:
      return current == kMarking;
    case kRevoking:
      return current != kUnsealed;
    case kUnmarking:
      return current == kRevoking;
  }
  return false;
}

// Writes no ancestor above the first one that contains another tree, because a write revokes the
// grants of every shard that resolves paths through it.
Status count_tree_in_ancestors(Execution& execution, Node directory, bool is_added) {
  bool has_changed = true;
  for (size_t depth = 0; directory.get_inode_number() != kRootInodeNumber; ++depth) {
    if (depth == kMaxSealedTreeDepth) return {ENAMETOOLONG};
    ASSIGN_OR_RETURN(parent,
                     read_addressed_node(execution, directory.inode.parent,
                                         has_changed ? ReadMode::kExclusive : ReadMode::kShared));
    directory = std::move(parent);
    if (is_added && directory.inode.is_sealed()) return {EROFS};
    if (!has_changed) continue;
    uint32_t& count = directory.inode.seal.sealed_child_count;
    if (!is_added && count == 0) return {};  // A salvage has lost the count; fsck reports that.
    count += is_added ? 1 : -1;
    has_changed = count == (is_added ? 1 : 0);
    execution.write_record(directory.key, encode_record(directory.inode));
  }
  return {};
}

Status set_mark(OperationContext& context, Node& node, uint64_t tree) {
  Inode& inode = node.inode;
  if (inode.attributes.sealed_tree == tree) {
    // The names are fixed by now, so these times are final.
    const Attributes stored = inode.attributes;
    RETURN_IF_ERROR(add_entry_times(context.execution, node));
    if (inode.attributes != stored) update_node(context.execution, node);
    return {};
  }
  if (inode.has_seal_fields()) return {EBUSY};
  if (!has_owner_rights(context.user, inode)) return {EPERM};
  if (inode.is_directory()) RETURN_IF_ERROR(check_access(context.user, inode, R_OK | X_OK));
  if (inode.attributes.writer_count > 0 || inode.attributes.needs_fencing) return {ETXTBSY};
  mark_trace_point("tree_seal.marked");
  inode.attributes.sealed_tree = tree;
  update_node(context.execution, node);
  return {};
}

Status clear_mark(Execution& execution, const Node& top, Node& node) {
  if (node.inode.attributes.sealed_tree != top.get_inode_number() || node.inode.seal.is_top())
    return {};
  mark_trace_point("tree_seal.unmarked");
  node.inode.attributes.sealed_tree = 0;
  update_node(execution, node);
  return {};
}

}  // namespace

Status execute_call(OperationContext& context, const GetTreeSeal& /*call*/) {
  ASSIGN_OR_RETURN(directory, read_base_directory(context, ReadMode::kShared));
  ASSIGN_OR_RETURN(holders, directory.inode.seal.is_top()
                                ? list_some_holders(context.execution, directory)
                                : Holders{});
  context.response.value = encode(TreeSealStatus{directory.inode.seal, std::move(holders)});
  describe_node(directory, context.response);
  return {};
}

Status execute_call(OperationContext& context, const SetTreeSealState& call) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(top, read_base_directory(context, ReadMode::kExclusive));
  TreeSeal& seal = top.inode.seal;
  if (!has_owner_rights(context.user, top.inode)) return {EPERM};
  if (seal.version != call.expected_version) return {ECANCELED};
  if (!is_valid_transition(seal.state, call.state)) return {EINVAL};
  if (seal.sealed_child_count > 0) return {EBUSY};
  if (call.state == TreeSealState::kUnmarking) {
    ASSIGN_OR_RETURN(holders, list_some_holders(execution, top));
    if (!holders.empty()) return {EBUSY};
  }
  const bool is_added = !seal.is_top() && call.state != TreeSealState::kUnsealed;
  const bool is_removed = seal.is_top() && call.state == TreeSealState::kUnsealed;
  if (is_added && top.inode.is_sealed()) return {EROFS};
  if (is_added) RETURN_IF_ERROR(check_access(context.user, top.inode, R_OK | X_OK));
  // The other transitions change no attribute, because holders may have cached them.
  if (is_added || is_removed) {
    RETURN_IF_ERROR(count_tree_in_ancestors(execution, top, is_added));
    top.inode.attributes.sealed_tree = is_added ? top.get_inode_number() : 0;
    raise_ctime(execution, top.inode);
  }
  mark_trace_point("tree_seal.changed_state");
  seal = {call.state, execution.allocate_inode_number()};
  execution.write_record(top.key, encode_record(top.inode));
  context.response.value = encode(seal);
  return {};
}

Status execute_call(OperationContext& context, const UpdateSealMark& call) {
  Execution& execution = context.execution;
  const std::string& name = context.request.location.path;
  if (!is_record_key(call.top.key)) return {EBADF};
  ASSIGN_OR_RETURN(top, read_addressed_node(execution, call.top, ReadMode::kShared));
  const TreeSeal& seal = top.inode.seal;
  if (!has_owner_rights(context.user, top.inode)) return {EPERM};
  if (seal.version != call.version) return {ECANCELED};
  if (seal.state != TreeSealState::kMarking && seal.state != TreeSealState::kUnmarking)
    return {EINVAL};
  ASSIGN_OR_RETURN(
      node, read_base_directory(context, name.empty() ? ReadMode::kExclusive : ReadMode::kShared));
  const uint64_t tree = top.get_inode_number();
  if (node.inode.attributes.sealed_tree != tree) return {EINVAL};
  if (!name.empty()) {
    RETURN_IF_ERROR(check_access(context.user, node.inode, X_OK));
    ASSIGN_OR_RETURN(entry, read_entry(execution, node, name, ReadMode::kExclusive));
    ASSIGN_OR_RETURN(child, read_entry_node(execution, entry));
    node = std::move(child);
  }
  if (seal.state == TreeSealState::kMarking) {
    RETURN_IF_ERROR(set_mark(context, node, tree));
  } else {
    RETURN_IF_ERROR(clear_mark(execution, top, node));
  }
  describe_node(node, context.response);
  return {};
}

Status execute_call(OperationContext& context, const HoldSealedTree& call) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(top, read_top_directory(context, call.tree));
  if (top.inode.seal.state != TreeSealState::kSealed) return {ECANCELED};

  const std::string key = make_session_holder_key(top, call.session);
  ASSIGN_OR_RETURN(holders, read_holders(execution, key));
  TreeSealStatus result{top.inode.seal};
  if (!absl::c_linear_search(holders, call.session)) {
    if (holders.size() >= kMaxHoldersPerRecord) return {ENOSPC};
    mark_trace_point("tree_seal.added_holder");
    if (!holders.empty()) result.holders = {holders[hash_name(encode(call)) % holders.size()]};
    holders.push_back(call.session);
    write_holders(execution, key, holders);
  }
  context.response.value = encode(result);
  describe_node(top, context.response);
  return {};
}

Status execute_call(OperationContext& context, const ReleaseSealedTree& call) {
  ASSIGN_OR_RETURN(top, read_top_directory(context, call.tree));
  const std::string key = make_session_holder_key(top, call.session);
  ASSIGN_OR_RETURN(holders, read_holders(context.execution, key));
  if (std::erase(holders, call.session) == 0) return {};
  RETURN_IF_ERROR(check_session_key(context, call.session));
  write_holders(context.execution, key, holders);
  return {};
}

}  // namespace canopy
