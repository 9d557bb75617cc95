#include "fuse/node_table.h"

#include <absl/algorithm/container.h>
#include <absl/container/flat_hash_set.h>
#include <sys/stat.h>

#include <algorithm>
#include <deque>

#include "fuse/table_shrinking.h"

namespace canopy::fuse {
namespace {

constexpr size_t kMinThreadCleanupSize = 1024;
constexpr int kMaxMoveDepth = 256;
// The source of a link, and the symlinks that its destination can traverse.
constexpr size_t kMaxRecentFileCount = 41;

}  // namespace

NodeTable::NodeTable(CallProbe has_left_call)
    : has_left_call_(std::move(has_left_call)), nodes_{{kRootNode, {kRootInodeNumber, {}, 1}}} {
  inodes_[kRootInodeNumber].nodes = {kRootNode};
}

uint64_t NodeTable::get_inode_number(KernelNodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? 0 : entry->second.inode_number;
}

void NodeTable::begin_lookup(pid_t thread, const EntryName& name) {
  const std::lock_guard lock(mutex_);
  ThreadLookups& lookups = begin_request(thread, name.parent);
  if (lookups.latest.name != name) lookups.previous = std::move(lookups.latest);
  lookups.latest = {name};
}

void NodeTable::begin_getattr(pid_t thread, KernelNodeId node, std::optional<int64_t> call_number,
                              bool is_new_call) {
  const std::lock_guard lock(mutex_);
  ThreadLookups& lookups = begin_request(thread, node);
  end_lookups(lookups);
  lookups.call_number = call_number;
  if (!is_new_call) return;
  lookups.unconfirmed_move.reset();
  lookups.has_started_move = false;
}

void NodeTable::begin_other_request(pid_t thread, KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  ThreadLookups& lookups = begin_request(thread, node);
  end_lookups(lookups);
  lookups.unconfirmed_move.reset();
}

NodeTable::ThreadLookups& NodeTable::begin_request(pid_t thread, KernelNodeId node) {
  if (threads_.size() >= thread_cleanup_size_) remove_ended_threads();
  ThreadLookups& lookups = threads_[thread];
  end_placements(lookups);
  confirm_move(lookups, node);
  return lookups;
}

void NodeTable::end_lookups(ThreadLookups& lookups) {
  if (lookups.previous.node != 0) lookups.rename_lookups = {lookups.previous, lookups.latest};
  lookups.previous = lookups.latest = {};
}

void NodeTable::end_placements(ThreadLookups& lookups) {
  for (const Placement& placement : lookups.placements) {
    // Until now, another thread could find the dentry under its former name.
    if (placement.former_parent != 0 && nodes_.contains(placement.node))
      nodes_.at(placement.node).name_version = ++version_;
  }
  lookups.placements.clear();
}

KernelNodeId NodeTable::add_reference(const LookupContext& context, const EntryName& name,
                                      const Attributes& attributes) {
  const std::lock_guard lock(mutex_);
  InodeNodes& inode = inodes_[attributes.inode_number];
  const bool is_directory = S_ISDIR(attributes.mode);
  KernelNodeId node =
      is_directory ? select_directory_node(inode, name, context.version) : select_file_node(inode);

  ThreadLookups& lookups = threads_[context.thread];
  // A moved dentry corrects getcwd and "..". If the move fails, the retry gets a new node.
  if (node == 0 && is_directory && context.is_retriable && !lookups.unconfirmed_move &&
      !inode.nodes.empty() &&
      can_move_directory(inode.nodes.back(), name.parent, context.version,
                         /*may_repeat_move=*/!lookups.has_started_move)) {
    node = inode.nodes.back();
    start_move(lookups, {name, node, attributes.ctime_ns});
  } else {
    if (node == 0 || context.needs_new_node ||
        conflicts_with_source(inode, node, attributes, lookups.previous))
      node = create_node(inode, attributes);
    Node& named = nodes_.at(node);
    const bool has_dentry =
        !std::exchange(named.is_name_removed, false) && named.reference_count > 0;
    named.may_have_aliases |= has_dentry && named.name != name;
    set_name(node, name);
    if (is_directory) lookups.placements.push_back({node});
  }
  // A request that creates a name is not a lookup.
  if (lookups.latest.name == name) lookups.latest = {name, node, attributes.ctime_ns};
  if (!is_directory) {
    std::vector<Lookup>& files = lookups.recent_files;
    if (!S_ISLNK(attributes.mode)) files.clear();
    std::erase_if(files, [&](const Lookup& file) { return file.name == name; });
    if (files.size() == kMaxRecentFileCount) files.erase(files.begin());
    files.push_back({name, node});
  }
  ++nodes_.at(node).reference_count;
  return node;
}

void NodeTable::remove_references(KernelNodeId node, uint64_t count) {
  const std::lock_guard lock(mutex_);
  Node& removed = nodes_.at(node);
  if ((removed.reference_count -= count) > 0 || node == kRootNode) return;
  set_name(node, {});
  InodeNodes& inode = inodes_.at(removed.inode_number);
  inode.nodes.erase(std::find(inode.nodes.begin(), inode.nodes.end(), node));
  if (inode.opened_node == node) inode.opened_node = inode.open_count = 0;
  if (inode.nodes.empty()) inodes_.erase(removed.inode_number);
  nodes_.erase(node);
  shrink_sparse_table(nodes_);
  shrink_sparse_table(inodes_);
  shrink_sparse_table(names_);
}

void NodeTable::record_rename(pid_t thread, const EntryName& source, const EntryName& destination,
                              bool is_exchange) {
  const std::lock_guard lock(mutex_);
  ThreadLookups& lookups = threads_[thread];
  KernelNodeId moved = erase_name(source);
  KernelNodeId replaced = erase_name(destination);
  // A revalidation needs no lock, so it may have given either name to another node since.
  const auto found = std::exchange(lookups.rename_lookups, {});
  if (found[0].name == source && found[1].name == destination) {
    moved = found[0].node;
    replaced = found[1].node;
  }
  for (const KernelNodeId node : {moved, replaced}) {
    if (nodes_.contains(node)) nodes_.at(node).is_move_repeatable = false;
  }
  move_renamed_node(lookups, moved, source, destination);
  if (is_exchange) {
    move_renamed_node(lookups, replaced, destination, source);
  } else if (nodes_.contains(replaced) && nodes_.at(replaced).name == destination) {
    set_name(replaced, {});  // The kernel treats it as removed, although it may have left in time.
  }
}

void NodeTable::move_renamed_node(ThreadLookups& lookups, KernelNodeId node,
                                  const EntryName& old_name, const EntryName& new_name) {
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  entry->second.last_parent = new_name.parent;
  if (entry->second.unconfirmed_parent != 0) return;  // That move may follow the rename.
  set_name(node, new_name);
  lookups.placements.push_back({node, old_name.parent});
}

std::optional<CachedAncestor> NodeTable::find_rename_ancestor(pid_t thread) const {
  const std::lock_guard lock(mutex_);
  const auto entry = threads_.find(thread);
  if (entry == threads_.end()) return std::nullopt;
  const Lookup& source = entry->second.previous;
  const Lookup& destination = entry->second.latest;
  const std::optional<CachedAncestor> above_source =
      find_ancestor(destination.node, source.name.parent);
  return above_source ? above_source : find_ancestor(source.node, destination.name.parent);
}

std::optional<EntryName> NodeTable::find_renamed_source(pid_t thread,
                                                        const Attributes& attributes) const {
  const std::lock_guard lock(mutex_);
  const auto lookups = threads_.find(thread);
  if (lookups == threads_.end()) return std::nullopt;
  const Lookup& source = lookups->second.previous;
  const auto node = nodes_.find(source.node);
  const bool is_renamed = node != nodes_.end() &&
                          node->second.inode_number == attributes.inode_number &&
                          source.ctime_ns != attributes.ctime_ns;
  return is_renamed ? std::optional(source.name) : std::nullopt;
}

KernelNodeId NodeTable::find_lookup_parent(pid_t thread, KernelNodeId node,
                                           std::string_view name) const {
  const std::lock_guard lock(mutex_);
  const auto lookups = threads_.find(thread);
  if (lookups == threads_.end()) return 0;
  const std::vector<Lookup>& files = lookups->second.recent_files;
  const auto found = std::find_if(files.rbegin(), files.rend(), [&](const Lookup& file) {
    return file.node == node && file.name.name == name;
  });
  return found == files.rend() ? 0 : found->name.parent;
}

void NodeTable::supersede_node(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  if (nodes_.contains(node)) set_name(node, {});
}

std::array<KernelNodeId, 2> NodeTable::list_possible_parents(KernelNodeId directory) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(directory);
  if (entry == nodes_.end()) return {};
  return {entry->second.unconfirmed_parent, entry->second.last_parent};
}

