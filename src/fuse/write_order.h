// The writes of one file that the mount has received and not yet executed. Their handlers start in
// any order, and the kernel sends all parts of an asynchronous write at once.
#pragma once

#include <condition_variable>
#include <mutex>
#include <set>

#include "fuse/metadata_service.h"

namespace canopy::fuse {

// Thread-safe. Request ids increase in the order of the kernel's queue.
class WriteOrder {
 public:
  void add_request(uint64_t request_id);
  // Must precede the reply.
  void remove_request(uint64_t request_id);
  // Waits until no request up to `request_id` remains. Fails with EINTR.
  Status wait_for_requests(Caller& caller, uint64_t request_id);
  // The same for the current ones, without interruption.
  void wait_for_current_requests(std::optional<std::chrono::seconds> timeout = std::nullopt);

 private:
  bool has_request_up_to(uint64_t request_id) const {
    return !request_ids_.empty() && *request_ids_.begin() <= request_id;
  }

  std::mutex mutex_;  // Guards the members below.
  std::condition_variable removed_;
  std::set<uint64_t> request_ids_;
};

}  // namespace canopy::fuse
