#include "io/frame_stream.h"

#include <sys/socket.h>

namespace canopy {
namespace {

// Per connection and turn. Encrypting and sending this much takes a fraction of a millisecond.
constexpr size_t kMaxSendSize = 512 << 10;

}  // namespace

size_t FrameStream::receive_input(std::span<char> buffer) {
  const ssize_t size = recv(get_descriptor(), buffer.data(), buffer.size(), 0);
  if (size < 0) {
    if (errno == EAGAIN) return 0;
    throw ConnectionError(std::generic_category().message(errno));
  }
  if (size == 0) {
    throw ConnectionError(send_failure_.empty() ? "connection closed by the peer" : send_failure_);
  }
  socket_.reader.decrypt_bytes(std::string_view(buffer.data(), size), socket_.plaintext);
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
  if (ciphertext_.get_size() < kMaxSendSize && !output_.is_empty()) {
    const auto plaintext = output_.get_bytes().substr(0, kMaxSendSize - ciphertext_.get_size());
    socket_.writer.encrypt_bytes(plaintext, ciphertext_);
    output_.consume(plaintext.size());
  }
  const std::string_view bytes = ciphertext_.get_bytes();
  if (bytes.empty()) return false;
  const ssize_t size = send(get_descriptor(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size >= 0) {
    ciphertext_.consume(size);
  } else if (errno != EAGAIN) {
    abort_output(std::generic_category().message(errno));
  }
  return ciphertext_.is_empty() && !output_.is_empty();
}

void FrameStream::abort_output(std::string cause) {
  if (send_failure_.empty()) send_failure_ = std::move(cause);
  output_ = ByteQueue();
  ciphertext_ = ByteQueue();
  shutdown(get_descriptor(), SHUT_RDWR);  // Triggers a hangup event.
}

}  // namespace canopy
