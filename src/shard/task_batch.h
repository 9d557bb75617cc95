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
  bool is_empty() const { return tasks_.empty(); }
  bool is_full() const { return tasks_.size() >= kTaskCount; }
  // Must be called before the turn ends.
  void run_tasks();

 private:
  static constexpr size_t kTaskCount = 16;

  // What one task will probably access.
  struct Footprint {
    std::string key;                // That the task was addressed to.
    std::string other_slot;         // Of a rename's destination or a link's source.
    std::string directory_slot;     // Of the entry of the directory that contains `key`.
    std::string removed_placement;  // Of the directory that rmdir names.
    std::string lane_key;
    uint64_t path_hash = 0;  // Of the parent path of `key`.
    std::optional<uint64_t> other_path_hash;
  };

  void prefetch_paths();
  void add_table_keys(const Transaction& transaction, Footprint& footprint);
  void add_other_slot(const Request& request, Footprint& footprint);

  Participant& participant_;
  TransactionDriver& driver_;
  const Namespace& namespace_;
  std::vector<std::unique_ptr<Task>> tasks_;
  // Indexed like `tasks_`, and longer so that the strings keep their capacity.
  std::vector<Footprint> footprints_;
  std::vector<TableKey> table_keys_;
  std::vector<uint64_t> path_hashes_;
};

}  // namespace canopy
