// One TLS connection in libssl. Transforms buffers and performs no I/O.
#pragma once

#include <memory>
#include <string_view>

#include "io/byte_queue.h"
#include "io/certificates.h"
#include "io/connection_error.h"
#include "io/tls_context.h"

namespace canopy {

// Not thread-safe. Methods append the records to send to `output`.
class TlsSession {
 public:
  enum class Side : bool { kInitiator, kAcceptor };

  // libssl never updates a key by itself. RFC 8446, section 5.5, allows 2^24.5 records per key.
  // Throws ConnectionError.
  TlsSession(const TlsContext& context, Side side, uint64_t max_records_per_key = 1 << 23);

  // Removes handshake records from `input`. Returns whether the handshake has finished; what then
  // remains in `input` is for decrypt_bytes. An initiator starts with empty input. Throws
  // ConnectionError; `output` may then end with an alert.
  bool advance_handshake(std::string_view& input, ByteQueue& output);
  // Whether an initiator's first bytes claim a server key. Unauthenticated: only for scheduling.
  static bool has_server_hint(std::string_view client_hello);

  // The methods below require a finished handshake.

  Identity get_peer_identity() const;  // Throws ConnectionError.
  // The first expiry among the certificates of both sides and of their CA.
  CertificateExpiry get_expiry() const;
  // Returns false, and encrypts nothing, after a failure or while a handshake message of the peer
  // is incomplete.
  [[nodiscard]] bool encrypt_bytes(std::string_view plaintext, ByteQueue& output);
  // Consumes all of `ciphertext`, which may end inside a record, and appends the authenticated
  // application data to `plaintext`. Throws ConnectionError for an invalid record or an alert.
  void decrypt_bytes(std::string_view ciphertext, ByteQueue& plaintext);
  // Writes the alert for the failure of decrypt_bytes, or else close_notify.
  void write_final_alert(ByteQueue& output);

 private:
  [[noreturn]] void throw_error() const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  ByteQueue answers_;  // Records that libssl wrote during decrypt_bytes. They are sent first.
  uint64_t max_records_per_key_;
  uint64_t record_count_ = 0;  // Written with the current key.
};

}  // namespace canopy
