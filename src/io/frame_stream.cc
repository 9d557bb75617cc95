#include "io/frame_stream.h"

#include <absl/cleanup/cleanup.h>
#include <sys/socket.h>

#include <thread>

namespace canopy {

FrameStream::~FrameStream() {
  wait_for_background_send();
  if (!ciphertext_.is_empty() || !output_.is_empty() || send_error_ != 0) return;
  socket_.session.write_close_notify(ciphertext_);
  send_ciphertext();
}

size_t FrameStream::receive_input(std::span<char> buffer) {
  const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size < 0) {
    if (errno == EAGAIN) return 0;
    throw ConnectionError(std::generic_category().message(errno));
  }
  if (size == 0) {
    throw ConnectionError(send_error_ == 0 ? "connection closed by the peer"
                                           : std::generic_category().message(send_error_));
  }
  ByteQueue answer;  // An alert, or the answer to a handshake message.
  const absl::Cleanup send_answer = [&] {
    if (answer.is_empty()) return;
    wait_for_background_send();
    ciphertext_.append(answer.get_bytes());
    send_ciphertext();
  };
  socket_.session.decrypt_bytes(std::string_view(buffer.data(), size), socket_.plaintext, answer);
  return size;
}

void FrameStream::consume_frames(FrameHandler handler) {
  const size_t max_message_size =
      socket_.peer.role == Role::kServer ? kMaxServerMessageSize : kMaxClientMessageSize;
  std::string_view input = socket_.plaintext.get_bytes();
  while (const std::optional<Frame> frame = take_frame(input, max_message_size)) {
    handler(frame->is_control, frame->body);
  }
  socket_.plaintext.consume(socket_.plaintext.get_size() - input.size());
}

bool FrameStream::send_output() {
  wait_for_background_send();
  const bool is_writable = encrypt_output();
  send_ciphertext();
  if (send_error_ != 0) output_ = ByteQueue();
  return is_writable && ciphertext_.is_empty() && !output_.is_empty();
}

bool FrameStream::encrypt_output() {
  if (ciphertext_.get_size() >= kMaxSendSize || output_.is_empty()) return true;
  const auto plaintext = output_.get_bytes().substr(0, kMaxSendSize - ciphertext_.get_size());
  if (!socket_.session.encrypt_bytes(plaintext, ciphertext_)) return false;
  output_.consume(plaintext.size());
  return true;
}

void FrameStream::begin_background_send() {
  encrypt_output();
  unsent_size_.store(ciphertext_.get_size(), std::memory_order_relaxed);
  send_state_.store(SendState::kRunning, std::memory_order_relaxed);
}

bool FrameStream::run_background_send() {
  send_ciphertext();
  return send_state_.exchange(SendState::kIdle) == SendState::kWakeupRequested;
}

bool FrameStream::request_wakeup() {
  SendState state = send_state_;
  return state != SendState::kIdle &&
         send_state_.compare_exchange_strong(state, SendState::kWakeupRequested);
}

// Polls, because a notification would access the stream after its destructor has stopped waiting.
void FrameStream::wait_for_background_send() const {
  while (send_state_ != SendState::kIdle) std::this_thread::yield();
}

void FrameStream::send_ciphertext() {
  const std::string_view bytes = ciphertext_.get_bytes();
  if (bytes.empty()) return;
  const ssize_t size = send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    ciphertext_.consume(size);
  } else if (errno != EAGAIN) {
    if (send_error_ == 0) send_error_ = errno;
    ciphertext_ = ByteQueue();
    shutdown(get_descriptor(), SHUT_RDWR);  // Triggers a hangup event.
  }
  unsent_size_.store(ciphertext_.get_size(), std::memory_order_relaxed);
}

}  // namespace canopy
