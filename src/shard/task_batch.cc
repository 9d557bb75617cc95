#include "shard/task_batch.h"

#include "namespace/path_resolver.h"
#include "transaction/retry_table.h"

namespace canopy {

void TaskBatch::add_task(std::unique_ptr<Task> task, std::string_view key) {
  if (footprints_.size() == tasks_.size()) footprints_.emplace_back();
  footprints_[tasks_.size()].key = key;
  tasks_.push_back(std::move(task));
}

std::unique_ptr<Task> TaskBatch::take_task() {
  if (taken_count_ == tasks_.size()) {
    tasks_.clear();
    taken_count_ = prefetched_count_ = 0;
    return nullptr;
  }
  if (taken_count_ == prefetched_count_) prefetch_records();
  return std::move(tasks_[taken_count_++]);
}

void TaskBatch::prefetch_records() {
  prefetch_paths();
  table_keys_.clear();
  for (; prefetched_count_ < tasks_.size(); ++prefetched_count_) {
    add_table_keys(tasks_[prefetched_count_]->transaction, footprints_[prefetched_count_]);
  }
  transport_.context.get_state().prefetch_records(table_keys_);
}

void TaskBatch::prefetch_paths() {
  path_hashes_.clear();
  for (size_t index = prefetched_count_; index < tasks_.size(); ++index) {
    const Transaction& transaction = tasks_[index]->transaction;
    const Request& request = transaction.client_request.request;
    const auto add_path = [&](const Location& location) {
      path_hashes_.push_back(make_parent_key(location, request.credentials).compute_hash());
      paths_.prefetch_set(path_hashes_.back());
      return path_hashes_.back();
    };
    Footprint& footprint = footprints_[index];
    const bool is_link = request.operation == Operation::kLink;
    footprint.path_hash = add_path(is_link ? request.destination : request.location);
    footprint.other_path_hash.reset();
    if (is_link || request.operation == Operation::kRename) {
      footprint.other_path_hash = add_path(is_link ? request.location : request.destination);
      if (transaction.is_distributed)
        footprint.path_hash = *std::exchange(footprint.other_path_hash, {});
    }
  }
  for (const uint64_t hash : path_hashes_) paths_.prefetch_resolution(hash);
  for (const uint64_t hash : path_hashes_) paths_.prefetch_members(hash, changes_);
}

void TaskBatch::add_table_keys(const Transaction& transaction, Footprint& footprint) {
  const Request& request = transaction.client_request.request;
  const std::string_view placement = get_placement(footprint.key);
  const bool is_listing = request.operation == Operation::kReaddir;
  table_keys_.push_back({Table::kEntry, footprint.key});
  if (!placement.empty() &&
      (is_listing || paths_.predict_directory(footprint.path_hash) == nullptr)) {
    footprint.directory_slot = placement;
    convert_to_entry_slot(footprint.directory_slot);
    table_keys_.push_back({Table::kEntry, footprint.directory_slot});
  }
  if (transport_.context.get_state().get_record_count(Table::kLock) > 0) {
    table_keys_.push_back({Table::kLock, footprint.key});
  }
  if (is_listing) table_keys_.push_back({Table::kDirectoryTime, placement});
  if (!transaction.is_mutation()) return;

  footprint.request_stream_key = make_request_stream_key(transaction.client_request.id.request);
  table_keys_.push_back({Table::kRetry, footprint.request_stream_key});
  table_keys_.push_back({Table::kDirectoryTime, placement});
  if (request.operation == Operation::kRmdir) {
    footprint.removed_placement = placement;
    append_predicted_step(footprint.removed_placement, get_final_name(request.location.path));
    table_keys_.push_back({Table::kDirectoryTime, footprint.removed_placement});
  }
  if (footprint.other_path_hash || transaction.is_distributed) {
    table_keys_.push_back({Table::kInode, footprint.key});
  }
  if (footprint.other_path_hash) add_other_slot(request, footprint);
}

void TaskBatch::add_other_slot(const Request& request, Footprint& footprint) {
  const Node* directory = paths_.predict_directory(*footprint.other_path_hash);
  if (directory == nullptr && footprint.other_path_hash != footprint.path_hash) return;
  const std::string_view path =
      (request.operation == Operation::kLink ? request.location : request.destination).path;
  footprint.other_slot =
      make_slot(directory ? directory->inode.placement : get_placement(footprint.key),
                get_hash32(hash_name(get_final_name(path))));
  if (!transport_.ownership.owns_key(footprint.other_slot)) return;
  table_keys_.push_back({Table::kEntry, footprint.other_slot});
  table_keys_.push_back({Table::kInode, footprint.other_slot});
}

}  // namespace canopy
