// Lookups, and changes to the names in a directory.
#include "fuse/kernel/handlers.h"

namespace canopy::fuse {
namespace {

Result<KnownInode> lookup_name(KernelRequest& request, uint64_t directory, std::string_view name) {
  PathWalk& walk = request.walk;
  if (auto prefetched = walk.take_result(directory, name)) return std::move(*prefetched);
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  Request lookup{.location = {{}, walk.predict_path(request.get_thread(), name)},
                 .flags = kEachName};
  if (walk.is_for_stat()) lookup.flags |= kWithAttributes;
  ASSIGN_OR_RETURN(response, request.execute_at(directory, std::move(lookup)));
  walk.store_results(directory, sequence, std::move(response));
  return std::move(*walk.take_result(directory, name));
}

// The kernel opens a FIFO or a socket without a request, so the lookup is the only place to refuse.
Status check_special_file_access(KernelRequest& request, const Attributes& attributes) {
  const std::optional<SystemCall>& call = request.walk.get_system_call();
  if (!call || !(S_ISFIFO(attributes.mode) || S_ISSOCK(attributes.mode))) return {};
  const int flags = call->read_open_flags().value_or(O_PATH);
  if ((flags & (O_PATH | O_EXCL | O_DIRECTORY)) != 0) return {};
  return request.check_access(attributes, get_open_access(flags));
}

void record_alias(KernelRequest& request, uint64_t directory, std::string_view name,
                  const fuse_entry_param& entry) {
  if (!S_ISDIR(entry.attr.st_mode)) return;
  KernelConnection& connection = get_connection(request.native);
  connection.aliases.record_lookup(connection.session, request.get_thread(),
                                   {directory, std::string(name)}, entry.ino);
}

Status handle_lookup(KernelRequest& request, fuse_ino_t directory, const char* name) {
  Result<KnownInode> result = lookup_name(request, directory, name);
  if (request.walk.is_for_rename()) {
    request.walk.hide_renamed_source(directory, name, result);
    // The kernel repeats a failed revalidation as a lookup.
    if (!result.get_status().is_ok()) request.continue_walk();
  }
  ASSIGN_OR_RETURN(inode, std::move(result));
  RETURN_IF_ERROR(check_special_file_access(request, inode.attributes));
  ASSIGN_OR_RETURN(entry, request.make_entry(directory, std::move(inode)));
  record_alias(request, directory, name, entry);
  request.continue_walk();
  return send_reply(request, fuse_reply_entry, &entry);
}

Status handle_forget(KernelRequest& request, fuse_ino_t inode_number, uint64_t count) {
  request.file_system.inodes.remove_references(inode_number, count);
  if (!request.file_system.inodes.find_inode(inode_number).get_status().is_ok())
    get_connection(request.native).aliases.forget_directory(inode_number);
  fuse_reply_none(request.native);
  return {};
}

Status handle_readlink(KernelRequest& request, fuse_ino_t inode_number) {
  ASSIGN_OR_RETURN(inode, request.file_system.inodes.find_inode(inode_number));
  request.walk.follow_symlink(inode.symlink_target);
  request.continue_walk();
  return send_reply(request, fuse_reply_readlink, inode.symlink_target.c_str());
}

// Executes `creation` at `base`, and replies with the new entry of `directory`.
Status add_entry(KernelRequest& request, uint64_t base, uint64_t directory,
                 const Request& creation) {
  const uint64_t sequence = request.file_system.session.get_status().sequence;
  ASSIGN_OR_RETURN(response, request.execute_at(base, creation));
  ASSIGN_OR_RETURN(entry, request.make_entry(directory, {response.handle, response.attributes,
                                                         sequence, creation.value}));
  record_alias(request, directory, creation.location.path, entry);
  return send_reply(request, fuse_reply_entry, &entry);
}

Status handle_mknod(KernelRequest& request, fuse_ino_t directory, const char* name, mode_t mode,
                    dev_t device) {
  return add_entry(
      request, directory, directory,
      {.operation = Operation::kMknod, .location = {{}, name}, .mode = mode, .device = device});
}

Status handle_mkdir(KernelRequest& request, fuse_ino_t directory, const char* name, mode_t mode) {
  return add_entry(request, directory, directory,
                   {.operation = Operation::kMkdir, .location = {{}, name}, .mode = mode});
}

Status handle_symlink(KernelRequest& request, const char* target, fuse_ino_t directory,
                      const char* name) {
  return add_entry(request, directory, directory,
                   {.operation = Operation::kSymlink, .location = {{}, name}, .value = target});
}

Status handle_link(KernelRequest& request, fuse_ino_t inode_number, fuse_ino_t directory,
                   const char* name) {
  ASSIGN_OR_RETURN(parent, request.file_system.inodes.find_inode(directory));
  return add_entry(request, inode_number, directory,
                   {.operation = Operation::kLink, .destination = {parent.handle, name}});
}

template <Operation kOperation>
Status handle_removal(KernelRequest& request, fuse_ino_t directory, const char* name) {
  return send_status(request, request.execute_at(directory, {kOperation, {{}, name}}).get_status());
}

Status handle_rename(KernelRequest& request, fuse_ino_t directory, const char* name,
                     fuse_ino_t new_directory, const char* new_name, unsigned flags) {
  if ((flags & ~(RENAME_NOREPLACE | RENAME_EXCHANGE)) != 0) return {EINVAL};
  ASSIGN_OR_RETURN(new_parent, request.file_system.inodes.find_inode(new_directory));
  Request rename{Operation::kRename, {{}, name}, {new_parent.handle, new_name}};
  if ((flags & RENAME_NOREPLACE) != 0) rename.flags |= kNoReplace;
  if ((flags & RENAME_EXCHANGE) != 0) rename.flags |= kExchange;
  RETURN_IF_ERROR(request.execute_at(directory, std::move(rename)).get_status());
  DirectoryAliases& aliases = get_connection(request.native).aliases;
  aliases.record_rename({directory, name}, {new_directory, new_name},
                        (flags & RENAME_EXCHANGE) != 0);
  return send_status(request, {});
}

}  // namespace

void add_name_handlers(fuse_lowlevel_ops& handlers) {
  handlers.lookup = dispatch_request<handle_lookup>;
  handlers.forget = dispatch_request<handle_forget>;
  handlers.readlink = dispatch_request<handle_readlink>;
  handlers.mknod = dispatch_request<handle_mknod>;
  handlers.mkdir = dispatch_request<handle_mkdir>;
  handlers.symlink = dispatch_request<handle_symlink>;
  handlers.link = dispatch_request<handle_link>;
  handlers.unlink = dispatch_request<handle_removal<Operation::kUnlink>>;
  handlers.rmdir = dispatch_request<handle_removal<Operation::kRmdir>>;
  handlers.rename = dispatch_request<handle_rename>;
}

}  // namespace canopy::fuse
