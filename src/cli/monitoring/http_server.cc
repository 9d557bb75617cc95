#include "cli/monitoring/http_server.h"

#include <fmt/core.h>
#include <microhttpd.h>

#include <asio/ip/tcp.hpp>

#include "io/address.h"

namespace canopy {
namespace {

// The port needs no credential, so these bound the descriptors, threads and memory that it can
// take.
constexpr unsigned kMaxConnectionCount = 32;
constexpr unsigned kIdleTimeoutSeconds = 2;
constexpr size_t kMaxConnectionBytes = size_t{16} * 1024;

HttpResponse route_request(const HttpRoutes& routes, MHD_Connection* connection, const char* path,
                           std::string_view method) {
  if (method != "GET") return {405, "expected GET\n"};
  const auto route = routes.find(path);
  if (route == routes.end()) return {404, "no such path\n"};
  const char* authorization =
      MHD_lookup_connection_value(connection, MHD_HEADER_KIND, "Authorization");
  try {
    return route->second(authorization == nullptr ? "" : authorization);
  } catch (const std::exception& error) {
    return {503, fmt::format("{}\n", error.what())};
  }
}

MHD_Result serve_request(void* routes, MHD_Connection* connection, const char* path,
                         const char* method, const char* /*version*/, const char* /*upload*/,
                         size_t* /*upload_size*/, void** /*request_state*/) {
  HttpResponse result = route_request(*static_cast<HttpRoutes*>(routes), connection, path, method);
  const std::unique_ptr<MHD_Response, void (*)(MHD_Response*)> response(
      MHD_create_response_from_buffer(result.body.size(), result.body.data(),
                                      MHD_RESPMEM_MUST_COPY),
      MHD_destroy_response);
  if (!response) return MHD_NO;
  for (const auto& [name, value] : std::initializer_list<std::pair<const char*, const char*>>{
           {"Content-Type", result.content_type},
           {"Connection", "close"},
           {"Cache-Control", "no-store"},
           {"X-Content-Type-Options", "nosniff"},
           {"Content-Security-Policy",
            "default-src 'self'; form-action 'none'; frame-ancestors 'none'; "
            "require-trusted-types-for 'script'"}}) {
    MHD_add_response_header(response.get(), name, value);
  }
  return MHD_queue_response(connection, result.status, response.get());
}

int open_listening_socket(const std::string& address) {
  using asio::ip::tcp;
  try {
    asio::io_context io;
    const auto [host, port] = parse_address(address);
    const auto endpoints = tcp::resolver(io).resolve(host, std::to_string(port));
    const int descriptor = tcp::acceptor(io, endpoints.begin()->endpoint()).release();
    fcntl(descriptor, F_SETFD, FD_CLOEXEC);
    return descriptor;
  } catch (const std::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot serve HTTP on {}: {}", address, error.code().message()));
  }
}

}  // namespace

HttpServer::HttpServer(const std::string& address, HttpRoutes routes)
    : routes_(std::move(routes)),
      daemon_(MHD_start_daemon(
                  MHD_USE_POLL_INTERNAL_THREAD | MHD_USE_THREAD_PER_CONNECTION | MHD_USE_ITC, 0,
                  nullptr, nullptr, serve_request, &routes_,                 //
                  MHD_OPTION_LISTEN_SOCKET, open_listening_socket(address),  //
                  MHD_OPTION_CONNECTION_LIMIT, kMaxConnectionCount,          //
                  MHD_OPTION_CONNECTION_TIMEOUT, kIdleTimeoutSeconds,        //
                  MHD_OPTION_CONNECTION_MEMORY_LIMIT, kMaxConnectionBytes, MHD_OPTION_END),
              MHD_stop_daemon) {
  if (!daemon_) throw std::runtime_error("cannot start the HTTP server on " + address);
}

}  // namespace canopy
