// The client of a tree query. It holds the parts of the tree that remain, and sends each to its
// shard as a slice; the servers keep no state. See docs/queries.md and journal/tree-queries.md.
#pragma once

#include <absl/container/btree_map.h>

#include <variant>

#include "client/query_directory.h"
#include "client/query_transport.h"
#include "client/usage_collector.h"
#include "model/glob.h"

namespace canopy {

class SliceReader;

struct QueryObserver {
  // As for FoundEntry. Not called for a query with a grouping.
  std::function<void(std::string_view path, const Attributes& attributes)> on_match;
  // The query continues, except after kOutcomeUnknown.
  std::function<void(const std::string& path, int error)> on_error;
};

// Throws std::invalid_argument, with the cause.
void check_filter(const EntryFilter& filter);

class TreeQuery {
 public:
  // With a `grouping`, sums the matches below `path`. Throws as check_filter does.
  TreeQuery(QueryTransport transport, std::string path, const FindOptions& options,
            std::optional<UsageGrouping> grouping, QueryObserver observer);

  // Waits for some responses, and handles them. Returns false once the query has ended.
  bool run_step();
  uint64_t get_examined_count() const { return examined_count_; }
  // Without errors.
  TreeUsage take_usage();

 private:
  using Directory = std::shared_ptr<const QueryDirectory>;

  struct StartTask {};
  struct SliceTask {
    Directory directory;
    uint64_t first_hash = 0;
    uint64_t last_hash = UINT64_MAX;
    ShardId shard = 0;
  };
  struct LookupTask {
    Directory slice_directory;
    std::string relative_path;  // Of the entry's directory.
    Handle directory_handle;    // Only for a removal.
    UnresolvedEntry entry;
  };
  struct BatchTask {
    std::vector<LookupTask> lookups;  // Of files whose inodes are probably on one shard.
  };
  struct RemovalTask {
    Directory directory;  // Null for the top.
    std::string name;
    Attributes attributes;
  };
  using Task = std::variant<StartTask, SliceTask, LookupTask, BatchTask, RemovalTask>;

  struct ShardQueue {
    std::vector<SliceTask> tasks;  // A stack: depth first keeps it small.
    size_t outstanding_count = 0;
  };

  // In requests of one entry; 0 for a slice.
  static size_t get_cost(const Task& task);
  void queue_entry_task(Task task);
  void submit_tasks();
  void submit_slices(ShardQueue& queue);
  void submit_task(Task task);
  Request make_request(const StartTask& task) const;
  Request make_request(const SliceTask& task) const;
  Request make_request(const LookupTask& task) const;
  static Request make_request(const BatchTask& task);
  Request make_request(const RemovalTask& task) const;
  void handle_response(const StartTask& task, const Response& response);
  void handle_response(const SliceTask& task, const Response& response);
  void handle_response(const LookupTask& task, const Response& response);
  void handle_response(const BatchTask& task, const Response& response);
  void handle_response(const RemovalTask& task, const Response& response);

  void handle_slice_error(const QueryDirectory& directory, int error);
  void handle_matches(const Directory& directory, const SliceReader& slice);
  void handle_sums(const QueryDirectory& directory, const SliceReader& slice);
  void queue_unfinished_parts(const Directory& directory, const SliceReader& slice);
  void evaluate_entry(const LookupTask& task, const Attributes& attributes);
  void queue_removal(RemovalTask task);
  // The row for an entry of the directory `relative_path` below `ancestor`.
  UsageCollector::RowKey make_row_key(const QueryDirectory& ancestor,
                                      std::string_view relative_path, uint64_t key) const;
  void count_inode(const QueryDirectory& ancestor, std::string_view relative_path,
                   const Attributes& attributes);
  void report_lost_top();
  void report_error(const std::string& path, int error);

  QueryTransport transport_;
  const std::string path_;
  const std::string normalized_path_;
  const QueryObserver observer_;
  const Glob glob_;
  const std::optional<int64_t> older_than_ns_;
  const bool removes_matches_;
  QuerySpecification query_;
  uint64_t top_inode_number_ = 0;
  absl::btree_map<ShardId, ShardQueue> shard_queues_;
  std::vector<Task> entry_tasks_;  // Those that are not slices.
  size_t queued_cost_ = 0;
  size_t outstanding_cost_ = 0;
  absl::btree_map<uint64_t, std::vector<Task>> directory_removals_;  // By depth.
  absl::flat_hash_map<uint64_t, Task> outstanding_tasks_;
  uint64_t last_task_id_ = 0;
  uint64_t examined_count_ = 0;
  UsageCollector usage_;
  bool has_reported_top_ = false;
  bool has_timed_out_ = false;  // Every remaining task could take another whole timeout.
};

// Runs a whole query, and reports its progress to `client`.
TreeUsage measure_usage(BlockingClient& client, const Credentials& credentials,
                        const std::string& path, const EntryFilter& filter, UsageGrouping grouping,
                        std::function<void(const std::string& path, int error)> on_error);

}  // namespace canopy
