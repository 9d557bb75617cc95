#include "io/tls_context.h"

#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include "base/check.h"
#include "io/certificates.h"
#include "io/openssl_guard.h"

namespace canopy {
namespace {

void set_protocol_parameters(SSL_CTX* context) {
  CHECK_INVARIANT(context != nullptr && SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) &&
                      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") &&
                      SSL_CTX_set_num_tickets(context, 0),
                  "cannot configure TLS: {}", take_openssl_error());
  // A host in FIPS mode lacks X25519, and libssl refuses a list with a group that it lacks.
  if (SSL_CTX_set1_groups_list(context, "X25519:P-256") != 1) {
    ERR_clear_error();
    CHECK_INVARIANT(SSL_CTX_set1_groups_list(context, "P-256") == 1,
                    "OpenSSL provides no P-256 key exchange: {}", take_openssl_error());
  }
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  // NO_AUTO_CHAIN omits the CA's certificate, which the peer has and would have to parse again.
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS | SSL_MODE_NO_AUTO_CHAIN);
  SSL_CTX_set_verify(context, SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  // An encrypted key is an error instead of a prompt on the terminal.
  SSL_CTX_set_default_passwd_cb(context, [](char*, int, int, void*) { return -1; });
}

void check_file_loaded(int result, std::string_view key, const std::filesystem::path& file) {
  if (result == 1) return;
  throw ConfigurationError(
      fmt::format("cannot load {} {} (PEM): {}", key, file.string(), take_openssl_error()));
}

void check_unexpired(bool is_unexpired, std::string_view key, const std::filesystem::path& file) {
  if (is_unexpired) return;
  throw ConfigurationError(fmt::format("{} {} has expired; {}", key, file.string(), kExpiryAdvice));
}

void free_context(SSL_CTX* context) {
  const OpenSslGuard guard;
  if (guard.is_usable()) SSL_CTX_free(context);
}

}  // namespace

void load_tls_files(SSL_CTX* context, const TlsFiles& files) {
  check_file_loaded(SSL_CTX_load_verify_file(context, files.ca_file.c_str()), "ca_file",
                    files.ca_file);
  check_file_loaded(SSL_CTX_use_certificate_chain_file(context, files.certificate_file.c_str()),
                    "certificate_file", files.certificate_file);
  check_file_loaded(SSL_CTX_use_PrivateKey_file(context, files.key_file.c_str(), SSL_FILETYPE_PEM),
                    "key_file", files.key_file);
  check_file_loaded(SSL_CTX_check_private_key(context), "key_file", files.key_file);
  // During the replacement of a CA, the file may also hold one that has expired.
  const auto* authorities = X509_STORE_get0_objects(SSL_CTX_get_cert_store(context));
  bool has_valid_authority = false;
  for (int index = 0; index < sk_X509_OBJECT_num(authorities); ++index) {
    X509* authority = X509_OBJECT_get0_X509(sk_X509_OBJECT_value(authorities, index));
    has_valid_authority |= authority != nullptr && !read_expiry(*authority).has_passed();
  }
  check_unexpired(has_valid_authority, "ca_file", files.ca_file);
  check_unexpired(!read_expiry(*SSL_CTX_get0_certificate(context)).has_passed(), "certificate_file",
                  files.certificate_file);
}

TlsContext::TlsContext(const TlsFiles& files) {
  const OpenSslGuard guard;
  guard.require_usable();
  context_.reset(SSL_CTX_new(TLS_method()), free_context);
  set_protocol_parameters(context_.get());
  load_tls_files(context_.get(), files);
  try {
    identity_ = read_identity(*SSL_CTX_get0_certificate(context_.get()));
  } catch (const std::invalid_argument& error) {
    throw ConfigurationError(fmt::format("{}: {}", files.certificate_file.string(), error.what()));
  }
}

}  // namespace canopy
