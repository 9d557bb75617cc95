// Interleaves the tasks of many clients.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "bench/workload/task.h"

namespace canopy {

struct ClientStep {
  uint32_t client = 0;
  TaskStep step;
  std::vector<SetupEntry> setup;  // Of the task that `step` begins.
};

// An endless sequence of steps. A copy yields the same sequence.
class TaskPool {
 public:
  using MakeTask = std::function<WorkloadTask(uint64_t task_index, RandomEngine& random)>;

  TaskPool(uint64_t seed, uint32_t client_count, MakeTask make_task)
      : random_(seed), client_count_(client_count), make_task_(std::move(make_task)) {}

  // The next step of a random client, which starts a new task if it has none.
  ClientStep draw_step() {
    ClientStep next{.client = static_cast<uint32_t>(draw_index(random_, client_count_))};
    std::vector<TaskStep>& steps = reversed_steps_[next.client];
    if (steps.empty()) {
      WorkloadTask task = make_task_(task_count_++, random_);
      steps = std::move(task.steps);
      std::reverse(steps.begin(), steps.end());
      next.setup = std::move(task.setup);
    }
    next.step = std::move(steps.back());
    steps.pop_back();
    if (steps.empty()) reversed_steps_.erase(next.client);
    return next;
  }

 private:
  RandomEngine random_;
  uint32_t client_count_;
  MakeTask make_task_;
  uint64_t task_count_ = 0;
  absl::flat_hash_map<uint32_t, std::vector<TaskStep>> reversed_steps_;  // Remaining, by client.
};

}  // namespace canopy
