// A process's key, and the certificate authority of its cluster.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "io/configuration.h"
#include "runtime/environment.h"

namespace canopy {

// Throws ConfigurationError.
void load_tls_files(SSL_CTX* context, const TlsFiles& files);

// Immutable and thread-safe. Copies share their state, so load it once per process.
class TlsContext {
 public:
  // Throws ConfigurationError.
  explicit TlsContext(const TlsFiles& files);

  // Both are read from the process's own certificate.
  Role get_role() const { return role_; }
  uint64_t get_cluster_id() const { return cluster_id_; }

  SSL_CTX* get_native_handle() const { return context_.get(); }

 private:
  std::shared_ptr<SSL_CTX> context_;
  Role role_ = Role::kClient;
  uint64_t cluster_id_ = 0;
};

}  // namespace canopy
