// Measures the usage of a tree. The servers sum each page of each directory (kWithUsage).
#pragma once

#include <absl/container/flat_hash_set.h>

#include "client/blocking_client.h"
#include "client/directory_reader.h"
#include "client/shared_path.h"
#include "model/usage.h"

namespace canopy {

// Counts what is below a directory, each inode once. A scan is not atomic: an entry that is renamed
// meanwhile may be omitted or, unless it is a directory, counted twice.
class UsageScan {
 public:
  // Bounds the work that is queued at a server, ahead of the requests of other clients.
  static constexpr size_t kMaxOutstandingCount = 64;
  // `path` starts with the constructor's. The scan continues, except after kOutcomeUnknown.
  using ErrorHandler = std::function<void(const std::string& path, int error)>;

  // `top` is the result of a kStat of the directory.
  UsageScan(BlockingClient& client, Credentials credentials, const std::string& path,
            const Response& top, ErrorHandler on_error);

  // Blocks.
  void finish_scan();
  const Usage& get_usage() const { return usage_; }

 private:
  struct Directory {
    SharedPath path;
    Handle handle;
    uint64_t listed_count = 0;
  };
  struct Task {
    std::shared_ptr<Directory> directory;
    CookieInterval interval;
  };
  using Completions = std::vector<std::pair<Task, Response>>;

  // Handles the responses that have arrived, and submits requests.
  void advance_scan();
  bool is_finished() const { return has_timed_out_ || (tasks_.empty() && outstanding_count_ == 0); }
  void submit_task(const Task& task);
  void handle_response(const Task& task, Response& response);
  void add_entry(const Directory& parent, DirectoryEntry& entry);

  BlockingClient& client_;
  const Credentials credentials_;
  const ErrorHandler on_error_;
  Usage usage_;
  absl::flat_hash_set<uint64_t> counted_inodes_;  // Directories, and files with several links.
  std::vector<Task> tasks_;                       // A stack: depth first keeps it small.
  size_t outstanding_count_ = 0;
  bool has_timed_out_ = false;
  std::shared_ptr<Completions> completions_ = std::make_shared<Completions>();
};

}  // namespace canopy
