// The logic of each Operation. Errors have Linux's values and precedence.
#pragma once

#include "namespace/path_resolver.h"
#include "namespace/permissions.h"
#include "namespace/policy_lookup.h"
#include "namespace/quota/operation_charges.h"
#include "namespace/record_writer.h"

namespace canopy {

class CapabilityWaiters;
class LockWaiters;
class RenameCounter;

struct OperationContext {
  const Request& request;
  const Credentials& user;
  Execution& execution;
  PathResolver resolver;
  Response& response;
  LockWaiters& lock_waiters;
  CapabilityWaiters& capability_waiters;
  RenameCounter& rename_counter;
  PolicyLookup& policy_lookup;
  OperationCharges charges;
  uint64_t added_trash_bytes = 0;          // An estimate, for the TrashCollector.
  uint32_t enabled_retention_seconds = 0;  // Of a trash policy that it sets or finds.

  bool has_flag(uint32_t flags) const { return (request.flags & flags) != 0; }
  Result<SharedPolicyScope> find_scope(const Node& directory, PolicyKind kind) {
    return policy_lookup.find_scope(execution, directory, kind);
  }
};

Status execute_stat(OperationContext& context);
Status execute_lookup_names(OperationContext& context);  // kStat with kEachName.
Status execute_access(OperationContext& context);
Status execute_readlink(OperationContext& context);
Status execute_readdir(OperationContext& context);
Status execute_get_xattr(OperationContext& context);
Status execute_get_acl(OperationContext& context);
Status execute_list_xattr(OperationContext& context);
Status execute_mkdir(OperationContext& context);
Status execute_create(OperationContext& context);
Status execute_mknod(OperationContext& context);
Status execute_symlink(OperationContext& context);
Status execute_link(OperationContext& context);
Status execute_unlink(OperationContext& context);
Status execute_rmdir(OperationContext& context);
Status execute_rename(OperationContext& context);
Status execute_setattr(OperationContext& context);
Status execute_set_xattr(OperationContext& context);
Status execute_remove_xattr(OperationContext& context);
// Sets the ACL that the request names to `value`, or removes it if `value` has no entries.
Status execute_set_acl(OperationContext& context, std::string_view value);
// Follows the addition of an xattr to `node`. Fails with ENOSPC.
Status check_xattr_space(const OperationContext& context, const Node& node);
Status execute_retain_handle(OperationContext& context);
Status execute_mount_call(OperationContext& context);

// False for a client key and a file that only root may write. Any other file can be written by some
// user, and such a key can act as that user.
bool may_change_contents(const OperationContext& context, const Inode& inode);
// The part of a kCreate with kWithContents.
Status attach_contents(const OperationContext& context, Inode& inode);
// Orders a kSetattr after the writes that are not settled. Returns whether it may proceed.
Result<bool> settle_before_setattr(OperationContext& context, Inode& inode);

// A name that does not exist yet.
struct NewName {
  DirectoryNode directory;
  std::string key;
};

// Fails with EEXIST. Does not check write permission.
Result<NewName> resolve_new_name(OperationContext& context, const Location& location,
                                 bool is_directory);
// Sets the directory fields of `node`, which is a new subdirectory of `directory`.
void initialize_directory(Execution& execution, const Node& directory, Node& node);
// Includes the changes to a directory's entries in its mtime and ctime. Ignores other inodes.
Status add_entry_times(Execution& execution, Node& node);
// The same, from a scan of all of the directory's segments.
void apply_entry_times(const DirectoryScan& scan, Inode& directory);
// Removes the name `entry` of `directory` from `node`, and writes or erases that. The caller
// overwrites or erases the entry. Fails with ENOTEMPTY. If `node` is a directory, no read may
// follow, and `timed_copy` gets the times of its entries unless it is null.
Status unlink_node(OperationContext& context, const Node& directory, const Entry& entry, Node& node,
                   Inode* timed_copy = nullptr);

}  // namespace canopy
