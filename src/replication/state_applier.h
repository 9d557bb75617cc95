// Applies a backup's entries beside the event loop. See journal/backup-apply-thread.md.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <string>

#include "replication/settings.h"
#include "storage/state_store.h"

namespace canopy {

// Owns a replica's state. Every access waits for the batches that are still being applied, so a
// caller cannot observe where they ran. Not thread-safe.
class StateApplier {
 public:
  StateApplier(ShardId shard, StateStore state, const ReplicationSettings& settings)
      : state_(std::move(state)),
        start_task_(settings.make_apply_task_starter ? settings.make_apply_task_starter(shard)
                                                     : nullptr),
        start_load_task_(settings.start_load_task),
        min_task_bytes_(settings.min_apply_task_bytes) {}
  StateApplier(const StateApplier&) = delete;
  StateApplier& operator=(const StateApplier&) = delete;
  ~StateApplier();

  // The reference must not be used after the next call of apply_batch.
  StateStore& get_state() {
    wait_for_tasks(0);
    is_using_thread_ = false;
    return state_;
  }
  // The size of Table::kEntry, possibly without the pending batches. Does not wait.
  uint64_t estimate_entry_count() const {
    return tasks_.empty() ? state_.get_record_count(Table::kEntry) : entry_count_.load();
  }
  // Likewise for StateStore::get_namespace_bytes.
  uint64_t estimate_namespace_bytes() const {
    return tasks_.empty() ? state_.get_namespace_bytes() : namespace_bytes_.load();
  }
  // Blocks while too many earlier batches are pending.
  void apply_batch(std::string batch);
  // Whether the last batch has gone to the thread, and nothing has waited for it since.
  bool is_using_thread() const { return is_using_thread_; }
  // Calls `read` on the thread, after the pending batches. Requires is_using_thread().
  void start_read(std::function<void(const StateStore&)> read);
  // Frees the state, and then replaces it by the result of `load`.
  void load_state(std::function<StateStore()> load);
  // Whether get_state and apply_batch would wait for that. The estimates are 0 meanwhile.
  bool is_loading();

 private:
  // Removes the finished tasks, and waits until at most `max_pending_count` remain. Rethrows a
  // task's exception.
  void wait_for_tasks(size_t max_pending_count);
  void publish_sizes();

  StateStore state_;
  TaskStarter start_task_;
  TaskStarter start_load_task_;
  uint64_t min_task_bytes_;
  std::deque<std::future<void>> tasks_;
  bool is_using_thread_ = false;
  bool has_load_task_ = false;  // It is then the only one in `tasks_`.
  // Both are valid while `tasks_` is not empty.
  std::atomic<uint64_t> entry_count_ = 0;
  std::atomic<uint64_t> namespace_bytes_ = 0;
};

}  // namespace canopy
