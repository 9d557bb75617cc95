// Lookups, and changes to the names in a directory.
#include "fuse/kernel/acl_handlers.h"
#include "fuse/kernel/authorization.h"
#include "fuse/kernel/handlers.h"
#include "fuse/kernel/parent_dentries.h"
#include "fuse/kernel/permission_refresh.h"
#include "fuse/kernel/rename_ancestry.h"
#include "fuse/kernel/sealed_replies.h"
#include "fuse/kernel/search_replies.h"
#include "fuse/kernel/timed_replies.h"
#include "model/client_messages.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

Result<KnownInode> find_node_inode(const KernelRequest& request, KernelNodeId node) {
  return request.file_system.inodes.find_inode(request.nodes.get_inode_number(node));
}

Result<KnownInode> fetch_entry(KernelRequest& request, const EntryName& name) {
  ASSIGN_OR_RETURN(directory, find_node_inode(request, name.parent));
  Result<KnownInode> entry = request.fetch_entry(directory.handle, name.name);
  // A removed directory has no entries.
  return entry.get_status().error == ESTALE ? Status{ENOENT} : entry;
}

// Whether the lookup that has found `attributes` is that of a rename's destination, which the
// source has got since its own lookup. The kernel would report EEXIST for RENAME_NOREPLACE,
// although the two names may never have existed together. If it finds no destination, the cluster
// decides.
bool must_hide_destination(KernelRequest& request, const Attributes& attributes) {
  const std::optional<EntryName> source =
      request.nodes.find_renamed_source(request.get_thread(), attributes);
  if (!source) return false;
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(request.get_thread(), proc_file);
  // RENAME_EXCHANGE then fails with ENOENT, which is right only if the source is absent.
  return call ? is_exclusive_rename(*call)
              : fetch_entry(request, *source).get_status().error == ENOENT;
}

Result<fuse_entry_param> lookup_entry(KernelRequest& request, uint64_t directory,
                                      const EntryName& name) {
  ASSIGN_OR_RETURN(parent, request.file_system.inodes.find_inode(directory));
  Result<LookupResult> result = request.use_prefetch(
      [&](PathPrefetch& prefetch) { return prefetch.lookup_name(request, parent, name.name); });
  // A removed directory has no entries.
  if (result.get_status().error == ESTALE) return Status{ENOENT};
  RETURN_IF_ERROR(result.get_status());
  if (must_hide_destination(request, result.get_value().inode.attributes)) return Status{ENOENT};
  // A directory that another mount has moved would get a second node, without the locks of its
  // first.
  const Attributes& found = result.get_value().inode.attributes;
  if (S_ISDIR(found.mode) && request.use_prefetch([&](PathPrefetch& prefetch) {
        return prefetch.is_mkdir_target(found.inode_number);
      }) &&
      request.file_system.inodes.find_inode(found.inode_number).get_status().is_ok() &&
      request.nodes.find_named_node(name) == 0)
    return Status{EEXIST};
  return request.make_entry(name, std::move(result.get_value()));
}

Status handle_lookup(KernelRequest& request, uint64_t directory, const char* name) {
  if (const auto status = try_own_lookup(request, name)) return *status;
  RETURN_IF_ERROR(request.check_caller());
  const EntryName entry_name{request.node, name};
  const bool is_timed = has_timed_replies(request);
  // Without the getattrs between them, two lookups need not be those of a rename.
  if (is_timed)
    request.nodes.begin_getattr(request.get_thread(), request.node, std::nullopt,
                                /*is_new_call=*/false);
  record_skipped_getattr(request);
  request.nodes.begin_lookup(request.get_thread(), entry_name);
  if (const auto status = try_sealed_lookup(request, directory, entry_name)) return *status;
  const KernelNodeId previous_node = request.nodes.find_named_node(entry_name);
  Result<fuse_entry_param> result =
      (is_timed ? make_timed_entry : lookup_entry)(request, directory, entry_name);
  Status status = check_rename_ancestry(request);
  // The kernel checks the owner for a chmod, and in a sticky directory, without a getattr.
  if (status.is_ok() && result.get_status().is_ok()) {
    status = refresh_kernel_permissions(request, result.get_value().ino,
                                        get_permissions(result.get_value().attr));
  }
  if (!status.is_ok()) {
    if (result.get_status().is_ok()) request.remove_references(result.get_value().ino, 1);
    return status;
  }
  ASSIGN_OR_RETURN(entry, result);
  if (S_ISREG(entry.attr.st_mode))
    get_connection(request.native).path_references.record_lookup(request, entry_name, entry.ino);
  prepare_lookup_reply(request, previous_node, entry);
  return send_reply(request, fuse_reply_entry, &entry);
}

Status handle_forget(KernelRequest& request, uint64_t /*inode_number*/, uint64_t count) {
  if (request.node != kOwnDirectoryNode) request.remove_references(request.node, count);
  fuse_reply_none(request.native);
  return {};
}

