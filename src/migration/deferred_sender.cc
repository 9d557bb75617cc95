#include "migration/deferred_sender.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Per importer and kind. Further requests are dropped, and retransmitted.
constexpr size_t kMaxQueuedSlotCount = 64 << 10;
// In multiples of MigrationSettings::handoff_record_count.
constexpr uint64_t kRequestedTurnFactor = 8;
constexpr uint64_t kPrefetchTurnFactor = 1;

// For prefetched and remaining entries, behind which the entries for single calls queue.
size_t get_max_window_bytes(const MigrationSettings& settings) {
  return settings.handoff_window_bytes / 4 + 1;
}

std::string make_range_key(std::string_view end) {
  return std::string(kParkedDeferredRangePrefix).append(end);
}

}  // namespace

DeferredSender::DeferredSender(ShardTransport& transport, const MigrationSettings& settings,
                               MovePacer& pacer)
    : transport_(transport),
      context_(transport.context),
      settings_(settings),
      pacer_(pacer),
      start_ns_(context_.clock.get_monotonic_ns() + settings.deferred_delay_ns) {
  const KeyRange keys = get_prefix_range(kParkedDeferredRangePrefix);
  context_.get_state().scan_range(Table::kParked, keys.begin, keys.end,
                                  [&](std::string_view, std::string_view value) {
                                    mark_trace_point("migration.recovered_deferred_range");
                                    const auto deferred = decode<DeferredRange>(value);
                                    ranges_.emplace(deferred.range.end, deferred);
                                    return true;
                                  });
}

void DeferredSender::add_range(const KeyRange& range, ShardId importer) {
  if (ranges_.empty()) start_ns_ = context_.clock.get_monotonic_ns() + settings_.deferred_delay_ns;
  store_range({range, importer});
}

void DeferredSender::remove_range(const KeyRange& range) {
  while (true) {
    const auto entry = ranges_.upper_bound(range.begin);
    if (entry == ranges_.end() || !entry->second.range.overlaps_range(range)) return;
    mark_trace_point("migration.reclaimed_deferred_range");
    const DeferredRange deferred = entry->second;
    erase_range(deferred.range.end);
    if (deferred.range.begin < range.begin)
      store_range({{deferred.range.begin, range.begin}, deferred.importer});
    if (range.end < deferred.range.end)
      store_range({{range.end, deferred.range.end}, deferred.importer});
  }
}

void DeferredSender::handle_request(ShardId importer, SlotRequest request) {
  if (!std::ranges::all_of(request.slots, is_slot)) throw DecodeError("a request names no slot");
  if (ranges_.empty()) return;
  std::deque<std::string>& queue = requested_slots_[request.is_prefetch][importer];
  for (std::string& slot : request.slots) {
    if (queue.size() < kMaxQueuedSlotCount) queue.push_back(std::move(slot));
  }
}

bool DeferredSender::send_requested_entries() {
  turn_record_count_ = turn_byte_count_ = 0;
  return serve_queues(/*is_prefetch=*/false) || serve_queues(/*is_prefetch=*/true);
}

bool DeferredSender::serve_queues(bool is_prefetch) {
  SlotQueues& queues = requested_slots_[is_prefetch];
  if (queues.empty()) return false;
  std::erase_if(queues, [](const auto& entry) { return entry.second.empty(); });
  const size_t byte_limit =
      std::min<size_t>(settings_.handoff_table_bytes, pacer_.get_message_bytes());
  const uint64_t turn_record_limit =
      (is_prefetch ? kPrefetchTurnFactor : kRequestedTurnFactor) * settings_.handoff_record_count;
  // The importers take turns, one message each, also across the turns of the shard.
  ShardId& previous_importer = previous_importers_[is_prefetch];
  auto entry = queues.upper_bound(previous_importer);
  for (size_t idle_count = 0; idle_count++ < queues.size(); ++entry) {
    if (entry == queues.end()) entry = queues.begin();
    auto& [importer, queue] = *entry;
    const bool is_window_open = is_prefetch
                                    ? pacer_.may_send(importer, get_max_window_bytes(settings_))
                                    : transport_.channels.get_unacknowledged_bytes(importer) <=
                                          context_.budget.get_turn_limit();
    if (queue.empty() || !is_window_open) continue;
    if (turn_record_count_ >= turn_record_limit ||
        turn_byte_count_ >= context_.budget.get_turn_limit()) {
      return true;
    }
    MutationBatch batch;
    uint64_t record_count = 0;
    for (; !queue.empty() && record_count < settings_.handoff_record_count &&
           batch.get_size() < byte_limit;
         queue.pop_front()) {
      record_count += take_entry(importer, queue.front(), batch) ? 1 : 0;
    }
    if (record_count == 0) continue;
    mark_trace_point("migration.sent_requested_entries");
    send_batch(importer, batch, record_count, /*is_paced=*/is_prefetch);
    previous_importer = importer;
    idle_count = 0;
  }
  return false;
}

