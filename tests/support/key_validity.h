// Keys that expire during a test.
#pragma once

#include <openssl/pem.h>

#include <ctime>
#include <memory>

#include "base/check.h"
#include "io/certificates.h"

namespace canopy {

// Signs the certificate `name` in `directory` again, so that it expires in `seconds`. Returns that
// time in Unix seconds.
inline time_t set_remaining_validity(const std::filesystem::path& directory, std::string_view name,
                                     int seconds) {
  const auto open_file = [](const std::filesystem::path& file, const char* mode) {
    return std::shared_ptr<BIO>(BIO_new_file(file.c_str(), mode), BIO_free);
  };
  const std::filesystem::path file = get_key_files(directory, name).certificate_file;
  const std::shared_ptr<X509> certificate(
      PEM_read_bio_X509(open_file(file, "r").get(), nullptr, nullptr, nullptr), X509_free);
  const std::shared_ptr<EVP_PKEY> authority_key(
      PEM_read_bio_PrivateKey(open_file(directory / "ca.key", "r").get(), nullptr, nullptr,
                              nullptr),
      EVP_PKEY_free);
  const time_t expiry = time(nullptr) + seconds;
  CHECK_INVARIANT(ASN1_TIME_set(X509_getm_notAfter(certificate.get()), expiry) != nullptr &&
                      X509_sign(certificate.get(), authority_key.get(), EVP_sha256()) > 0 &&
                      PEM_write_bio_X509(open_file(file, "w").get(), certificate.get()) == 1,
                  "cannot sign {}: {}", file.string(), take_openssl_error());
  return expiry;
}

}  // namespace canopy
