// Completes a kWithAttributes page, in which a server omits the attributes of remote inodes.
#pragma once

#include "client/client_core.h"

namespace canopy {

// Returns a callback for the page. It stats the incomplete entries by handle and passes the page to
// `callback`. An entry whose inode was removed in the meantime stays, without attributes: a rename
// may have replaced it, in which case its name existed throughout.
std::function<void(Response)> make_attribute_completer(ClientCore& core,
                                                       std::shared_ptr<LocationCache> cache,
                                                       const Request& listing,
                                                       std::function<void(Response)> callback);

}  // namespace canopy
