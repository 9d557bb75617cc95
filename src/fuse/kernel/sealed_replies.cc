#include "fuse/kernel/sealed_replies.h"

#include "fuse/kernel/authorization.h"
#include "fuse/kernel/rename_ancestry.h"
#include "fuse/kernel/root_squash.h"
#include "fuse/kernel/search_replies.h"

namespace canopy::fuse {
namespace {

constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;

uint64_t get_reported_number(const KernelRequest& request, uint64_t inode_number) {
  return request.file_system.inodes.find_attributes(inode_number).inode_number;
}

// Another mount may have moved the directory before the seal. Only a getattr that reaches the
// cluster corrects its "..".
bool is_dentry_current(const KernelRequest& request, uint64_t inode_number) {
  if (request.node == kRootNode) return true;
  const EntryName name = request.nodes.get_name(request.node);
  const uint64_t parent = get_reported_number(request, request.nodes.get_inode_number(name.parent));
  const auto hit = request.file_system.sealed.find_name(parent, name.name, Credentials{});
  return hit && hit->inode && hit->inode->attributes.inode_number == inode_number;
}

// Moving the dentry requires knowledge of the system call, which only the PathPrefetch has.
bool has_dentry_elsewhere(const KernelRequest& request, const EntryName& name,
                          const Attributes& attributes) {
  const NodeTable& nodes = request.nodes;
  return S_ISDIR(attributes.mode) && get_reported_number(request, attributes.inode_number) != 0 &&
         nodes.get_inode_number(nodes.find_named_node(name)) != attributes.inode_number;
}

Status send_entry(KernelRequest& request, const EntryName& name, const SealedCache::Hit& hit,
                  uint64_t node_version) {
  fuse_entry_param entry{};  // That of an absent name.
  if (hit.inode) {
    ASSIGN_OR_RETURN(added, request.make_entry(name, LookupResult{*hit.inode, node_version}));
    entry = added;
  }
  if (const Status status = check_rename_ancestry(request); !status.is_ok()) {
    if (hit.inode) request.remove_references(entry.ino, 1);
    return status;
  }
  // Later calls skip this lookup, which may also be that of a symlink to "..".
  disable_search_timeouts(request, S_ISDIR(entry.attr.st_mode) ? entry.ino : request.node);
  // The kernel checks the search permission itself, but does not know of root squash.
  const bool is_public =
      !request.file_system.squashes_root ||
      (!hit.has_directory_acl && (hit.directory_mode & kSearchBits) == kSearchBits);
  // The times of an ancestor can change.
  const bool may_cache_attributes = hit.inode && hit.inode->attributes.sealed_tree != 0 &&
                                    !needs_root_squash(request, hit.inode->attributes);
  request.file_system.sealed.send_with_timeout(hit, request.get_thread(), [&](double timeout_s) {
    entry.entry_timeout = is_public ? timeout_s : 0;
    entry.attr_timeout = may_cache_attributes ? timeout_s : 0;
    fuse_reply_entry(request.native, &entry);
  });
  return {};
}

Status send_attributes(KernelRequest& request, uint64_t inode_number, const SealedCache::Hit& hit) {
  const bool is_checked = needs_root_squash(request, hit.inode->attributes);
  if (is_checked) RETURN_IF_ERROR(check_root_squash(request, hit.inode->attributes));
  ASSIGN_OR_RETURN(attributes, request.make_stat(inode_number));
  if (S_ISDIR(attributes.st_mode)) disable_search_timeouts(request, request.node);
  request.file_system.sealed.send_with_timeout(hit, request.get_thread(), [&](double timeout_s) {
    std::ignore = request.send_attributes(attributes, is_checked ? 0 : timeout_s);
  });
  return {};
}

}  // namespace

std::optional<SealedCache::Hit> find_sealed_inode(KernelRequest& request, uint64_t inode_number) {
  FileSystem& file_system = request.file_system;
  if (!file_system.sealed.has_holds()) return std::nullopt;
  auto hit = file_system.sealed.find_inode(get_reported_number(request, inode_number));
  if (hit && hit->inode) file_system.inodes.update_inode(inode_number, *hit->inode);
  return hit;
}

std::optional<Status> try_sealed_lookup(KernelRequest& request, uint64_t directory,
                                        const EntryName& name) {
  SealedCache& sealed = request.file_system.sealed;
  if (!sealed.has_holds()) return std::nullopt;
  const uint64_t node_version = request.nodes.get_version();
  const auto hit = sealed.find_name(get_reported_number(request, directory), name.name,
                                    request.make_approved_user());
  if (!hit || (hit->inode && has_dentry_elsewhere(request, name, hit->inode->attributes)))
    return std::nullopt;
  RETURN_IF_ERROR(
      check_node_access(request, request.file_system.inodes.find_attributes(directory), X_OK));
  return send_entry(request, name, *hit, node_version);
}

std::optional<Status> try_sealed_getattr(KernelRequest& request, uint64_t inode_number) {
  const auto hit = find_sealed_inode(request, inode_number);
  if (!hit || !hit->inode) return std::nullopt;
  if (S_ISDIR(hit->inode->attributes.mode) && !is_dentry_current(request, inode_number))
    return std::nullopt;
  request.nodes.begin_other_request(request.get_thread(), request.node);
  return send_attributes(request, inode_number, *hit);
}

bool may_be_cached_ancestor(const KernelRequest& request, const Attributes& attributes) {
  return S_ISDIR(attributes.mode) && attributes.sealed_tree == 0 &&
         request.file_system.sealed.has_holds();
}

}  // namespace canopy::fuse
