// Permission checks and path resolution of the model, as in path_resolution(7).
// Functions that return int return 0 or an errno value.
#pragma once

#include "bench/checker/file_system_state.h"

namespace canopy::checker {

// The superuser passes each of these checks, except X_OK on a file without execute bits.
bool is_superuser(const Credentials& credentials);
bool is_owner(const Credentials& credentials, const Attributes& attributes);
bool is_group_member(const Credentials& credentials, uint32_t gid);
// `access_mode` is a combination of R_OK, W_OK and X_OK.
bool has_permission(const Credentials& credentials, const ModelInode& inode, uint32_t access_mode);

// Checks the size and the bytes of a path or symlink target.
int validate_path(std::string_view path);

// Removes the first component, and the slashes before it, from `path` and returns it. Returns the
// empty string if only slashes remain.
std::string_view take_component(std::string_view& path);

// A path that is resolved except for its last component.
struct LastComponent {
  InodeId directory = kNoInode;
  std::string_view name;  // Empty if the path has only slashes.
  bool has_trailing_slash = false;

  bool is_entry_name() const { return !name.empty() && name != "." && name != ".."; }
};

// Resolves one location, and counts the symlinks that it follows.
class PathWalk {
 public:
  PathWalk(const FileSystemState& state, const Credentials& credentials)
      : state_(state), credentials_(credentials) {}

  int resolve_parent(const Location& location, LastComponent& last);
  int resolve_inode(const Location& location, bool follows_symlink, InodeId& inode);
  // Sets `inode` to kNoInode if the name is absent.
  int look_up_component(const LastComponent& last, InodeId& inode) const;
  // `last` names `symlink`, and is replaced by the last component of its target.
  int follow_symlink(InodeId symlink, LastComponent& last);

 private:
  int resolve_base(const Handle& base, InodeId& inode) const;
  int walk_to_parent(InodeId start, std::string_view path, LastComponent& last);
  int resolve_component(LastComponent last, bool follows_symlink, InodeId& inode);

  const FileSystemState& state_;
  const Credentials& credentials_;
  int symlink_count_ = 0;
};

}  // namespace canopy::checker
