// Polls the statuses from which the cluster's health is assessed.
#pragma once

#include "client/blocking_client.h"

namespace canopy {

// The answers of one poll and the cluster map date from different times, so a handover, a
// reconnection or a pause of this process in between looks like a fault. Unlike
// BlockingClient::fetch_process_statuses, this asks the affected servers again, for up to 300 ms.
// The result has one server per entry of the client's map, which must not be empty.
ProcessStatuses fetch_settled_statuses(BlockingClient& client, Nanoseconds timeout_ns);

}  // namespace canopy
