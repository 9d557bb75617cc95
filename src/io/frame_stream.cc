#include "io/frame_stream.h"

#include <sys/socket.h>

#include <thread>

namespace canopy {

FrameStream::~FrameStream() {
  wait_for_background_send();
  if (!ciphertext_.is_empty() || send_error_ != 0) return;
  socket_.session.write_final_alert(ciphertext_);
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
  const std::lock_guard lock(session_mutex_);
  socket_.session.decrypt_bytes(std::string_view(buffer.data(), size), socket_.plaintext);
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
  if (ciphertext_.get_size() < kMaxSendSize && !output_.is_empty()) {
    const auto plaintext = output_.get_bytes().substr(0, kMaxSendSize - ciphertext_.get_size());
    encrypt_bytes(plaintext);
    output_.consume(plaintext.size());
  }
  send_ciphertext();
  if (send_error_ != 0) output_ = ByteQueue();
  return ciphertext_.is_empty() && !output_.is_empty();
}

void FrameStream::begin_background_send() {
  unsent_size_.store(get_queued_bytes(), std::memory_order_relaxed);
  background_output_ = output_.take_contents();
  send_state_.store(SendState::kRunning, std::memory_order_relaxed);
}

bool FrameStream::run_background_send() {
  encrypt_bytes(background_output_.take_contents().get_bytes());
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

void FrameStream::encrypt_bytes(std::string_view plaintext) {
  if (plaintext.empty()) return;
  std::unique_lock lock(session_mutex_);
  if (socket_.session.encrypt_bytes(plaintext, ciphertext_)) return;
  lock.unlock();
  fail_output(EPROTO);
}

void FrameStream::send_ciphertext() {
  const std::string_view bytes = ciphertext_.get_bytes();
  if (bytes.empty()) return;
  const ssize_t size = send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    ciphertext_.consume(size);
  } else if (errno != EAGAIN) {
    fail_output(errno);
  }
  unsent_size_.store(ciphertext_.get_size(), std::memory_order_relaxed);
}

void FrameStream::fail_output(int error) {
  if (send_error_ == 0) send_error_ = error;
  ciphertext_ = ByteQueue();
  unsent_size_.store(0, std::memory_order_relaxed);
  shutdown(get_descriptor(), SHUT_RDWR);  // Triggers a hangup event.
}

}  // namespace canopy
