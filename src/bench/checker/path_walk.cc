#include "bench/checker/path_walk.h"

#include <absl/algorithm/container.h>
#include <unistd.h>

#include "bench/checker/model_acl.h"

namespace canopy::checker {

constexpr int kMaxSymlinkCount = 40;

bool is_superuser(const Credentials& credentials) { return credentials.uid == 0; }

bool is_owner(const Credentials& credentials, const Attributes& attributes) {
  return is_superuser(credentials) || credentials.uid == attributes.uid;
}

bool is_group_member(const Credentials& credentials, uint32_t gid) {
  return is_superuser(credentials) || credentials.gid == gid ||
         absl::c_linear_search(credentials.groups, gid);
}

bool has_permission(const Credentials& credentials, const ModelInode& inode, uint32_t access_mode) {
  const Attributes& attributes = inode.attributes;
  uint32_t granted = attributes.mode;
  if (is_superuser(credentials)) {
    granted = R_OK | W_OK | (S_ISDIR(attributes.mode) || (attributes.mode & 0111) ? X_OK : 0);
  } else if (is_owner(credentials, attributes)) {
    granted >>= 6;
  } else if (const auto is_granted = evaluate_acl(credentials, inode, access_mode)) {
    return *is_granted;
  } else if (is_group_member(credentials, attributes.gid)) {
    granted >>= 3;
  }
  return (access_mode & ~granted) == 0;
}

int validate_path(std::string_view path) {
  if (path.empty()) return ENOENT;
  if (path.size() >= kMaxPathSize) return ENAMETOOLONG;
  return path.find('\0') == std::string_view::npos ? 0 : EINVAL;
}

std::string_view take_component(std::string_view& path) {
  path.remove_prefix(std::min(path.find_first_not_of('/'), path.size()));
  const std::string_view component = path.substr(0, path.find('/'));
  path.remove_prefix(component.size());
  return component;
}

int PathWalk::resolve_parent(const Location& location, LastComponent& last) {
  if (const int error = validate_path(location.path)) return error;
  InodeId start = kRootInode;
  if (!location.path.starts_with('/') && !location.base.empty()) {
    if (const int error = resolve_base(location.base, start)) return error;
  }
  return walk_to_parent(start, location.path, last);
}

int PathWalk::resolve_inode(const Location& location, bool follows_symlink, InodeId& inode) {
  if (location.path.empty() && !location.base.empty()) return resolve_base(location.base, inode);
  LastComponent last;
  if (const int error = resolve_parent(location, last)) return error;
  return resolve_component(last, follows_symlink, inode);
}

int PathWalk::look_up_component(const LastComponent& last, InodeId& inode) const {
  if (last.name.size() > kMaxNameSize) return ENAMETOOLONG;
  if (last.is_entry_name()) {
    inode = state_.find_entry(last.directory, last.name);
  } else {
    inode = last.name == ".." ? state_.get_inode(last.directory).parent : last.directory;
  }
  return 0;
}

int PathWalk::follow_symlink(InodeId symlink, LastComponent& last) {
  if (++symlink_count_ > kMaxSymlinkCount) return ELOOP;
  return walk_to_parent(last.directory, state_.get_inode(symlink).symlink_target, last);
}

int PathWalk::resolve_base(const Handle& base, InodeId& inode) const {
  inode = state_.find_by_handle(base);
  return inode == kNoInode || state_.get_inode(inode).attributes.link_count == 0 ? ESTALE : 0;
}

int PathWalk::walk_to_parent(InodeId start, std::string_view path, LastComponent& last) {
  InodeId directory = path.starts_with('/') ? kRootInode : start;
  while (true) {
    const std::string_view name = take_component(path);
    last = {directory, name, !path.empty()};
    if (name.empty()) return 0;
    const ModelInode& inode = state_.get_inode(directory);
    if (!inode.is_directory()) return ENOTDIR;
    if (!has_permission(credentials_, inode, X_OK)) return EACCES;
    if (path.find_first_not_of('/') == std::string_view::npos) return 0;
    if (const int error = resolve_component(last, true, directory)) return error;
  }
}

int PathWalk::resolve_component(LastComponent last, bool follows_symlink, InodeId& inode) {
  bool requires_directory = false;
  while (true) {
    requires_directory |= last.has_trailing_slash;
    if (const int error = look_up_component(last, inode)) return error;
    if (inode == kNoInode) return ENOENT;
    const uint32_t mode = state_.get_inode(inode).attributes.mode;
    if (!S_ISLNK(mode) || !(follows_symlink || requires_directory)) {
      return requires_directory && !S_ISDIR(mode) ? ENOTDIR : 0;
    }
    if (const int error = follow_symlink(inode, last)) return error;
  }
}

}  // namespace canopy::checker
