// The read-only web dashboard of a controller.
#pragma once

#include "cli/monitoring/http_server.h"
#include "controller/controller.h"
#include "io/tls_context.h"

namespace canopy {

// Returns null unless `configuration` has a dashboard. While a page is open, the HTTP threads poll
// the servers as a client; `loop` only copies the ControllerStatus. Throws ConfigurationError.
std::unique_ptr<HttpServer> serve_dashboard(const ControllerConfiguration& configuration,
                                            const TlsContext& context, EventLoop& loop,
                                            const Controller& controller);

}  // namespace canopy
