#include "fuse/request_backlog.h"

#include <algorithm>

namespace canopy::fuse {

void RequestBacklog::add_request(uid_t uid, pid_t caller, std::string bytes) {
  queues_[uid].push_back({caller, std::move(bytes)});
  ++size_;
}

bool RequestBacklog::has_request(CallerFilter matches) const {
  return std::ranges::any_of(queues_, [&](const auto& queue) {
    return std::ranges::any_of(queue.second, matches, &Entry::caller);
  });
}

std::optional<std::string> RequestBacklog::take_request(CallerFilter matches) {
  auto queue = queues_.upper_bound(last_uid_);
  for (size_t count = 0; count < queues_.size(); ++count, ++queue) {
    if (queue == queues_.end()) queue = queues_.begin();
    const auto entry = std::ranges::find_if(queue->second, matches, &Entry::caller);
    if (entry == queue->second.end()) continue;
    std::string bytes = std::move(entry->bytes);
    --size_;
    last_uid_ = queue->first;
    queue->second.erase(entry);
    if (queue->second.empty()) queues_.erase(queue);
    return bytes;
  }
  return std::nullopt;
}

}  // namespace canopy::fuse
