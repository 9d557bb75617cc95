// The work that the threads of an import share. Last in, first out, which bounds its size by the
// entries of the directories along the paths in progress.
#pragma once

#include <condition_variable>
#include <mutex>

#include "import/import_item.h"

namespace canopy::importer {

struct ScanTask {
  std::shared_ptr<const ImportDirectory> directory;
  std::vector<std::string> names;  // Empty if the directory has not been listed.
};
using TransferTask = std::vector<ImportedFile>;
using ImportTask = std::variant<ScanTask, TransferTask>;

// Thread-safe.
class TaskStack {
 public:
  void push_scans(std::vector<ScanTask> tasks);
  // Divides `files` into tasks.
  void push_transfers(std::vector<ImportedFile> files);
  // Starts a round. Returns std::nullopt once no task and no round remains, or after cancel_tasks.
  std::optional<ImportTask> wait_for_task();
  // Starts a further round without blocking, unless a transfer is queued.
  std::optional<ScanTask> try_start_scan();
  // A further task for the caller's round. Leaves one for each thread that waits.
  std::optional<ScanTask> pop_scan();
  void finish_round();
  void cancel_tasks();

 private:
  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<ScanTask> scans_;
  std::vector<TransferTask> transfers_;
  size_t round_count_ = 0;
  size_t waiting_thread_count_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace canopy::importer
