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

PortReservation reserve_ports(uint32_t port_count, const std::filesystem::path& owner) {
  uint16_t first_ephemeral = 0;
  uint32_t last_ephemeral = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral >> last_ephemeral;
  const PortRange ephemeral_range{first_ephemeral, last_ephemeral + 1 - first_ephemeral};
  PortRegistry registry;
  for (int attempt = 0; attempt < kAttemptCount; ++attempt) {
    const PortRange range{
        static_cast<uint16_t>(kMinPort +
                              generate_random_id() % (kPortLimit - kMinPort - port_count)),
        port_count};
    // On some hosts the ephemeral range covers every unprivileged port.
    if (attempt < kAttemptCount / 2 && range.overlaps_with(ephemeral_range)) continue;
    if (!registry.is_available(range, owner)) continue;
    if (auto reservation = try_reserve_ports(range.first_port, port_count)) {
      registry.assign_range(range, owner);
      return std::move(*reservation);
    }
  }
  throw std::runtime_error(
      fmt::format("cannot find {} consecutive free ports; {} lists those of local clusters",
                  port_count, PortRegistry::get_default_file().string()));
}

bool try_reuse_ports(const PortRange& range, const std::filesystem::path& owner) {
  PortRegistry registry;
  if (!registry.is_available(range, owner)) return false;
  // A test with bind would also fail for the owner's own connections in TIME_WAIT.
  for (uint32_t offset = 0; offset < range.port_count; ++offset) {
    if (is_port_listening(range.first_port + offset)) return false;
  }
  registry.assign_range(range, owner);
  return true;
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
