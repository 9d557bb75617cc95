// One worker's part of an open-loop replay.
#pragma once

#include <variant>

#include "bench/driver/bench_client.h"
#include "bench/driver/worker_pool.h"

namespace canopy {

class ReplayLoop {
 public:
  // Takes the operations of each client that `is_assigned` accepts, and touches all of their
  // memory, so that the timed phase has no page fault for it.
  ReplayLoop(BenchClient& client, Worker& worker, const OperationTrace& trace,
             const std::function<bool(uint32_t client)>& is_assigned);

  // `start_ns` is the monotonic time of time 0. If an operation times out after the last scheduled
  // time, the operations that have not started are recorded as unknown without being sent.
  void run_operations(Nanoseconds start_ns);
  // The largest share of a 250 ms window in which the event loop was not waiting for events.
  uint32_t get_peak_busy_permille() const { return peak_busy_permille_; }
  // In index order. A row's value is valid during the call.
  void visit_history(const std::function<void(const HistoryRow&)>& visit_row) const;

 private:
  static constexpr uint32_t kNoSlot = UINT32_MAX;

  struct LogicalClient {
    std::shared_ptr<LocationCache> cache;
    bool is_busy = false;
  };

  struct Slot {
    const TraceOperation* operation = nullptr;
    uint32_t client_index = 0;
    uint32_t next_slot = kNoSlot;  // Of the same client.
    int64_t start_us = 0;
    int64_t end_us = 0;
    int result = kOutcomeUnknown;
    std::variant<uint64_t, StatValue, std::string> value;  // Of readdir, stat and readlink.
  };

  int64_t get_time_us() const;
  void sample_busy_time();
  Nanoseconds start_due_operations();
  void start_operation(Slot& slot);
  void submit_request(Slot& slot, uint64_t cookie);
  void handle_response(Slot& slot, Response& response);

  BenchClient& client_;
  Worker& worker_;
  const OperationTrace& trace_;
  std::vector<LogicalClient> logical_clients_;
  std::vector<Slot> slots_;  // In trace order.
  size_t due_count_ = 0;     // Slots whose scheduled time has come.
  size_t outstanding_count_ = 0;
  bool is_aborted_ = false;
  Nanoseconds start_ns_ = 0;
  Nanoseconds window_start_ns_ = 0;
  Nanoseconds window_start_busy_ns_ = 0;
  uint32_t peak_busy_permille_ = 0;
};

}  // namespace canopy
