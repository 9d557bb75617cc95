#include "io/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "io/openssl_guard.h"

namespace canopy {
namespace {

constexpr const char* kServerHint = "peer.canopy.invalid";  // Sent as the TLS server name.
constexpr size_t kRecordOverheadSize = 22;  // The header, the content type and the tag.

// The buffers of the OpenSSL call in progress on this thread.
struct BioBuffers {
  std::string_view input;
  ByteQueue* output = nullptr;
  uint64_t write_count = 0;  // After the handshake, libssl writes each record with one call.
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
  ++bio_buffers.write_count;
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

// A damaged record from an authenticated peer is a fault of this connection alone.
ConnectionError make_protocol_error(std::string_view cause, bool is_peer_authenticated) {
  return ConnectionError(fmt::format("TLS 1.3 protocol error: {}", cause),
                         is_peer_authenticated ? FailureKind::kTransient : FailureKind::kRejection);
}

// Describes the alert that a peer has sent.
ConnectionError make_alert_error(int description, bool is_peer_authenticated) {
  const std::string alert = fmt::format("alert {}", SSL_alert_desc_string_long(description));
  if (description == SSL_AD_CERTIFICATE_EXPIRED) {
    return ConnectionError(
        fmt::format("the peer reports that our key or its CA has expired; {}", kExpiryAdvice),
        FailureKind::kRejection);
  }
  if ((description >= SSL_AD_BAD_CERTIFICATE && description <= SSL_AD_CERTIFICATE_UNKNOWN) ||
      description == SSL_AD_UNKNOWN_CA || description == SSL_AD_DECRYPT_ERROR) {
    return ConnectionError(
        fmt::format("the peer rejected our certificate ({}): wrong key or another cluster", alert),
        FailureKind::kRejection);
  }
  return make_protocol_error(alert, is_peer_authenticated);
}

void free_session(SSL* ssl) {
  const OpenSslGuard guard;
  if (guard.is_usable()) SSL_free(ssl);
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Side side, uint64_t max_records_per_key)
    : ssl_(nullptr, free_session), max_records_per_key_(max_records_per_key) {
  const OpenSslGuard guard;
  guard.require_usable();
  ssl_.reset(SSL_new(context.get_native_handle()));
  BIO* bio = ssl_ ? BIO_new(get_bio_method()) : nullptr;
  if (bio == nullptr) throw ConnectionError("cannot create a TLS session: " + take_openssl_error());
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::kAcceptor) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
    if (context.get_role() == Role::kServer) SSL_set_tlsext_host_name(ssl_.get(), kServerHint);
  }
}

bool TlsSession::advance_handshake(std::string_view& input, ByteQueue& output) {
  const OpenSslGuard guard;
  guard.require_usable();
  bio_buffers = {input, &output};
  const bool is_finished = SSL_do_handshake(ssl_.get()) == 1;
  if (!is_finished && !SSL_want_read(ssl_.get())) throw_error();
  input = bio_buffers.input;  // Without read-ahead, libssl stops at the end of a record.
  return is_finished;
}

bool TlsSession::encrypt_bytes(std::string_view plaintext, ByteQueue& output) {
  const OpenSslGuard guard;
  if (!guard.is_usable()) return false;
  if (!answers_.is_empty()) output.append(answers_.take_contents().get_bytes());
  bio_buffers = {{}, &output};
  if (record_count_ >= max_records_per_key_ &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = 0;
  }
  output.reserve_bytes(plaintext.size() +
                       (plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1) * kRecordOverheadSize);
  size_t size = 0;
  const bool is_written = SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) == 1;
  record_count_ += bio_buffers.write_count;
  if (!is_written) ERR_clear_error();
  return is_written;
}

void TlsSession::decrypt_bytes(std::string_view ciphertext, ByteQueue& plaintext) {
  const OpenSslGuard guard;
  guard.require_usable();
  bio_buffers = {ciphertext, &answers_};
  // Without read-ahead, libssl holds at most one record, so no call is needed to find the end.
  for (size_t pending_size = 0; pending_size + bio_buffers.input.size() > 0;
       pending_size = SSL_pending(ssl_.get())) {
    const std::span<char> buffer = plaintext.reserve_bytes(pending_size + bio_buffers.input.size());
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), buffer.data(), buffer.size(), &size) == 1) {
      plaintext.commit_bytes(size);
    } else if (!SSL_want_read(ssl_.get())) {
      throw_error();
    }
  }
}

void TlsSession::write_final_alert(ByteQueue& output) {
  const OpenSslGuard guard;
  if (!guard.is_usable()) return;
  output.append(answers_.take_contents().get_bytes());
  bio_buffers = {{}, &output};
  if (SSL_shutdown(ssl_.get()) < 0) ERR_clear_error();
}

CertificateExpiry TlsSession::get_expiry() const {
  const OpenSslGuard guard;
  guard.require_usable();
  return find_first_expiry(*ssl_);
}

Identity TlsSession::get_peer_identity() const {
  const OpenSslGuard guard;
  guard.require_usable();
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
  const long result = SSL_get_verify_result(ssl_.get());
  if (result == X509_V_ERR_CERT_HAS_EXPIRED || result == X509_V_ERR_CERT_NOT_YET_VALID) {
    throw ConnectionError(fmt::format("the peer's key or our ca_file is not valid now ({}); {}",
                                      X509_verify_cert_error_string(result), kExpiryAdvice),
                          FailureKind::kRejection);
  }
  if (result != X509_V_OK) {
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
