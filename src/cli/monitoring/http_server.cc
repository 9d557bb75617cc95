#include "cli/monitoring/http_server.h"

#include <fmt/core.h>

#include <array>

namespace canopy {
namespace {

HttpResponse route_request(const mg_connection* connection) {
  const mg_request_info& request = *mg_get_request_info(connection);
  if (std::string_view(request.request_method) != "GET") return {405, "expected GET\n"};
  const auto& routes = *static_cast<const HttpRoutes*>(request.user_data);
  const auto route = routes.find(request.local_uri);
  if (route == routes.end()) return {404, "no such path\n"};
  const char* authorization = mg_get_header(connection, "Authorization");
  try {
    return route->second(authorization == nullptr ? "" : authorization);
  } catch (const std::exception& error) {
    return {503, fmt::format("{}\n", error.what())};
  }
}

void send_response(mg_connection* connection, const HttpResponse& response) {
  const std::string bytes = fmt::format(
      "HTTP/1.1 {} {}\r\n"
      "Content-Type: {}\r\n"
      "Content-Length: {}\r\n"
      "Connection: close\r\n"
      "Cache-Control: no-store\r\n"
      "X-Content-Type-Options: nosniff\r\n"
      "Content-Security-Policy: default-src 'self'; form-action 'none'; frame-ancestors 'none'; "
      "require-trusted-types-for 'script'\r\n"
      "\r\n{}",
      response.status, mg_get_response_code_text(connection, response.status),
      response.content_type, response.body.size(), response.body);
  mg_write(connection, bytes.data(), bytes.size());
}

int serve_request(mg_connection* connection) {
  const HttpResponse response = route_request(connection);
  send_response(connection, response);
  return response.status;
}

// Replaces CivetWeb's error page, whose Date header calls gmtime, which is not thread-safe.
int send_error(mg_connection* connection, int status, const char* message) {
  send_response(connection, {status, fmt::format("{}\n", message)});
  return 0;
}

}  // namespace

HttpServer::HttpServer(const std::string& address, HttpRoutes routes)
    : routes_(std::move(routes)), context_(nullptr, mg_stop) {
  auto options = std::to_array<const char*>({"listening_ports", address.c_str(),  //
                                             "num_threads", "4",                  //
                                             "request_timeout_ms", "2000",        //
                                             "tcp_nodelay", "1",                  //
                                             nullptr});
  const mg_callbacks callbacks{.begin_request = serve_request, .http_error = send_error};
  mg_init_library(0);
  context_.reset(mg_start(&callbacks, &routes_, options.data()));
  if (!context_) {
    throw std::runtime_error(fmt::format(
        "cannot serve HTTP on {}: the port is in use or the address is not local", address));
  }
}

}  // namespace canopy