int64_t NodeTable::get_parent_check_ctime(KernelNodeId directory) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(directory);
  return entry == nodes_.end() ? 0 : entry->second.parent_check_ctime_ns;
}

void NodeTable::set_parent_check_ctime(KernelNodeId directory, int64_t ctime_ns) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(directory);
  if (entry != nodes_.end()) entry->second.parent_check_ctime_ns = ctime_ns;
}

EntryName NodeTable::get_name(KernelNodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? EntryName{} : entry->second.name;
}

bool NodeTable::is_only_name(uint64_t inode_number, const EntryName& name) const {
  const std::lock_guard lock(mutex_);
  const auto inode = inodes_.find(inode_number);
  return inode == inodes_.end() || absl::c_all_of(inode->second.nodes, [&](KernelNodeId node) {
           return !nodes_.at(node).may_have_aliases && nodes_.at(node).name == name;
         });
}

KernelNodeId NodeTable::find_named_node(const EntryName& name) const {
  const std::lock_guard lock(mutex_);
  const auto entry = names_.find(name);
  return entry == names_.end() ? 0 : entry->second;
}

bool NodeTable::record_removal(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end() || entry->second.may_have_aliases) return false;
  entry->second.is_name_removed = true;
  const auto inode = inodes_.find(entry->second.inode_number);
  return inode != inodes_.end() && inode->second.nodes.size() == 1;
}

