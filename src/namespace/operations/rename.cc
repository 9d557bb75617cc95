#include "namespace/links.h"
#include "namespace/operations/operations.h"
#include "namespace/rename_counter.h"

namespace canopy {
namespace {

// The source or the destination of a rename.
struct Side {
  Parent parent;
  Entry entry;
  std::optional<Node> node;

  const Node& get_directory() const { return *parent.directory; }
  bool is_directory() const { return node && node->inode.is_directory(); }
  bool contains_sealed_tree() const { return node && node->inode.seal.contains_tree(); }
};

// Reads the inode key beside `entry_key`, which move_node writes if `node` is inline.
Status read_inode_key(Execution& execution, const Node& node, std::string_view entry_key) {
  if (!node.is_inline()) return {};
  return execution.read_record(make_inode_key(entry_key, node.get_inode_number())).get_status();
}

// Whether the directory that `side` names contains the parent of `other`.
Result<bool> is_ancestor(Execution& execution, const Side& side, const Side& other) {
  if (!side.is_directory() ||
      side.get_directory().get_inode_number() == other.get_directory().get_inode_number()) {
    return false;
  }
  return is_within(execution, other.get_directory(), side.node->get_inode_number());
}

Status check_trailing_slashes(const OperationContext& context, const Side& source,
                              const Side& destination) {
  const bool is_exchange = context.has_flag(kExchange);
  const bool is_destination_directory =
      is_exchange ? destination.is_directory() : source.is_directory();
  if ((source.parent.has_trailing_slash && !source.is_directory()) ||
      (destination.parent.has_trailing_slash && !is_destination_directory)) {
    return {ENOTDIR};
  }
  return {};
}

Status check_permissions(const OperationContext& context, const Side& source,
                         const Side& destination) {
  const Credentials& user = context.user;
  const bool is_exchange = context.has_flag(kExchange);
  RETURN_IF_ERROR(check_may_delete(user, source.get_directory().inode, source.node->inode,
                                   source.is_directory()));
  RETURN_IF_ERROR(destination.node
                      ? check_may_delete(user, destination.get_directory().inode,
                                         destination.node->inode,
                                         (is_exchange ? destination : source).is_directory())
                      : check_may_create(user, destination.get_directory().inode));
  if (source.get_directory().get_inode_number() == destination.get_directory().get_inode_number())
    return {};
  // Moving a directory rewrites its "..".
  if (source.is_directory()) RETURN_IF_ERROR(check_access(user, source.node->inode, W_OK));
  if (is_exchange && destination.is_directory())
    return check_access(user, destination.node->inode, W_OK);
  return {};
}

// Returns the id of the link.
Result<LinkId> move_side_link(Execution& execution, Side& from, const Side& to) {
  return move_link(execution, *from.node, get_link_id(from.entry), from.entry.key, to.entry.key);
}

// Whether a rename to `entry_key` moves the inline inode of `node`. Otherwise it becomes separate,
// which keeps its handles valid for good, but ties it to its former slot.
bool is_inode_carried(OperationContext& context, const Node& node, std::string_view entry_key) {
  const Attributes& attributes = node.inode.attributes;
  // A mount never learns that a FIFO is open, so it cannot register it.
  if (!node.is_inline() || node.inode.is_directory() || S_ISFIFO(attributes.mode)) return false;
  // A forwarding record with an outdated time would expire early on any shard that imports it.
  if (!context.execution.is_logical_time_current()) return false;
  // A return to an earlier name replaces a forwarding record, so the chain does not grow.
  return context.execution.was_present(make_inode_key(entry_key, attributes.inode_number)) ||
         !context.rename_counter.record_rename(attributes);
}

// Writes `node`, whose link `link_id` has moved, to the entry of `destination`.
void move_node(OperationContext& context, Node node, LinkId link_id, const Side& destination) {
  Execution& execution = context.execution;
  const std::string& entry_key = destination.entry.key;
  const uint64_t inode_number = node.get_inode_number();
  if (is_inode_carried(context, node, entry_key)) {
    // A forwarding record from an earlier stay under this name would close a cycle.
    execution.write_record(make_inode_key(entry_key, inode_number), {});
    execution.write_record(
        make_inode_key(node.key, inode_number),
        encode_record(Forwarding{entry_key, execution.get_latest_logical_time_ms()}));
    node.inode.links.first = {};
    raise_ctime(execution, node.inode);
    write_entry(execution, destination.get_directory(), entry_key, encode_record(node.inode));
    return;
  }
  node.key = make_inode_key(node.key, inode_number);
  if (node.inode.is_directory()) {
    node.inode.parent = destination.get_directory().get_address();
  }
  update_node(execution, node);
  write_entry(execution, destination.get_directory(), entry_key, make_reference(node, link_id));
}

Status exchange_nodes(OperationContext& context, Side& source, Side& destination) {
  Execution& execution = context.execution;
  RETURN_IF_ERROR(read_inode_key(execution, *destination.node, destination.entry.key));
  RETURN_IF_ERROR(read_inode_key(execution, *destination.node, source.entry.key));
  ASSIGN_OR_RETURN(source_id, move_side_link(execution, source, destination));
  ASSIGN_OR_RETURN(destination_id, move_side_link(execution, destination, source));
  move_node(context, std::move(*source.node), source_id, destination);
  move_node(context, std::move(*destination.node), destination_id, source);
  return {};
}

Status replace_destination(OperationContext& context, Side& source, Side& destination) {
  Execution& execution = context.execution;
  ASSIGN_OR_RETURN(link_id, move_side_link(execution, source, destination));
  if (destination.node) {
    RETURN_IF_ERROR(
        unlink_node(context, destination.get_directory(), destination.entry, *destination.node));
  }
  if (source.is_directory()) execution.report_renamed_directory(source.node->inode.placement);
  move_node(context, std::move(*source.node), link_id, destination);
  write_entry(execution, source.get_directory(), source.entry.key, {});
  return {};
}

}  // namespace

Status execute_rename(OperationContext& context) {
  Execution& execution = context.execution;
  const bool is_exchange = context.has_flag(kExchange);
  const bool is_no_replace = context.has_flag(kNoReplace);
  if (is_exchange && is_no_replace) return {EINVAL};
  ASSIGN_OR_RETURN(from, context.resolver.resolve_parent(context.request.location));
  ASSIGN_OR_RETURN(to, context.resolver.resolve_parent(context.request.destination));
  if (!from.has_ordinary_name()) return {EBUSY};
  if (!to.has_ordinary_name()) return {is_no_replace ? EEXIST : EBUSY};

  // Everything on the source's shard is read first, so that the transaction visits it once.
  ASSIGN_OR_RETURN(source_entry,
                   read_entry(execution, *from.directory, from.name, ReadMode::kExclusive));
  // A call that is certain to fail must not lock a directory that others use.
  if (!check_may_create(context.user, from.directory->inode).is_ok() ||
      !check_may_create(context.user, to.directory->inode).is_ok()) {
    execution.declare_read_only();
  }
  // As in a link, the transaction then decides at an inode that many links may share, without
  // locking it. An error of the source still takes precedence.
  if (is_reference(source_entry.value) && !is_traversable(source_entry.value) &&
      read_entry(execution, *to.directory, to.name, ReadMode::kExclusive).get_status().error ==
          kBlocked) {
    return {kBlocked};
  }
  ASSIGN_OR_RETURN(source_node, read_entry_node(execution, source_entry));
  RETURN_IF_ERROR(read_inode_key(execution, source_node, source_entry.key));
  RETURN_IF_ERROR(prefetch_link(execution, source_node, get_link_id(source_entry)));
  Side source{std::move(from), std::move(source_entry), std::move(source_node)};
  Side destination{std::move(to)};
  ASSIGN_OR_RETURN(closes_cycle, is_ancestor(execution, source, destination));
  if (closes_cycle || source.contains_sealed_tree()) execution.declare_read_only();

  ASSIGN_OR_RETURN(entry, read_entry(execution, destination.get_directory(),
                                     destination.parent.name, ReadMode::kExclusive));
  destination.entry = std::move(entry);
  if (destination.entry.exists()) {
    if (is_no_replace) return {EEXIST};
    ASSIGN_OR_RETURN(node, read_entry_node(execution, destination.entry));
    destination.node = std::move(node);
  }
  if (is_exchange && !destination.node) return {ENOENT};
  if (closes_cycle) return {EINVAL};
  ASSIGN_OR_RETURN(replaces_ancestor, is_ancestor(execution, destination, source));
  if (replaces_ancestor) return {is_exchange ? EINVAL : ENOTEMPTY};
  RETURN_IF_ERROR(check_trailing_slashes(context, source, destination));
  if (destination.node && destination.node->get_inode_number() == source.node->get_inode_number())
    return {};
  RETURN_IF_ERROR(check_permissions(context, source, destination));
  if (source.contains_sealed_tree() || (is_exchange && destination.contains_sealed_tree()))
    return {EBUSY};
  if (source.is_directory() || (is_exchange && destination.is_directory()))
    context.charges.prepare_directory_move();
  RETURN_IF_ERROR(
      context.charges.prepare_new_name(destination.get_directory(), &source.get_directory()));
  if (is_exchange) {
    RETURN_IF_ERROR(
        context.charges.prepare_new_name(source.get_directory(), &destination.get_directory()));
  }
  if (!destination.node &&
      (execution.has_too_many_collisions(destination.entry.key) ||
       (execution.is_full_at(destination.entry.key) && !execution.is_full_at(source.entry.key)))) {
    return {ENOSPC};
  }

  RETURN_IF_ERROR(read_inode_key(execution, *source.node, destination.entry.key));
  return is_exchange ? exchange_nodes(context, source, destination)
                     : replace_destination(context, source, destination);
}

}  // namespace canopy
