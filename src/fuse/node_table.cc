#include "fuse/node_table.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>
#include <csignal>
#include <deque>

namespace canopy::fuse {
namespace {

constexpr size_t kMinThreadCleanupSize = 1024;
constexpr int kMaxMoveDepth = 256;

bool differs_only_in_ctime(Attributes previous, const Attributes& current) {
  return std::exchange(previous.ctime_ns, current.ctime_ns) != current.ctime_ns &&
         previous == current;
}

}  // namespace

NodeTable::NodeTable() : nodes_{{kRootNode, {kRootInodeNumber, {}, 1}}} {
  inodes_[kRootInodeNumber].nodes = {kRootNode};
}

uint64_t NodeTable::get_inode_number(NodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? 0 : entry->second.inode_number;
}

void NodeTable::begin_lookup(pid_t thread, const EntryName& name, bool continues_rename) {
  if (thread == kAnonymousThread) return;
  const std::lock_guard lock(mutex_);
  if (threads_.size() >= thread_cleanup_size_) remove_ended_threads();
  ThreadLookups& lookups = threads_[thread];
  confirm_move(lookups, name.parent);
  if (lookups.latest.name == name) return;
  lookups.previous = std::exchange(lookups.latest, {name});
  lookups.are_in_one_rename = continues_rename;
}

void NodeTable::begin_other_request(pid_t thread, NodeId node) {
  const std::lock_guard lock(mutex_);
  if (auto entry = threads_.extract(thread)) confirm_move(entry.mapped(), node);
}

NodeId NodeTable::add_reference(const LookupContext& context, const EntryName& name,
                                const Attributes& attributes) {
  const std::lock_guard lock(mutex_);
  InodeNodes& inode = inodes_[attributes.inode_number];
  inode.has_anonymous_caller |= context.thread == kAnonymousThread;
  if (differs_only_in_ctime(std::exchange(inode.attributes, attributes), attributes))
    inode.rename_version = version_;
  const bool is_directory = S_ISDIR(attributes.mode);
  NodeId node = is_directory ? select_directory_node(inode, name, context.version)
                             : select_file_node(inode, name);

  bool is_move = false;
  const auto entry = threads_.find(context.thread);
  ThreadLookups* lookups = entry == threads_.end() ? nullptr : &entry->second;
  if (lookups != nullptr && node != 0) {
    // A rename changes the ctime, so an equal one proves that both names existed at one instant.
    const bool is_hard_link =
        attributes.link_count > 1 && attributes.ctime_ns == lookups->previous.ctime_ns;
    // The kernel would treat a directory that is renamed onto another of its nodes as removed.
    const bool is_alias =
        is_directory && absl::c_linear_search(inode.nodes, lookups->previous.node);
    if (is_alias || (node == lookups->previous.node && !is_hard_link)) node = 0;
  } else if (lookups != nullptr && is_directory && context.is_retriable &&
             !lookups->unconfirmed_move) {
    // A moved dentry corrects getcwd and "..". If the move fails, the retry gets a new node.
    is_move = !inode.has_anonymous_caller && !inode.nodes.empty() &&
              can_move_directory(inode.nodes.back(), name.parent, context.version);
    if (is_move) node = inode.nodes.back();
  }

  if (node == 0) {
    node = next_node_++;
    nodes_[node].inode_number = attributes.inode_number;
    inode.nodes.push_back(node);
    // The kernel opens these without a request.
    if (inode.opened_node == 0 && (S_ISFIFO(attributes.mode) || S_ISSOCK(attributes.mode)))
      inode.opened_node = node;
  }
  set_name(node, is_move ? EntryName{} : name);
  if (lookups != nullptr) lookups->latest = {name, node, attributes.ctime_ns};
  if (is_move) lookups->unconfirmed_move = lookups->latest;
  Node& selected = nodes_.at(node);
  if (is_move) selected.unconfirmed_parent = name.parent;
  ++selected.reference_count;
  selected.lookup_version = version_;
  return node;
}

void NodeTable::remove_references(NodeId node, uint64_t count) {
  const std::lock_guard lock(mutex_);
  Node& removed = nodes_.at(node);
  if ((removed.reference_count -= count) > 0 || node == kRootNode) return;
  set_name(node, {});
  InodeNodes& inode = inodes_.at(removed.inode_number);
  inode.nodes.erase(std::find(inode.nodes.begin(), inode.nodes.end(), node));
  if (inode.opened_node == node) inode.opened_node = inode.open_count = 0;
  if (inode.nodes.empty()) inodes_.erase(removed.inode_number);
  nodes_.erase(node);
}

void NodeTable::record_rename(const EntryName& source, const EntryName& destination,
                              bool is_exchange) {
  const std::lock_guard lock(mutex_);
  const NodeId moved = erase_name(source);
  const NodeId replaced = erase_name(destination);
  if (moved != 0) set_name(moved, destination);
  if (replaced != 0 && is_exchange) set_name(replaced, source);
}

std::optional<CachedAncestor> NodeTable::find_latest_ancestor(pid_t thread) const {
  const std::lock_guard lock(mutex_);
  const auto entry = threads_.find(thread);
  if (entry == threads_.end() || !entry->second.are_in_one_rename) return std::nullopt;
  return find_ancestor(entry->second.latest.node, entry->second.previous.name.parent);
}

std::optional<CachedAncestor> NodeTable::find_previous_ancestor(pid_t thread,
                                                                std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = threads_.find(thread);
  if (entry == threads_.end() || !entry->second.are_in_one_rename ||
      entry->second.previous.name.name != name)
    return std::nullopt;
  return find_ancestor(entry->second.previous.node, entry->second.latest.name.parent);
}

void NodeTable::supersede_node(NodeId node) {
  const std::lock_guard lock(mutex_);
  if (nodes_.contains(node)) set_name(node, {});
}

Status NodeTable::add_open(NodeId node) {
  const std::lock_guard lock(mutex_);
  const Node& opened = nodes_.at(node);
  InodeNodes& inode = inodes_.at(opened.inode_number);
  if (inode.open_count == 0 || inode.opened_node == node) {
    inode.opened_node = node;
    ++inode.open_count;
    return {};
  }
  if (can_take_name(inode.opened_node, node)) set_name(inode.opened_node, opened.name);
  return {ESTALE};
}

void NodeTable::remove_open(NodeId node) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) --inodes_.at(entry->second.inode_number).open_count;
}