void NodeTable::report_permissions(KernelNodeId node, const InodePermissions& permissions) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) entry->second.permissions.add_attribute_report(permissions);
}

void NodeTable::confirm_permissions(KernelNodeId node, const InodePermissions& permissions) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) entry->second.permissions.confirm_attributes(permissions);
}

void NodeTable::report_acl(KernelNodeId node, const InodePermissions& permissions) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) entry->second.permissions.add_acl_report(permissions);
}

ReportedPermissions NodeTable::get_reported_permissions(KernelNodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? ReportedPermissions{} : entry->second.permissions;
}

Status NodeTable::add_open(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  InodeNodes& inode = inodes_.at(nodes_.at(node).inode_number);
  if (nodes_.at(node).retired_open_count > 0 || (inode.open_count > 0 && inode.opened_node != node))
    return {ESTALE};
  inode.opened_node = node;
  ++inode.open_count;
  return {};
}

void NodeTable::remove_open(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  if (entry->second.retired_open_count > 0) {
    --entry->second.retired_open_count;
  } else {
    --inodes_.at(entry->second.inode_number).open_count;
  }
}

void NodeTable::retire_node(KernelNodeId node) {
  if (node == 0) return;
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return;
  InodeNodes& inode = inodes_.at(entry->second.inode_number);
  if (inode.opened_node != node) return;
  entry->second.retired_open_count = inode.open_count;
  inode.opened_node = inode.open_count = 0;
}

bool NodeTable::try_add_reference(KernelNodeId node) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) ++entry->second.reference_count;
  return entry != nodes_.end();
}

ContentStamp NodeTable::get_content_stamp(KernelNodeId node) const {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? ContentStamp{} : entry->second.content_stamp;
}

void NodeTable::set_content_stamp(KernelNodeId node, const ContentStamp& stamp) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) entry->second.content_stamp = stamp;
}

void NodeTable::report_size(KernelNodeId node, uint64_t size) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  if (entry != nodes_.end()) entry->second.sizes.add_size(size);
}

SizeRange NodeTable::exchange_sizes(KernelNodeId node, SizeRange sizes) {
  const std::lock_guard lock(mutex_);
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? kUnknownSizes : std::exchange(entry->second.sizes, sizes);
}

KernelNodeId NodeTable::select_file_node(const InodeNodes& inode) const {
  if (inode.opened_node != 0) return inode.opened_node;
  const auto usable = absl::c_find_if(
      inode.nodes, [&](KernelNodeId node) { return nodes_.at(node).retired_open_count == 0; });
  return usable == inode.nodes.end() ? 0 : *usable;
}

KernelNodeId NodeTable::select_directory_node(const InodeNodes& inode, const EntryName& name,
                                              uint64_t version) const {
  const auto named = names_.find(name);
  if (named != names_.end() && absl::c_linear_search(inode.nodes, named->second))
    return named->second;
  // The kernel needs no further lock to move a dentry within its parent.
  const auto sibling =
      std::find_if(inode.nodes.rbegin(), inode.nodes.rend(), [&](KernelNodeId node) {
        const Node& candidate = nodes_.at(node);
        return candidate.name.parent == name.parent && candidate.name_version <= version;
      });
  return sibling == inode.nodes.rend() ? 0 : *sibling;
}

bool NodeTable::conflicts_with_source(const InodeNodes& inode, KernelNodeId node,
                                      const Attributes& attributes, const Lookup& previous) {
  // The kernel would treat a directory that is renamed onto another of its nodes as removed.
  if (S_ISDIR(attributes.mode)) return absl::c_linear_search(inode.nodes, previous.node);
  // A rename changes the ctime, so an equal one proves that both names existed at one instant.
  const bool is_hard_link = attributes.link_count > 1 && attributes.ctime_ns == previous.ctime_ns;
  return node == previous.node && !is_hard_link;
}

