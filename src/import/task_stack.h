// The work that the threads of an import share. Last in, first out, which bounds its size by the
// entries of the directories along the paths in progress.
//
// Each thread has its own stack of scans, and steals only when that is empty. So the threads work
// in distant subtrees, which different shards can own. `thread_index` is that of the caller.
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
  explicit TaskStack(size_t thread_count) : scans_(thread_count) {}

  void push_scans(size_t thread_index, std::vector<ScanTask> tasks);
  // Divides `files` into tasks.
  void push_transfers(std::vector<ImportedFile> files);
  // Starts a round. Returns std::nullopt once no task and no round remains, or after cancel_tasks.
  std::optional<ImportTask> wait_for_task(size_t thread_index);
  // Starts a further round without blocking, unless a transfer is queued.
  std::optional<ScanTask> try_start_scan(size_t thread_index);
  // A further task for the caller's round. Leaves one for each thread that waits.
  std::optional<ScanTask> pop_scan(size_t thread_index);
  void finish_round();
  void cancel_tasks();

 private:
  // Requires `mutex_`, and scan_count_ > 0.
  ScanTask take_scan(size_t thread_index);

  std::mutex mutex_;
  std::condition_variable condition_;
  std::vector<std::vector<ScanTask>> scans_;  // By thread index.
  size_t scan_count_ = 0;
  std::vector<TransferTask> transfers_;
  size_t round_count_ = 0;
  size_t waiting_thread_count_ = 0;
  bool is_cancelled_ = false;
};

}  // namespace canopy::importer
