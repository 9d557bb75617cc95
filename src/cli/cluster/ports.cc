#include "cli/cluster/ports.h"

#include <fmt/core.h>
#include <httplib.h>
#include <netinet/in.h>

#include <fstream>
#include <optional>

#include "io/random.h"

namespace canopy {
namespace {

constexpr std::chrono::seconds kHttpTimeout(2);
constexpr uint32_t kMinPort = 10'000;
constexpr uint32_t kPortLimit = 65'536;
constexpr int kAttemptCount = 1000;

// `operation` is bind or connect. The result is not open if it fails.
FileDescriptor open_socket(uint16_t port, int (*operation)(int, const sockaddr*, socklen_t)) {
  FileDescriptor result(
      check_system_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  if (operation(result.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0)
    return {};
  return result;
}

std::optional<PortReservation> try_reserve_ports(uint16_t first_port, uint32_t port_count) {
  PortReservation reservation{first_port};
  for (uint32_t offset = 0; offset < port_count; ++offset) {
    const auto& socket = reservation.sockets.emplace_back(open_socket(first_port + offset, bind));
    if (!socket.is_open()) return std::nullopt;
    const int is_enabled = 1;
    check_system_call(
        setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled),
        "setsockopt");
  }
  return reservation;
}

}  // namespace

PortReservation reserve_ports(uint32_t port_count) {
  uint32_t first_ephemeral = 0;
  uint32_t last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const uint32_t first_port =
        kMinPort + generate_random_id() % (kPortLimit - kMinPort - port_count);
    const bool is_ephemeral =
        first_port + port_count > first_ephemeral && first_port <= last_ephemeral;
    // On some hosts the ephemeral range covers every unprivileged port.
    if (is_ephemeral && attempt < kAttemptCount / 2) continue;
    if (auto reservation = try_reserve_ports(first_port, port_count))
      return std::move(*reservation);
  }
  throw std::runtime_error(fmt::format("cannot find {} consecutive free ports", port_count));
}

bool is_port_listening(uint16_t port) { return open_socket(port, connect).is_open(); }

bool is_serving_http(uint16_t port) {
  httplib::Client client("127.0.0.1", port);
  client.set_connection_timeout(kHttpTimeout);
  client.set_read_timeout(kHttpTimeout);
  const httplib::Result result = client.Get("/");
  return result && result->status == 200;
}

std::string format_loopback_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

}  // namespace canopy
