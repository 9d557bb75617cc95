// /metrics and /health of a server or a controller. See docs/monitoring.md.
#pragma once

#include "cli/monitoring/http_server.h"
#include "controller/controller.h"
#include "server/server.h"

namespace canopy {

// Each returns null if `address` is empty. `loop` only copies counters for a request.
std::unique_ptr<HttpServer> serve_metrics(const std::string& address, EventLoop& loop,
                                          const Server& server);
std::unique_ptr<HttpServer> serve_metrics(const std::string& address, EventLoop& loop,
                                          const Controller& controller);

}  // namespace canopy
