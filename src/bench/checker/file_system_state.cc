#include "bench/checker/file_system_state.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>

namespace canopy::checker {
namespace {

template <typename... Integers>
Fingerprint hash_integers(Integers... integers) {
  const std::array words{static_cast<uint64_t>(integers)...};
  return extend_fingerprint(0, {reinterpret_cast<const char*>(words.data()), sizeof(words)});
}

Fingerprint hash_inode(InodeId id, uint64_t inode_number, const ModelInode& inode) {
  const Attributes& attributes = inode.attributes;
  Fingerprint result = hash_integers(id, inode_number, inode.parent, attributes.mode,
                                     attributes.link_count, attributes.uid, attributes.gid,
                                     attributes.size, attributes.atime_ns, attributes.mtime_ns);
  for (const auto& [name, value] : inode.xattrs) {
    result = extend_fingerprint(extend_fingerprint(result, name), value);
  }
  return result;
}

}  // namespace

Fingerprint extend_fingerprint(Fingerprint prefix, std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  const std::array<Fingerprint, 2> parts{prefix, absl::MakeUint128(hash.high64, hash.low64)};
  const XXH128_hash_t result = XXH3_128bits(parts.data(), sizeof(parts));
  return absl::MakeUint128(result.high64, result.low64);
}

FileSystemState::FileSystemState(uint32_t root_uid, uint32_t root_gid, uint32_t root_permissions) {
  ModelInode root{.parent = kRootInode};
  root.attributes.mode = S_IFDIR | root_permissions;
  root.attributes.uid = root_uid;
  root.attributes.gid = root_gid;
  put_inode(kRootInode, std::move(root));
  bind_inode_number(kRootInode, kRootInodeNumber);
}

const ModelInode& FileSystemState::get_inode(InodeId id) const {
  if (read_set_ != nullptr) read_set_->emplace(id, "");
  return nodes_[id]->inode;
}

const FileSystemState::EntryMap& FileSystemState::get_entries(InodeId directory) const {
  if (read_set_ != nullptr) read_set_->emplace(directory, "/");
  return nodes_[directory]->entries;
}

InodeId FileSystemState::find_entry(InodeId directory, std::string_view name) const {
  if (read_set_ != nullptr) read_set_->emplace(directory, name);
  const EntryMap& entries = nodes_[directory]->entries;
  const auto entry = entries.find(absl::string_view(name.data(), name.size()));
  return entry == entries.end() ? kNoInode : entry->second;
}

InodeId FileSystemState::find_by_number(uint64_t inode_number) const {
  const auto binding = inodes_by_number_.find(inode_number);
  return binding == inodes_by_number_.end() ? kNoInode : binding->second;
}

InodeId FileSystemState::find_by_handle(const Handle& handle) const {
  const auto binding = numbers_by_handle_.find(handle);
  return binding == numbers_by_handle_.end() ? kNoInode : find_by_number(binding->second);
}

void FileSystemState::put_inode(InodeId id, ModelInode inode) {
  if (id >= nodes_.size()) nodes_.resize(id + 1);
  apply_change(InodeChange{id, std::make_unique<ModelInode>(std::move(inode))});
}

void FileSystemState::put_entry(InodeId directory, std::string_view name, InodeId child) {
  apply_change(EntryChange{directory, child, std::string(name)});
}

bool FileSystemState::bind_inode_number(InodeId id, uint64_t inode_number) {
  if (get_inode_number(id) != 0) return get_inode_number(id) == inode_number;
  if (inode_number == 0 || inodes_by_number_.contains(inode_number)) return false;
  apply_change(NumberChange{id, inode_number});
  return true;
}

bool FileSystemState::register_handle(const Handle& handle, uint64_t inode_number) {
  return numbers_by_handle_.try_emplace(handle, inode_number).first->second == inode_number;
}

bool FileSystemState::has_changed_since(size_t version, const ReadSet& read_set) const {
  return std::any_of(undo_log_.begin() + version, undo_log_.end(), [&](const Change& change) {
    if (const auto* entry = std::get_if<EntryChange>(&change)) {
      return read_set.contains({entry->directory, entry->name}) ||
             read_set.contains({entry->directory, "/"});
    }
    const auto* inode = std::get_if<InodeChange>(&change);
    return read_set.contains(
        {inode != nullptr ? inode->id : std::get<NumberChange>(change).id, ""});
  });
}

void FileSystemState::revert_to_version(size_t version) {
  for (; undo_log_.size() > version; undo_log_.pop_back()) {
    std::visit([this](auto& change) { swap_value(change); }, undo_log_.back());
  }
}

// Only the number of a removed inode can affect a later call. Omitting the rest lets the search
// recognize more orders as equivalent.
Fingerprint FileSystemState::hash_node(InodeId id) const {
  const Node* node = nodes_[id].get();
  if (node == nullptr) return 0;
  if (node->inode.attributes.link_count == 0) {
    return node->inode_number == 0 ? 0 : hash_integers(node->inode_number);
  }
  return hash_inode(id, node->inode_number, node->inode);
}

void FileSystemState::apply_change(Change change) {
  std::visit([this](auto& logged) { swap_value(logged); },
             undo_log_.emplace_back(std::move(change)));
}

void FileSystemState::swap_value(InodeChange& change) {
  std::unique_ptr<Node>& node = nodes_[change.id];
  fingerprint_ ^= hash_node(change.id);
  if (!change.inode) {
    node.reset();
  } else if (node) {
    std::swap(node->inode, *change.inode);
  } else {
    node = std::make_unique<Node>(Node{.inode = std::move(*change.inode)});
    change.inode.reset();
  }
  fingerprint_ ^= hash_node(change.id);
}

void FileSystemState::swap_value(EntryChange& change) {
  EntryMap& entries = nodes_[change.directory]->entries;
  const auto entry = entries.try_emplace(change.name, kNoInode).first;
  for (const InodeId child : {entry->second, change.child}) {
    if (child == kNoInode) continue;
    fingerprint_ ^= extend_fingerprint(absl::MakeUint128(change.directory, child), change.name);
  }
  std::swap(entry->second, change.child);
  if (entry->second == kNoInode) entries.erase(entry);
}

void FileSystemState::swap_value(NumberChange& change) {
  uint64_t& current = nodes_[change.id]->inode_number;
  fingerprint_ ^= hash_node(change.id);
  if (current == 0) {
    inodes_by_number_.emplace(change.inode_number, change.id);
  } else {
    inodes_by_number_.erase(current);
  }
  std::swap(current, change.inode_number);
  fingerprint_ ^= hash_node(change.id);
}

}  // namespace canopy::checker
