// What the threads of an import share.
#pragma once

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
  const fuse::DataDirectory& data;
  ImportCounters& counters;
  FileId data_directory_id;
  TaskStack tasks{options.thread_count};
  HardLinkTable hard_links;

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