KernelNodeId NodeTable::create_node(InodeNodes& inode, const Attributes& attributes) {
  const KernelNodeId node = next_node_++;
  nodes_[node].inode_number = attributes.inode_number;
  inode.nodes.push_back(node);
  // The kernel opens these without a request.
  if (inode.opened_node == 0 && (S_ISFIFO(attributes.mode) || S_ISSOCK(attributes.mode)))
    inode.opened_node = node;
  return node;
}

// Refuses a move below `node` itself, which fails with ELOOP, and below a superseded node.
bool NodeTable::can_move_directory(KernelNodeId node, KernelNodeId new_parent, uint64_t version,
                                   bool may_repeat_move) const {
  const Node& moved = nodes_.at(node);
  // If an unconfirmed move has succeeded, its repetition is a revalidation.
  const bool is_repetition =
      may_repeat_move && moved.is_move_repeatable && moved.unconfirmed_parent == new_parent;
  if ((moved.name.parent == 0 && !is_repetition) || moved.name_version > version) return false;
  KernelNodeId ancestor = new_parent;
  for (int depth = 0; depth < kMaxMoveDepth && ancestor != kRootNode; ++depth) {
    const auto entry = nodes_.find(ancestor);
    if (ancestor == node || entry == nodes_.end() ||
        inodes_.at(entry->second.inode_number).nodes.back() != ancestor) {
      return false;
    }
    ancestor = entry->second.name.parent;
  }
  return ancestor == kRootNode && !has_pending_placement(node, new_parent);
}

void NodeTable::start_move(ThreadLookups& lookups, const Lookup& move) {
  // The thread of an earlier attempt has left its call, so its next request confirms nothing.
  for (auto& [thread, other] : threads_) {
    if (other.unconfirmed_move && other.unconfirmed_move->node == move.node)
      other.unconfirmed_move->node = 0;
  }
  set_name(move.node, {});
  Node& moved = nodes_.at(move.node);
  moved.unconfirmed_parent = move.name.parent;
  moved.is_move_repeatable = true;
  lookups.unconfirmed_move = move;
  lookups.has_started_move = true;
  lookups.placements.push_back({move.node});
}

// A pending lookup would move the dentry back. A pending rename lets a revalidation of the former
// name succeed, which looks like a move; that revalidation may also outlast the rename.
bool NodeTable::has_pending_placement(KernelNodeId node, KernelNodeId new_parent) const {
  for (const auto& [thread, lookups] : threads_) {
    for (const Placement& placement : lookups.placements) {
      if (placement.node == node &&
          (placement.former_parent == new_parent || !has_left_call_(thread, lookups.call_number)))
        return true;
    }
  }
  return false;
}

std::optional<CachedAncestor> NodeTable::find_ancestor(KernelNodeId ancestor,
                                                       KernelNodeId descendant) const {
  if (ancestor == 0) return std::nullopt;
  // A breadth-first search, because a node has two possible parents after an unconfirmed move.
  std::deque<std::pair<KernelNodeId, int>> queue = {{descendant, 0}};
  absl::flat_hash_set<KernelNodeId> visited;
  for (; !queue.empty(); queue.pop_front()) {
    const auto [node, distance] = queue.front();
    const auto entry = nodes_.find(node);
    if (entry == nodes_.end() || !visited.insert(node).second) continue;
    for (const KernelNodeId parent :
         {entry->second.last_parent, entry->second.unconfirmed_parent}) {
      if (parent == ancestor) return CachedAncestor{ancestor, descendant, distance + 1};
      if (parent != 0) queue.emplace_back(parent, distance + 1);
    }
  }
  return std::nullopt;
}

void NodeTable::confirm_move(ThreadLookups& lookups, KernelNodeId node) {
  if (!lookups.unconfirmed_move) return;
  // A later request than the next one may reach the node through a descriptor.
  if (std::exchange(lookups.unconfirmed_move->node, 0) != node || !nodes_.contains(node)) return;
  set_name(node, lookups.unconfirmed_move->name);
  lookups.unconfirmed_move.reset();
}

void NodeTable::set_name(KernelNodeId node, const EntryName& name) {
  Node& renamed = nodes_.at(node);
  renamed.is_move_repeatable = false;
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

KernelNodeId NodeTable::erase_name(const EntryName& name) {
  const auto entry = names_.extract(name);
  return entry ? entry.mapped() : 0;
}

void NodeTable::remove_ended_threads() {
  absl::erase_if(threads_, [&](auto& entry) {
    const bool has_ended = has_left_call_(entry.first, std::nullopt);
    if (has_ended) end_placements(entry.second);
    return has_ended;
  });
  thread_cleanup_size_ = kMinThreadCleanupSize + 2 * threads_.size();
}

}  // namespace canopy::fuse
