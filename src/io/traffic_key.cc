#include "io/traffic_key.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <string>

#include "base/check.h"
#include "io/certificates.h"

namespace canopy {
namespace {

const uint8_t* cast_to_bytes(const char* data) { return reinterpret_cast<const uint8_t*>(data); }
uint8_t* cast_to_bytes(char* data) { return reinterpret_cast<uint8_t*>(data); }

// HKDF-Expand-Label with an empty context, for at most one block of output.
template <size_t kSize>
std::array<uint8_t, kSize> expand_label(const TrafficSecret& secret, std::string_view label) {
  static_assert(kSize <= sizeof(TrafficSecret));
  std::string input = {0, kSize, static_cast<char>(label.size())};
  input.append(label).append({/*context size*/ 0, /*block number*/ 1});
  TrafficSecret block{};
  CHECK_INVARIANT(HMAC(EVP_sha256(), secret.data(), secret.size(), cast_to_bytes(input.data()),
                       input.size(), block.data(), nullptr),
                  "cannot derive a traffic key: {}", take_openssl_error());
  std::array<uint8_t, kSize> result{};
  std::copy_n(block.begin(), kSize, result.begin());
  return result;
}

std::array<OSSL_PARAM, 2> make_tag_parameters(const char* tag) {
  return {{OSSL_PARAM_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, const_cast<char*>(tag),
                                   TrafficKey::kTagSize),
           OSSL_PARAM_END}};
}

// Authenticates `header`, and encrypts or decrypts `input`.
bool run_cipher(EVP_CIPHER_CTX* cipher, std::string_view header, std::string_view input,
                char* output) {
  int size = 0;
  return EVP_CipherUpdate(cipher, nullptr, &size, cast_to_bytes(header.data()),
                          static_cast<int>(header.size())) == 1 &&
         EVP_CipherUpdate(cipher, cast_to_bytes(output), &size, cast_to_bytes(input.data()),
                          static_cast<int>(input.size())) == 1 &&
         EVP_CipherFinal_ex(cipher, cast_to_bytes(output + size), &size) == 1;
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret)
    : cipher_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      initial_nonce_(expand_label<sizeof(Nonce)>(secret, "tls13 iv")),
      secret_(secret) {
  const auto key = expand_label<16>(secret, "tls13 key");
  CHECK_INVARIANT(cipher_ && EVP_EncryptInit_ex2(cipher_.get(), EVP_aes_128_gcm(), key.data(),
                                                 nullptr, nullptr) == 1,
                  "cannot initialize AES-GCM: {}", take_openssl_error());
}

void TrafficKey::update_key() {
  *this = TrafficKey(expand_label<sizeof(TrafficSecret)>(secret_, "tls13 traffic upd"));
}

void TrafficKey::encrypt_record(std::string_view header, std::span<char> body) {
  const size_t size = body.size() - kTagSize;
  CHECK_INVARIANT(
      EVP_EncryptInit_ex2(cipher_.get(), nullptr, nullptr, take_nonce().data(), nullptr) == 1 &&
          run_cipher(cipher_.get(), header, {body.data(), size}, body.data()) &&
          EVP_CIPHER_CTX_get_params(cipher_.get(), make_tag_parameters(&body[size]).data()) == 1,
      "cannot encrypt a record: {}", take_openssl_error());
}

bool TrafficKey::decrypt_record(std::string_view header, std::string_view body, char* plaintext) {
  const size_t size = body.size() - kTagSize;
  return EVP_DecryptInit_ex2(cipher_.get(), nullptr, nullptr, take_nonce().data(),
                             make_tag_parameters(&body[size]).data()) == 1 &&
         run_cipher(cipher_.get(), header, body.substr(0, size), plaintext);
}

TrafficKey::Nonce TrafficKey::take_nonce() {
  Nonce nonce = initial_nonce_;
  auto byte = nonce.rbegin();
  for (uint64_t sequence = record_count_++; sequence != 0; sequence >>= 8) *byte++ ^= sequence;
  return nonce;
}

}  // namespace canopy
