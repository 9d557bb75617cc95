#include "fuse/write_order.h"

namespace canopy::fuse {

void WriteOrder::add_request(uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  request_ids_.insert(request_id);
}

void WriteOrder::remove_request(uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  request_ids_.erase(request_id);
  removed_.notify_all();
}

Status WriteOrder::wait_for_requests(Caller& caller, uint64_t request_id) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (removed_.wait_for(lock, kInterruptPollInterval,
                          [&] { return !has_request_up_to(request_id); }))
      return {};
    lock.unlock();
    if (caller.is_interrupted(/*is_repeatable=*/false)) return {EINTR};
  }
}

void WriteOrder::wait_for_current_requests(std::optional<std::chrono::seconds> timeout) {
  std::unique_lock lock(mutex_);
  const uint64_t last_id = request_ids_.empty() ? 0 : *request_ids_.rbegin();
  const auto is_done = [&] { return !has_request_up_to(last_id); };
  if (timeout) {
    removed_.wait_for(lock, *timeout, is_done);
  } else {
    removed_.wait(lock, is_done);
  }
}

}  // namespace canopy::fuse
