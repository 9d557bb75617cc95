#include "migration/deferred_sender.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

// Per importer and kind. Further requests are dropped, and retransmitted.
constexpr size_t kMaxQueuedSlotCount = 64 << 10;
// In multiples of MigrationSettings::handoff_record_count.
constexpr uint64_t kRequestedTurnFactor = 8;
constexpr uint64_t kPrefetchTurnFactor = 1;
// A request for this many copies shows a backlog, which restarts the delay of the remaining
// entries, up to a multiple of MigrationSettings::deferred_delay_ns.
constexpr size_t kBacklogSlotCount = 32;
constexpr int kMaxDelayFactor = 4;

// For prefetched and remaining entries, behind which the entries for single calls queue.
size_t get_max_window_bytes(const MigrationSettings& settings) {
  return settings.handoff_window_bytes / 4 + 1;
}

std::string make_range_key(std::string_view end) {
  return std::string(kParkedDeferredRangePrefix).append(end);
}

std::string get_listed_slot(const RequestedSlot& requested) {
  std::string slot = requested.slot.substr(0, requested.listed_size);
  if (!slot.empty()) convert_to_entry_slot(slot);
  return slot;
}

// The slot of the first tree in `range` that exceeds `limits` with those before it, or `range.end`.
std::string find_end_of_first_trees(const StateStore& state, const KeyRange& range,
                                    const SliceLimits& limits) {
  std::string slot;
  bool is_full = false;
  uint64_t record_count = 0;
  uint64_t byte_count = 0;
  state.scan_range(
      Table::kEntry, range.begin, range.end, [&](std::string_view key, std::string_view value) {
        if (slot.empty() || !is_in_slot_tree(slot, key)) slot = round_down_to_boundary(key);
        is_full = record_count++ == limits.record_count || byte_count >= limits.table_bytes;
        byte_count += key.size() + value.size();
        return !is_full;
      });
  return is_full ? slot : range.end;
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

void DeferredSender::add_range(const DeferredRange& deferred) {
  if (ranges_.empty()) {
    const Nanoseconds now_ns = context_.clock.get_monotonic_ns();
    start_ns_ = now_ns + settings_.deferred_delay_ns;
    latest_start_ns_ = now_ns + kMaxDelayFactor * settings_.deferred_delay_ns;
  }
  store_range(deferred);
  uncommitted_ranges_.emplace_back(context_.store.get_writes().get_current_entry(), deferred.range);
}

void DeferredSender::remove_range(const KeyRange& range) {
  for (const std::string_view placement : list_enclosing_placements(range.begin)) {
    const auto entry = ranges_.upper_bound(placement);
    if (entry != ranges_.end() && entry->second.range.contains_key(placement))
      take_times({std::string(placement), std::string(placement) + '\0'});
  }
  while (true) {
    const auto entry = ranges_.upper_bound(range.begin);
    if (entry == ranges_.end() || !entry->second.range.overlaps_range(range)) return;
    mark_trace_point("migration.reclaimed_deferred_range");
    const KeyRange deferred = entry->second.range;
    const ShardId importer = entry->second.importer;
    const uint64_t generation = entry->second.generation;
    const KeyRange outdated{std::max(deferred.begin, range.begin),
                            std::min(deferred.end, range.end)};
    context_.store.erase_range(Table::kEntry, outdated.begin, outdated.end);
    take_times(outdated);
    erase_range(deferred.end);
    if (deferred.begin < range.begin)
      store_range({{deferred.begin, range.begin}, importer, generation});
    if (range.end < deferred.end) store_range({{range.end, deferred.end}, importer, generation});
  }
}

void DeferredSender::handle_request(ShardId importer, SlotRequest request) {
  const auto is_valid = [](const RequestedSlot& requested) {
    const std::string listed_slot = get_listed_slot(requested);
    return is_slot(requested.slot) && is_slot(listed_slot) &&
           is_in_slot_tree(listed_slot, requested.slot);
  };
  if (static_cast<size_t>(request.kind) >= kSlotRequestKindCount ||
      !std::ranges::all_of(request.slots, is_valid)) {
    throw DecodeError("a slot request has an unknown kind, or names no slot");
  }
  if (ranges_.empty()) return;
  if (request.kind == SlotRequestKind::kCopy && request.slots.size() >= kBacklogSlotCount) {
    start_ns_ = std::clamp(context_.clock.get_monotonic_ns() + settings_.deferred_delay_ns,
                           start_ns_, std::max(start_ns_, latest_start_ns_));
  }
  SlotQueue& queue = queues_[static_cast<size_t>(request.kind)].by_importer[importer];
  for (RequestedSlot& slot : request.slots) {
    if (queue.size() < kMaxQueuedSlotCount) queue.push_back(std::move(slot));
  }
}

bool DeferredSender::send_requested_entries() {
  turn_record_count_ = turn_byte_count_ = 0;
  while (!uncommitted_ranges_.empty() &&
         uncommitted_ranges_.front().first <= context_.store.get_writes().get_committed_entry()) {
    uncommitted_ranges_.pop_front();
  }
  return serve_queues(SlotRequestKind::kCopy) || serve_queues(SlotRequestKind::kMove) ||
         serve_queues(SlotRequestKind::kPrefetch);
}

SliceLimits DeferredSender::get_limits() const {
  return {settings_.handoff_record_count,
          std::min<size_t>(settings_.handoff_table_bytes, pacer_.get_message_bytes() + 1)};
}

bool DeferredSender::serve_queues(SlotRequestKind kind) {
  auto& [queues, previous_importer] = queues_[static_cast<size_t>(kind)];
  if (queues.empty()) return false;
  std::erase_if(queues, [](const auto& entry) { return entry.second.empty(); });
  const bool is_prefetch = kind == SlotRequestKind::kPrefetch;
  const bool is_copy = kind == SlotRequestKind::kCopy;
  const uint64_t turn_record_limit =
      (is_prefetch ? kPrefetchTurnFactor : kRequestedTurnFactor) * settings_.handoff_record_count;
  // The importers take turns, one message each, also across the turns of the shard.
  auto entry = queues.upper_bound(previous_importer);
  for (size_t idle_count = 0; idle_count++ < queues.size(); ++entry) {
    if (entry == queues.end()) entry = queues.begin();
    auto& [importer, queue] = *entry;
    if (queue.empty() || !is_window_open(importer, kind)) continue;
    if (turn_record_count_ >= turn_record_limit ||
        turn_byte_count_ >= context_.budget.get_turn_limit()) {
      return true;
    }
    idle_count = 0;
    Message message = collect_requested_entries(importer, queue, is_copy);
    if (message.record_count == 0) continue;
    mark_trace_point(is_copy ? "migration.copied_entries" : "migration.sent_requested_entries");
    send_message(importer, std::move(message), /*is_paced=*/is_prefetch);
    previous_importer = importer;
  }
  return false;
}

bool DeferredSender::is_window_open(ShardId importer, SlotRequestKind kind) const {
  if (kind == SlotRequestKind::kPrefetch)
    return pacer_.may_send(importer, get_max_window_bytes(settings_));
  return transport_.channels.get_unacknowledged_bytes(importer) <= context_.budget.get_turn_limit();
}

Nanoseconds DeferredSender::send_remaining_entries(Nanoseconds now_ns) {
  if (ranges_.empty()) return kNoDeadline;
  if (now_ns < start_ns_) return start_ns_;
  const auto entry = std::ranges::find_if(ranges_, [&](const auto& candidate) {
    return pacer_.may_send(candidate.second.importer, get_max_window_bytes(settings_));
  });
  if (entry == ranges_.end()) return kNoDeadline;  // The channel's timer or an answer comes next.
  send_first_trees(entry->second);
  return now_ns;
}

DeferredSender::Message DeferredSender::collect_requested_entries(ShardId importer,
                                                                  SlotQueue& queue, bool is_copy) {
  const SliceLimits limits = get_limits();
  const auto end =
      queue.begin() + static_cast<ptrdiff_t>(std::min<size_t>(queue.size(), limits.record_count));
  std::ranges::sort(queue.begin(), end, {}, &RequestedSlot::slot);
  Message message{{.is_copy = is_copy}};
  std::vector<std::string> changed_ends;
  std::vector<std::string> required_keys;
  std::string previous_slot;
  auto next = queue.begin();
  while (next != end && message.records.get_size() < limits.table_bytes) {
    const auto entry = ranges_.upper_bound(next->slot);
    std::optional<std::string> slot;
    if (entry != ranges_.end() && entry->second.importer == importer)
      slot =
          is_copy ? get_listed_slot(*next) : find_first_ancestor(entry->second.range, next->slot);
    if (!slot || *slot < entry->second.range.begin || is_uncommitted(*slot)) {
      ++next;
      continue;
    }
    const DeferredRange& deferred = entry->second;
    if (!previous_slot.empty() &&
        (*slot < previous_slot || deferred.generation != message.entries.generation)) {
      break;
    }
    required_keys.clear();
    do {
      required_keys.push_back(std::move(next++->slot));
    } while (next != end && is_in_slot_tree(*slot, next->slot) && next->slot < deferred.range.end);
    add_tree(deferred, *slot, required_keys, message);
    previous_slot = std::move(*slot);
    if (!is_copy && (changed_ends.empty() || changed_ends.back() != entry->first))
      changed_ends.push_back(entry->first);
  }
  queue.erase(queue.begin(), next);
  for (const std::string& range_end : changed_ends) {
    if (const DeferredRange deferred = ranges_.at(range_end); !has_entries(deferred.range))
      store_range(deferred);
  }
  return message;
}

std::optional<std::string> DeferredSender::find_first_ancestor(const KeyRange& range,
                                                               std::string_view key) const {
  for (std::string& slot : list_enclosing_slots(key)) {
    if (slot >= range.begin && has_entries({slot, std::min(get_prefix_range(slot).end, range.end)}))
      return std::move(slot);
  }
  return std::nullopt;
}

void DeferredSender::add_tree(const DeferredRange& deferred, std::string_view slot,
                              std::span<const std::string> required_keys, Message& message) {
  const StateStore& state = context_.get_state();
  KeyRange tree = get_slot_tree(slot);
  if (deferred.range.end < tree.end) tree.end = deferred.range.end;  // The rest has returned.
  ClassifiedEntries entries =
      classify_tree(state, SlotListBuilder(context_.shard, deferred.generation), get_limits(),
                    required_keys, tree);
  // Otherwise the slot has moved already.
  if (entries.copied_entries.empty() || !entries.copied_entries[0].key.starts_with(slot)) return;
  const bool is_copy = message.entries.is_copy;
  for (const auto& [key, value] : entries.copied_entries) {
    message.records.add_put(Table::kEntry, key, value);
    if (!is_copy) context_.store.erase_record(Table::kEntry, key);
  }
  message.entries.generation = deferred.generation;
  message.record_count += entries.copied_entries.size();
  turn_record_count_ += entries.deferred_count / kDeferredSlotsPerRecord;
  std::ranges::move(is_copy ? list_directory_times(state, entries.deferred_slots, UINT64_MAX, tree)
                            : take_times(tree, entries.deferred_slots),
                    std::back_inserter(message.entries.time_records));
  if (!entries.deferred_slots.empty()) mark_trace_point("migration.listed_child_slots");
  std::ranges::move(entries.deferred_slots, std::back_inserter(message.entries.deferred_slots));
}

void DeferredSender::send_first_trees(DeferredRange deferred) {
  const StateStore& state = context_.get_state();
  const KeyRange sent{deferred.range.begin,
                      find_end_of_first_trees(state, deferred.range, get_limits())};
  mark_trace_point("migration.sent_remaining_entries");
  Message message{{.generation = deferred.generation}};
  state.scan_range(Table::kEntry, sent.begin, sent.end,
                   [&](std::string_view key, std::string_view value) {
                     message.records.add_put(Table::kEntry, key, value);
                     ++message.record_count;
                     return true;
                   });
  if (message.record_count == 0 && sent.end < deferred.range.end) {
    add_tree(deferred, sent.end, std::span(&sent.end, 1), message);
  } else {
    context_.store.erase_range(Table::kEntry, sent.begin, sent.end);
    message.entries.time_records = take_times(sent);
    deferred.range.begin = sent.end;
  }
  send_message(deferred.importer, std::move(message), /*is_paced=*/true);
  store_range(deferred);
}

void DeferredSender::send_message(ShardId importer, Message message, bool is_paced) {
  const std::string records = message.records.take_bytes();
  message.entries.records = records;
  turn_record_count_ += message.record_count;
  if (message.entries.is_copy) {
    turn_byte_count_ += records.size();
    return transport_.messenger.send_without_commit(importer, message.entries);
  }
  const size_t previous_bytes = transport_.channels.get_unacknowledged_bytes(importer);
  transport_.channels.send_message(importer, message.entries);
  const size_t byte_count = transport_.channels.get_unacknowledged_bytes(importer) - previous_bytes;
  if (is_paced) pacer_.record_message(importer, byte_count);
  turn_byte_count_ += byte_count;
  context_.counters.exported_record_count += message.record_count;
}

std::vector<DirectoryTimeRecord> DeferredSender::take_times(
    KeyRange range, std::span<const SlotList> deferred_slots) {
  std::vector<DirectoryTimeRecord> times =
      list_directory_times(context_.get_state(), deferred_slots, UINT64_MAX, range);
  std::erase_if(times, [&](const DirectoryTimeRecord& time) {
    return transport_.ownership.owns_part_of(get_prefix_range(time.placement));
  });
  for (const DirectoryTimeRecord& time : times)
    context_.store.erase_record(Table::kDirectoryTime, time.placement);
  return times;
}

// Only a deposed primary gets a current request for such a slot. Its successor may have repeated
// the handoff with the same generation and other records.
bool DeferredSender::is_uncommitted(std::string_view slot) const {
  return std::ranges::any_of(uncommitted_ranges_,
                             [&](const auto& entry) { return entry.second.contains_key(slot); });
}

bool DeferredSender::has_entries(const KeyRange& range) const {
  return context_.get_state().skip_entries(range.begin, range.end, UINT64_MAX).record_count > 0;
}

void DeferredSender::store_range(const DeferredRange& deferred) {
  if (!has_entries(deferred.range)) {
    take_times(deferred.range);  // Outdated, because no slot of theirs is missing.
    return erase_range(deferred.range.end);
  }
  context_.store.put_record(Table::kParked, make_range_key(deferred.range.end), encode(deferred));
  ranges_.insert_or_assign(deferred.range.end, deferred);
}

void DeferredSender::erase_range(const std::string& end) {
  context_.store.erase_record(Table::kParked, make_range_key(end));
  ranges_.erase(end);
}

}  // namespace canopy
