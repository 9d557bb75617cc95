// The model's operations that add or remove entries. The order of the checks is the kernel's.
#include <unistd.h>

#include "bench/checker/model.h"
#include "bench/checker/model_acl.h"
#include "bench/checker/path_walk.h"

namespace canopy::checker {
namespace {

constexpr uint32_t kExecutableSetgid = S_ISGID | S_IXGRP;

struct Entry : LastComponent {
  InodeId inode = kNoInode;

  bool exists() const { return inode != kNoInode; }
};

class EntryOperation {
 public:
  EntryOperation(FileSystemState& state, const Request& request, InodeId new_inode)
      : state_(state),
        request_(request),
        credentials_(request.credentials),
        new_inode_(new_inode),
        walk_(state, credentials_) {}

  Outcome create_node(uint32_t mode) {
    Entry entry;
    if (const int error = resolve_new_entry(request_.location, S_ISDIR(mode), entry))
      return {error};
    return insert_inode(entry, mode);
  }

  Outcome execute_mknod() {
    const uint32_t mode = request_.mode & (S_IFMT | ALLPERMS);
    switch (mode & S_IFMT) {
      case 0:
        return create_node(mode | S_IFREG);
      case S_IFREG:
      case S_IFCHR:
      case S_IFBLK:
      case S_IFIFO:
      case S_IFSOCK:
        return create_node(mode);
      default:
        return {S_ISDIR(mode) ? EPERM : EINVAL};
    }
  }

  Outcome execute_create() {
    Entry entry;
    if (const int error = walk_.resolve_parent(request_.location, entry)) return {error};
    while (true) {
      if (entry.is_entry_name() && entry.has_trailing_slash) return {EISDIR};
      if (const int error = walk_.look_up_component(entry, entry.inode)) return {error};
      if (!entry.exists()) return insert_inode(entry, S_IFREG | (request_.mode & ALLPERMS));
      if (request_.flags & kExclusive) return {EEXIST};
      if (!S_ISLNK(get_attributes(entry.inode).mode)) break;
      if (const int error = walk_.follow_symlink(entry.inode, entry)) return {error};
    }
    if (is_directory(entry.inode)) return {EISDIR};
    if (!is_permitted(entry.inode, W_OK)) return {EACCES, entry.inode};
    return {S_ISSOCK(get_attributes(entry.inode).mode) ? ENXIO : 0, entry.inode};
  }

  Outcome execute_link() {
    InodeId source = kNoInode;
    Entry entry;
    const bool follows_symlink = (request_.flags & kFollowSymlink) != 0;
    if (const int error = walk_.resolve_inode(request_.location, follows_symlink, source)) {
      return {error};
    }
    if (const int error = resolve_new_entry(request_.destination, false, entry)) return {error};
    if (!may_link(source)) return {EPERM};
    if (!is_permitted(entry.directory, W_OK | X_OK)) return {EACCES};
    if (is_directory(source)) return {EPERM};
    change_link_count(source, 1);
    put_entry(entry, source);
    return {0, source};
  }

  Outcome execute_unlink() {
    Entry entry;
    if (const int error = resolve_entry(request_.location, entry)) return {error};
    if (!entry.is_entry_name()) return {EISDIR};
    if (!entry.exists()) return {ENOENT};
    if (entry.has_trailing_slash) return {is_directory(entry.inode) ? EISDIR : ENOTDIR};
    return remove_entry(entry, false);
  }

  Outcome execute_rmdir() {
    Entry entry;
    if (const int error = resolve_entry(request_.location, entry)) return {error};
    if (entry.name.empty()) return {EBUSY};
    if (entry.name == ".") return {EINVAL};
    if (entry.name == "..") return {ENOTEMPTY};
    if (!entry.exists()) return {ENOENT};
    return remove_entry(entry, true);
  }

  Outcome execute_rename() {
    Entry source;
    Entry target;
    if (const int error = resolve_rename(source, target)) return {error};
    if (source.inode == target.inode) return {};
    if (const int error = check_rename_permissions(source, target)) return {error};
    if (is_exchange()) {
      move_inode(target.inode, source);
    } else {
      if (target.exists() && has_entries(target.inode)) return {ENOTEMPTY, target.inode};
      if (target.exists()) change_link_count(target.inode, -1);
      put_entry(source, kNoInode);
    }
    move_inode(source.inode, target);
    return {};
  }