Status handle_readlink(KernelRequest& request, uint64_t inode_number) {
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  RETURN_IF_ERROR(update_symlink_ancestors(request, inode));
  return send_reply(request, fuse_reply_readlink, inode.symlink_target.c_str());
}

// Executes `creation` at `base`, or at its own handle if `base` is 0, and replies with the inode
// that then has `name`. `linked_target` is the target of a symlink that `creation` links.
Status add_entry(KernelRequest& request, uint64_t base, const EntryName& name,
                 const Request& creation, const std::string& linked_target = {}) {
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  ASSIGN_OR_RETURN(response, base != 0 ? request.execute_at(base, creation)
                                       : request.execute_as_caller(creation));
  ASSIGN_OR_RETURN(entry,
                   request.make_entry(
                       name, KnownInode{response.handle, response.attributes, sequence,
                                        creation.operation == Operation::kLink ? linked_target
                                                                               : creation.value}));
  return send_reply(request, fuse_reply_entry, &entry);
}

Status handle_mknod(KernelRequest& request, uint64_t directory, const char* name, mode_t mode,
                    dev_t device) {
  return add_entry(request, directory, {request.node, name},
                   apply_umask(request, {.operation = Operation::kMknod,
                                         .location = {{}, name},
                                         .mode = mode,
                                         .device = device}));
}

Status handle_mkdir(KernelRequest& request, uint64_t directory, const char* name, mode_t mode) {
  return add_entry(
      request, directory, {request.node, name},
      apply_umask(request, {.operation = Operation::kMkdir, .location = {{}, name}, .mode = mode}));
}

Status handle_symlink(KernelRequest& request, uint64_t directory, const char* name,
                      const char* target) {
  return add_entry(request, directory, {request.node, name},
                   {.operation = Operation::kSymlink, .location = {{}, name}, .value = target});
}

// The entry that the caller's link names as its source, if the kernel has resolved it to the node
// of `request`.
std::optional<EntryName> find_link_source(const KernelRequest& request) {
  FileDescriptor proc_file;
  const std::optional<SystemCall> call = read_system_call(request.get_thread(), proc_file);
  if (!call || !is_link_of_entry(*call)) return std::nullopt;
  const std::string& path = call->paths.front().path;
  std::string name = path.substr(path.rfind('/') + 1);
  const KernelNodeId parent =
      request.nodes.find_lookup_parent(request.get_thread(), request.node, name);
  return parent == 0 ? std::nullopt : std::optional(EntryName{parent, std::move(name)});
}

// Whether the servers refuse the caller's link of an inode with `attributes` if Linux would. They
// give root every capability, and know a limited number of groups.
Result<bool> can_servers_check_link(KernelRequest& request, const Attributes& attributes) {
  if (is_root(request.make_approved_user())) return may_act_as_owner(request, attributes);
  ASSIGN_OR_RETURN(groups, request.read_groups());
  return groups.size() <= kMaxGroupCount;
}

// Follows a `link` that has failed with `status`. While another inode replaces the one that the
// kernel has looked up, repeats the link with that inode; the kernel accepts any of the same type.
// After ESTALE, the kernel looks the source up again, and checks its permissions.
Status link_replacement(KernelRequest& request, const EntryName& name, Request link,
                        Status status) {
  const auto is_source_gone = [&] { return status.error == ENOENT || status.error == ESTALE; };
  const std::optional<EntryName> source =
      is_source_gone() ? find_link_source(request) : std::nullopt;
  if (!source) return status;
  ASSIGN_OR_RETURN(inode, find_node_inode(request, request.node));
  InodePermissions checked = get_inode_permissions(inode.attributes);
  while (is_source_gone()) {
    ASSIGN_OR_RETURN(current, fetch_entry(request, *source));
    const InodePermissions permissions = get_inode_permissions(current.attributes);
    if (std::exchange(checked.inode_number, permissions.inode_number) == permissions.inode_number)
      break;
    if (((permissions.mode ^ checked.mode) & S_IFMT) != 0) return {ESTALE};
    if (permissions != checked) {
      ASSIGN_OR_RETURN(can_check, can_servers_check_link(request, current.attributes));
      if (!can_check) return {ESTALE};
    }
    link.location.base = std::move(current.handle);
    status = add_entry(request, /*base=*/0, name, link, current.symlink_target);
    if (status.error == EPERM) return {ESTALE};  // A capability may permit it.
  }
  return status;
}

Status handle_link(KernelRequest& request, uint64_t inode_number, KernelNodeId parent_node,
                   const char* name) {
  ASSIGN_OR_RETURN(parent, find_node_inode(request, parent_node));
  request.destination_parent = parent_node;
  const Request link{.operation = Operation::kLink, .destination = {parent.handle, name}};
  Status status = add_entry(request, inode_number, {parent_node, name}, link);
  status = link_replacement(request, {parent_node, name}, link, status);
  if (status.error != ESTALE || has_timed_replies(request)) return status;
  // A removed directory accepts no entry. After ESTALE of the source, the kernel looks it up again.
  const Request stat{.location = {parent.handle, {}}, .flags = kSkipDirectoryTimes};
  return {request.execute_as_caller(stat).get_status().error == ESTALE ? ENOENT : ESTALE};
}