NodeId NodeTable::select_file_node(const InodeNodes& inode, const EntryName& name) const {
  if (inode.nodes.empty()) return 0;
  if (!inode.has_anonymous_caller)
    return inode.opened_node != 0 ? inode.opened_node : inode.nodes.front();
  // Hard links share a node between renames, or concurrent opens would take it from each other.
  const bool is_shared = inode.opened_node != 0 && inode.attributes.link_count > 1 &&
                         nodes_.at(inode.opened_node).name_version > inode.rename_version;
  if (is_shared) return inode.opened_node;
  const NodeId named = find_named_node(inode, name);
  const bool is_open_elsewhere = named != 0 && inode.open_count > 0 && named != inode.opened_node;
  // Otherwise each open through `named` would fail.
  return is_open_elsewhere && !can_take_name(inode.opened_node, named) ? 0 : named;
}

NodeId NodeTable::select_directory_node(const InodeNodes& inode, const EntryName& name,
                                        uint64_t version) const {
  const NodeId named = find_named_node(inode, name);
  if (named != 0 || inode.has_anonymous_caller) return named;
  // The kernel needs no further lock to move a dentry within its parent.
  const auto sibling = std::find_if(inode.nodes.rbegin(), inode.nodes.rend(), [&](NodeId node) {
    const Node& candidate = nodes_.at(node);
    return candidate.name.parent == name.parent && candidate.name_version <= version;
  });
  return sibling == inode.nodes.rend() ? 0 : *sibling;
}

NodeId NodeTable::find_named_node(const InodeNodes& inode, const EntryName& name) const {
  const auto named = names_.find(name);
  return named != names_.end() && std::count(inode.nodes.begin(), inode.nodes.end(), named->second)
             ? named->second
             : 0;
}

// The kernel has locked the parent to instantiate `named`, so every earlier rename to its name has
// ended. Only a later lookup of `node` can be the source of one that is still running.
bool NodeTable::can_take_name(NodeId node, NodeId named) const {
  const Node& holder = nodes_.at(named);
  return nodes_.at(node).lookup_version < holder.name_version && holder.name.parent != 0;
}

// Refuses a move below `node` itself, which fails with ELOOP, and below a superseded node.
bool NodeTable::can_move_directory(NodeId node, NodeId new_parent, uint64_t version) const {
  const Node& moved = nodes_.at(node);
  if (moved.name.parent == 0 || moved.name_version > version) return false;
  NodeId ancestor = new_parent;
  for (int depth = 0; depth < kMaxMoveDepth && ancestor != kRootNode; ++depth) {
    const auto entry = nodes_.find(ancestor);
    if (ancestor == node || entry == nodes_.end() ||
        inodes_.at(entry->second.inode_number).nodes.back() != ancestor) {
      return false;
    }
    ancestor = entry->second.name.parent;
  }
  return ancestor == kRootNode;
}

std::optional<CachedAncestor> NodeTable::find_ancestor(NodeId ancestor, NodeId descendant) const {
  if (ancestor == 0) return std::nullopt;
  // A breadth-first search, because a node has two possible parents after an unconfirmed move.
  std::deque<std::pair<NodeId, int>> queue = {{descendant, 0}};
  absl::flat_hash_set<NodeId> visited;
  for (; !queue.empty(); queue.pop_front()) {
    const auto [node, distance] = queue.front();
    const auto entry = nodes_.find(node);
    if (entry == nodes_.end() || !visited.insert(node).second) continue;
    for (const NodeId parent : {entry->second.last_parent, entry->second.unconfirmed_parent}) {
      if (parent == ancestor) return CachedAncestor{ancestor, descendant, distance + 1};
      if (parent != 0) queue.emplace_back(parent, distance + 1);
    }
  }
  return std::nullopt;
}

void NodeTable::confirm_move(ThreadLookups& lookups, NodeId node) {
  if (!lookups.unconfirmed_move) return;
  // A later request than the next one may reach the node through a descriptor.
  if (std::exchange(lookups.unconfirmed_move->node, 0) != node || !nodes_.contains(node)) return;
  set_name(node, lookups.unconfirmed_move->name);
  lookups.unconfirmed_move.reset();
}

void NodeTable::set_name(NodeId node, const EntryName& name) {
  Node& renamed = nodes_.at(node);
  if (renamed.name != name) {
    const auto old = names_.find(renamed.name);
    if (old != names_.end() && old->second == node) names_.erase(old);
    renamed.name = name;
    renamed.name_version = ++version_;
  }
  if (name.parent == 0) return;
  names_[name] = node;
  renamed.last_parent = name.parent;
  renamed.unconfirmed_parent = 0;
}

NodeId NodeTable::erase_name(const EntryName& name) {
  const auto entry = names_.extract(name);
  return entry ? entry.mapped() : 0;
}

void NodeTable::remove_ended_threads() {
  absl::erase_if(threads_,
                 [](const auto& entry) { return kill(entry.first, 0) != 0 && errno == ESRCH; });
  thread_cleanup_size_ = kMinThreadCleanupSize + 2 * threads_.size();
}

}  // namespace canopy::fuse
