#include "io/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "io/tls_records.h"

namespace canopy {
namespace {

constexpr const char* kServerHint = "peer.canopy.invalid";  // Sent as the TLS server name.

// The buffers of the OpenSSL call in progress on this thread.
struct BioBuffers {
  std::string_view input;
  ByteQueue* output = nullptr;
};
thread_local BioBuffers bio_buffers;

int read_bio(BIO* bio, char* data, size_t capacity, size_t* size) {
  *size = bio_buffers.input.copy(data, capacity);
  bio_buffers.input.remove_prefix(*size);
  if (*size == 0) BIO_set_retry_read(bio);
  return *size > 0;
}

int write_bio(BIO* /*bio*/, const char* data, size_t size, size_t* written_size) {
  bio_buffers.output->append({data, size});
  *written_size = size;
  return 1;
}

const BIO_METHOD* get_bio_method() {
  static const BIO_METHOD* const method = [] {
    BIO_METHOD* result = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "canopy");
    BIO_meth_set_read_ex(result, read_bio);
    BIO_meth_set_write_ex(result, write_bio);
    BIO_meth_set_ctrl(
        result, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
    return result;
  }();
  return method;
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Side side)
    : ssl_(SSL_new(context.get_native_handle()), SSL_free) {
  BIO* bio = BIO_new(get_bio_method());
  CHECK_INVARIANT(ssl_ && bio, "cannot create a TLS session: {}", take_openssl_error());
  SSL_set_bio(ssl_.get(), bio, bio);
  SSL_set_app_data(ssl_.get(), this);
  if (side == Side::kAcceptor) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
    if (context.get_role() == Role::kServer) SSL_set_tlsext_host_name(ssl_.get(), kServerHint);
  }
}

bool TlsSession::advance_handshake(std::string_view& input, ByteQueue& output) {
  bio_buffers = {input, &output};
  const bool is_finished = SSL_do_handshake(ssl_.get()) == 1;
  if (!is_finished && !SSL_want_read(ssl_.get())) throw_error();
  input = bio_buffers.input;  // Without read-ahead, libssl stops at the end of a record.
  return is_finished;
}

void TlsSession::store_secret(const SSL* ssl, const char* key_log_line) {
  const std::string_view line = key_log_line;
  const bool is_acceptor_secret = line.starts_with("SERVER_TRAFFIC_SECRET_0 ");
  if (!is_acceptor_secret && !line.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
  auto& session = *static_cast<TlsSession*>(SSL_get_app_data(ssl));
  const bool is_write_secret = is_acceptor_secret == (SSL_is_server(ssl) == 1);
  TrafficSecret& secret =
      (is_write_secret ? session.write_secret_ : session.read_secret_).emplace();
  size_t size = 0;
  CHECK_INVARIANT(OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), &size,
                                        key_log_line + line.rfind(' ') + 1, '\0') == 1 &&
                      size == secret.size(),
                  "traffic secret size={}", size);
}

Identity TlsSession::get_peer_identity() const {
  try {
    return read_identity(*SSL_get0_peer_certificate(ssl_.get()));
  } catch (const std::invalid_argument& error) {
    throw ConnectionError(error.what(), FailureKind::kRejection);
  }
}

bool TlsSession::has_server_hint(std::string_view client_hello) {
  return client_hello.find(kServerHint) != std::string_view::npos;
}

void TlsSession::throw_error() const {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  if (reason == 0) throw ConnectionError("connection closed by the peer");
  const std::string description = take_openssl_error();
  if (const long result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    throw ConnectionError(fmt::format("the peer's certificate is not valid under our ca_file ({}): "
                                      "wrong key or another cluster",
                                      X509_verify_cert_error_string(result)),
                          FailureKind::kRejection);
  }
  const bool is_authenticated = SSL_get0_peer_certificate(ssl_.get()) != nullptr;
  if (const int alert = reason - SSL_AD_REASON_OFFSET; alert >= 0 && alert <= UINT8_MAX) {
    throw make_alert_error(alert, is_authenticated);
  }
  throw make_protocol_error(description, is_authenticated);
}

}  // namespace canopy
