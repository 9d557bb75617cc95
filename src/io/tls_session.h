// The TLS handshake of one connection. Transforms buffers and performs no I/O.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "io/byte_queue.h"
#include "io/certificates.h"
#include "io/tls_context.h"
#include "io/traffic_key.h"

namespace canopy {

class TlsSession {
 public:
  enum class Side : bool { kInitiator, kAcceptor };

  TlsSession(const TlsContext& context, Side side);
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  // Removes handshake records from `input`, and appends the answer to `output`. Returns whether the
  // handshake has finished; what then remains in `input` is for a TlsRecordReader. An initiator
  // starts with empty input. Throws ConnectionError; `output` may then end with an alert.
  bool advance_handshake(std::string_view& input, ByteQueue& output);

  // These require a finished handshake.
  Identity get_peer_identity() const;  // Throws ConnectionError.
  const TrafficSecret& get_read_secret() const { return read_secret_.value(); }
  const TrafficSecret& get_write_secret() const { return write_secret_.value(); }

  // Whether an initiator's first bytes claim a server key. Unauthenticated: only for scheduling.
  static bool has_server_hint(std::string_view client_hello);
  // The context's key log callback, which is how libssl exports traffic secrets.
  static void store_secret(const SSL* ssl, const char* key_log_line);

 private:
  [[noreturn]] void throw_error() const;

  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::optional<TrafficSecret> read_secret_;
  std::optional<TrafficSecret> write_secret_;
};

}  // namespace canopy
