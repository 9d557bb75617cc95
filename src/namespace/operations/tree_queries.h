// The requests with kIsTreeQuery. See model/query_messages.h.
#pragma once

#include "model/query_messages.h"
#include "namespace/operations/mount_calls.h"

namespace canopy {

Status execute_query_stat(OperationContext& context);
Status execute_scan_slice(OperationContext& context);
Status execute_scan_snapshot(OperationContext& context);  // See model/snapshot_scan.h.
// Turns a complete page of directories, with their handles, into the result of a ScanSlice.
Status convert_listing_to_slice(const Request& request, const Execution& execution,
                                Response& response);

// Reads only shared records. Fails as PathGuard describes, or with EACCES.
Status check_path_guard(OperationContext& context, const PathGuard& guard, const Node& directory);

}  // namespace canopy
