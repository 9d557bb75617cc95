#include "bench/workload/burst_patterns.h"

#include <algorithm>

namespace canopy {
namespace {

using enum TraceCall;

constexpr uint64_t kMinLeafDirectoryCount = 64;
constexpr uint64_t kReferenceFileCount = 4;

std::string get_task_directory(const BurstTree& tree, uint64_t task_index) {
  const std::string parent = tree.parent_count == 0
                                 ? tree.root
                                 : get_group_directory(tree, task_index % tree.parent_count);
  return fmt::format("{}/task-{:07}", parent, task_index);
}

std::string get_reference_file(const BurstTree& tree, uint64_t index) {
  return fmt::format("{}/reference/genome-{}.fa", tree.root, index);
}

std::string draw_leaf_directory(const BurstTree& tree, RandomEngine& random) {
  return get_leaf_directory(tree, draw_index(random, count_leaf_directories(tree)));
}

// Adds a create of `path`, at times followed by one of the calls that accompany creates.
void add_output_steps(WorkloadTask& task, const std::string& path, RandomEngine& random) {
  task.steps.push_back({kCreate, path});
  const uint64_t percentile = draw_index(random, 100);
  if (percentile < 20) {
    task.steps.push_back({kStat, path});
  } else if (percentile < 25) {
    task.steps.push_back({kRename, path, path + ".done"});
  } else if (percentile < 27) {
    task.steps.push_back({kLink, path, path + ".link"});
  } else if (percentile < 32) {
    task.steps.push_back({kUnlink, path});
  }
}

void write_nested_setup(const BurstTree& tree, WorkloadWriter& writer) {
  for (uint64_t index = 0; index < count_leaf_directories(tree); ++index) {
    if (index % kDirectoriesPerGroup == 0) {
      writer.add_setup_entry('d', get_group_directory(tree, index / kDirectoriesPerGroup));
    }
    writer.add_setup_entry('d', get_leaf_directory(tree, index));
    const uint64_t file_end = std::min(tree.file_count, (index + 1) * kFilesPerDirectory);
    for (uint64_t file = index * kFilesPerDirectory; file < file_end; ++file) {
      writer.add_setup_entry('f', get_input_file(tree, file));
    }
  }
}

void write_flat_setup(const BurstTree& tree, WorkloadWriter& writer) {
  for (uint64_t index = 0; index < tree.file_count; ++index) {
    writer.add_setup_entry('f', make_input_path(tree.root, index));
  }
}

void write_task_parents(const BurstTree& tree, WorkloadWriter& writer) {
  write_flat_setup(tree, writer);
  for (uint32_t index = 0; index < tree.parent_count; ++index) {
    writer.add_setup_entry('d', get_group_directory(tree, index));
  }
}

void write_reference_setup(const BurstTree& tree, WorkloadWriter& writer) {
  write_nested_setup(tree, writer);
  writer.add_setup_entry('d', tree.root + "/reference");
  for (uint64_t index = 0; index < kReferenceFileCount; ++index) {
    writer.add_setup_entry('f', get_reference_file(tree, index));
  }
}

WorkloadTask make_directory_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  const std::string directory = get_task_directory(tree, task_index);
  WorkloadTask task{{{kMkdir, directory}}};
  const uint64_t output_count = 1 + draw_index(random, 2 * kFilesPerDirectory - 1);
  for (uint64_t index = 0; index < output_count; ++index) {
    add_output_steps(task, make_output_path(directory, index), random);
  }
  task.steps.push_back({kReaddir, directory});
  return task;
}

WorkloadTask make_populated_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  WorkloadTask task;
  add_output_steps(task, make_output_path(draw_leaf_directory(tree, random), task_index), random);
  if (tree.file_count > 0 && draw_index(random, 5) == 0) {
    task.steps.push_back({kStat, get_input_file(tree, draw_index(random, tree.file_count))});
  }
  return task;
}

WorkloadTask make_create_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  return {{{kCreate, make_output_path(draw_leaf_directory(tree, random), task_index)}}};
}

WorkloadTask make_flat_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  WorkloadTask task;
  add_output_steps(task, make_output_path(tree.root, task_index), random);
  return task;
}

