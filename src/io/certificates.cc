#include "io/certificates.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <openssl/err.h>
#include <openssl/pem.h>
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

void check_openssl_call(bool is_success) {
  if (!is_success) throw std::runtime_error("cannot generate a key: " + take_openssl_error());
}

std::string read_subject_field(const X509& certificate, int field_id) {
  std::array<char, 65> text{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(&certificate), field_id, text.data(),
                            text.size());
  return text.data();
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

class CertificateAuthority {
 public:
  explicit CertificateAuthority(std::filesystem::path directory)
      : directory_(std::move(directory)) {
    std::filesystem::create_directories(directory_);
    std::filesystem::permissions(directory_, std::filesystem::perms::owner_all);
    root_ = write_key_pair("ca", {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                  {NID_subject_key_identifier, "hash"},
                                  {NID_key_usage, "critical,keyCertSign,cRLSign"}});
  }

  void issue_key(std::string_view name, std::vector<Extension> extensions = {}) const {
    extensions.push_back({NID_basic_constraints, "critical,CA:FALSE"});
    extensions.push_back({NID_ext_key_usage, "serverAuth,clientAuth"});
    write_key_pair(name, extensions);
  }

 private:
  // The certificate is self-signed while `root_` is empty.
  KeyPair generate_key_pair(std::string_view name, const std::vector<Extension>& extensions) const {
    KeyPair pair{{EVP_EC_gen("P-256"), EVP_PKEY_free}, {X509_new(), X509_free}};
    check_openssl_call(pair.key && pair.certificate);
    const KeyPair& issuer = root_.key ? root_ : pair;
    X509* certificate = pair.certificate.get();
    add_subject_field(certificate, NID_organizationName, organization_);
    add_subject_field(certificate, NID_organizationalUnitName, name);
    check_openssl_call(X509_set_pubkey(certificate, pair.key.get()));
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer.certificate.get(), certificate, nullptr, nullptr, 0);
    for (const auto& [id, value] : extensions) {
      const std::shared_ptr<X509_EXTENSION> extension(
          X509V3_EXT_conf_nid(nullptr, &context, id, value), X509_EXTENSION_free);
      check_openssl_call(extension && X509_add_ext(certificate, extension.get(), -1));
    }
    // Validity starts one day early, to tolerate clock skew.
    check_openssl_call(
        X509_set_version(certificate, X509_VERSION_3) &&
        ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), generate_random_id()) &&
        X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
        X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
        X509_set_issuer_name(certificate, X509_get_subject_name(issuer.certificate.get())) &&
        X509_sign(certificate, issuer.key.get(), EVP_sha256()) > 0);
    return pair;
  }

  KeyPair write_key_pair(std::string_view name, const std::vector<Extension>& extensions) const {
    KeyPair pair = generate_key_pair(name, extensions);
    const TlsFiles files = get_key_files(directory_, name);
    write_pem_file(files.key_file, [&](BIO* output) {
      return PEM_write_bio_PrivateKey(output, pair.key.get(), nullptr, nullptr, 0, nullptr,
                                      nullptr);
    });
    write_pem_file(files.certificate_file,
                   [&](BIO* output) { return PEM_write_bio_X509(output, pair.certificate.get()); });
    return pair;
  }

  std::filesystem::path directory_;
  std::string organization_ = fmt::format("{:016x}", generate_random_id());
  KeyPair root_;
};

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames.at(static_cast<size_t>(role)); }

Identity read_identity(const X509& certificate) {
  const auto* role = std::find(kRoleNames.begin(), kRoleNames.end(),
                               read_subject_field(certificate, NID_organizationalUnitName));
  uint64_t cluster_id = 0;
  if (role == kRoleNames.end() ||
      !absl::SimpleHexAtoi(read_subject_field(certificate, NID_organizationName), &cluster_id)) {
    throw std::invalid_argument(
        "the certificate's subject is not O=<cluster id>, OU=<server, administrator or client>");
  }
  return {cluster_id, static_cast<Role>(role - kRoleNames.begin())};
}

TlsFiles get_key_files(const std::filesystem::path& directory, std::string_view name) {
  return {directory / "ca.crt", directory / fmt::format("{}.crt", name),
          directory / fmt::format("{}.key", name)};
}

void generate_cluster_keys(const std::filesystem::path& directory) {
  const CertificateAuthority authority(directory);
  for (const std::string_view role_name : kRoleNames) authority.issue_key(role_name);
}

void generate_etcd_keys(const std::filesystem::path& directory,
                        const std::vector<std::string>& addresses) {
  std::string names;
  for (const std::string& address : addresses) {
    const std::string host = parse_address(address).host;
    names +=
        fmt::format("{}{}:{}", names.empty() ? "" : ",", is_ip_address(host) ? "IP" : "DNS", host);
  }
  const CertificateAuthority authority(directory);
  authority.issue_key("etcd", {{NID_subject_alt_name, names.c_str()}});
  authority.issue_key("controller");
}

std::string take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace canopy
