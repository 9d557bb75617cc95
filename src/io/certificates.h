// Generation and interpretation of X.509 certificates. All keys are ECDSA P-256.
#pragma once

#include <openssl/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <string_view>

#include "io/configuration.h"
#include "io/system_clock.h"
#include "runtime/environment.h"

namespace canopy {

// A certificate's subject is "O=<cluster id in hexadecimal>, OU=<role name>". A confined key's also
// has "description=<root in hexadecimal>, name=<root_path>".
struct Identity {
  uint64_t cluster_id = 0;
  Role role = Role::kClient;
  uint64_t key_id = 0;    // The low 64 bits of the serial number.
  std::string root;       // The handle of the directory that a client key is confined to, or empty.
  std::string root_path;  // Its path when the key was issued, in printable ASCII. Only for display.
};

// Returns "server", "administrator" or "client".
std::string_view get_role_name(Role role);
// Throws std::invalid_argument if the subject does not have the form above.
Identity read_identity(const X509& certificate);

struct CertificateExpiry {
  bool has_passed() const { return read_system_clock(CLOCK_REALTIME) / kSecond >= unix_seconds; }

  int64_t unix_seconds = INT64_MAX;  // The first second in which the certificate is invalid.
  std::optional<uint64_t> key_id;    // Absent for a CA.
};
inline constexpr std::string_view kExpiryAdvice = "issue a new key, or correct the clocks";

CertificateExpiry read_expiry(X509& certificate);
// Among the own certificate and the peer's verified chain, after a handshake.
CertificateExpiry find_first_expiry(const SSL& ssl);
// Returns, for example, "key 00000000000004d2 has expired (2030-01-31 12:00:00 UTC); " and advice.
std::string format_expiry(const CertificateExpiry& expiry);

struct CertificateSummary {
  Identity identity;
  std::string expiry_date;  // YYYY-MM-DD, in UTC.
};
// Both throw ConfigurationError.
uint64_t read_cluster_id(const std::filesystem::path& ca_file);  // 0 if it names no cluster.
CertificateSummary read_certificate_summary(const std::filesystem::path& file);

// Returns the paths of ca.crt, <name>.crt and <name>.key in `directory`.
TlsFiles get_key_files(const std::filesystem::path& directory, std::string_view name);

// Each creates `directory` with a new certificate authority ("ca") and keys signed by it, durably
// and with mode 0600. They throw std::runtime_error.

// Picks a random cluster id, and writes one key per role name.
void generate_cluster_keys(const std::filesystem::path& directory);
// Writes the keys "etcd" (valid for the hosts of `addresses`) and "controller".
void generate_etcd_keys(const std::filesystem::path& directory,
                        const std::vector<std::string>& addresses);

// Writes the key `name` with the role and root of `identity` to `output_directory`, which must
// exist. `authority_directory` holds ca.crt and ca.key, and gets a copy of the certificate first.
// The key expires no later than the CA. Throws ConfigurationError for the CA's files, and
// otherwise std::runtime_error.
void issue_cluster_key(const std::filesystem::path& authority_directory,
                       const std::filesystem::path& output_directory, std::string_view name,
                       const Identity& identity, int validity_days);

// Describes the oldest error in the calling thread's OpenSSL error queue, and clears the queue.
std::string take_openssl_error();

}  // namespace canopy
