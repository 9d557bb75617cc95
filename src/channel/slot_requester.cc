#include "channel/slot_requester.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kPrefetchedSlotCount = 512;
constexpr size_t kMaxRepeatedSlotCount = 4096;  // Of each kind, per timeout.

}  // namespace

void SlotRequester::request_slot(std::string_view key, bool is_prefetch) {
  const std::optional<ShardId> exporter = missing_slots_.find_exporter(key);
  CHECK_INVARIANT(exporter, "shard={} requests key={}, which is not missing", context_.shard,
                  format_key(key));
  const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
  ExporterRequests& requests = requests_[*exporter];
  if (requests.slots.empty()) {
    requests.timer = start_retransmit_timer(context_);
    requests.timer_start_ns = now_ns;
  }
  const auto [entry, is_new] = requests.slots.try_emplace(std::string(round_down_to_boundary(key)));
  if (!is_new && (is_prefetch || !entry->second.is_prefetch)) return;
  mark_trace_point("migration.requested_slot");
  entry->second = {is_prefetch, now_ns};
  requests.unsent_slots[is_prefetch].push_back(entry->first);
}

void SlotRequester::limit_to_present_slots(KeyRange& range,
                                           std::optional<std::string_view> placement) {
  if (missing_slots_.is_empty()) return;
  const std::vector<std::string> first_slots = missing_slots_.list_slots(range, 1, placement);
  if (first_slots.empty()) return;
  const std::string& first_slot = first_slots.front();
  const bool is_requested = std::ranges::any_of(
      requests_, [&](const auto& entry) { return entry.second.slots.contains(first_slot); });
  if (!is_requested) {
    for (const std::string& slot :
         missing_slots_.list_slots(range, kPrefetchedSlotCount, placement)) {
      request_slot(slot, /*is_prefetch=*/true);
    }
  }
  range.end = std::max(range.begin, first_slot);
}

bool SlotRequester::finish_request(ShardId exporter, std::string_view slot) {
  const auto requests = requests_.find(exporter);
  return requests != requests_.end() && requests->second.slots.erase(slot) > 0;
}

void SlotRequester::handle_epoch_change(ShardId shard) {
  const auto requests = requests_.find(shard);
  if (requests == requests_.end()) return;
  requests->second.timer = {};
  requests->second.timer_start_ns = kNoDeadline;
}

void SlotRequester::handle_disconnect(ShardId shard) {
  if (const auto requests = requests_.find(shard); requests != requests_.end())
    requests->second.timer.restart_backoff(context_);
}

Nanoseconds SlotRequester::finish_turn(Nanoseconds now_ns) {
  Nanoseconds deadline_ns = kNoDeadline;
  std::erase_if(requests_, [](const auto& entry) { return entry.second.slots.empty(); });
  for (auto& [exporter, requests] : requests_) {
    if (requests.timer.deadline_ns <= now_ns) repeat_overdue_requests(requests, now_ns);
    for (const bool is_prefetch : {false, true}) {
      if (requests.unsent_slots[is_prefetch].empty()) continue;
      messenger_.send_without_commit(
          exporter,
          SlotRequest{std::exchange(requests.unsent_slots[is_prefetch], {}), is_prefetch});
    }
    deadline_ns = std::min(deadline_ns, requests.timer.deadline_ns);
  }
  return deadline_ns;
}

void SlotRequester::repeat_overdue_requests(ExporterRequests& requests, Nanoseconds now_ns) {
  bool has_overdue_request = false;
  for (const auto& [slot, request] : requests.slots) {
    std::vector<std::string>& unsent_slots = requests.unsent_slots[request.is_prefetch];
    if (request.request_ns > requests.timer_start_ns) continue;
    has_overdue_request = true;
    if (unsent_slots.size() < kMaxRepeatedSlotCount) unsent_slots.push_back(slot);
  }
  if (has_overdue_request) {
    mark_trace_point("migration.repeated_slot_request");
  } else {
    requests.timer = {};
  }
  requests.timer.record_send(context_);
  requests.timer_start_ns = now_ns;
}

}  // namespace canopy
