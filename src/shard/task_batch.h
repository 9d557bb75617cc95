// Runs arriving tasks in groups, so that their cache misses overlap.
#pragma once

#include "namespace/namespace.h"
#include "transaction/driver.h"

namespace canopy {

class TaskBatch {
 public:
  TaskBatch(Participant& participant, TransactionDriver& driver, const Namespace& file_system)
      : participant_(participant), driver_(driver), namespace_(file_system) {}

  // `key` is the slot or record that the task was addressed to.
  void add_task(std::unique_ptr<Task> task, std::string_view key);
  bool is_full() const { return tasks_.size() >= kTaskCount; }
  // Must be called before the turn ends.
  void run_tasks();

 private:
  static constexpr size_t kTaskCount = 32;

  void prefetch_records();

  Participant& participant_;
  TransactionDriver& driver_;
  const Namespace& namespace_;
  std::vector<std::unique_ptr<Task>> tasks_;
  // Indexed like `tasks_`, and longer so that the strings keep their capacity.
  std::vector<std::string> keys_;
  std::vector<std::string> lane_keys_;
  std::vector<TableKey> table_keys_;
  std::vector<uint64_t> path_hashes_;
};

}  // namespace canopy