// Follows the removal of a name of `node`, which may be 0. The kernel sends no request for an open
// with O_PATH, but forgets a node with its last dentry and descriptor. An outdated dentry of
// another name would keep the contents indefinitely.
void retain_removed_file(KernelRequest& request, KernelNodeId node, const Response& removal) {
  if (request.nodes.record_removal(node))
    request.file_system.files.retain_removed_file(request.nodes.get_inode_number(node),
                                                  removal.attributes);
}

// `removal` is an unlink, rmdir or rename of a name in `directory`, the inode of `request.node`.
Result<Response> remove_name(KernelRequest& request, uint64_t directory, Request removal) {
  removal.flags |= kWithContents;
  const KernelNodeId node = request.nodes.find_named_node({request.node, removal.location.path});
  const Attributes target =
      request.file_system.inodes.find_attributes(request.nodes.get_inode_number(node));
  const auto stat_name = [&] {
    return request.execute_at(directory,
                              {Operation::kStat, removal.location, {}, kSkipDirectoryTimes});
  };
  return execute_name_removal(
      target, [&] { return request.execute_at(directory, removal); }, stat_name);
}

template <Operation kOperation>
Status handle_removal(KernelRequest& request, uint64_t directory, const char* name) {
  const KernelNodeId node = request.nodes.find_named_node({request.node, name});
  ASSIGN_OR_RETURN(response, remove_name(request, directory, {kOperation, {{}, name}}));
  record_own_change(request, node);
  // The kernel marks the node as dead, but the directory may return from the trash.
  if (kOperation == Operation::kRmdir) request.nodes.supersede_node(node);
  if (kOperation == Operation::kUnlink) retain_removed_file(request, node, response);
  return send_status(request, {});
}

void record_new_name(KernelRequest& request, const EntryName& old_name, const EntryName& new_name) {
  if (const KernelNodeId node = request.nodes.find_named_node(old_name)) {
    request.file_system.inodes.record_rename(request.nodes.get_inode_number(node),
                                             request.nodes.get_inode_number(new_name.parent),
                                             new_name.name);
  }
}

bool is_directory(const KernelRequest& request, KernelNodeId node) {
  return S_ISDIR(
      request.file_system.inodes.find_attributes(request.nodes.get_inode_number(node)).mode);
}

Status handle_rename(KernelRequest& request, uint64_t directory, const char* name,
                     KernelNodeId new_parent_node, const char* new_name, unsigned flags) {
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) return {EINVAL};
  ASSIGN_OR_RETURN(new_parent, find_node_inode(request, new_parent_node));
  request.destination_parent = new_parent_node;
  Request rename{Operation::kRename, {{}, name}, {new_parent.handle, new_name}};
  if ((flags & RENAME_NOREPLACE) != 0) rename.flags |= kNoReplace;
  if ((flags & RENAME_EXCHANGE) != 0) rename.flags |= kExchange;
  const KernelNodeId replaced_node = request.nodes.find_named_node({new_parent_node, new_name});
  // A call in a moved directory may be about to ascend.
  if (new_parent_node != request.node &&
      (is_directory(request, request.nodes.find_named_node({request.node, name})) ||
       is_directory(request, replaced_node))) {
    disable_search_timeouts(request, request.node);
    disable_search_timeouts(request, new_parent_node);
  }
  ASSIGN_OR_RETURN(response, remove_name(request, directory, rename));
  record_own_change(request, request.nodes.find_named_node({request.node, name}));
  record_own_change(request, replaced_node);
  record_new_name(request, {request.node, name}, {new_parent_node, new_name});
  if ((flags & RENAME_EXCHANGE) != 0) {
    record_new_name(request, {new_parent_node, new_name}, {request.node, name});
  } else {
    retain_removed_file(request, replaced_node, response);
  }
  request.nodes.record_rename(request.get_thread(), {request.node, name},
                              {new_parent_node, new_name}, (flags & RENAME_EXCHANGE) != 0);
  return send_status(request, {});
}

}  // namespace

void add_name_handlers(fuse_lowlevel_ops& handlers) {
  handlers.lookup = dispatch_request<handle_lookup, /*kEndsLookups=*/false>;
  handlers.forget = dispatch_request<handle_forget, /*kEndsLookups=*/false>;
  handlers.readlink = dispatch_request<handle_readlink>;
  handlers.mknod = dispatch_request<handle_mknod>;
  handlers.mkdir = dispatch_request<handle_mkdir>;
  handlers.symlink = [](fuse_req_t native, const char* target, fuse_ino_t parent,
                        const char* name) {
    dispatch_request<handle_symlink>(native, parent, name, target);
  };
  handlers.link = dispatch_request<handle_link>;
  handlers.unlink = dispatch_request<handle_removal<Operation::kUnlink>>;
  handlers.rmdir = dispatch_request<handle_removal<Operation::kRmdir>>;
  handlers.rename = dispatch_request<handle_rename>;
}

}  // namespace canopy::fuse
