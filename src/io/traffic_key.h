// The cryptographic state of one direction of a TLS 1.3 connection (RFC 8446, sections 5.3 and 7).
#pragma once

#include <openssl/types.h>

#include <array>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>

namespace canopy {

using TrafficSecret = std::array<uint8_t, 32>;

// For TLS_AES_128_GCM_SHA256. Each call of encrypt_record or decrypt_record uses the next sequence
// number. Not copyable, so that no nonce is used twice.
class TrafficKey {
 public:
  static constexpr size_t kTagSize = 16;

  explicit TrafficKey(const TrafficSecret& secret);

  uint64_t get_record_count() const { return record_count_; }
  // Derives the key that follows a KeyUpdate message.
  void update_key();

  // Encrypts `body` in place, except for its last kTagSize bytes, which receive the tag.
  void encrypt_record(std::string_view header, std::span<char> body);
  // Writes body.size() - kTagSize bytes to `plaintext`. Returns whether they are authentic.
  [[nodiscard]] bool decrypt_record(std::string_view header, std::string_view body,
                                    char* plaintext);

 private:
  using Nonce = std::array<uint8_t, 12>;

  Nonce take_nonce();

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher_;
  uint64_t record_count_ = 0;
  Nonce initial_nonce_;
  TrafficSecret secret_;
};

}  // namespace canopy
