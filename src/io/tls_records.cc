#include "io/tls_records.h"

#include <fmt/core.h>
#include <openssl/ssl.h>

namespace canopy {
namespace {

using std::string_view_literals::operator""sv;

constexpr size_t kHeaderSize = SSL3_RT_HEADER_LENGTH;
constexpr size_t kMaxContentSize = SSL3_RT_MAX_PLAIN_LENGTH;
constexpr size_t kTrailerSize = 1 + TrafficKey::kTagSize;   // The content type and the tag.
constexpr std::string_view kHeaderPrefix = "\x17\x03\x03";  // opaque_type, legacy_record_version.
constexpr std::string_view kKeyUpdateMessage = "\x18\x00\x00\x01\x00"sv;  // update_not_requested.

[[noreturn]] void reject_record(std::string_view cause) {
  throw make_protocol_error(cause, /*is_peer_authenticated=*/true);
}

// The size of the record at the start of `bytes`, or a lower bound while its header is incomplete.
size_t get_record_size(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return kHeaderSize + kTrailerSize;
  const size_t body_size = static_cast<uint8_t>(bytes[3]) << 8 | static_cast<uint8_t>(bytes[4]);
  if (!bytes.starts_with(kHeaderPrefix) || body_size < kTrailerSize ||
      body_size > kMaxContentSize + kTrailerSize) {
    reject_record("invalid record header");
  }
  return kHeaderSize + body_size;
}

}  // namespace

void TlsRecordWriter::encrypt_bytes(std::string_view plaintext, ByteQueue& output) {
  const size_t record_count = plaintext.size() / kMaxContentSize + 1;
  output.reserve(plaintext.size() + record_count * (kHeaderSize + kTrailerSize));
  for (size_t offset = 0; offset < plaintext.size(); offset += kMaxContentSize) {
    if (key_.get_record_count() >= max_records_per_key_) {
      append_record(SSL3_RT_HANDSHAKE, kKeyUpdateMessage, output);
      key_.update_key();
    }
    append_record(SSL3_RT_APPLICATION_DATA, plaintext.substr(offset, kMaxContentSize), output);
  }
}

void TlsRecordWriter::append_record(char content_type, std::string_view content,
                                    ByteQueue& output) {
  const size_t body_size = content.size() + kTrailerSize;
  const std::span<char> record = output.reserve(kHeaderSize + body_size);
  const std::span<char> body = record.subspan(kHeaderSize, body_size);
  kHeaderPrefix.copy(record.data(), kHeaderPrefix.size());
  record[3] = static_cast<char>(body_size >> 8);
  record[4] = static_cast<char>(body_size);
  body[content.copy(body.data(), content.size())] = content_type;
  key_.encrypt_record({record.data(), kHeaderSize}, body);
  output.commit(kHeaderSize + body_size);
}

void TlsRecordReader::decrypt_bytes(std::string_view ciphertext, ByteQueue& plaintext) {
  while (!ciphertext.empty()) {
    if (partial_record_.is_empty()) {
      if (const size_t size = get_record_size(ciphertext); size <= ciphertext.size()) {
        decrypt_record(ciphertext.substr(0, size), plaintext);
        ciphertext.remove_prefix(size);
        continue;
      }
    }
    const std::string_view fragment = ciphertext.substr(
        0, get_record_size(partial_record_.get_bytes()) - partial_record_.get_size());
    partial_record_.append(fragment);
    ciphertext.remove_prefix(fragment.size());
    if (partial_record_.get_size() == get_record_size(partial_record_.get_bytes())) {
      decrypt_record(partial_record_.get_bytes(), plaintext);
      partial_record_.consume(partial_record_.get_size());
    }
  }
}

void TlsRecordReader::decrypt_record(std::string_view record, ByteQueue& plaintext) {
  const size_t inner_size = record.size() - kHeaderSize - TrafficKey::kTagSize;
  char* const inner = plaintext.reserve(inner_size).data();
  if (!key_.decrypt_record(record.substr(0, kHeaderSize), record.substr(kHeaderSize), inner)) {
    reject_record("decryption failed or bad record mac");
  }
  const size_t type_offset = std::string_view(inner, inner_size).find_last_not_of('\0');
  if (type_offset == std::string_view::npos) reject_record("record without a content type");
  const char content_type = inner[type_offset];
  const std::string_view content(inner, type_offset);
  if (content_type == SSL3_RT_APPLICATION_DATA) return plaintext.commit(content.size());
  if (content_type == SSL3_RT_HANDSHAKE && content == kKeyUpdateMessage) return key_.update_key();
  if (content_type == SSL3_RT_ALERT && content.size() == 2) {
    throw make_alert_error(static_cast<uint8_t>(content[1]), /*is_peer_authenticated=*/true);
  }
  reject_record("unexpected message");
}

ConnectionError make_alert_error(int description, bool is_peer_authenticated) {
  if (description == SSL_AD_CLOSE_NOTIFY) return ConnectionError("connection closed by the peer");
  const std::string alert = fmt::format("alert {}", SSL_alert_desc_string_long(description));
  if ((description >= SSL_AD_BAD_CERTIFICATE && description <= SSL_AD_CERTIFICATE_UNKNOWN) ||
      description == SSL_AD_UNKNOWN_CA || description == SSL_AD_DECRYPT_ERROR) {
    return ConnectionError(
        fmt::format("the peer rejected our certificate ({}): wrong key or another cluster", alert),
        FailureKind::kRejection);
  }
  return make_protocol_error(alert, is_peer_authenticated);
}

// A damaged record from an authenticated peer is a fault of this connection alone.
ConnectionError make_protocol_error(std::string_view cause, bool is_peer_authenticated) {
  return ConnectionError(fmt::format("TLS 1.3 protocol error: {}", cause),
                         is_peer_authenticated ? FailureKind::kTransient : FailureKind::kRejection);
}

}  // namespace canopy
