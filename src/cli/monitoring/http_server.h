// An HTTP server on its own threads, so that no HTTP client can delay an event loop.
#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>
#include <string>

#include "io/event_loop.h"

struct MHD_Daemon;

namespace canopy {

struct HttpResponse {
  int status = 200;
  std::string body;
  const char* content_type = "text/plain; charset=utf-8";
};

// Receives the Authorization header. Runs on several threads. An exception becomes status 503.
using HttpHandler = std::function<HttpResponse(const std::string& authorization)>;
using HttpRoutes = std::map<std::string, HttpHandler>;  // By path. Only GET is served.

class HttpServer {
 public:
  // Throws std::runtime_error if it cannot listen on `address`.
  HttpServer(const std::string& address, HttpRoutes routes);
  HttpServer(HttpServer&&) = delete;

 private:
  HttpRoutes routes_;
  std::unique_ptr<MHD_Daemon, void (*)(MHD_Daemon*)> daemon_;
};

// Returns the result of `read`, which runs between two turns of `loop`. Throws std::runtime_error
// if the loop is stalled; `read` may then still run later.
template <typename Reader>
auto read_from_loop(EventLoop& loop, Reader read) {
  const auto task = std::make_shared<std::packaged_task<decltype(read())()>>(std::move(read));
  auto result = task->get_future();
  loop.post([task] { (*task)(); });
  if (result.wait_for(std::chrono::seconds(3)) != std::future_status::ready) {
    throw std::runtime_error("the event loop has not run for 3 s");
  }
  return result.get();
}

}  // namespace canopy
