// The TLS state of one connection. Transforms buffers and performs no I/O.
#pragma once

#include <memory>
#include <string_view>

#include "io/byte_queue.h"
#include "io/certificates.h"
#include "io/tls_context.h"

namespace canopy {

// Methods throw ConnectionError; `output` may then end with an alert for the peer.
class TlsSession {
 public:
  enum class Side : bool { kInitiator, kAcceptor };

  TlsSession(const TlsContext& context, Side side);

  // Consumes all of `ciphertext`. Appends application data to `plaintext`, and handshake messages
  // to `output`. An initiator starts its handshake by passing no ciphertext.
  void decrypt(std::string_view ciphertext, ByteQueue& plaintext, ByteQueue& output);
  // Requires a finished handshake.
  void encrypt(std::string_view plaintext, ByteQueue& output);

  bool is_handshake_finished() const;
  // Requires a finished handshake.
  Identity get_peer_identity() const;

  // Whether an initiator's first bytes claim a server key. Unauthenticated: only for scheduling.
  static bool has_server_hint(std::string_view client_hello);

 private:
  [[noreturn]] void throw_error() const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  uint64_t record_count_ = 0;  // Upper bound on the records encrypted under the current key.
};

}  // namespace canopy
