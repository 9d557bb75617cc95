// Path resolution as in path_resolution(7).
#pragma once

#include "namespace/confinement.h"
#include "namespace/path_cache.h"
#include "namespace/record_reader.h"

namespace canopy {

// A path resolved up to its last component. The caller may search `directory`.
struct Parent {
  DirectoryNode directory;
  std::string_view name;  // Empty for the path "/".
  bool has_trailing_slash = false;

  bool has_ordinary_name() const { return !name.empty() && name != "." && name != ".."; }
};

// The key of the part of `location` before its last component.
PathKey make_parent_key(const Location& location, const Credentials& user);

// Resolves the paths of one request during one execution.
class PathResolver {
 public:
  // `confinement` is null unless the request's key is confined to a subtree.
  PathResolver(const Request& request, Execution& execution, PathCache& cache,
               Confinement* confinement)
      : request_(request), execution_(execution), cache_(cache), confinement_(confinement) {}

  // `location` is a member of the request.
  Result<Parent> resolve_parent(const Location& location);
  // Continues the last resolution through `symlink`, the last component of `parent`. The result is
  // valid until the next call.
  Result<Parent> follow_symlink(const Parent& parent, Inode symlink);
  // Resolves all of `location`. A mutation may write the resulting node.
  Result<Node> resolve_node(const Location& location, bool follows_symlink);
  // resolve_node for the request's `location` and kFollowSymlink.
  Result<Node> resolve_target() {
    return resolve_node(request_.location, (request_.flags & kFollowSymlink) != 0);
  }
  bool is_confined() const { return confinement_ != nullptr; }
  Confinement* find_confinement() const { return confinement_; }
  uint64_t get_root_inode_number() const {
    return is_confined() ? confinement_->get_root_inode_number() : kRootInodeNumber;
  }

 private:
  using Resolution = std::shared_ptr<const PathCache::Resolution>;

  Status count_symlink(const Inode& symlink);
  InodeAddress get_parent_address(const Node& directory) const;
  // On a cache miss, continues from the resolution of a path that is one component shorter, up to
  // `prefix_count` times.
  Result<Resolution> resolve_directory(const PathKey& key, int prefix_count);
  Result<Node> walk_from_base(const PathKey& key);
  Result<Parent> make_parent(DirectoryNode directory, std::string_view last_component) const;
  Result<Node> read_handle_node(std::string_view handle, ReadMode mode);
  Result<Node> walk_path(const Node& start, std::string_view path);
  Result<Node> walk_component(const Node& directory, std::string_view name);
  void prefetch_path(std::string placement, std::string_view path);

  const Request& request_;
  Execution& execution_;
  PathCache& cache_;
  Confinement* confinement_;
  std::string_view parent_path_;  // What resolve_parent is resolving.
  int symlink_count_ = 0;
  std::string symlink_target_;
};

}  // namespace canopy