WorkloadTask make_flat_rename_task(const BurstTree& tree, uint64_t task_index,
                                   RandomEngine& random) {
  constexpr uint64_t kTasksPerRename = 10;
  WorkloadTask task = make_flat_task(tree, task_index, random);
  if (task_index % kTasksPerRename == 0 && task_index / kTasksPerRename < tree.file_count) {
    const std::string input = make_input_path(tree.root, task_index / kTasksPerRename);
    task.steps.push_back({kRename, input, input + ".done"});
  }
  return task;
}

// Publishes a file in its directory (70%), in another one (20%), or a whole directory (10%).
WorkloadTask make_write_rename_task(const BurstTree& tree, uint64_t task_index,
                                    RandomEngine& random) {
  const std::string output = make_output_path(draw_leaf_directory(tree, random), task_index);
  const std::string other_output = make_output_path(draw_leaf_directory(tree, random), task_index);
  const uint64_t percentile = draw_index(random, 100);
  const std::string temporary = (percentile < 70 ? output : other_output) + ".tmp";
  if (percentile < 90)
    return {{{kCreate, temporary}, {kRename, temporary, output}, {kStat, output}}};
  return {{{kMkdir, temporary},
           {kCreate, temporary + "/part-0"},
           {kRename, temporary, output},
           {kStat, output + "/part-0"}}};
}

WorkloadTask make_hard_link_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  const std::string reference = get_reference_file(tree, draw_index(random, kReferenceFileCount));
  const std::string output = make_output_path(draw_leaf_directory(tree, random), task_index);
  const std::string link = output + ".fa";
  WorkloadTask task{{{kLink, reference, link}, {kStat, link}, {kCreate, output}}};
  if (draw_index(random, 2) == 0) task.steps.push_back({kUnlink, link});
  return task;
}

WorkloadTask make_purge_task(const BurstTree& tree, uint64_t task_index, RandomEngine& random) {
  const std::string directory = get_task_directory(tree, task_index);
  WorkloadTask task{.steps = {{kReaddir, directory}}, .setup = {{'d', directory}}};
  const uint64_t file_count = 1 + draw_index(random, 2 * kFilesPerDirectory - 1);
  for (uint64_t index = 0; index < file_count; ++index) {
    task.setup.push_back({'f', make_output_path(directory, index)});
    task.steps.push_back({kUnlink, task.setup.back().path});
  }
  task.steps.push_back({kRmdir, directory});
  return task;
}

}  // namespace

std::string make_input_path(const std::string& directory, uint64_t index) {
  return fmt::format("{}/input-{:014}.bam", directory, index);
}

std::string make_output_path(const std::string& directory, uint64_t index) {
  return fmt::format("{}/output-{:013}.bam", directory, index);
}

uint64_t count_leaf_directories(const BurstTree& tree) {
  return std::max(kMinLeafDirectoryCount,
                  (tree.file_count + kFilesPerDirectory - 1) / kFilesPerDirectory);
}

std::string get_group_directory(const BurstTree& tree, uint64_t group_index) {
  return fmt::format("{}/g{:03}", tree.root, group_index);
}

std::string get_leaf_directory(const BurstTree& tree, uint64_t directory_index) {
  return fmt::format("{}/d{:03}", get_group_directory(tree, directory_index / kDirectoriesPerGroup),
                     directory_index % kDirectoriesPerGroup);
}

std::string get_input_file(const BurstTree& tree, uint64_t file_index) {
  return make_input_path(get_leaf_directory(tree, file_index / kFilesPerDirectory), file_index);
}

const BurstPattern kTaskDirectoriesPattern{.write_setup = write_task_parents,
                                           .make_task = make_directory_task,
                                           .has_task_directories = true};
const BurstPattern kPopulatedTreePattern{write_nested_setup, make_populated_task};
const BurstPattern kFlatDirectoryPattern{write_flat_setup, make_flat_task};
const BurstPattern kFlatRenamePattern{write_flat_setup, make_flat_rename_task};
const BurstPattern kWriteRenamePattern{write_nested_setup, make_write_rename_task};
const BurstPattern kHardLinksPattern{write_reference_setup, make_hard_link_task, {kCreate, kLink}};
const BurstPattern kAncestorRenamePattern{
    .write_setup = write_nested_setup, .make_task = make_populated_task, .has_renamed_root = true};
const BurstPattern kPurgePattern{.write_setup = write_task_parents,
                                 .make_task = make_purge_task,
                                 .rated_calls = {kUnlink},
                                 .has_task_directories = true};
const BurstPattern kCreatesPattern{write_nested_setup, make_create_task};

}  // namespace canopy