 private:
  const Attributes& get_attributes(InodeId id) const { return state_.get_inode(id).attributes; }
  bool is_directory(InodeId id) const { return state_.get_inode(id).is_directory(); }
  bool has_entries(InodeId id) const { return !state_.get_entries(id).empty(); }
  bool is_exchange() const { return (request_.flags & kExchange) != 0; }

  bool is_permitted(InodeId id, uint32_t access_mode) const {
    return has_permission(credentials_, state_.get_inode(id), access_mode);
  }

  bool is_in_subtree(InodeId directory, InodeId subtree_root) const {
    while (directory != subtree_root && directory != kRootInode) {
      directory = state_.get_inode(directory).parent;
    }
    return directory == subtree_root;
  }

  bool may_link(InodeId id) const {
    const Attributes& attributes = get_attributes(id);
    return is_owner(credentials_, attributes) ||
           (S_ISREG(attributes.mode) && !(attributes.mode & S_ISUID) &&
            (attributes.mode & kExecutableSetgid) != kExecutableSetgid &&
            is_permitted(id, R_OK | W_OK));
  }

  int resolve_entry(const Location& location, Entry& entry) const {
    PathWalk walk(state_, credentials_);
    if (const int error = walk.resolve_parent(location, entry)) return error;
    return walk.look_up_component(entry, entry.inode);
  }

  int resolve_new_entry(const Location& location, bool allows_trailing_slash, Entry& entry) const {
    if (const int error = resolve_entry(location, entry)) return error;
    if (entry.exists()) return EEXIST;
    return entry.has_trailing_slash && !allows_trailing_slash ? ENOENT : 0;
  }

  int resolve_rename(Entry& source, Entry& target) {
    const bool forbids_replacing = (request_.flags & kNoReplace) != 0;
    if (forbids_replacing && is_exchange()) return EINVAL;
    PathWalk target_walk(state_, credentials_);
    if (const int error = walk_.resolve_parent(request_.location, source)) return error;
    if (const int error = target_walk.resolve_parent(request_.destination, target)) return error;
    if (!source.is_entry_name()) return EBUSY;
    if (!target.is_entry_name()) return forbids_replacing ? EEXIST : EBUSY;
    if (const int error = walk_.look_up_component(source, source.inode)) return error;
    if (!source.exists()) return ENOENT;
    if (const int error = target_walk.look_up_component(target, target.inode)) return error;
    if (forbids_replacing && target.exists()) return EEXIST;
    if (is_exchange() && !target.exists()) return ENOENT;
    if (is_in_subtree(target.directory, source.inode)) return EINVAL;
    if (is_in_subtree(source.directory, target.inode)) return is_exchange() ? EINVAL : ENOTEMPTY;
    if (source.has_trailing_slash && !is_directory(source.inode)) return ENOTDIR;
    const InodeId named_by_target = is_exchange() ? target.inode : source.inode;
    return target.has_trailing_slash && !is_directory(named_by_target) ? ENOTDIR : 0;
  }

  int check_removal(const Entry& entry, bool expects_directory) const {
    if (!is_permitted(entry.directory, W_OK | X_OK)) return EACCES;
    const Attributes& directory = get_attributes(entry.directory);
    if ((directory.mode & S_ISVTX) && !is_owner(credentials_, directory) &&
        !is_owner(credentials_, get_attributes(entry.inode))) {
      return EPERM;
    }
    if (is_directory(entry.inode) == expects_directory) return 0;
    return expects_directory ? ENOTDIR : EISDIR;
  }

  int check_rename_permissions(const Entry& source, const Entry& target) const {
    if (const int error = check_removal(source, is_directory(source.inode))) return error;
    if (!is_permitted(target.directory, W_OK | X_OK)) return EACCES;
    if (target.exists()) {
      const bool expects_directory = is_directory(is_exchange() ? target.inode : source.inode);
      if (const int error = check_removal(target, expects_directory)) return error;
    }
    // Changing the ".." of a directory requires write permission on that directory.
    const auto may_change_parent = [&](InodeId id) {
      return source.directory == target.directory || !is_directory(id) || is_permitted(id, W_OK);
    };
    if (!may_change_parent(source.inode)) return EACCES;
    return is_exchange() && !may_change_parent(target.inode) ? EACCES : 0;
  }

