// Checks that keep a request within kMaxClientMessageSize.
#pragma once

#include "canopy/types.h"

namespace canopy {

// Returns 0, or the errno value that Linux gives for the oversized field. Errors whose precedence
// depends on the namespace, such as an overlong component, are left to the server.
int check_request_limits(const Request& request);

}  // namespace canopy
