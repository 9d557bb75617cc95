// What the tasks of a batch job do in the job's directory.
#pragma once

#include "bench/workload/workload_writer.h"

namespace canopy {

struct BurstTree {
  std::string root;
  uint64_t file_count = 0;    // Before the run.
  uint32_t parent_count = 0;  // See WorkloadOptions::burst_parent_count.
};

struct BurstPattern {
  // Adds the entries below `tree.root` that the tasks share.
  void (*write_setup)(const BurstTree& tree, WorkloadWriter& writer);
  WorkloadTask (*make_task)(const BurstTree& tree, uint64_t task_index, RandomEngine& random);
  std::vector<TraceCall> rated_calls = {TraceCall::kCreate};  // What the burst's rate counts.
  bool has_renamed_root = false;  // Another client keeps renaming `tree.root`.
  bool has_task_directories = false;
};

extern const BurstPattern kTaskDirectoriesPattern;
extern const BurstPattern kPopulatedTreePattern;
extern const BurstPattern kFlatDirectoryPattern;
// Like kFlatDirectoryPattern, and tasks rename the files that existed before.
extern const BurstPattern kFlatRenamePattern;
extern const BurstPattern kWriteRenamePattern;
extern const BurstPattern kHardLinksPattern;
extern const BurstPattern kAncestorRenamePattern;
extern const BurstPattern kPurgePattern;
// Like kPopulatedTreePattern, with no other call than create.
extern const BurstPattern kCreatesPattern;

// Files that exist before a run, and files that it creates. Both kinds of name have 24 bytes.
std::string make_input_path(const std::string& directory, uint64_t index);
std::string make_output_path(const std::string& directory, uint64_t index);

// The layout of a populated tree: groups of directories of kFilesPerDirectory files.
inline constexpr uint64_t kDirectoriesPerGroup = 256;
uint64_t count_leaf_directories(const BurstTree& tree);
std::string get_group_directory(const BurstTree& tree, uint64_t group_index);
std::string get_leaf_directory(const BurstTree& tree, uint64_t directory_index);
std::string get_input_file(const BurstTree& tree, uint64_t file_index);

}  // namespace canopy
