#include "io/tls_session.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "io/connection_error.h"

namespace canopy {
namespace {

constexpr const char* kServerHint = "peer.canopy.invalid";  // Sent as the TLS server name.
// RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key. OpenSSL does not enforce that.
constexpr uint64_t kMaxRecordsPerKey = 1 << 23;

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

bool is_certificate_alert(int reason) {
  const int alert = reason - SSL_AD_REASON_OFFSET;
  return (alert >= SSL_AD_BAD_CERTIFICATE && alert <= SSL_AD_CERTIFICATE_UNKNOWN) ||
         alert == SSL_AD_UNKNOWN_CA || alert == SSL_AD_DECRYPT_ERROR;
}

}  // namespace

TlsSession::TlsSession(const TlsContext& context, Side side)
    : ssl_(SSL_new(context.get_native_handle()), SSL_free) {
  BIO* bio = BIO_new(get_bio_method());
  CHECK_INVARIANT(ssl_ && bio, "cannot create a TLS session: {}", take_openssl_error());
  SSL_set_bio(ssl_.get(), bio, bio);
  if (side == Side::kAcceptor) {
    SSL_set_accept_state(ssl_.get());
  } else {
    SSL_set_connect_state(ssl_.get());
    if (context.get_role() == Role::kServer) SSL_set_tlsext_host_name(ssl_.get(), kServerHint);
  }
}

void TlsSession::decrypt(std::string_view ciphertext, ByteQueue& plaintext, ByteQueue& output) {
  bio_buffers = {ciphertext, &output};
  size_t pending_size = 0;  // Decrypted bytes that did not fit.
  do {
    const std::span<char> space = plaintext.reserve(bio_buffers.input.size() + pending_size + 1);
    size_t size = 0;
    if (SSL_read_ex(ssl_.get(), space.data(), space.size(), &size) != 1) {
      if (SSL_want_read(ssl_.get())) return;
      throw_error();
    }
    plaintext.commit(size);
    pending_size = size == space.size() ? SSL_pending(ssl_.get()) : 0;
  } while (!bio_buffers.input.empty() || pending_size > 0);
}

void TlsSession::encrypt(std::string_view plaintext, ByteQueue& output) {
  constexpr size_t kRecordOverhead = SSL3_RT_HEADER_LENGTH + 1 + EVP_GCM_TLS_TAG_LEN;
  const size_t record_count = plaintext.size() / SSL3_RT_MAX_PLAIN_LENGTH + 1;
  output.reserve(plaintext.size() + record_count * kRecordOverhead);
  bio_buffers = {{}, &output};
  record_count_ += record_count;
  if (record_count_ > kMaxRecordsPerKey &&
      SSL_key_update(ssl_.get(), SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    record_count_ = record_count;
  }
  size_t size = 0;
  if (SSL_write_ex(ssl_.get(), plaintext.data(), plaintext.size(), &size) != 1) throw_error();
}

bool TlsSession::is_handshake_finished() const { return SSL_is_init_finished(ssl_.get()); }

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
  if (is_certificate_alert(reason)) {
    throw ConnectionError(
        fmt::format("the peer rejected our certificate ({}): wrong key or another cluster",
                    description),
        FailureKind::kRejection);
  }
  // A damaged record from an authenticated peer is a fault of this connection alone.
  const bool is_authenticated = SSL_get0_peer_certificate(ssl_.get()) != nullptr;
  throw ConnectionError("TLS 1.3 protocol error: " + description,
                        is_authenticated ? FailureKind::kTransient : FailureKind::kRejection);
}

}  // namespace canopy
