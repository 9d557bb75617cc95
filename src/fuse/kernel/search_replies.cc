#include "fuse/kernel/search_replies.h"

#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/timed_replies.h"
#include "model/acl.h"

namespace canopy::fuse {
namespace {

// Need only cover the rest of one path. The kernel rounds it up to its clock's ticks.
constexpr double kSearchTimeoutS = 0.01;

// Only refresh_kernel_permissions repairs a reply that an invalidation has discarded.
bool uses_search_timeouts(const KernelRequest& request) {
  return can_open_by_handle() && !has_timed_replies(request);
}

auto make_invalidator(const KernelRequest& request) {
  return [session = get_connection(request.native).session](KernelNodeId node) {
    fuse_lowlevel_notify_inval_inode(session, node, /*off=*/-1, /*len=*/0);
  };
}

// Those that the kernel knows.
absl::InlinedVector<KernelNodeId, 2> list_parents(const KernelRequest& request,
                                                  KernelNodeId directory) {
  absl::InlinedVector<KernelNodeId, 2> parents;
  for (const KernelNodeId parent : request.nodes.list_possible_parents(directory)) {
    if (parent != 0 && request.nodes.get_inode_number(parent) != 0) parents.push_back(parent);
  }
  return parents;
}

// Makes the kernel send each getattr of `directory` that the caller's system call causes.
void require_getattrs(const KernelRequest& request, PathPrefetch& prefetch, KernelNodeId directory,
                      bool may_retain) {
  if (may_retain) return disable_search_timeouts(request, directory);
  request.search_timeouts.suspend_timeouts(directory, prefetch.get_call_lifetime(request),
                                           make_invalidator(request));
}

// Whether the kernel's check of the search permission on `node` suffices, whichever reply it has.
bool is_search_checked_by_kernel(const KernelRequest& request, KernelNodeId node) {
  const Attributes attributes =
      request.file_system.inodes.find_attributes(request.nodes.get_inode_number(node));
  constexpr uint32_t kSearchBits = S_IXUSR | S_IXGRP | S_IXOTH;
  const bool ignores_squash = !request.file_system.squashes_root ||
                              (attributes.mode & kSearchBits) == kSearchBits ||
                              (fuse_req_ctx(request.native)->uid != 0 && attributes.gid != 0);
  return ignores_squash && get_acl_digest(attributes) == 0 && attributes.sealed_tree == 0 &&
         request.nodes.get_reported_permissions(node).is_confirmed(
             get_inode_permissions(attributes));
}

}  // namespace

void record_skipped_getattr(KernelRequest& request) {
  request.use_prefetch([&](PathPrefetch& prefetch) {
    if (prefetch.take_optional_getattr())
      request.nodes.begin_getattr(request.get_thread(), request.node, prefetch.get_call_number(),
                                  /*is_new_call=*/false);
    return true;
  });
}

void prepare_lookup_reply(KernelRequest& request, KernelNodeId previous_node,
                          fuse_entry_param& entry) {
  const mode_t mode = entry.attr.st_mode;
  if (!uses_search_timeouts(request) || (!S_ISDIR(mode) && !S_ISLNK(mode))) return;
  request.use_prefetch([&](PathPrefetch& prefetch) {
    const bool is_predicted = prefetch.is_last_lookup_predicted();
    if (S_ISLNK(mode)) {
      // Its target may start with "..".
      if (!is_predicted)
        require_getattrs(request, prefetch, request.node, prefetch.may_retain_directory());
    } else if (entry.ino == previous_node && prefetch.only_searches(entry.attr.st_ino) &&
               !request.file_system.sealed.has_holds() &&
               is_search_checked_by_kernel(request, entry.ino)) {
      const bool is_granted =
          request.search_timeouts.try_grant_timeout(entry.ino, read_system_clock(CLOCK_MONOTONIC));
      entry.attr_timeout = is_granted ? kSearchTimeoutS : 0;
      prefetch.allow_skipped_getattr(is_granted ? entry.attr.st_ino : 0);
    } else {
      // A call in the directory may be about to ascend while the kernel moves its dentry.
      const bool is_moved = request.nodes.list_possible_parents(entry.ino).front() != 0;
      const bool may_retain =
          prefetch.may_retain_directory() && !prefetch.only_searches(entry.attr.st_ino);
      require_getattrs(request, prefetch, entry.ino, !is_predicted || is_moved || may_retain);
    }
    return true;
  });
}

void prepare_directory_getattr(KernelRequest& request) {
  if (!uses_search_timeouts(request) || request.node == kRootNode) return;
  request.use_prefetch([&](PathPrefetch& prefetch) {
    if (!prefetch.may_ascend()) return true;
    for (const KernelNodeId parent : list_parents(request, request.node))
      require_getattrs(request, prefetch, parent, prefetch.may_retain_directory());
    return true;
  });
}

void disable_search_timeouts(const KernelRequest& request, KernelNodeId directory) {
  if (!uses_search_timeouts(request)) return;
  SearchTimeouts& timeouts = request.search_timeouts;
  timeouts.disable_timeouts(directory, make_invalidator(request));
  for (const KernelNodeId parent : list_parents(request, directory))
    timeouts.disable_timeouts(parent, make_invalidator(request));
}

}  // namespace canopy::fuse
