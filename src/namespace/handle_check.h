// Refuses the handles that no server has issued. See model/handle_tag.h.
#pragma once

#include "namespace/node.h"
#include "transaction/execution.h"

namespace canopy {

// Waits for the secret, and returns the rights for the handles of the response. Fails with ESTALE,
// as for an inode that does not exist.
Result<HandleRights> check_request_handles(Execution& execution);
// `node` is the inode of `handle`. The scan that issues HandleRights::kMaintenance checks no
// permission, so this fails with ESTALE if each name of the inode is below a directory that only
// root may search.
Status check_maintenance_handle(Execution& execution, std::string_view handle, const Node& node);
// Tags the handle and the entries of `response`.
void issue_response_handles(const Execution& execution, HandleRights rights, Response& response);

// For the handles inside Response::value.
inline Handle issue_handle(const Execution& execution, Handle handle,
                           HandleRights rights = HandleRights::kFull) {
  add_handle_tag(execution.get_handle_secret(), rights, handle);
  return handle;
}
// For the handles inside a mount call. Fails with EBADF or ESTALE.
Result<InodeAddress> read_issued_handle(const Execution& execution, std::string_view handle);

}  // namespace canopy
