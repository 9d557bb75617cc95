// The directory /.snapshots, and the requests below it. See docs/snapshots.md.
#pragma once

#include "namespace/record_reader.h"

namespace canopy {

// Runs a request's operation, with `root` as "/".
using OperationRunner = absl::FunctionRef<Status(const Request& request, const InodeAddress& root)>;

// False for nearly every request, and cheap.
bool may_name_snapshot(const Request& request);

// Answers `request` if it names /.snapshots itself, and otherwise passes it to `run_operation`: as
// it is, or translated after Execution::enter_snapshot. `root` is that of the caller's key.
Status execute_with_snapshots(const Request& request, const InodeAddress& root,
                              Execution& execution, Response& response,
                              OperationRunner run_operation);

}  // namespace canopy
