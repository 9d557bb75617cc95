// Completes a kWithAttributes page, in which a server omits the attributes of remote inodes.
#pragma once

#include "client/client_core.h"

namespace canopy {

// Returns a callback for the page. It stats the incomplete entries by handle, drops those that were
// removed in the meantime, and passes the page to `callback`.
std::function<void(Response)> make_attribute_completer(ClientCore& core,
                                                       std::shared_ptr<LocationCache> cache,
                                                       Credentials credentials,
                                                       std::function<void(Response)> callback);

}  // namespace canopy
