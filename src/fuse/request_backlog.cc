#include "fuse/request_backlog.h"

namespace canopy::fuse {

void RequestBacklog::add_request(uid_t uid, std::string bytes) {
  queues_[uid].push_back(std::move(bytes));
  ++size_;
}

std::string RequestBacklog::take_request() {
  auto queue = queues_.upper_bound(last_uid_);
  if (queue == queues_.end()) queue = queues_.begin();
  last_uid_ = queue->first;
  std::string bytes = std::move(queue->second.front());
  queue->second.pop_front();
  if (queue->second.empty()) queues_.erase(queue);
  --size_;
  return bytes;
}

}  // namespace canopy::fuse
