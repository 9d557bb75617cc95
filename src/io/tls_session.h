// One TLS connection in libssl. Transforms buffers and performs no I/O.
#pragma once

#include <memory>
#include <string_view>

#include "io/byte_queue.h"
#include "io/certificates.h"
#include "io/connection_error.h"
#include "io/tls_context.h"

namespace canopy {

// Only one thread at a time may use it. Methods append the records to send to `output`, which may
// end with an alert when they throw ConnectionError. The session is unusable after that.
class TlsSession {
 public:
  enum class Side : bool { kInitiator, kAcceptor };

  // libssl never updates a key by itself. RFC 8446, section 5.5, allows 2^24.5 records per key.
  TlsSession(const TlsContext& context, Side side, uint64_t max_records_per_key = 1 << 23);

  // Removes handshake records from `input`. Returns whether the handshake has finished; what then
  // remains in `input` is for decrypt_bytes. An initiator starts with empty input.
  bool advance_handshake(std::string_view& input, ByteQueue& output);
  // Whether an initiator's first bytes claim a server key. Unauthenticated: only for scheduling.
  static bool has_server_hint(std::string_view client_hello);

  // The methods below require a finished handshake.

  Identity get_peer_identity() const;  // Throws ConnectionError.
  // Returns false, and encrypts nothing, after a failure or while a handshake message of the peer
  // is incomplete.
  [[nodiscard]] bool encrypt_bytes(std::string_view plaintext, ByteQueue& output);
  // Consumes all of `ciphertext`, which may end inside a record, and appends the authenticated
  // application data to `plaintext`. Throws ConnectionError for an invalid record or an alert.
  void decrypt_bytes(std::string_view ciphertext, ByteQueue& plaintext, ByteQueue& output);
  // Has no effect after a fatal alert.
  void write_close_notify(ByteQueue& output);

 private:
  [[noreturn]] void throw_error() const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  uint64_t max_records_per_key_;
  uint64_t record_count_ = 0;  // Written with the current key.
};

}  // namespace canopy
