// Accounts for releases and write-backs as they are read from the kernel. Their handlers run in any
// order, and so can follow that of a later request.
#pragma once

#include <mutex>
#include <shared_mutex>

struct fuse_buf;
struct fuse_session;

namespace canopy::fuse {

// Thread-safe.
class RequestReceiver {
 public:
  // fuse_session_receive_buf on a non-blocking device. Updates OpenFile::description_count and
  // OpenFile::writebacks.
  int receive_request(fuse_session* session, fuse_buf& buffer);
  // Waits until the requests that the kernel has queued so far are accounted for.
  void wait_for_queued_requests(fuse_session* session);

 private:
  std::mutex entry_mutex_;  // Keeps overlapping reads from starving an exclusive lock.
  std::shared_mutex receive_mutex_;
};

}  // namespace canopy::fuse
