// Writes the files of a workload, and derives final.tsv from the operations.
#pragma once

#include <absl/container/btree_map.h>

#include "bench/workload/generator.h"
#include "bench/workload/task.h"

namespace canopy {

class WorkloadWriter {
 public:
  // `directory` must exist.
  explicit WorkloadWriter(const std::filesystem::path& directory);

  void add_setup_entry(char type, const std::string& path);
  // `time_us` must not decrease.
  void add_operation(int64_t time_us, uint32_t client, const TaskStep& step, std::string_view tag);
  // Writes final.tsv unless some write has alternative results.
  WorkloadSize finish();

 private:
  void apply_write(const TaskStep& step);

  std::filesystem::path final_file_;
  TsvWriter setup_writer_;
  TsvWriter operations_writer_;
  absl::btree_map<std::string, char> types_by_path_;
  WorkloadSize size_{.has_final_tree = true};
};

}  // namespace canopy
