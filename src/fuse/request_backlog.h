// FUSE requests that have been read, and wait for a worker.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <deque>
#include <map>
#include <optional>
#include <string>

namespace canopy::fuse {

// Not thread-safe.
class RequestBacklog {
 public:
  using CallerFilter = absl::FunctionRef<bool(pid_t)>;

  size_t get_size() const { return size_; }
  void add_request(uid_t uid, pid_t caller, std::string bytes);
  bool has_request(CallerFilter matches) const;
  // Removes a request whose caller `matches`. Users take turns, and each one's oldest comes first.
  std::optional<std::string> take_request(CallerFilter matches);

 private:
  struct Entry {
    pid_t caller = 0;
    std::string bytes;
  };

  std::map<uid_t, std::deque<Entry>> queues_;  // None is empty.
  size_t size_ = 0;
  uid_t last_uid_ = 0;
};

}  // namespace canopy::fuse
