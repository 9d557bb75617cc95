// Loads a local directory tree into the cluster. See docs/import.md.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "canopy/types.h"
#include "fuse/data_directory.h"
#include "fuse/import_lock.h"

namespace canopy::importer {

using fuse::kImportXattrName;

// Runs the requests concurrently, and returns their responses in order.
using ExecuteRequests = std::function<std::vector<Response>(std::vector<Request>)>;
// The same without blocking.
using StartRequests = std::function<std::future<std::vector<Response>>(std::vector<Request>)>;

struct ImportProblem {
  std::string source_path;
  std::string description;
  int error = 0;
};

struct ImportOptions {
  std::filesystem::path source;
  std::string destination;  // An absolute path in the cluster.
  // Hard-links the contents, which saves their copy. It is off because later writes then change the
  // source too. Turn it on if the source is removed afterwards. See journal/import.md.
  bool adopts_contents = false;
  // Finishes without the entries that failed. It is off because a finished import cannot be
  // resumed. Turn it on if the reported entries are not needed. See journal/import.md.
  bool ignores_problems = false;
  // Resumes although imported entries differ in the source. It is off because that may be another
  // tree. Turn it on if the source was changed on purpose. See
  // journal/bug-resumed-import-accepts-other-file-system.md.
  bool accepts_changed_source = false;
  bool trusts_unknown_storage = false;  // As for a mount.
  std::vector<std::string> skipped_xattr_prefixes;
  uint32_t thread_count = 1;  // 1 uses only the calling thread.
  // The threads call these concurrently.
  ExecuteRequests execute_requests;
  StartRequests start_requests;  // If null, a deferred call of `execute_requests`.
  std::function<void(const ImportProblem&)> report_problem;
};

// May be read during the import.
struct ImportCounters {
  std::atomic<uint64_t> entry_count = 0;           // That are in the cluster.
  std::atomic<uint64_t> existing_entry_count = 0;  // Those among them from an earlier run.
  std::atomic<uint64_t> copied_file_count = 0;
  std::atomic<uint64_t> copied_bytes = 0;  // Without holes.
  std::atomic<uint64_t> adopted_file_count = 0;
  std::atomic<uint64_t> problem_count = 0;
};

// Starts or resumes an import, and needs an administrator key. Returns whether the import is
// finished, which a problem prevents unless `ignores_problems` is set. Until then, only root can
// enter the destination. Throws UnavailableError or std::runtime_error if it cannot continue.
bool import_tree(ImportOptions options, const fuse::DataDirectory& data, ImportCounters& counters);

}  // namespace canopy::importer
