#include "bench/driver/mount_replay.h"

#include <sys/stat.h>

#include <map>
#include <thread>

#include "bench/driver/system_calls.h"
#include "io/system_clock.h"

namespace canopy {

MountReplay::MountReplay(const MountTargets& targets, const OperationTrace& trace,
                         const std::function<std::optional<size_t>(uint32_t client)>& find_mount)
    : trace_(trace), content_(targets.file_size, 'x') {
  std::map<uint32_t, std::vector<size_t>> call_indexes_by_client;
  for (size_t index = 0; index < trace.operations.size(); ++index) {
    const TraceOperation& operation = trace.operations[index];
    if (!find_mount(operation.client)) continue;
    reject_parent_component(operation.path);
    if (operation.call != TraceCall::kSymlink) reject_parent_component(operation.argument);
    call_indexes_by_client[operation.client].push_back(calls_.size());
    calls_.push_back({{.index = index}});
  }
  umask(0);
  const std::shared_future<Nanoseconds> start_ns = start_ns_.get_future();
  clients_.reserve(call_indexes_by_client.size());  // Destroying a future here would block.
  for (auto& [client, call_indexes] : call_indexes_by_client) {
    const std::string& root = targets.directories.at(find_mount(client).value_or(0));
    clients_.push_back(
        std::async(std::launch::async, [this, &root, start_ns, indexes = std::move(call_indexes)] {
          run_client(root, indexes, start_ns.get());
        }));
  }
}

void MountReplay::run_operations(Nanoseconds start_ns) {
  start_ns_.set_value(start_ns);
  for (std::future<void>& client : clients_) client.get();
}

void MountReplay::run_client(const std::string& root, const std::vector<size_t>& call_indexes,
                             Nanoseconds start_ns) {
  const SystemClock clock;
  const auto get_time_ns = [&] { return clock.get_monotonic_ns() - start_ns; };
  for (const size_t index : call_indexes) {
    auto& [row, value] = calls_[index];
    const TraceOperation& operation = trace_.operations[row.index];
    std::this_thread::sleep_for(
        std::chrono::nanoseconds(operation.time_us * kMicrosecond - get_time_ns()));
    row.start_us = get_time_ns() / kMicrosecond;
    row.result = execute_system_call(root, operation, content_, value);
    row.end_us = get_time_ns() / kMicrosecond;
    row.value = value;
  }
}

void MountReplay::visit_history(const std::function<void(const HistoryRow&)>& visit_row) const {
  for (const Call& call : calls_) visit_row(call.row);
}

}  // namespace canopy
