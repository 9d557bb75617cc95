// A process's key, and the certificate authority of its cluster.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "io/certificates.h"

namespace canopy {

// Throws ConfigurationError.
void load_tls_files(SSL_CTX* context, const TlsFiles& files);

// Immutable and thread-safe. Copies share their state, so load it once per process.
class TlsContext {
 public:
  // Throws ConfigurationError.
  explicit TlsContext(const TlsFiles& files);

  // All are read from the process's own certificate.
  const Identity& get_identity() const { return identity_; }
  Role get_role() const { return identity_.role; }
  uint64_t get_cluster_id() const { return identity_.cluster_id; }

  SSL_CTX* get_native_handle() const { return context_.get(); }

 private:
  std::shared_ptr<SSL_CTX> context_;
  Identity identity_;
};

}  // namespace canopy
