// Network over TCP with mutual TLS 1.3. See docs/security.md.
#pragma once

#include <memory>
#include <string>

#include "io/event_loop.h"
#include "io/tls_context.h"
#include "runtime/environment.h"

namespace canopy {

// Returns a client's NodeId with a random index. Each TlsNetwork needs its own.
NodeId make_client_node();

// Not thread-safe: call it from the loop's thread, or while the loop is not running. It calls the
// Process only at the start of a turn, never from inside one of the methods below.
class TlsNetwork final : public Network {
 public:
  TlsNetwork(EventLoop& loop, const TlsContext& context, NodeId self);
  ~TlsNetwork() override;

  // Accepts connections of all classes on `address` and returns its port, which the kernel picks
  // if it is 0. Throws std::runtime_error.
  uint16_t listen_on(const std::string& address);
  // Starts to connect to a server or a controller, unless a connection exists or is in progress.
  void open_connection(NodeId node, TrafficClass traffic_class) override;

  void set_address(NodeId node, const std::string& address) override;
  void send(NodeId destination, TrafficClass traffic_class, std::string_view message) override;
  bool is_connected(NodeId node, TrafficClass traffic_class) const override;
  size_t get_queued_bytes(NodeId node, TrafficClass traffic_class) const override;
  void set_clients_paused(bool is_paused) override;

 private:
  class Transport;
  std::unique_ptr<Transport> transport_;
};

}  // namespace canopy
