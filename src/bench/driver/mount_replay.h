// One worker's part of an open-loop replay through mounts.
#pragma once

#include <future>

#include "bench/driver/worker_pool.h"
#include "bench/trace_format.h"

namespace canopy {

struct MountTargets {
  std::vector<std::string> directories;  // Empty: the replay uses the library.
  uint32_t file_size = 300;              // Bytes that each create writes.
};

// System calls block, so each logical client is a thread.
class MountReplay {
 public:
  // `find_mount` returns a client's index in `targets.directories`, or nothing for another worker's
  // client. Starts the threads. Throws std::invalid_argument and std::system_error.
  MountReplay(const MountTargets& targets, const OperationTrace& trace,
              const std::function<std::optional<size_t>(uint32_t client)>& find_mount);

  // `start_ns` is the monotonic time of time 0.
  void run_operations(Nanoseconds start_ns);
  // In index order.
  void visit_history(const std::function<void(const HistoryRow&)>& visit_row) const;

 private:
  struct Call {
    HistoryRow row;
    std::string value = "-";
  };

  void run_client(const std::string& root, const std::vector<size_t>& call_indexes,
                  Nanoseconds start_ns);

  const OperationTrace& trace_;
  const std::string content_;
  std::vector<Call> calls_;
  std::vector<std::future<void>> clients_;
  std::promise<Nanoseconds> start_ns_;  // Destroyed first, which ends the threads that await it.
};

}  // namespace canopy
