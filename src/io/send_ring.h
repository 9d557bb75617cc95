// Submits all send calls of a turn to the kernel at once, through io_uring.
#pragma once

#include <liburing.h>

#include <system_error>

#include "io/frame_stream.h"

namespace canopy {

class SendRing {
 public:
  // Throws std::system_error.
  SendRing() { check_result(io_uring_queue_init(kEntryCount, &ring_, 0)); }
  SendRing(const SendRing&) = delete;
  SendRing& operator=(const SendRing&) = delete;
  ~SendRing() { io_uring_queue_exit(&ring_); }

  // `stream` must not be used until the next call of submit_sends.
  void add_send(FrameStream& stream) {
    const std::string_view bytes = stream.encrypt_output();
    if (bytes.empty()) return;
    io_uring_sqe* entry = io_uring_get_sqe(&ring_);
    io_uring_prep_send(entry, stream.get_descriptor(), bytes.data(), bytes.size(),
                       MSG_NOSIGNAL | MSG_DONTWAIT);
    io_uring_sqe_set_data(entry, &stream);
    if (++pending_count_ == kEntryCount) submit_sends();
  }

  void submit_sends() {
    if (pending_count_ > 0) check_result(io_uring_submit(&ring_));
    for (; pending_count_ > 0; --pending_count_) {
      io_uring_cqe* completion = nullptr;
      check_result(io_uring_wait_cqe(&ring_, &completion));
      static_cast<FrameStream*>(io_uring_cqe_get_data(completion))->finish_send(completion->res);
      io_uring_cqe_seen(&ring_, completion);
    }
  }

 private:
  static constexpr unsigned kEntryCount = 64;

  static void check_result(int result) {
    if (result < 0) throw std::system_error(-result, std::generic_category(), "io_uring");
  }

  io_uring ring_{};
  unsigned pending_count_ = 0;
};

}  // namespace canopy