  Outcome insert_inode(const Entry& entry, uint32_t mode) {
    if (!is_permitted(entry.directory, W_OK | X_OK)) return {EACCES};
    ModelInode inode;
    Attributes& attributes = inode.attributes;
    if (S_ISCHR(mode) || S_ISBLK(mode)) {
      const bool is_whiteout = S_ISCHR(mode) && request_.device == 0;
      if (!is_superuser(credentials_) && !is_whiteout) return {EPERM};
      attributes.device = request_.device;
    } else if (S_ISLNK(mode)) {
      inode.symlink_target = request_.value;
      attributes.size = request_.value.size();
    } else if (S_ISDIR(mode)) {
      inode.parent = entry.directory;
    }
    attributes.mode = mode;
    attributes.uid = credentials_.uid;
    attributes.gid = credentials_.gid;
    inherit_group(get_attributes(entry.directory), attributes);
    inherit_acl(state_.get_inode(entry.directory), request_.limit, inode);
    state_.put_inode(new_inode_, std::move(inode));
    put_entry(entry, new_inode_);
    return {0, new_inode_, request_.operation == Operation::kCreate};
  }

  void inherit_group(const Attributes& directory, Attributes& child) const {
    if (!(directory.mode & S_ISGID)) return;
    child.gid = directory.gid;
    if (S_ISDIR(child.mode)) {
      child.mode |= S_ISGID;
    } else if ((child.mode & S_IXGRP) && !is_group_member(credentials_, child.gid)) {
      child.mode &= ~S_ISGID;
    }
  }

  Outcome remove_entry(const Entry& entry, bool expects_directory) {
    if (const int error = check_removal(entry, expects_directory)) return {error};
    if (has_entries(entry.inode)) return {ENOTEMPTY, entry.inode};
    change_link_count(entry.inode, -1);
    put_entry(entry, kNoInode);
    return {};
  }

  void move_inode(InodeId id, const Entry& destination) {
    if (is_directory(id)) {
      ModelInode inode = state_.get_inode(id);
      inode.parent = destination.directory;
      state_.put_inode(id, std::move(inode));
    }
    put_entry(destination, id);
  }

  void change_link_count(InodeId id, int difference) {
    ModelInode inode = state_.get_inode(id);
    inode.attributes.link_count += difference;
    state_.put_inode(id, std::move(inode));
  }

  void put_entry(const Entry& entry, InodeId child) {
    state_.put_entry(entry.directory, entry.name, child);
    if (get_attributes(entry.directory).mtime_ns == kUnpredictedTime) return;
    ModelInode directory = state_.get_inode(entry.directory);
    directory.attributes.mtime_ns = kUnpredictedTime;
    state_.put_inode(entry.directory, std::move(directory));
  }

  FileSystemState& state_;
  const Request& request_;
  const Credentials& credentials_;
  const InodeId new_inode_;
  PathWalk walk_;  // For `request_.location`.
};

}  // namespace

Outcome execute_entry_operation(FileSystemState& state, const Request& request, InodeId new_inode) {
  EntryOperation operation(state, request, new_inode);
  switch (request.operation) {
    case Operation::kMkdir:
      return operation.create_node(S_IFDIR | (request.mode & (ACCESSPERMS | S_ISVTX)));
    case Operation::kCreate:
      return operation.execute_create();
    case Operation::kMknod:
      return operation.execute_mknod();
    case Operation::kSymlink:
      if (const int error = validate_path(request.value)) return {error};
      return operation.create_node(S_IFLNK | ACCESSPERMS);
    case Operation::kLink:
      return operation.execute_link();
    case Operation::kUnlink:
      return operation.execute_unlink();
    case Operation::kRmdir:
      return operation.execute_rmdir();
    default:
      return operation.execute_rename();
  }
}

}  // namespace canopy::checker