Nanoseconds DeferredSender::send_remaining_entries(Nanoseconds now_ns) {
  if (ranges_.empty()) return kNoDeadline;
  if (now_ns < start_ns_) return start_ns_;
  const auto entry = std::ranges::find_if(ranges_, [&](const auto& candidate) {
    return pacer_.may_send(candidate.second.importer, get_max_window_bytes(settings_));
  });
  if (entry == ranges_.end()) return kNoDeadline;  // The channel's timer or an answer comes next.
  send_first_entries(entry->second);
  return now_ns;
}

bool DeferredSender::take_entry(ShardId importer, const std::string& slot, MutationBatch& batch) {
  const auto entry = ranges_.upper_bound(slot);
  if (entry == ranges_.end() || entry->second.importer != importer) return false;
  const DeferredRange& deferred = entry->second;
  std::string entry_key;
  context_.get_state().scan_range(Table::kEntry, slot, get_prefix_range(slot).end,
                                  [&](std::string_view key, std::string_view value) {
                                    if (!deferred.range.contains_key(key)) return false;
                                    batch.add_put(Table::kEntry, key, value);
                                    entry_key = key;
                                    return false;
                                  });
  if (entry_key.empty()) return false;
  context_.store.erase_record(Table::kEntry, entry_key);
  if (!has_entries(deferred.range)) erase_range(std::string(deferred.range.end));
  return true;
}

void DeferredSender::send_first_entries(DeferredRange deferred) {
  const size_t byte_limit =
      std::min<size_t>(settings_.handoff_table_bytes, pacer_.get_message_bytes());
  MutationBatch batch;
  uint64_t record_count = 0;
  KeyRange sent = deferred.range;
  context_.get_state().scan_range(
      Table::kEntry, deferred.range.begin, deferred.range.end,
      [&](std::string_view key, std::string_view value) {
        if (record_count == settings_.handoff_record_count || batch.get_size() >= byte_limit) {
          sent.end = round_down_to_boundary(key);
          return false;
        }
        batch.add_put(Table::kEntry, key, value);
        ++record_count;
        return true;
      });
  mark_trace_point("migration.sent_remaining_entries");
  context_.store.erase_range(Table::kEntry, sent.begin, sent.end);
  send_batch(deferred.importer, batch, record_count, /*is_paced=*/true);
  deferred.range.begin = std::move(sent.end);
  store_range(deferred);
}

void DeferredSender::send_batch(ShardId importer, MutationBatch& batch, uint64_t record_count,
                                bool is_paced) {
  const std::string records = batch.take_bytes();
  transport_.channels.send_message(importer, DeferredEntries{records});
  if (is_paced) pacer_.record_message(importer, records.size());
  turn_record_count_ += record_count;
  turn_byte_count_ += records.size();
  context_.counters.exported_record_count += record_count;
}

bool DeferredSender::has_entries(const KeyRange& range) const {
  return context_.get_state().skip_entries(range.begin, range.end, UINT64_MAX).record_count > 0;
}

void DeferredSender::store_range(const DeferredRange& deferred) {
  if (!has_entries(deferred.range)) return erase_range(deferred.range.end);
  context_.store.put_record(Table::kParked, make_range_key(deferred.range.end), encode(deferred));
  ranges_.insert_or_assign(deferred.range.end, deferred);
}

void DeferredSender::erase_range(const std::string& end) {
  context_.store.erase_record(Table::kParked, make_range_key(end));
  ranges_.erase(end);
}

}  // namespace canopy
