#include "fuse/kernel/authorization.h"

#include <linux/capability.h>

#include <fstream>

#include "fuse/kernel/acl_handlers.h"
#include "model/record_version.h"
#include "namespace/permissions.h"

namespace canopy::fuse {
namespace {

// What Linux requires of a caller for one inode of a change.
struct Requirement {
  uint32_t access = 0;
  std::optional<int> owner_capability;  // Unless the caller owns the inode.
};

struct CheckedNode {
  KernelNodeId node = 0;
  Attributes attributes;
  Requirement requirement;
  // A concurrent lookup can give the name of an entry to another node than the kernel has checked.
  bool is_entry = false;
};

uint32_t get_caller_uid(const KernelRequest& request) { return fuse_req_ctx(request.native)->uid; }

Attributes find_node_attributes(const KernelRequest& request, KernelNodeId node) {
  return request.file_system.inodes.find_attributes(request.nodes.get_inode_number(node));
}

// Whether the kernel acts with the credentials of an overlay's mounter, who is root or has every
// capability in a nested user namespace.
Result<bool> has_mounter_capabilities(const KernelRequest& request) {
  if (get_caller_uid(request) != 0) {
    ASSIGN_OR_RETURN(is_own_namespace, has_own_uid_map(request.get_thread()));
    if (is_own_namespace) return false;
  }
  return is_in_overlay(request.get_thread());
}

// Whether the caller has `capability`, and it applies to an inode with `attributes`.
Result<bool> has_capability(KernelRequest& request, int capability, const Attributes& attributes,
                            bool needs_mapped_gid = true) {
  if (request.file_system.squashes_root &&
      (get_caller_uid(request) == 0 || attributes.uid == 0 || attributes.gid == 0)) {
    return false;
  }
  ASSIGN_OR_RETURN(credentials, request.read_credentials());
  if (credentials->is_overridden) return credentials->has_capability(capability);
  if (!credentials->has_capability(capability)) {
    ASSIGN_OR_RETURN(is_inherited, has_mounter_capabilities(request));
    if (!is_inherited) return false;
  }
  ASSIGN_OR_RETURN(is_uid_mapped, is_id_mapped(request.get_thread(), "uid_map", attributes.uid));
  if (!is_uid_mapped || !needs_mapped_gid) return is_uid_mapped;
  return is_id_mapped(request.get_thread(), "gid_map", attributes.gid);
}

Result<bool> may_override_access(KernelRequest& request, const Attributes& attributes,
                                 uint32_t access) {
  if (!check_access(Credentials{}, Inode{attributes}, access).is_ok()) return false;
  ASSIGN_OR_RETURN(may_override, has_capability(request, CAP_DAC_OVERRIDE, attributes));
  const uint32_t read_access = S_ISDIR(attributes.mode) ? R_OK | X_OK : R_OK;
  if (may_override || (access & ~read_access) != 0) return may_override;
  return has_capability(request, CAP_DAC_READ_SEARCH, attributes);
}

bool is_granted_for_any_groups(Credentials user, const Attributes& attributes, uint32_t access) {
  // An inode without the value of its ACL grants nothing to a user who is subject to it.
  const Inode inode{attributes};
  if (!is_granted_to_ids(user, inode, access)) return false;
  user.gid = attributes.gid;
  return is_granted_to_ids(user, inode, access);
}

bool is_checked_by_kernel(const KernelRequest& request, const Attributes& attributes) {
  const std::optional<InodePermissions> checked =
      request.nodes.get_reported_permissions(request.node).find_checked_permissions();
  InodePermissions current = get_inode_permissions(attributes);
  if (checked && !is_subject_to_acl(get_caller_uid(request), attributes))
    current.acl_digest = checked->acl_digest;
  return checked == current;
}

// Whether the caller is subject to an ACL entry for group 0 that root squash disables. The kernel
// applies such an entry, because it checks the unsquashed groups.
Result<bool> has_squashed_acl_entry(KernelRequest& request, KernelNodeId node,
                                    const Attributes& attributes) {
  if (!request.file_system.squashes_root || get_acl_digest(attributes) == 0 ||
      !is_subject_to_acl(get_caller_uid(request), attributes)) {
    return false;
  }
  ASSIGN_OR_RETURN(acl, fetch_access_acl(request, node, attributes));
  ASSIGN_OR_RETURN(entries, decode_acl(acl.value));
  return std::ranges::any_of(entries, [](const AclEntry& entry) {
    return entry.tag == AclTag::kNamedGroup && entry.id == 0;
  });
}

// For a change that either `access` or the rights of the owner permit.
Result<Requirement> require_access_or_ownership(KernelRequest& request,
                                                const Attributes& attributes, uint32_t access) {
  if (get_caller_uid(request) == attributes.uid) return Requirement{};
  ASSIGN_OR_RETURN(acts_as_owner, may_act_as_owner(request, attributes));
  return acts_as_owner ? Requirement{.owner_capability = CAP_FOWNER} : Requirement{access};
}

bool assigns_ids(const Request& change) {
  return change.operation == Operation::kSetattr &&
         (((change.flags & kSetUid) != 0 && change.uid != kUnchangedId) ||
          ((change.flags & kSetGid) != 0 && change.gid != kUnchangedId));
}

// True if fs.protected_hardlinks cannot be read.
bool are_hard_links_protected() {
  char value = 0;
  std::ifstream("/proc/sys/fs/protected_hardlinks") >> value;
  return value != '0';
}

// For the node of `request`, which has `attributes`.
Result<Requirement> get_target_requirement(KernelRequest& request, const Request& change,
                                           const Attributes& attributes) {
  const Requirement ownership{.owner_capability = CAP_FOWNER};
  switch (change.operation) {
    case Operation::kSetattr:
      if (assigns_ids(change)) return Requirement{.owner_capability = CAP_CHOWN};
      if ((change.flags & kSetAtimeNow) != 0 && (change.flags & kSetMtimeNow) != 0)
        return require_access_or_ownership(request, attributes, W_OK);
      if ((change.flags & ~(kSetUid | kSetGid)) != 0) return ownership;
      // Root's chown(-1, -1) may stand for the removal of set-ID bits by a write.
      return change.flags != 0 && get_caller_uid(request) != 0 ? ownership : Requirement{};
    case Operation::kSetXattr:
    case Operation::kRemoveXattr:
      if (is_acl_xattr(change.name)) return ownership;
      if (!change.name.starts_with("user.")) return Requirement{};
      if (S_ISDIR(attributes.mode) && (attributes.mode & S_ISVTX) != 0)
        return Requirement{W_OK, CAP_FOWNER};
      return Requirement{W_OK};
    case Operation::kLink:
      if (!is_safe_link_source(attributes.mode)) return ownership;
      return require_access_or_ownership(request, attributes, R_OK | W_OK);
    default:
      return Requirement{W_OK | X_OK};
  }
}

// For an entry that is removed from its directory. `changes_parent` is set if it enters another.
CheckedNode describe_entry(const KernelRequest& request, const EntryName& name,
                           bool changes_parent) {
  const KernelNodeId node = request.nodes.find_named_node(name);
  CheckedNode entry{node, find_node_attributes(request, node), {}, /*is_entry=*/true};
  const Attributes parent = find_node_attributes(request, name.parent);
  if ((parent.mode & S_ISVTX) != 0 && parent.uid != get_caller_uid(request))
    entry.requirement.owner_capability = CAP_FOWNER;
  if (changes_parent && S_ISDIR(entry.attributes.mode)) entry.requirement.access = W_OK;
  return entry;
}

Result<std::vector<CheckedNode>> list_checked_nodes(KernelRequest& request, const Request& change) {
  const Attributes attributes = find_node_attributes(request, request.node);
  ASSIGN_OR_RETURN(requirement, get_target_requirement(request, change, attributes));
  std::vector<CheckedNode> nodes{{request.node, attributes, requirement}};
  const KernelNodeId new_parent = request.destination_parent;
  if (new_parent != 0)
    nodes.push_back({new_parent, find_node_attributes(request, new_parent), {W_OK | X_OK}});
  const bool is_rename = change.operation == Operation::kRename;
  const bool changes_parent = is_rename && new_parent != request.node;
  if (is_rename || change.operation == Operation::kUnlink || change.operation == Operation::kRmdir)
    nodes.push_back(describe_entry(request, {request.node, change.location.path}, changes_parent));
  if (is_rename) {
    nodes.push_back(describe_entry(request, {new_parent, change.destination.path},
                                   changes_parent && (change.flags & kExchange) != 0));
  }
  std::erase_if(nodes, [](const CheckedNode& checked) { return checked.attributes.mode == 0; });
  return nodes;
}

// Fails with EACCES or EPERM unless the caller meets the requirement of `checked`. Returns whether
// that is sufficient: the owner may not make every chown, for example.
Result<bool> check_requirement(KernelRequest& request, const CheckedNode& checked) {
  const auto& [access, owner_capability] = checked.requirement;
  if (access != 0)
    RETURN_IF_ERROR(check_access_by_credentials(request, checked.node, checked.attributes, access));
  if (!owner_capability) return access != 0;
  ASSIGN_OR_RETURN(is_capable, has_capability(request, *owner_capability, checked.attributes,
                                              checked.is_entry || owner_capability == CAP_CHOWN));
  if (!is_capable && get_caller_uid(request) != checked.attributes.uid) return Status{EPERM};
  return is_capable;
}

// The servers give uid 0 every capability, so only the mount can refuse root for lack of one.
Status check_root_requirement(KernelRequest& request, CheckedNode checked) {
  const std::optional<int> capability = checked.requirement.owner_capability;
  if (checked.node == request.node && capability) {
    ASSIGN_OR_RETURN(credentials, request.read_credentials());
    // No getattr precedes an fchmod, fchown or futimens.
    if (!credentials->has_capability(*capability)) {
      ASSIGN_OR_RETURN(current,
                       request.refresh_inode(request.nodes.get_inode_number(checked.node)));
      checked.attributes = current;
    }
  }
  if (checked.node == request.node && is_checked_by_kernel(request, checked.attributes)) return {};
  return check_requirement(request, checked).get_status();
}

// Returns the permissions of `checked` for which the servers may skip their check, if any.
Result<std::optional<InodePermissions>> approve_node(KernelRequest& request,
                                                     const CheckedNode& checked) {
  std::optional<InodePermissions> approved;
  if (!checked.is_entry)
    approved = request.nodes.get_reported_permissions(checked.node).find_checked_permissions();
  ASSIGN_OR_RETURN(credentials, request.read_credentials());
  const bool omits_groups = credentials->groups.size() > kMaxGroupCount;
  const InodePermissions current = get_inode_permissions(checked.attributes);
  if (approved == current) {
    ASSIGN_OR_RETURN(is_squashed,
                     has_squashed_acl_entry(request, checked.node, checked.attributes));
    if (is_squashed) approved.reset();
  }
  if (!omits_groups && (credentials->capabilities == 0 || approved == current)) return approved;
  Result<bool> is_sufficient = check_requirement(request, checked);
  const int error = is_sufficient.get_status().error;
  if (error == 0) return is_sufficient.get_value() ? current : approved;
  // Unless they lack groups, the servers decide on a refusal, because they have the current inode.
  if (omits_groups || (error != EACCES && error != EPERM)) return Status{error};
  return approved;
}

bool has_set_id_bits(const Attributes& attributes) {
  return !S_ISDIR(attributes.mode) && (attributes.mode & (S_ISUID | S_ISGID)) != 0;
}

// Adjusts `user` so that may_keep_setgid returns `keeps_setgid` on the servers.
void set_setgid_retention(bool keeps_setgid, const Attributes& attributes, Credentials& user) {
  if (keeps_setgid == may_keep_setgid(user, attributes)) return;
  if (is_root(user)) {
    user = make_group_member({});
    user.approval.emplace();
  } else if (keeps_setgid) {
    user.groups.resize(std::min(user.groups.size(), kMaxGroupCount - 1));
    user.groups.push_back(attributes.gid);
  } else {
    std::erase(user.groups, attributes.gid);
    if (user.gid == attributes.gid) user.gid = kUnchangedId;
  }
}

// The removal of set-ID bits by a chown needs the rights of the owner, and CAP_FSETID keeps a
// set-group-ID bit that is not executable. The kernel leaves both to the mount.
Status authorize_set_id_removal_by_chown(KernelRequest& request, const Request& change,
                                         Credentials& user) {
  Attributes attributes = find_node_attributes(request, request.node);
  if (!has_set_id_bits(attributes)) return {};
  ASSIGN_OR_RETURN(acts_as_owner, may_act_as_owner(request, attributes));
  if (!acts_as_owner) {  // No getattr precedes an fchown.
    ASSIGN_OR_RETURN(current, request.refresh_inode(request.nodes.get_inode_number(request.node)));
    attributes = current;
    acts_as_owner = user.uid == attributes.uid;
  }
  ASSIGN_OR_RETURN(groups, request.read_groups());
  groups.push_back(user.gid);
  ASSIGN_OR_RETURN(keeps_setgid, has_capability(request, CAP_FSETID, attributes));
  // The removal of set-user-ID is a change of the mode, which setattr_prepare checks for the new
  // gid.
  const bool checks_new_gid = (attributes.mode & S_ISUID) != 0 && (change.flags & kSetGid) != 0 &&
                              change.gid != kUnchangedId;
  keeps_setgid |= std::ranges::count(groups, attributes.gid) > 0 &&
                  (!checks_new_gid || std::ranges::count(groups, change.gid) > 0);
  const Credentials member =
      make_group_member(keeps_setgid ? std::vector{attributes.gid} : std::vector<uint32_t>{});
  if (!acts_as_owner && compute_unprivileged_mode(member, attributes) != attributes.mode)
    return {EPERM};
  if ((attributes.mode & (S_ISGID | S_IXGRP)) == S_ISGID)
    set_setgid_retention(keeps_setgid, attributes, user);
  return {};
}

// Setting an access ACL removes the set-group-ID bit unless the caller is in the inode's group or
// has CAP_FSETID. The kernel leaves that to the mount too.
Status authorize_setgid_removal_by_acl(KernelRequest& request, Credentials& user) {
  const Attributes attributes = find_node_attributes(request, request.node);
  if ((attributes.mode & S_ISGID) == 0 || user.gid == attributes.gid) return {};
  ASSIGN_OR_RETURN(groups, request.read_groups());
  if (std::ranges::count(groups, attributes.gid) > 0) return {};
  ASSIGN_OR_RETURN(keeps_setgid, has_capability(request, CAP_FSETID, attributes));
  set_setgid_retention(keeps_setgid, attributes, user);
  return {};
}

// Adjusts `user`, which is otherwise authorized, so that the servers remove the same set-ID bits as
// Linux.
Status authorize_set_id_removal(KernelRequest& request, const Request& change, Credentials& user) {
  if (assigns_ids(change)) return authorize_set_id_removal_by_chown(request, change, user);
  const bool sets_access_acl =
      change.operation == Operation::kSetXattr && change.name == kAccessAclXattr;
  return sets_access_acl ? authorize_setgid_removal_by_acl(request, user) : Status{};
}

}  // namespace

Status check_node_access(KernelRequest& request, const Attributes& attributes, uint32_t access) {
  if ((access & W_OK) != 0 && is_snapshot_inode_number(attributes.inode_number) &&
      (S_ISREG(attributes.mode) || S_ISDIR(attributes.mode)))
    return {EROFS};
  // With an approval of every inode, this checks only seals and root squash.
  const Status status = check_access(request.make_approved_user(), Inode{attributes}, access);
  if (status.error == EROFS) return status;
  if (status.is_ok() && is_checked_by_kernel(request, attributes)) {
    Result<bool> is_squashed = has_squashed_acl_entry(request, request.node, attributes);
    if (is_squashed.get_status().is_ok() && !is_squashed.get_value()) return {};
  }
  if (request.is_from_mount_process()) return {};
  return check_access_by_credentials(request, request.node, attributes, access);
}

Status check_access_by_credentials(KernelRequest& request, KernelNodeId node,
                                   const Attributes& attributes, uint32_t access) {
  Credentials user = request.make_approved_user();
  if (is_granted_for_any_groups(user, attributes, access)) return {};
  ASSIGN_OR_RETURN(may_override, may_override_access(request, attributes, access));
  if (may_override) return {};
  ASSIGN_OR_RETURN(groups, request.read_groups());
  user.groups = std::move(groups);
  ASSIGN_OR_RETURN(acl, fetch_access_acl(request, node, attributes));
  const Inode inode{.attributes = acl.attributes,
                    .xattrs = {{std::string(kAccessAclXattr), std::move(acl.value)}}};
  return {is_granted_to_ids(user, inode, access) ? 0 : EACCES};
}

bool is_access_certain(const KernelRequest& request, const Attributes& attributes,
                       uint32_t access) {
  return request.nodes.get_reported_permissions(request.node)
             .is_confirmed(get_inode_permissions(attributes)) &&
         is_granted_for_any_groups(request.make_approved_user(), attributes, access);
}

Result<bool> may_act_as_owner(KernelRequest& request, const Attributes& attributes) {
  if (request.make_approved_user().uid == attributes.uid) return true;
  return has_capability(request, CAP_FOWNER, attributes, /*needs_mapped_gid=*/false);
}

Result<Credentials> authorize_change(KernelRequest& request, const Request& change) {
  Credentials user = request.make_approved_user();
  if (!is_root(user) && !user.approval) return user;  // Squashed root.
  ASSIGN_OR_RETURN(nodes, list_checked_nodes(request, change));
  std::optional<InodePermissions> link_source;  // If the link needs no permission for it.
  if (change.operation == Operation::kLink && !nodes.empty() &&
      nodes.front().node == request.node &&
      get_caller_uid(request) != nodes.front().attributes.uid && !are_hard_links_protected()) {
    link_source = get_inode_permissions(nodes.front().attributes);
    nodes.erase(nodes.begin());
  }
  if (is_root(user)) {
    for (const CheckedNode& checked : nodes)
      RETURN_IF_ERROR(check_root_requirement(request, checked));
    RETURN_IF_ERROR(authorize_set_id_removal(request, change, user));
    return user;
  }
  ASSIGN_OR_RETURN(groups, request.read_groups());
  std::vector<uint32_t> relevant_gids{change.gid};
  user.approval->inodes.emplace();
  if (link_source) user.approval->inodes->push_back(*link_source);
  for (const CheckedNode& checked : nodes) {
    ASSIGN_OR_RETURN(approved, approve_node(request, checked));
    if (approved) user.approval->inodes->push_back(*approved);
    relevant_gids.push_back(checked.attributes.gid);
    if (groups.size() <= kMaxGroupCount) continue;
    ASSIGN_OR_RETURN(acl, fetch_access_acl(request, checked.node, checked.attributes));
    ASSIGN_OR_RETURN(entries, decode_acl(acl.value));
    for (const AclEntry& entry : entries) {
      if (entry.tag == AclTag::kNamedGroup) relevant_gids.push_back(entry.id);
    }
  }
  user.groups = limit_groups(std::move(groups), relevant_gids);
  RETURN_IF_ERROR(authorize_set_id_removal(request, change, user));
  return user;
}

}  // namespace canopy::fuse
