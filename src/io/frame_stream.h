// Buffered, encrypted transfer of frames over one socket.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>

#include "io/handshake_worker.h"
#include "io/wire_format.h"

namespace canopy {

class FrameStream {
 public:
  using FrameHandler = absl::FunctionRef<void(bool is_control, std::string_view body)>;

  explicit FrameStream(SecureSocket socket) : socket_(std::move(socket)) {}

  int get_descriptor() const { return socket_.descriptor.get(); }
  const std::string& get_peer_address() const { return socket_.peer_address; }

  // Makes one recv call into `buffer`, and decrypts the result. Returns the bytes received, which
  // is 0 if none were available. Throws ConnectionError, also at the end of the stream.
  size_t receive_input(std::span<char> buffer);
  // Consumes the complete frames received so far. Throws DecodeError once a header announces an
  // oversized frame.
  void consume_frames(FrameHandler handler);

  // Frames to send.
  ByteQueue& get_output() { return output_; }
  size_t get_queued_bytes() const { return output_.get_size() + ciphertext_.get_size(); }
  // Encrypts a bounded amount of output and makes at most one send call. Returns whether output
  // remains that the socket may accept now. After a failure, the output is discarded and
  // receive_input reports the cause, following any CloseNotice that has arrived.
  bool send_output();

 private:
  void abort_output(std::string cause);

  SecureSocket socket_;
  ByteQueue output_;
  ByteQueue ciphertext_;  // Precedes `output_` in the stream.
  std::string send_failure_;
};

}  // namespace canopy
