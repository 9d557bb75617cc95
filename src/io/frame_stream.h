// Buffered, encrypted transfer of frames over one socket.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <mutex>
#include <span>

#include "io/handshake_worker.h"
#include "io/wire_format.h"

namespace canopy {

// Only run_background_send may be called from another thread, and receive_input while nobody
// consumes frames.
class FrameStream {
 public:
  using FrameHandler = absl::FunctionRef<void(bool is_control, std::string_view body)>;

  // Per call. Encrypting and sending this much takes a fraction of a millisecond.
  static constexpr size_t kMaxSendSize = 512 << 10;

  explicit FrameStream(SecureSocket socket) : socket_(std::move(socket)) {}
  // Sends a fatal alert or close_notify, unless the socket is full or has failed.
  ~FrameStream();

  int get_descriptor() const { return socket_.descriptor.get(); }
  const std::string& get_peer_address() const { return socket_.peer_address; }
  const CertificateExpiry& get_expiry() const { return socket_.expiry; }

  // Whether receive_input would have to wait for the encryption of a background send.
  bool is_session_busy() { return !std::unique_lock(session_mutex_, std::try_to_lock).owns_lock(); }
  // Makes one recv call into `buffer`, and decrypts the result. Returns the bytes received, which
  // is 0 if none were available. Throws ConnectionError, also at the end of the stream. Frames
  // that precede the error can still be consumed.
  size_t receive_input(std::span<char> buffer);
  // Consumes the complete frames received so far. Throws DecodeError once a header announces an
  // oversized frame.
  void consume_frames(FrameHandler handler);

  // Frames to send.
  ByteQueue& get_output() { return output_; }
  size_t get_queued_bytes() const {
    return output_.get_size() + unsent_size_.load(std::memory_order_relaxed);
  }
  // Encrypts a bounded amount of output and makes at most one send call. Returns whether output
  // remains that the socket may accept now. After a failure, the output is discarded and
  // receive_input reports the cause, following any CloseNotice that has arrived. First waits for
  // the end of a background send.
  bool send_output();

  // A background send is send_output in two steps, of which another thread runs the second. The
  // first requires that none is running, and get_queued_bytes() <= kMaxSendSize.
  void begin_background_send();
  // Returns whether request_wakeup was called meanwhile. The stream may be destroyed by then.
  [[nodiscard]] bool run_background_send();
  // Returns false if no background send is running.
  [[nodiscard]] bool request_wakeup();

 private:
  enum class SendState : uint8_t { kIdle, kRunning, kWakeupRequested };

  void wait_for_background_send() const;
  void encrypt_bytes(std::string_view plaintext);
  void send_ciphertext();
  void fail_output(int error);

  SecureSocket socket_;
  // Guards `socket_.session`, in which the loop may decrypt during a background send. It is not
  // held during a system call.
  std::mutex session_mutex_;
  // The order in the stream is `ciphertext_`, `background_output_`, `output_`. The first two belong
  // to the background send while one is running.
  ByteQueue ciphertext_;
  ByteQueue background_output_;
  ByteQueue output_;
  std::atomic<size_t> unsent_size_ = 0;  // Of `ciphertext_` and `background_output_`.
  std::atomic<int> send_error_ = 0;      // The errno of the first failed send.
  std::atomic<SendState> send_state_ = SendState::kIdle;
};

}  // namespace canopy
