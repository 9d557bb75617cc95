// FUSE requests that have been read, and wait for a worker.
#pragma once

#include <sys/types.h>

#include <deque>
#include <map>
#include <string>

namespace canopy::fuse {

// Not thread-safe.
class RequestBacklog {
 public:
  size_t get_size() const { return size_; }
  void add_request(uid_t uid, std::string bytes);
  // Requires a request. Users take turns, and each one's oldest request comes first.
  std::string take_request();

 private:
  std::map<uid_t, std::deque<std::string>> queues_;  // None is empty.
  size_t size_ = 0;
  uid_t last_uid_ = 0;
};

}  // namespace canopy::fuse
