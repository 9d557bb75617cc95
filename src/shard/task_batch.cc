#include "shard/task_batch.h"

#include "namespace/path_resolver.h"

namespace canopy {

void TaskBatch::add_task(std::unique_ptr<Task> task, std::string_view key) {
  if (keys_.size() == tasks_.size()) {
    keys_.emplace_back();
    lane_keys_.emplace_back();
  }
  keys_[tasks_.size()] = key;
  tasks_.push_back(std::move(task));
}

void TaskBatch::run_tasks() {
  if (tasks_.empty()) return;
  prefetch_records();
  for (std::unique_ptr<Task>& task : tasks_) {
    driver_.run_task(std::move(task));
    participant_.scheduler.run_ready_waiters();
  }
  tasks_.clear();
}

void TaskBatch::prefetch_records() {
  const PathCache& paths = namespace_.get_path_cache();
  table_keys_.clear();
  path_hashes_.clear();
  for (size_t index = 0; index < tasks_.size(); ++index) {
    const Transaction& transaction = tasks_[index]->transaction;
    const Request& request = transaction.client_request.request;
    paths.prefetch_entry(path_hashes_.emplace_back(
        make_parent_key(request.location, request.credentials).compute_hash()));
    table_keys_.push_back({Table::kEntry, keys_[index]});
    if (!transaction.is_mutation()) continue;
    lane_keys_[index] = make_lane_key(transaction.client_request.id.request);
    table_keys_.push_back({Table::kRetry, lane_keys_[index]});
    table_keys_.push_back({Table::kDirectoryTime, get_placement(keys_[index])});
  }
  for (const uint64_t hash : path_hashes_) paths.prefetch_resolution(hash);
  participant_.transport.context.get_state().prefetch_records(table_keys_);
  for (const uint64_t hash : path_hashes_) paths.prefetch_strings(hash);
}

}  // namespace canopy
