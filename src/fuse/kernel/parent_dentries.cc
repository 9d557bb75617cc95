#include "fuse/kernel/parent_dentries.h"

#include "fuse/kernel/own_call.h"
#include "model/key.h"
#include "model/record.h"

namespace canopy::fuse {
namespace {

// The directory may move again meanwhile.
constexpr int kMaxAttemptCount = 4;

// How many levels `path` ascends above its start, if it has no symlink.
int count_ascended_levels(std::string path) {
  int depth = 0;
  int level_count = 0;
  while (!path.empty()) {
    const std::string name = take_component(path);
    if (name != "." && !name.empty()) depth += name == ".." ? -1 : 1;
    level_count = std::max(level_count, -depth);
  }
  return level_count;
}

Result<Response> fetch_directory(KernelRequest& request, const Handle& base, const char* path) {
  return request.execute_as_caller({Operation::kStat, {base, path}, {}, kSkipDirectoryTimes});
}

// The address of a directory has its name only until its first rename.
Result<std::string> fetch_name(KernelRequest& request, const Handle& parent,
                               const InodeAddress& directory) {
  const KeyParts key = split_record_key(directory.key);
  if (key.kind == KeyKind::kEntry) return std::string(key.suffix);
  Request listing{Operation::kReaddir, {parent, {}}};
  do {
    ASSIGN_OR_RETURN(page, request.execute_as_caller(listing));
    for (DirectoryEntry& entry : page.entries) {
      if (entry.inode_number == directory.inode_number) return std::move(entry.name);
    }
    listing.cookie = page.next_cookie;
  } while (listing.cookie != 0);
  return Status{ESTALE};
}

// The path of `directory` below the root of the mount. Fails with ENOENT if it has none.
Result<std::string> fetch_path(KernelRequest& request, const Handle& directory) {
  ASSIGN_OR_RETURN(root, request.file_system.inodes.find_inode(kRootInodeNumber));
  ASSIGN_OR_RETURN(current, fetch_directory(request, directory, ""));
  std::string path;
  while (current.attributes.inode_number != root.attributes.inode_number) {
    const std::optional<InodeAddress> address = decode_handle(current.handle);
    if (!address || address->inode_number == kRootInodeNumber) return Status{ENOENT};
    if (path.size() >= kMaxPathSize) return Status{ESTALE};
    ASSIGN_OR_RETURN(parent, fetch_directory(request, current.handle, ".."));
    ASSIGN_OR_RETURN(name, fetch_name(request, parent.handle, *address));
    path.insert(0, "/" + name);
    current = std::move(parent);
  }
  return path;
}

Status look_up_path(KernelRequest& request, const std::string& path) {
  return run_own_call(request, [path = get_connection(request.native).mount_point + path] {
    struct stat attributes {};
    lstat(path.c_str(), &attributes);
  });
}

// No getattr or lookup precedes a getxattr of "..", so nothing else drops the kernel's cached ACLs.
void refresh_parent_acls(KernelRequest& request, KernelNodeId parent, const Attributes& cached,
                         const Response& current) {
  if (cached.acl_summary == current.attributes.acl_summary &&
      (cached.acl_summary == 0 || cached.mode == current.attributes.mode))
    return;
  request.file_system.inodes.update_inode(request.nodes.get_inode_number(parent),
                                          {current.handle, current.attributes});
  fuse_lowlevel_notify_inval_inode(get_connection(request.native).session, parent, -1, 0);
}

// Returns the node of the directory's parent, or 0 if the directory has been removed.
Result<KernelNodeId> update_parent_dentry(KernelRequest& request, KernelNodeId node) {
  const InodeTable& inodes = request.file_system.inodes;
  ASSIGN_OR_RETURN(directory, inodes.find_inode(request.nodes.get_inode_number(node)));
  for (int attempt = 1;; ++attempt) {
    Result<Response> parent = fetch_directory(request, directory.handle, "..");
    const int error = parent.get_status().error;
    if (error == ESTALE || error == ENOENT) return KernelNodeId{0};
    RETURN_IF_ERROR(parent.get_status());
    for (const KernelNodeId candidate : request.nodes.list_possible_parents(node)) {
      const Attributes cached = inodes.find_attributes(request.nodes.get_inode_number(candidate));
      if (cached.inode_number != parent.get_value().attributes.inode_number) continue;
      refresh_parent_acls(request, candidate, cached, parent.get_value());
      return candidate;
    }
    if (attempt == kMaxAttemptCount) return Status{ESTALE};
    Result<std::string> fetched_path = fetch_path(request, directory.handle);
    // Root squash can hide the path, although the caller has every permission that ".." needs.
    if (fetched_path.get_status().error == EACCES) return Status{ESTALE};
    ASSIGN_OR_RETURN(path, std::move(fetched_path));
    RETURN_IF_ERROR(look_up_path(request, path));
  }
}

Status update_ancestor_dentries(KernelRequest& request, KernelNodeId node, int level_count) {
  for (; level_count > 0 && node != 0 && node != kRootNode; --level_count) {
    ASSIGN_OR_RETURN(parent, update_parent_dentry(request, node));
    node = parent;
  }
  return {};
}

}  // namespace

Status update_parent_dentries(KernelRequest& request, std::string path) {
  return update_ancestor_dentries(request, request.node, count_ascended_levels(std::move(path)));
}

Status update_dentry_if_moved(KernelRequest& request, const Attributes& attributes) {
  if (!S_ISDIR(attributes.mode) || request.node == kRootNode || request.get_thread() == 0 ||
      request.nodes.get_parent_check_ctime(request.node) == attributes.ctime_ns) {
    return {};
  }
  ASSIGN_OR_RETURN(directory, request.file_system.inodes.find_inode(attributes.inode_number));
  const std::optional<InodeAddress> address = decode_handle(directory.handle);
  if (address && split_record_key(address->key).kind != KeyKind::kEntry &&
      !request.is_from_mount_process() &&
      update_parent_dentry(request, request.node).get_status().error == EINTR) {
    return {EINTR};
  }
  request.nodes.set_parent_check_ctime(request.node, attributes.ctime_ns);
  return {};
}

Status update_symlink_ancestors(KernelRequest& request, const KnownInode& symlink) {
  const std::string& target = symlink.symlink_target;
  if (target.starts_with('/') || symlink.attributes.sealed_tree != 0) return {};
  int level_count = count_ascended_levels(target);
  // The lookups of a path from the root have corrected each dentry.
  const uint64_t root = request.file_system.inodes.find_attributes(kRootInodeNumber).inode_number;
  const bool is_needed = request.use_prefetch([&](PathPrefetch& prefetch) {
    for (std::string& path : prefetch.list_symlink_paths(symlink.attributes.inode_number))
      level_count = std::max(level_count, count_ascended_levels(std::move(path)));
    return level_count > 0 && prefetch.may_follow_symlink(request) &&
           std::ranges::any_of(prefetch.get_paths(),
                               [&](const InnerPath& path) { return path.directory != root; });
  });
  if (!is_needed) return {};
  const Status status =
      update_ancestor_dentries(request, request.nodes.get_name(request.node).parent, level_count);
  // The kernel's walk may still be right: it can leave a bind mount below the failed level, or
  // reach a common ancestor of both parents. It also checks the search permissions itself.
  const bool is_unrepairable =
      status.error == ESTALE || status.error == ENOENT || status.error == EACCES;
  return is_unrepairable ? Status{} : status;
}

uint64_t get_parent_inode_number(const KernelRequest& request, const KnownInode& directory,
                                 std::optional<uint64_t> listed_parent) {
  if (request.node == kRootNode) return directory.attributes.inode_number;
  if (listed_parent) return *listed_parent;
  const KernelNodeId parent = request.nodes.list_possible_parents(request.node).back();
  return request.file_system.inodes.find_attributes(request.nodes.get_inode_number(parent))
      .inode_number;
}

}  // namespace canopy::fuse
