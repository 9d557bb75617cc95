// Runs functions in forked worker processes.
#pragma once

#include <functional>
#include <optional>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/ids.h"

namespace canopy {

// The cluster gave an answer that the benchmark knows to be wrong.
class WrongResultError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// One of `count` equal shares of some work.
struct Partition {
  uint64_t index = 0;
  uint64_t count = 1;

  // The share of `total` items is [get_begin(total), get_end(total)).
  uint64_t get_begin(uint64_t total) const { return total * index / count; }
  uint64_t get_end(uint64_t total) const { return total * (index + 1) / count; }
};

// Leaves most cores to the servers of a local cluster.
uint32_t get_default_process_count();

// A worker's view of the memory that all workers of a pool share.
class Worker {
 public:
  struct SharedState;
  Worker(SharedState& shared, size_t worker_count) : shared_(shared), worker_count_(worker_count) {}

  void add_progress(uint64_t item_count);
  // Blocks until every worker has called it. Returns to all the same monotonic time: that of the
  // wall time `start_wall_ns`, or else one slightly in the future. Throws std::runtime_error if
  // `start_wall_ns` has passed.
  Nanoseconds wait_for_start(std::optional<Nanoseconds> start_wall_ns);
  void mark_finished();
  bool are_all_finished() const;
  // Calls `mark_finished` and blocks until `are_all_finished`, so that what a worker does next
  // cannot disturb the measurements of the others.
  void wait_for_end();

 private:
  SharedState& shared_;
  size_t worker_count_;
  uint64_t unpublished_count_ = 0;
};

using WorkerFunction = std::function<std::string(Worker&)>;

// One function per partition.
std::vector<WorkerFunction> partition_work(
    uint32_t process_count, const std::function<std::string(Worker&, Partition)>& function);

// Returns the functions' results in order. Meanwhile prints the progress toward `item_count`,
// unless it is 0, on stderr. If a worker throws or dies, kills the others and throws; the types
// WrongResultError, UnavailableError and ConfigurationError are kept. Workers end with the calling
// process, which must have only one thread.
std::vector<std::string> run_workers(const std::vector<WorkerFunction>& functions,
                                     std::string_view phase_name, uint64_t item_count);

}  // namespace canopy
