#include "channel/slot_requester.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr size_t kPrefetchedSlotCount = 512;
constexpr size_t kMaxRepeatedSlotCount = 4096;  // Of each kind, per timeout.
// In retransmit intervals. A repeated request costs the exporter a log entry, so one that is only
// late should be rare.
constexpr int kOverdueIntervalCount = 4;

}  // namespace

void SlotRequester::request_slot(std::string_view key, bool is_prefetch) {
  const SlotList* list = missing_slots_.find_list(key);
  CHECK_INVARIANT(list != nullptr, "shard={} requests key={}, which is not missing", context_.shard,
                  format_key(key));
  ExporterRequests& requests = requests_[list->exporter];
  if (requests.slots.empty()) requests.timer = start_retransmit_timer(context_);
  const std::string listed_slot = list->find_slot(key);
  const std::string_view slot = round_down_to_boundary(key);
  const auto [entry, is_new] =
      requests.slots.try_emplace(is_slot(slot) ? std::string(slot) : listed_slot);
  if (!is_new && (is_prefetch || !entry->second.is_prefetch)) return;
  mark_trace_point("migration.requested_slot");
  entry->second = {is_prefetch, static_cast<uint32_t>(listed_slot.size()),
                   context_.clock.get_monotonic_ns()};
  requests.get_unsent_slots(is_prefetch ? SlotRequestKind::kPrefetch : SlotRequestKind::kCopy)
      .push_back({entry->first, entry->second.listed_size});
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

bool SlotRequester::finish_requests(ShardId exporter, const KeyRange& tree) {
  const auto requests = requests_.find(exporter);
  if (requests == requests_.end()) return false;
  auto& slots = requests->second.slots;
  const size_t previous_count = slots.size();
  slots.erase(slots.lower_bound(tree.begin), slots.lower_bound(tree.end));
  return slots.size() < previous_count;
}

void SlotRequester::handle_epoch_change(ShardId shard) {
  const auto requests = requests_.find(shard);
  if (requests == requests_.end()) return;
  requests->second.timer = {};
  requests->second.loss_ns = context_.clock.get_monotonic_ns();
}

void SlotRequester::handle_disconnect(ShardId shard) {
  const auto requests = requests_.find(shard);
  if (requests == requests_.end()) return;
  requests->second.timer.restart_backoff(context_);
  requests->second.loss_ns = context_.clock.get_monotonic_ns();
}

Nanoseconds SlotRequester::finish_turn(Nanoseconds now_ns) {
  Nanoseconds deadline_ns = kNoDeadline;
  std::erase_if(requests_, [](const auto& entry) { return entry.second.slots.empty(); });
  for (auto& [exporter, requests] : requests_) {
    if (requests.timer.deadline_ns <= now_ns) repeat_overdue_requests(requests, now_ns);
    for (size_t kind = 0; kind < kSlotRequestKindCount; ++kind) {
      if (requests.unsent_slots[kind].empty()) continue;
      messenger_.send_without_commit(exporter,
                                     SlotRequest{std::exchange(requests.unsent_slots[kind], {}),
                                                 static_cast<SlotRequestKind>(kind)});
    }
    deadline_ns = std::min(deadline_ns, requests.timer.deadline_ns);
  }
  return deadline_ns;
}

void SlotRequester::repeat_overdue_requests(ExporterRequests& requests, Nanoseconds now_ns) {
  bool has_overdue_request = false;
  const Nanoseconds overdue_ns =
      std::max(requests.loss_ns, now_ns - kOverdueIntervalCount * context_.retransmit_interval_ns);
  for (const auto& [slot, request] : requests.slots) {
    if (request.request_ns > overdue_ns) continue;
    has_overdue_request = true;
    std::vector<RequestedSlot>& unsent_slots = requests.get_unsent_slots(
        request.is_prefetch ? SlotRequestKind::kPrefetch : SlotRequestKind::kMove);
    if (unsent_slots.size() < kMaxRepeatedSlotCount)
      unsent_slots.push_back({slot, request.listed_size});
  }
  if (has_overdue_request) {
    mark_trace_point("migration.repeated_slot_request");
  } else {
    requests.timer = {};
  }
  requests.timer.record_send(context_);
}

}  // namespace canopy
