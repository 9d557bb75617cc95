#include "namespace/handle_check.h"

#include "model/acl.h"
#include "model/record.h"
#include "namespace/link_reader.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Only the PathResolver ignores the base of an absolute path.
bool ignores_base(const Request& request, const Location& location) {
  return location.path.starts_with('/') && request.operation != Operation::kMountCall &&
         (request.flags & kEachName) == 0;
}

Result<HandleRights> check_base(const HandleSecret& secret, const Request& request,
                                const Location& location) {
  if (ignores_base(request, location)) return HandleRights::kFull;
  if (const auto rights = verify_handle_tag(secret, location.base)) return *rights;
  mark_trace_point("handles.refused");
  return Status{decode_handle(location.base) ? ESTALE : EBADF};
}

// An administrator can act as root.
bool needs_tags(const Request& request) { return (request.flags & kIsRootSquashed) != 0; }

bool is_maintenance_request(const Request& request) {
  return request.location.path.empty() &&
         (request.operation == Operation::kStat || request.operation == Operation::kMountCall);
}

// Whether a client key, which can act as any other user, may search `directory`.
bool is_searchable_without_root(const Inode& directory) {
  const Attributes& attributes = directory.attributes;
  return attributes.uid != 0 ||
         (attributes.mode & (attributes.gid != 0 ? S_IXGRP | S_IXOTH : S_IXOTH)) != 0 ||
         (compute_named_permissions(directory) & X_OK) != 0;
}

Result<bool> is_reachable_without_root(Execution& execution, const Link& link) {
  if (link.is_in_trash()) return false;
  ASSIGN_OR_RETURN(directory, read_link_directory(execution, link));
  for (uint64_t depth = 1; is_searchable_without_root(directory.inode); ++depth) {
    if (directory.get_inode_number() == kRootInodeNumber) return true;
    if (depth == kMaxAncestorCount) return Status{ENAMETOOLONG};
    ASSIGN_OR_RETURN(parent,
                     read_addressed_node(execution, directory.inode.parent, ReadMode::kShared));
    directory = std::move(parent);
  }
  return false;
}

}  // namespace

Result<HandleRights> check_request_handles(Execution& execution) {
  if (is_shard_route(execution.get_route())) return HandleRights::kFull;
  RETURN_IF_ERROR(execution.require_handle_secret());
  const Request& request = execution.get_client_request().request;
  if (!needs_tags(request)) return HandleRights::kFull;
  const HandleSecret& secret = execution.get_handle_secret();
  Result<HandleRights> rights = check_base(secret, request, request.location);
  Result<HandleRights> destination_rights = check_base(secret, request, request.destination);
  // A durable transaction has passed this check, unless a release without tags has stored it.
  if (execution.is_durable())
    return rights.get_status().is_ok() ? rights.get_value() : HandleRights::kMaintenance;
  RETURN_IF_ERROR(rights.get_status());
  RETURN_IF_ERROR(destination_rights.get_status());
  if (destination_rights.get_value() != HandleRights::kFull ||
      (rights.get_value() != HandleRights::kFull && !is_maintenance_request(request))) {
    return Status{ESTALE};
  }
  return rights;
}

// A file without a name has no directory to check, and any mount must be able to reclaim it.
Status check_maintenance_handle(Execution& execution, std::string_view handle, const Node& node) {
  if (!needs_tags(execution.get_client_request().request) || node.inode.is_directory() ||
      node.inode.attributes.link_count == 0 ||
      verify_handle_tag(execution.get_handle_secret(), handle) != HandleRights::kMaintenance)
    return {};
  ASSIGN_OR_RETURN(link, find_link(execution, node, [&](const Link& candidate) {
                     return is_reachable_without_root(execution, candidate);
                   }));
  return {link ? 0 : ESTALE};
}

// A shard gets handles without tags, because it may run before any secret exists.
void issue_response_handles(const Execution& execution, HandleRights rights, Response& response) {
  if (is_shard_route(execution.get_route())) return;
  const HandleSecret& secret = execution.get_handle_secret();
  add_handle_tag(secret, rights, response.handle);
  for (DirectoryEntry& entry : response.entries) add_handle_tag(secret, rights, entry.handle);
}

Result<InodeAddress> read_issued_handle(const Execution& execution, std::string_view handle) {
  std::optional<InodeAddress> address = decode_handle(handle);
  if (!address) return Status{EBADF};
  if (needs_tags(execution.get_client_request().request) &&
      verify_handle_tag(execution.get_handle_secret(), handle) != HandleRights::kFull) {
    return Status{ESTALE};
  }
  return std::move(*address);
}

}  // namespace canopy
