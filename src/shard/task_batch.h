// Queues arriving tasks in groups, so that their cache misses overlap.
#pragma once

#include "namespace/path_cache.h"
#include "transaction/task.h"

namespace canopy {

class TaskBatch {
 public:
  TaskBatch(const ShardTransport& transport, const ChangeTracker& changes, const PathCache& paths)
      : transport_(transport), changes_(changes), paths_(paths) {}

  // `key` is the slot or record that the task was addressed to.
  void add_task(std::unique_ptr<Task> task, std::string_view key);
  bool is_empty() const { return tasks_.empty(); }
  bool is_full() const { return tasks_.size() >= kTaskCount; }
  // Returns the oldest task, after a prefetch of its records, or null.
  std::unique_ptr<Task> take_task();

 private:
  static constexpr size_t kTaskCount = 16;

  // What one task will probably access.
  struct Footprint {
    std::string key;                // That the task was addressed to.
    std::string other_slot;         // Of a rename's destination or a link's source.
    std::string directory_slot;     // Of the entry of the directory that contains `key`.
    std::string removed_placement;  // Of the directory that rmdir names.
    std::string request_stream_key;
    uint64_t path_hash = 0;  // Of the parent path of `key`.
    std::optional<uint64_t> other_path_hash;
  };

  void prefetch_records();
  void prefetch_paths();
  void add_table_keys(const Transaction& transaction, Footprint& footprint);
  void add_other_slot(const Request& request, Footprint& footprint);

  const ShardTransport& transport_;
  const ChangeTracker& changes_;
  const PathCache& paths_;
  std::vector<std::unique_ptr<Task>> tasks_;
  size_t taken_count_ = 0;
  size_t prefetched_count_ = 0;
  // Indexed like `tasks_`, and longer so that the strings keep their capacity.
  std::vector<Footprint> footprints_;
  std::vector<TableKey> table_keys_;
  std::vector<uint64_t> path_hashes_;
};

}  // namespace canopy
