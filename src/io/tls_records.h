// The TLS 1.3 record layer after the handshake (RFC 8446, section 5). Unlike in libssl, the two
// directions share no state, so different threads can run them. See journal/network-threads.md.
#pragma once

#include "io/byte_queue.h"
#include "io/connection_error.h"
#include "io/traffic_key.h"

namespace canopy {

class TlsRecordWriter {
 public:
  // RFC 8446, section 5.5, allows 2^24.5 records per AES-GCM key.
  explicit TlsRecordWriter(const TrafficSecret& secret, uint64_t max_records_per_key = 1 << 23)
      : key_(secret), max_records_per_key_(max_records_per_key) {}

  // Appends the records for `plaintext` to `output`.
  void encrypt_bytes(std::string_view plaintext, ByteQueue& output);

 private:
  void append_record(char content_type, std::string_view content, ByteQueue& output);

  TrafficKey key_;
  uint64_t max_records_per_key_;
};

class TlsRecordReader {
 public:
  explicit TlsRecordReader(const TrafficSecret& secret) : key_(secret) {}

  // Consumes all of `ciphertext`, which may end inside a record, and appends the authenticated
  // application data to `plaintext`. Throws ConnectionError for an invalid record, an alert, or a
  // handshake message other than a KeyUpdate that requests no answer; it is unusable afterwards.
  void decrypt_bytes(std::string_view ciphertext, ByteQueue& plaintext);

 private:
  void decrypt_record(std::string_view record, ByteQueue& plaintext);

  ByteQueue partial_record_;
  TrafficKey key_;
};

// Describes the alert that a peer has sent.
ConnectionError make_alert_error(int description, bool is_peer_authenticated);
ConnectionError make_protocol_error(std::string_view cause, bool is_peer_authenticated);

}  // namespace canopy
