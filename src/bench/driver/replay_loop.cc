#include "bench/driver/replay_loop.h"

#include <absl/container/flat_hash_map.h>

#include "client/location_cache.h"
#include "storage/byte_strings.h"

namespace canopy {
namespace {

// Bounds a turn, so that a worker that has fallen behind still timestamps replies promptly.
constexpr size_t kMaxStartsPerTurn = 512;
constexpr size_t kPrefetchDistance = 4;
constexpr Nanoseconds kBusyWindowNs = 250 * kMillisecond;

void touch_memory(std::string_view bytes) {
  if (bytes.empty()) return;
  [[maybe_unused]] const volatile char sum = bytes.front() + bytes.back();
}

}  // namespace

ReplayLoop::ReplayLoop(BenchClient& client, Worker& worker, const OperationTrace& trace,
                       const std::function<bool(uint32_t client)>& is_assigned)
    : client_(client), worker_(worker), trace_(trace) {
  slots_.reserve(
      std::count_if(trace.operations.begin(), trace.operations.end(),
                    [&](const auto& operation) { return is_assigned(operation.client); }));
  const auto catalog = std::make_shared<RangeCatalog>();
  absl::flat_hash_map<uint32_t, Slot*> last_slots;  // By client.
  for (const TraceOperation& operation : trace.operations) {
    if (!is_assigned(operation.client)) continue;
    Slot& slot = slots_.emplace_back(Slot{&operation});
    if (Slot* previous = std::exchange(last_slots[operation.client], &slot)) {
      slot.client_index = previous->client_index;
      previous->next_slot = slots_.size() - 1;
    } else {
      slot.client_index = logical_clients_.size();
      logical_clients_.push_back({std::make_shared<LocationCache>(catalog)});
    }
    // A forked process does not inherit the page table entries of a mapped file.
    touch_memory(operation.path);
    touch_memory(operation.argument);
  }
}

void ReplayLoop::run_operations(Nanoseconds start_ns) {
  start_ns_ = start_ns;
  client_.wait_until_time(start_ns);
  client_.get_runtime().run_turns([this] {
    sample_busy_time();
    return start_due_operations();
  });
}

void ReplayLoop::sample_busy_time() {
  const Nanoseconds elapsed_ns = client_.get_monotonic_ns() - window_start_ns_;
  if (elapsed_ns < kBusyWindowNs) return;
  const Nanoseconds busy_ns =
      client_.get_runtime().get_clock().get_busy_ns() - window_start_busy_ns_;
  if (window_start_ns_ > 0) {
    peak_busy_permille_ = std::max<uint32_t>(peak_busy_permille_, 1000 * busy_ns / elapsed_ns);
  }
  window_start_ns_ += elapsed_ns;
  window_start_busy_ns_ += busy_ns;
}

int64_t ReplayLoop::get_time_us() const {
  return (client_.get_monotonic_ns() - start_ns_) / kMicrosecond;
}

Nanoseconds ReplayLoop::start_due_operations() {
  const int64_t now_us = get_time_us();
  for (const size_t turn_end = due_count_ + kMaxStartsPerTurn; due_count_ < slots_.size();) {
    Slot& slot = slots_[due_count_];
    if (slot.operation->time_us > now_us || due_count_ == turn_end) {
      return start_ns_ + slot.operation->time_us * kMicrosecond;
    }
    if (++due_count_ + 2 * kPrefetchDistance < slots_.size()) {
      __builtin_prefetch(slots_[due_count_ + 2 * kPrefetchDistance].operation);
      const Slot& upcoming = slots_[due_count_ + kPrefetchDistance];
      __builtin_prefetch(upcoming.operation->path.data());
      prefetch_bytes<sizeof(LocationCache)>(logical_clients_[upcoming.client_index].cache.get());
    }
    if (!logical_clients_[slot.client_index].is_busy) start_operation(slot);
  }
  if (outstanding_count_ == 0) client_.get_runtime().get_loop().stop();
  return kNoDeadline;
}

void ReplayLoop::start_operation(Slot& slot) {
  logical_clients_[slot.client_index].is_busy = true;
  ++outstanding_count_;
  slot.start_us = get_time_us();
  submit_request(slot, 0);
}

void ReplayLoop::submit_request(Slot& slot, uint64_t cookie) {
  Request request = client_.make_request(*slot.operation);
  request.cookie = cookie;
  client_.get_runtime().get_core().submit_request(
      logical_clients_[slot.client_index].cache, std::move(request),
      [this, &slot](Response response) { handle_response(slot, response); });
}

void ReplayLoop::handle_response(Slot& slot, Response& response) {
  const TraceCall call = slot.operation->call;
  if (call == TraceCall::kStat) slot.value = make_stat_value(response.attributes);
  if (call == TraceCall::kReadlink) slot.value = std::move(response.value);
  if (call == TraceCall::kReaddir) std::get<uint64_t>(slot.value) += response.entries.size();
  if (response.next_cookie != 0) return submit_request(slot, response.next_cookie);

  slot.end_us = get_time_us();
  slot.result = response.error;
  logical_clients_[slot.client_index].is_busy = false;
  --outstanding_count_;
  worker_.add_progress(1);
  if (response.error == kOutcomeUnknown && due_count_ == slots_.size()) is_aborted_ = true;
  if (is_aborted_) {
    for (uint32_t index = slot.next_slot; index != kNoSlot; index = slots_[index].next_slot) {
      slots_[index].start_us = slots_[index].end_us = slot.end_us;
    }
  } else if (slot.next_slot < due_count_) {
    start_operation(slots_[slot.next_slot]);
  }
}

void ReplayLoop::visit_history(const std::function<void(const HistoryRow&)>& visit_row) const {
  std::string value;
  for (const Slot& slot : slots_) {
    const TraceCall call = slot.operation->call;
    value.clear();
    if (slot.result != 0 || is_write(call)) {
      value = "-";
    } else if (call == TraceCall::kStat) {
      append_stat_value(value, std::get<StatValue>(slot.value));
    } else if (call == TraceCall::kReaddir) {
      value = std::to_string(std::get<uint64_t>(slot.value));
    } else {
      value = std::get<std::string>(slot.value);
    }
    const auto index = static_cast<uint64_t>(slot.operation - trace_.operations.data());
    visit_row({index, slot.start_us, slot.end_us, slot.result, value});
  }
}

}  // namespace canopy
