#include "io/certificates.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>
#include <vector>

#include "io/address.h"
#include "io/files.h"
#include "io/random.h"

namespace canopy {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames = {"server", "administrator", "client"};
constexpr int kValidityDays = 20 * 365;

struct KeyPair {
  std::shared_ptr<EVP_PKEY> key;
  std::shared_ptr<X509> certificate;
};

struct Extension {
  int id;
  const char* value;
};

struct KeyDescription {
  std::vector<std::pair<int, std::string>> subject;  // The fields after the organization.
  std::vector<Extension> extensions;
  int validity_days = kValidityDays;
};

KeyDescription describe_leaf_key(std::string_view unit, std::vector<Extension> extensions = {}) {
  extensions.push_back({NID_basic_constraints, "critical,CA:FALSE"});
  extensions.push_back({NID_ext_key_usage, "serverAuth,clientAuth"});
  return {{{NID_organizationalUnitName, std::string(unit)}}, std::move(extensions)};
}

void check_openssl_call(bool is_success) {
  if (!is_success) throw std::runtime_error("cannot generate a key: " + take_openssl_error());
}

std::string get_string_bytes(const ASN1_STRING* value) {
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

std::string read_subject_field(const X509& certificate, int field_id) {
  const X509_NAME* subject = X509_get_subject_name(&certificate);
  const int index = X509_NAME_get_index_by_NID(subject, field_id, -1);
  return index < 0
             ? ""
             : get_string_bytes(X509_NAME_ENTRY_get_data(X509_NAME_get_entry(subject, index)));
}

// Returns 0 if the organization is not a cluster id.
uint64_t parse_cluster_id(const X509& certificate) {
  uint64_t cluster_id = 0;
  const std::string text = read_subject_field(certificate, NID_organizationName);
  return absl::SimpleHexAtoi(text, &cluster_id) ? cluster_id : 0;
}

uint64_t read_key_id(const X509& certificate) {
  uint64_t key_id = 0;
  for (const uint8_t byte : get_string_bytes(X509_get0_serialNumber(&certificate))) {
    key_id = key_id << 8 | byte;
  }
  return key_id;
}

void add_subject_field(X509* certificate, int field_id, std::string_view text) {
  check_openssl_call(X509_NAME_add_entry_by_NID(
      X509_get_subject_name(certificate), field_id, MBSTRING_ASC,
      reinterpret_cast<const unsigned char*>(text.data()), static_cast<int>(text.size()), -1, 0));
}

template <typename Encode>
void write_pem_file(const std::filesystem::path& file, const Encode& encode_pem) {
  const std::shared_ptr<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_call(buffer && encode_pem(buffer.get()));
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  write_private_file(file, {data, size});
}

template <typename T>
std::shared_ptr<T> read_pem_file(const std::filesystem::path& file,
                                 T* (*decode_pem)(BIO*, T**, pem_password_cb*, void*),
                                 void (*free_value)(T*)) {
  const std::shared_ptr<BIO> input(BIO_new_file(file.c_str(), "r"), BIO_free);
  T* value = input ? decode_pem(input.get(), nullptr, nullptr, nullptr) : nullptr;
  if (value == nullptr) {
    throw ConfigurationError(
        fmt::format("cannot load {} (PEM): {}", file.string(), take_openssl_error()));
  }
  return {value, free_value};
}

class CertificateAuthority {
 public:
  static CertificateAuthority generate_authority(const std::filesystem::path& directory) {
    std::filesystem::create_directories(directory);
    std::filesystem::permissions(directory, std::filesystem::perms::owner_all);
    CertificateAuthority authority;
    authority.directory_ = directory;
    authority.organization_ = fmt::format("{:016x}", generate_random_id());
    authority.root_ = authority.issue_key(get_key_files(directory, "ca"),
                                          {{{NID_organizationalUnitName, "ca"}},
                                           {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                            {NID_subject_key_identifier, "hash"},
                                            {NID_key_usage, "critical,keyCertSign,cRLSign"}}});
    return authority;
  }

  static CertificateAuthority load_authority(const std::filesystem::path& directory) {
    const TlsFiles files = get_key_files(directory, "ca");
    CertificateAuthority authority;
    authority.directory_ = directory;
    KeyPair& root = authority.root_;
    root.certificate = read_pem_file(files.certificate_file, PEM_read_bio_X509, X509_free);
    root.key = read_pem_file(files.key_file, PEM_read_bio_PrivateKey, EVP_PKEY_free);
    check_openssl_call(X509_check_private_key(root.certificate.get(), root.key.get()));
    authority.organization_ = read_subject_field(*root.certificate, NID_organizationName);
    return authority;
  }

  KeyPair issue_key(const TlsFiles& files, const KeyDescription& description) const {
    KeyPair pair = generate_key_pair(description);
    const auto write_certificate = [&](BIO* output) {
      return PEM_write_bio_X509(output, pair.certificate.get());
    };
    // The authority's copy comes first, because a key without one could not be revoked.
    const std::filesystem::path own_copy = directory_ / files.certificate_file.filename();
    write_pem_file(own_copy, write_certificate);
    if (files.certificate_file != own_copy)
      write_pem_file(files.certificate_file, write_certificate);
    write_pem_file(files.key_file, [&](BIO* output) {
      return PEM_write_bio_PrivateKey(output, pair.key.get(), nullptr, nullptr, 0, nullptr,
                                      nullptr);
    });
    return pair;
  }

 private:
  // The certificate is self-signed while `root_` is empty.
  KeyPair generate_key_pair(const KeyDescription& description) const {
    KeyPair pair{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
    check_openssl_call(pair.key && pair.certificate);
    const KeyPair& issuer = root_.key ? root_ : pair;
    X509* certificate = pair.certificate.get();
    add_subject_field(certificate, NID_organizationName, organization_);
    for (const auto& [id, text] : description.subject) add_subject_field(certificate, id, text);
    check_openssl_call(X509_set_pubkey(certificate, pair.key.get()));
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
    for (const auto& [id, value] : description.extensions) {
      const std::shared_ptr<X509_EXTENSION> extension(
          X509V3_EXT_conf_nid(nullptr, &context, id, value), X509_EXTENSION_free);
      check_openssl_call(extension && X509_add_ext(certificate, extension.get(), -1));
    }
    // Validity starts one day early, to tolerate clock skew.
    check_openssl_call(
        X509_set_version(certificate, X509_VERSION_3) &&
        ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id()) &&
        X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
        X509_time_adj_ex(X509_getm_notAfter(certificate), description.validity_days, 0, nullptr));
    const ASN1_TIME* issuer_expiry = X509_get0_notAfter(issuer.certificate.get());
    check_openssl_call(
        (ASN1_TIME_compare(X509_get0_notAfter(certificate), issuer_expiry) <= 0 ||
         X509_set1_notAfter(certificate, issuer_expiry)) &&
        X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) &&
        X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
    return pair;
  }

  std::filesystem::path directory_;
  std::string organization_;
  KeyPair root_;
};

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Identity read_identity(const X509& certificate) {
  const auto* role = std::find(kRoleNames.begin(), kRoleNames.end(),
                               read_subject_field(certificate, NID_organizationalUnitName));
  const uint64_t cluster_id = parse_cluster_id(certificate);
  if (role == kRoleNames.end() || cluster_id == 0) {
    throw std::invalid_argument(
        "the certificate's subject is not O=<cluster id>, OU=<server, administrator or client>");
  }
  Identity identity{.cluster_id = cluster_id,
                    .role = static_cast<Role>(role - kRoleNames.begin()),
                    .key_id = read_key_id(certificate),
                    .root_path = read_subject_field(certificate, NID_name)};
  const std::string root_text = read_subject_field(certificate, NID_description);
  identity.root = absl::HexStringToBytes(root_text);
  if (absl::BytesToHexString(identity.root) != root_text ||
      (!root_text.empty() && identity.role != Role::kClient)) {
    throw std::invalid_argument("the certificate's description is not the subtree of a client key");
  }
  return identity;
}

CertificateExpiry read_expiry(X509& certificate) {
  std::tm time{};
  ASN1_TIME_to_tm(X509_get0_notAfter(&certificate), &time);
  CertificateExpiry expiry{.unix_seconds = timegm(&time)};
  if (X509_check_ca(&certificate) == 0) expiry.key_id = read_key_id(certificate);
  return expiry;
}

CertificateExpiry find_first_expiry(const SSL& ssl) {
  CertificateExpiry first = read_expiry(*SSL_get_certificate(&ssl));
  const STACK_OF(X509)* chain = SSL_get0_verified_chain(&ssl);
  for (int index = 0; index < sk_X509_num(chain); ++index) {
    const CertificateExpiry expiry = read_expiry(*sk_X509_value(chain, index));
    if (expiry.unix_seconds <= first.unix_seconds) first = expiry;
  }
  return first;
}

std::string format_expiry(const CertificateExpiry& expiry) {
  return fmt::format("{} has expired ({:%F %T} UTC); {}",
                     expiry.key_id ? fmt::format("key {:016x}", *expiry.key_id) : "the CA",
                     fmt::gmtime(expiry.unix_seconds), kExpiryAdvice);
}

uint64_t read_cluster_id(const std::filesystem::path& ca_file) {
  return parse_cluster_id(*read_pem_file(ca_file, PEM_read_bio_X509, X509_free));
}

CertificateSummary read_certificate_summary(const std::filesystem::path& file) {
  const std::shared_ptr<X509> certificate = read_pem_file(file, PEM_read_bio_X509, X509_free);
  const std::tm expiry = fmt::gmtime(read_expiry(*certificate).unix_seconds);
  try {
    return {read_identity(*certificate), fmt::format("{:%F}", expiry)};
  } catch (const std::invalid_argument& error) {
    throw ConfigurationError(fmt::format("{}: {}", file.string(), error.what()));
  }
}

TlsFiles get_key_files(const std::filesystem::path& directory, std::string_view name) {
  return {directory / "ca.crt", directory / fmt::format("{}.crt", name),
          directory / fmt::format("{}.key", name)};
}

void generate_cluster_keys(const std::filesystem::path& directory) {
  const auto authority = CertificateAuthority::generate_authority(directory);
  for (const std::string_view role_name : kRoleNames) {
    authority.issue_key(get_key_files(directory, role_name), describe_leaf_key(role_name));
  }
}

void generate_etcd_keys(const std::filesystem::path& directory,
                        const std::vector<std::string>& addresses) {
  std::string names;
  for (const std::string& address : addresses) {
    const std::string host = parse_address(address).host;
    names +=
        fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address(host) ? "IP" : "DNS", host);
  }
  const auto authority = CertificateAuthority::generate_authority(directory);
  authority.issue_key(get_key_files(directory, "etcd"),
                      describe_leaf_key("etcd", {{NID_subject_alt_name, names.c_str()}}));
  authority.issue_key(get_key_files(directory, "controller"), describe_leaf_key("controller"));
}

void issue_cluster_key(const std::filesystem::path& authority_directory,
                       const std::filesystem::path& output_directory, std::string_view name,
                       const Identity& identity, int validity_days) {
  KeyDescription description = describe_leaf_key(get_role_name(identity.role));
  description.validity_days = validity_days;
  description.subject.emplace_back(NID_commonName, name);
  if (!identity.root.empty()) {
    description.subject.emplace_back(NID_description, absl::BytesToHexString(identity.root));
    description.subject.emplace_back(NID_name, identity.root_path);
  }
  CertificateAuthority::load_authority(authority_directory)
      .issue_key(get_key_files(output_directory, name), description);
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace canopy
