// Replays a workload against the model, which yields a history that is linearizable.
#pragma once

#include <deque>
#include <queue>
#include <random>

#include "bench/checker/model.h"
#include "bench/trace_format.h"

namespace canopy::checker {

struct ReplayDelays {
  int64_t max_transit_us = 500;  // Of a request, and of a reply.
  // Each period ends with an outage. The messages of a share of the calls wait until it is over,
  // and are then delivered in random order within `recovery_us`.
  int64_t period_us = 1'000'000;
  int64_t outage_us = 0;
  int64_t recovery_us = 20'000;
  uint64_t affected_percent = 25;
};

class ModelReplay {
 public:
  ModelReplay(std::span<const TreeEntry> setup, std::span<const TraceOperation> operations,
              const ReplayDelays& delays, uint64_t seed)
      : delays_(delays), random_(seed), rows_(operations.size()) {
    for (const TreeEntry& entry : setup) {
      HistoryRow row;
      execute_operation(
          {.call = entry.type == 'd' ? TraceCall::kMkdir : TraceCall::kCreate, .path = entry.path},
          row);
    }
    std::map<uint32_t, std::deque<size_t>> queues;  // By client.
    for (size_t index = 0; index < operations.size(); ++index) {
      queues[operations[index].client].push_back(index);
    }
    using Arrival = std::pair<int64_t, size_t>;
    std::priority_queue<Arrival, std::vector<Arrival>, std::greater<>> arrivals;
    const auto start_next = [&](std::deque<size_t>& queue, int64_t time_us) {
      if (queue.empty()) return;
      const size_t index = queue.front();
      queue.pop_front();
      rows_[index] = {index, std::max(time_us, operations[index].time_us)};
      arrivals.emplace(draw_delivery_time(index, rows_[index].start_us), index);
    };
    for (auto& [client, queue] : queues) start_next(queue, 0);
    while (!arrivals.empty()) {
      const auto [time_us, index] = arrivals.top();
      arrivals.pop();
      execute_operation(operations[index], rows_[index]);
      rows_[index].end_us = draw_delivery_time(index, time_us);
      start_next(queues[operations[index].client], rows_[index].end_us);
    }
  }

  // By operation index.
  std::vector<HistoryRow>& get_rows() { return rows_; }

 private:
  int64_t draw_delivery_time(size_t index, int64_t time_us) {
    time_us += 1 + random_() % delays_.max_transit_us;
    const int64_t remaining_us = delays_.period_us - time_us % delays_.period_us;
    if (remaining_us > delays_.outage_us || index % 100 >= delays_.affected_percent) return time_us;
    return time_us + remaining_us + random_() % delays_.recovery_us;
  }

  void execute_operation(const TraceOperation& operation, HistoryRow& row) {
    const Request request = make_trace_request(operation);
    const Outcome outcome = execute_request(state_, request, next_inode_);
    if (outcome.inode == next_inode_) state_.bind_inode_number(outcome.inode, ++next_inode_);
    row.result = outcome.error;
    if (outcome.error != 0 || is_write(operation.call)) return;
    std::string& value = values_.emplace_back(outcome.value);
    if (operation.call == TraceCall::kStat) {
      append_stat_value(value, make_stat_value(make_response(state_, request, outcome).attributes));
    } else if (operation.call == TraceCall::kReaddir) {
      value = std::to_string(state_.get_entries(outcome.inode).size());
    }
    row.value = value;
  }

  const ReplayDelays delays_;
  std::mt19937_64 random_;
  FileSystemState state_{0, 0, 0755};
  InodeId next_inode_ = 1;
  std::vector<HistoryRow> rows_;
  std::deque<std::string> values_;
};

}  // namespace canopy::checker
