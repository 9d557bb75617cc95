// Establishes TLS connections on threads of its own: name resolution, connect or accept, and the
// handshake, which costs as much CPU time as hundreds of requests.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <variant>
#include <vector>

#include "io/connection_error.h"
#include "io/event_loop.h"
#include "io/peer_wait.h"
#include "io/tls_session.h"

namespace canopy {

// A non-blocking socket whose peer has authenticated as a member of the same cluster.
struct SecureSocket {
  FileDescriptor descriptor;
  TlsSession session;
  ByteQueue plaintext;  // Arrived together with the end of the handshake.
  Identity peer;
  CertificateExpiry expiry;
  std::string peer_address;
};

using HandshakeResult = std::variant<SecureSocket, ConnectionError>;

// Returns the IP addresses of a host name. May block, and is called concurrently. Throws
// std::system_error.
using AddressLookup = std::function<std::vector<std::string>(const std::string&)>;

// Call it from the loop's thread. Callbacks run there in a later turn, never after destruction.
class HandshakeWorker {
 public:
  using Callback = std::function<void(HandshakeResult)>;

  // A null `lookup` selects the system's resolver.
  HandshakeWorker(EventLoop& loop, const TlsContext& context, Nanoseconds handshake_timeout_ns,
                  AddressLookup lookup = nullptr);
  ~HandshakeWorker();

  // Calls `callback` for each incoming connection. Connections beyond `max_handshake_count`
  // concurrent handshakes wait in the kernel's backlog. Returns the bound port. Throws
  // std::runtime_error. Call it at most once.
  uint16_t listen_on(const std::string& address, size_t max_handshake_count, Callback callback);
  // Calls `callback` once. Until then, the result tells whether the peer delays the attempt.
  std::shared_ptr<PeerWait> connect_to(const std::string& address, Callback callback);

 private:
  class Handshake;
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace canopy
