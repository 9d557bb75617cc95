#include "namespace/path_resolver.h"

#include <algorithm>

#include "namespace/handle_check.h"
#include "namespace/permissions.h"

namespace canopy {
namespace {

constexpr int kMaxSymlinkCount = 40;
constexpr int kComponentCountPerSymlink = 128;
constexpr int kCachedPrefixCount = 4;

// The length of the part of `path` before its last component; all of it if it has none.
size_t find_last_component(std::string_view path) {
  const size_t last = path.find_last_not_of('/');
  if (last == std::string_view::npos) return path.size();
  return last + 1 - get_final_name(path.substr(0, last + 1)).size();
}

// Removes and returns the first component of `path`; empty if there is none.
std::string_view take_component(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(name.size());
  return name;
}

}  // namespace

PathKey make_parent_key(const Location& location, const Credentials& user) {
  const std::string_view path = location.path;
  return {location.base, path.substr(0, find_last_component(path)), user};
}

Result<Parent> PathResolver::resolve_parent(const Location& location) {
  const std::string_view path = location.path;
  if (path.empty()) return Status{ENOENT};
  if (path.size() >= kMaxPathSize) return Status{ENAMETOOLONG};
  if (path.find('\0') != std::string_view::npos) return Status{EINVAL};
  PathKey key = make_parent_key(location, request_.credentials);
  key.root_inode_number = get_root_inode_number();
  const size_t name_offset = key.path.size();
  parent_path_ = key.path;
  ASSIGN_OR_RETURN(resolution, resolve_directory(key, kCachedPrefixCount));
  const Node* directory = &resolution->directory;
  ASSIGN_OR_RETURN(parent,
                   make_parent({std::move(resolution), directory}, path.substr(name_offset)));

  if (&location == &get_routing_key_location(request_) &&
      request_.operation != Operation::kReaddir && parent.has_ordinary_name()) {
    execution_.report_placement(name_offset, parent.directory->inode.placement);
  }
  return std::move(parent);
}

Result<Parent> PathResolver::follow_symlink(const Parent& parent, Inode symlink) {
  RETURN_IF_ERROR(count_symlink(symlink));
  symlink_target_ = std::move(symlink.symlink_target);
  const std::string_view path = symlink_target_;
  const size_t name_offset = find_last_component(path);
  ASSIGN_OR_RETURN(directory, walk_path(*parent.directory, path.substr(0, name_offset)));
  ASSIGN_OR_RETURN(next, make_parent(std::make_shared<const Node>(std::move(directory)),
                                     path.substr(name_offset)));
  next.has_trailing_slash |= parent.has_trailing_slash;
  return std::move(next);
}

Result<Node> PathResolver::resolve_node(const Location& location, bool follows_symlink) {
  // A listing runs where the directory's entries are, which need not be where its inode is.
  const ReadMode entry_mode =
      request_.operation == Operation::kReaddir ? ReadMode::kShared : ReadMode::kExclusive;
  if (location.path.empty() && !location.base.empty()) {
    return read_handle_node(location.base, entry_mode);
  }
  const ReadMode directory_mode =
      is_mutation(request_.operation) ? ReadMode::kExclusive : ReadMode::kShared;
  ASSIGN_OR_RETURN(parent, resolve_parent(location));
  while (parent.has_ordinary_name()) {
    ASSIGN_OR_RETURN(entry, read_entry(execution_, *parent.directory, parent.name, entry_mode));
    ASSIGN_OR_RETURN(node,
                     read_entry_node(execution_, entry, ReadMode::kExclusive, directory_mode));
    if (!S_ISLNK(node.inode.attributes.mode) || !(follows_symlink || parent.has_trailing_slash)) {
      if (parent.has_trailing_slash && !node.inode.is_directory()) return Status{ENOTDIR};
      return std::move(node);
    }
    ASSIGN_OR_RETURN(next, follow_symlink(parent, std::move(node.inode)));
    parent = std::move(next);
  }
  const Node& directory = *parent.directory;
  return read_addressed_node(
      execution_, parent.name == ".." ? get_parent_address(directory) : directory.get_address(),
      directory_mode);
}

Result<PathResolver::Resolution> PathResolver::resolve_directory(const PathKey& key,
                                                                 int prefix_count) {
  const uint64_t hash = key.compute_hash();
  const Resolution& cached = cache_.find_entry(hash);
  if (cached && cached->has_key(key) && execution_.reuse_reads(cached->stamp)) {
    symlink_count_ = cached->symlink_count;
    return cached;
  }
  symlink_count_ = 0;
  Resolution prefix;
  if (const size_t prefix_size = find_last_component(key.path);
      prefix_count > 0 && prefix_size < key.path.size()) {
    ASSIGN_OR_RETURN(resolved, resolve_directory({key.base, key.path.substr(0, prefix_size),
                                                  key.user, key.root_inode_number},
                                                 prefix_count - 1));
    prefix = std::move(resolved);
  }
  auto resolution = std::make_shared<PathCache::Resolution>();
  if (prefix) resolution->stamp = prefix->stamp;
  execution_.begin_stamp(resolution->stamp);
  Result<Node> directory = prefix
                               ? walk_path(prefix->directory, key.path.substr(prefix->path.size()))
                               : walk_from_base(key);
  const bool is_reusable = execution_.end_stamp();
  RETURN_IF_ERROR(directory.get_status());

  resolution->base = key.base;
  resolution->path = key.path;
  resolution->user = key.user;
  resolution->root_inode_number = key.root_inode_number;
  resolution->symlink_count = symlink_count_;
  resolution->directory = std::move(directory.get_value());
  if (is_reusable) cache_.store_entry(hash, resolution);
  return Resolution(std::move(resolution));
}

Result<Node> PathResolver::walk_from_base(const PathKey& key) {
  ASSIGN_OR_RETURN(
      start, key.path.starts_with('/') ? Node{} : read_handle_node(key.base, ReadMode::kShared));
  return walk_path(start, key.path);
}

Result<Parent> PathResolver::make_parent(DirectoryNode directory,
                                         std::string_view last_component) const {
  const std::string_view name = take_component(last_component);
  if (!name.empty()) RETURN_IF_ERROR(check_access(request_.credentials, directory->inode, X_OK));
  if (confinement_ != nullptr) {
    confinement_->set_target_entry({directory->get_address(), std::string(name)});
  }
  return Parent{std::move(directory), name, !last_component.empty()};
}

// A target with very many components counts as several symlinks, which bounds the time of one walk.
Status PathResolver::count_symlink(const Inode& symlink) {
  int component_count = 0;
  std::string_view target = symlink.symlink_target;
  while (!take_component(target).empty()) ++component_count;
  symlink_count_ += 1 + component_count / kComponentCountPerSymlink;
  return {symlink_count_ > kMaxSymlinkCount ? ELOOP : 0};
}

InodeAddress PathResolver::get_parent_address(const Node& directory) const {
  const bool is_root = directory.get_inode_number() == get_root_inode_number();
  return is_root ? directory.get_address() : directory.inode.parent;
}

Result<Node> PathResolver::read_handle_node(std::string_view handle, ReadMode mode) {
  if (confinement_ != nullptr) return confinement_->read_handle_node(handle, mode);
  std::optional<InodeAddress> address = decode_handle(handle);
  if (!address) return Status{EBADF};
  ASSIGN_OR_RETURN(node, read_addressed_node(execution_, std::move(*address), mode));
  RETURN_IF_ERROR(check_maintenance_handle(execution_, handle, node));
  return std::move(node);
}

// Every component of `path` must be a directory or a symlink to one.
Result<Node> PathResolver::walk_path(const Node& start, std::string_view path) {
  Result<Node> reached = path.starts_with('/') ? read_handle_node({}, ReadMode::kShared) : Status{};
  if (execution_.has_started_fetch()) prefetch_path({}, path);
  RETURN_IF_ERROR(reached.get_status());
  const Node* directory = path.starts_with('/') ? &reached.get_value() : &start;
  while (true) {
    if (!directory->inode.is_directory()) return Status{ENOTDIR};
    const std::string_view unresolved = path;
    const std::string_view name = take_component(path);
    if (name.empty()) break;
    RETURN_IF_ERROR(check_access(request_.credentials, directory->inode, X_OK));
    if (name == ".") {
      execution_.count_read();
      continue;
    }
    Result<Node> child = walk_component(*directory, name);
    if (execution_.has_started_fetch()) prefetch_path(directory->inode.placement, unresolved);
    RETURN_IF_ERROR(child.get_status());
    reached = std::move(child);
    directory = &reached.get_value();
  }
  if (directory == &start) return start;
  return reached;
}

Result<Node> PathResolver::walk_component(const Node& directory, std::string_view name) {
  if (name == "..")
    return read_addressed_node(execution_, get_parent_address(directory), ReadMode::kShared);
  ASSIGN_OR_RETURN(entry, read_entry(execution_, directory, name, ReadMode::kShared));
  ASSIGN_OR_RETURN(node, read_entry_node(execution_, entry, ReadMode::kShared, ReadMode::kShared));
  if (!S_ISLNK(node.inode.attributes.mode)) return std::move(node);
  RETURN_IF_ERROR(count_symlink(node.inode));
  return walk_path(directory, node.inode.symlink_target);
}

// Requests the grants for all of `path` at once, on the guess that no component was renamed.
void PathResolver::prefetch_path(std::string placement, std::string_view path) {
  // Outside a symlink, `path` is a part of `parent_path_`, all the rest of which is needed too.
  if (symlink_count_ == 0) path = parent_path_.substr(path.data() - parent_path_.data());
  while (has_predictable_children(placement)) {
    const std::string_view name = take_component(path);
    if (name.empty() || name == "." || name == ".." || name.size() > kMaxNameSize) return;
    execution_.prefetch_shared_record(make_entry_key(placement, name));
    append_predicted_step(placement, name);
  }
}

}  // namespace canopy
