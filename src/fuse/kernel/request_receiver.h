// Accounts for releases and writes as they are read from the kernel. Their handlers run in any
// order, and so can follow that of a later request.
#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <mutex>
#include <shared_mutex>

struct fuse_buf;
struct fuse_session;

namespace canopy::fuse {

// Releases, write-backs, readahead and asynchronous writes are background requests. Those that wait
// for a grant must not hold up the write-backs of a recall, or the unlock that a close implies.
inline constexpr unsigned kMaxBackgroundCount = 4096;

// Thread-safe.
class RequestReceiver {
 public:
  // fuse_session_receive_buf on a non-blocking device. Updates OpenFile::description_count,
  // OpenFile::writes and OpenFile::writebacks.
  int receive_request(fuse_session* session, fuse_buf& buffer);
  // Follows the handler of the request that the calling thread has received last.
  void end_request();
  // Precedes the reply to each open with kOwnHandle.
  void record_own_open() { ++own_open_count_; }
  // The id of the WRITE that the calling thread has received last.
  static uint64_t get_write_id();
  // Waits until the requests that other threads have read so far are accounted for.
  void wait_for_received_requests();
  // Waits until the requests that the kernel has queued so far are accounted for. On a busy
  // mount that takes long, unless `file_node` is a regular file that the kernel knows. Returns
  // false after a timeout.
  bool wait_for_queued_requests(fuse_session* session, uint64_t file_node = 0);
  // The same, including the background requests beyond the kernel's limit, which it keeps in
  // another queue. `start_own_open` should open and close a file with kOwnHandle, without waiting.
  void wait_for_background_requests(fuse_session* session, uint64_t file_node,
                                    absl::FunctionRef<void()> start_own_open);

 private:
  // Makes the kernel queue a FUSE_NOTIFY_REPLY. Returns its sequence number, or UINT64_MAX.
  uint64_t queue_marker(fuse_session* session, uint64_t file_node);

  std::mutex marker_mutex_;  // Guards the next member.
  uint64_t queued_marker_count_ = 0;
  std::atomic<uint64_t> received_marker_count_ = 0;
  // Of the requests that may be background requests.
  std::atomic<uint64_t> received_background_count_ = 0;
  std::atomic<uint64_t> ended_background_count_ = 0;
  std::atomic<uint64_t> own_open_count_ = 0;
  std::atomic<uint64_t> own_release_count_ = 0;
  std::mutex entry_mutex_;  // Keeps overlapping reads from starving an exclusive lock.
  std::shared_mutex receive_mutex_;
};

}  // namespace canopy::fuse
