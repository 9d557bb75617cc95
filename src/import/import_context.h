// What the threads of an import share.
#pragma once

#include "fuse/data_directory_set.h"
#include "import/hard_link_table.h"
#include "import/importer.h"
#include "import/task_stack.h"

namespace canopy::importer {

inline void throw_on_error(int error, const std::filesystem::path& path) {
  if (error != 0)
    throw std::filesystem::filesystem_error("import", path, {error, std::generic_category()});
}

struct ImportContext {
  const ImportOptions& options;
  fuse::DataDirectorySet& directories;
  ImportCounters& counters;
  std::vector<FileId> data_directory_ids;
  std::optional<uint16_t> adopting_directory;  // On the file system of the source.
  TaskStack tasks{options.thread_count};
  HardLinkTable hard_links;
  std::atomic<std::chrono::steady_clock::time_point> probe_time = std::chrono::steady_clock::now();

  // Throws std::runtime_error if this host cannot use it.
  const fuse::DataDirectory& get_directory(const fuse::ObjectName& name) const {
    return directories.open_directory(name.id.directory);
  }
  // Whether neither `name` nor a later generation exists. Throws std::runtime_error.
  bool is_object_missing(const fuse::ObjectName& name) const {
    const fuse::DataDirectory& data = get_directory(name);
    auto object = data.find_object(name);
    throw_on_error(object.get_status().error, data.get_path());
    if (object.get_value()) return false;
    Result<fuse::ObjectName> latest = data.find_latest_generation(name);
    throw_on_error(latest.get_status().error, data.get_path());
    return latest.get_value() == name;
  }
  void report_problem(const ImportProblem& problem) const {
    ++counters.problem_count;
    options.report_problem(problem);
  }
  // The same, but throws std::system_error for a lack of space, which would fail all further files.
  void report_write_problem(const ImportProblem& problem) const {
    if (problem.error != ENOSPC && problem.error != EDQUOT) return report_problem(problem);
    throw std::system_error(problem.error, std::generic_category(),
                            problem.source_path + ": " + problem.description);
  }
};

}  // namespace canopy::importer
