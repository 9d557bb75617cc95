#include "migration/exporter.h"

#include <absl/algorithm/container.h>

#include <algorithm>

#include "base/check.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// The fixed cost of a handoff equals that of this many records.
constexpr uint64_t kHandoffOverheadRecordCount = 32;
// A handoff has at most this many retry records per `handoff_record_count`.
constexpr size_t kRetryRecordFactor = 4;
// Queued exports start in groups of this size, because each group repeats the retry index's scan.
constexpr size_t kExportGroupSize = 64;

}  // namespace

Exporter::Exporter(ShardTransport& transport, const MigrationSettings& settings,
                   Scheduler& scheduler, ChangeTracker& changes, const OwnedRecords& records,
                   GrantIssuer& grant_issuer, GrantCache& grant_cache, RetryTable& retries,
                   EvictionSource take_evictions)
    : transport_(transport),
      context_(transport.context),
      settings_(settings),
      scheduler_(scheduler),
      changes_(changes),
      records_(records),
      grant_issuer_(grant_issuer),
      grant_cache_(grant_cache),
      retries_(retries),
      take_evictions_(std::move(take_evictions)) {
  context_.get_state().scan_table(
      Table::kExport, {}, [&](std::string_view, std::string_view value) {
        mark_trace_point("migration.recovered");
        auto migration = decode<Export>(value);
        if (exports_.size() >= kExportGroupSize && migration.reason == MoveReason::kOperator &&
            migration.cursor == migration.range.begin) {
          queue_.add_export(std::move(migration));
        } else {
          run_export(std::move(migration));
        }
        return true;
      });
}

void Exporter::start_export(const KeyRange& range, ShardId importer, MoveReason reason,
                            uint64_t move_id) {
  // The balancer does not see the queue.
  if (reason != MoveReason::kOperator && queue_.overlaps_range(range)) return;
  dequeue_exports(range);
  const auto owned_part = transport_.ownership.find_owned_part(range.begin, range.end);
  const bool is_running =
      std::any_of(exports_.begin(), exports_.end(), [&](const Export& migration) {
        return migration.range == range && migration.importer == importer &&
               (!owned_part || migration.cursor <= owned_part->range.begin);
      });
  if (is_running) return;
  stop_exports(range, ExportState::kReplaced);
  if (importer == context_.shard || !owned_part) return;
  mark_trace_point("migration.started");
  if (is_hot_move(reason)) offer_ancestor_grants(range, importer);
  add_export({range, range.begin, importer, reason, 0, context_.clock.get_wall_ns(), 0, move_id});
}

void Exporter::queue_export(const KeyRange& range, ShardId importer, uint64_t move_id) {
  stop_exports(range, ExportState::kReplaced);
  if (importer == context_.shard || !transport_.ownership.find_owned_part(range.begin, range.end))
    return;
  mark_trace_point("migration.started");
  Export migration{.range = range,
                   .cursor = range.begin,
                   .importer = importer,
                   .started_ns = context_.clock.get_wall_ns(),
                   .move_id = move_id};
  log_export(migration);
  queue_.add_export(std::move(migration));
}

void Exporter::run_queued_exports() {
  for (const ShardId importer : queue_.list_importers()) {
    const size_t running_count = std::ranges::count(exports_, importer, &Export::importer);
    if (running_count >= kExportGroupSize) continue;
    for (Export& migration : queue_.take_first(importer, kExportGroupSize))
      run_export(std::move(migration));
  }
}

void Exporter::dequeue_exports(const KeyRange& range) {
  absl::flat_hash_set<uint64_t> move_ids;
  for (Export& migration : queue_.take_overlapping(range)) {
    const bool is_contained = range.begin <= migration.cursor && migration.range.end <= range.end;
    if (is_contained && !move_ids.insert(migration.move_id).second) {
      context_.store.erase_record(Table::kExport, migration.range.end);
    } else {
      run_export(std::move(migration));
    }
  }
}

std::vector<Export> Exporter::cancel_move(uint64_t move_id) {
  bool is_running = std::ranges::count(exports_, move_id, &Export::move_id) > 0;
  for (Export& migration : queue_.take_move(move_id)) {
    if (std::exchange(is_running, true)) {
      context_.store.erase_record(Table::kExport, migration.range.end);
    } else {
      run_export(std::move(migration));
    }
  }
  std::vector<Export> stopped_exports;
  for (const Export& migration : std::vector(exports_)) {
    if (migration.move_id != move_id || migration.cursor == migration.range.end) continue;
    absl::c_move(stop_exports({migration.cursor, migration.range.end}, ExportState::kCancelled),
                 std::back_inserter(stopped_exports));
  }
  return stopped_exports;
}

void Exporter::cancel_exports_to(ShardId importer) {
  for (const Export& migration : queue_.take_first(importer, SIZE_MAX))
    context_.store.erase_record(Table::kExport, migration.range.end);
  for (const Export& migration : std::vector(exports_)) {
    if (migration.importer == importer && migration.cursor < migration.range.end)
      stop_exports({migration.cursor, migration.range.end}, ExportState::kReplaced);
  }
}

Nanoseconds Exporter::finish_turn(Nanoseconds now_ns) {
  pacer_.update_window(now_ns);
  // Requested entries get the pacer's window first, and the remaining ones last.
  const bool has_more_entries = deferred_sender_.send_requested_entries();
  if (send_handoffs() || has_more_entries) return now_ns;
  return deferred_sender_.send_remaining_entries(now_ns);
}

bool Exporter::send_handoffs() {
  run_queued_exports();
  if (exports_.empty()) return false;
  // A running scan is not restarted, so that frequent new exports do not starve the earlier ones.
  if (!unindexed_exports_.empty() && retries_.is_index_complete()) update_retry_index();
  retries_.advance_index(settings_.retry_scan_record_count);
  if (!retries_.is_index_complete()) return true;
  TurnUsage usage;
  bool has_more_work = false;
  for (const ScheduledExport& scheduled :
       schedule_exports(context_.get_state(), settings_, exports_)) {
    if (unindexed_exports_.contains(exports_[scheduled.index].range.end)) continue;
    advance_export(scheduled, usage);
    if (!has_reached_limit(scheduled, usage)) continue;
    has_more_work = true;
    break;
  }
  std::erase_if(exports_,
                [](const Export& migration) { return migration.state == ExportState::kFinished; });
  run_queued_exports();
  if (exports_.empty()) update_retry_index();
  return has_more_work || !unindexed_exports_.empty();
}

bool Exporter::has_reached_limit(const ScheduledExport& scheduled, const TurnUsage& usage) const {
  return usage.record_count >= scheduled.turn_record_limit ||
         usage.byte_count >= context_.budget.get_turn_limit();
}

void Exporter::advance_export(const ScheduledExport& scheduled, TurnUsage& usage) {
  Export& migration = exports_[scheduled.index];
  const auto get_window_usage = [&] {
    return transport_.channels.get_unacknowledged_bytes(migration.importer);
  };
  const bool is_paced = !is_hot_move(migration.reason);
  const auto may_send = [&] {
    return !has_reached_limit(scheduled, usage) && get_window_usage() <= scheduled.window_bytes;
  };
  if (!may_send()) return;
  while (auto owned_part =
             transport_.ownership.find_owned_part(migration.cursor, migration.range.end)) {
    if (!may_send() || (is_paced && !pacer_.may_send(migration.importer))) return;
    if (!limit_to_present_slots(migration, owned_part->range))
      return mark_trace_point("migration.awaited_slot");
    const size_t previous_bytes = get_window_usage();
    usage.record_count += kHandoffOverheadRecordCount + send_next_message(scheduled, *owned_part);
    const size_t byte_count = get_window_usage() - previous_bytes;
    usage.byte_count += byte_count;
    if (is_paced && byte_count > 0) pacer_.record_message(migration.importer, byte_count);
  }
  finish_export(migration);
}

bool Exporter::limit_to_present_slots(const Export& migration, KeyRange& range) {
  // The balancer's moves follow the background transfer. Their requests would add load to a burst.
  if (migration.reason == MoveReason::kOperator) {
    transport_.slot_requester.limit_to_present_slots(range);
  } else if (auto slots = transport_.ownership.get_missing_slots().list_slots(range, 1);
             !slots.empty()) {
    range.end = std::move(slots.front());
  }
  return range.begin < range.end;
}

std::vector<Export> Exporter::stop_exports(const KeyRange& range, ExportState state) {
  dequeue_exports(range);
  const auto is_unaffected = [&](const Export& migration) {
    return migration.cursor < migration.range.end &&
           (range.end <= migration.cursor || migration.range.end <= range.begin);
  };
  if (std::ranges::all_of(exports_, is_unaffected)) return {};
  std::vector<Export> stopped_exports;
  for (Export& migration : std::exchange(exports_, {})) {
    if (is_unaffected(migration)) {
      exports_.push_back(std::move(migration));
      continue;
    }
    mark_trace_point("migration.cancelled");
    context_.store.erase_record(Table::kExport, migration.range.end);
    announce_export(migration);
    history_.add_export(migration,
                        migration.cursor == migration.range.end ? ExportState::kFinished : state);
    if (migration.cursor == migration.range.end) continue;
    stopped_exports.push_back(get_history().back());
    if (range.end < migration.range.end) {
      add_export({{range.end, migration.range.end},
                  range.end,
                  migration.importer,
                  migration.reason,
                  0,
                  migration.started_ns,
                  0,
                  migration.move_id});
    }
    if (migration.cursor < range.begin) {
      migration.range.end = range.begin;
      migration.record_count = 0;
      add_export(std::move(migration));
    }
  }
  if (exports_.empty()) update_retry_index();
  return stopped_exports;
}

void Exporter::add_export(Export migration) {
  log_export(migration);
  run_export(std::move(migration));
}

void Exporter::run_export(Export migration) {
  unindexed_exports_.insert(migration.range.end);
  exports_.push_back(std::move(migration));
}

void Exporter::log_export(const Export& migration) {
  context_.store.put_record(Table::kExport, migration.range.end, encode(migration));
}

uint64_t Exporter::send_next_message(const ScheduledExport& scheduled, RangeRow owned_part) {
  const Export& migration = exports_[scheduled.index];
  const size_t record_limit = kRetryRecordFactor * settings_.handoff_record_count;
  if (!retries_.limit_range(owned_part.range, record_limit))
    return send_handoff(scheduled, owned_part);
  mark_trace_point("migration.copied_retry_records");
  bool has_more = false;
  const RetryRecordCopy copy{retries_.copy_records(owned_part.range.begin, record_limit, has_more)};
  if (!copy.records.empty()) transport_.channels.send_message(migration.importer, copy);
  return has_more ? settings_.handoff_record_count : send_handoff(scheduled, owned_part);
}

Slice Exporter::take_slice(const ScheduledExport& scheduled, const KeyRange& range,
                           uint64_t generation) {
  const Export& migration = exports_[scheduled.index];
  const auto add_sharers = [&](const KeyRange& exported) {
    if (!is_background_move(migration.reason)) retain_ancestor_grants(exported);
  };
  SliceLimits limits{settings_.handoff_record_count, settings_.handoff_table_bytes};
  if (!is_hot_move(migration.reason))
    limits.table_bytes = std::min<uint64_t>(limits.table_bytes, pacer_.get_message_bytes());
  if (scheduled.defers_entries) {
    if (std::optional<Slice> slice =
            extract_deferring_slice(context_, range, generation, limits, add_sharers)) {
      mark_trace_point("migration.deferred_entries");
      deferred_sender_.add_range({slice->range, migration.importer, generation});
      return *std::move(slice);
    }
  }
  return extract_slice(context_.store, range, limits, add_sharers);
}

uint64_t Exporter::send_handoff(const ScheduledExport& scheduled, const RangeRow& owned_part) {
  mark_trace_point("migration.exported");
  Export& migration = exports_[scheduled.index];
  const uint64_t generation = owned_part.ownership.generation + 1;
  Slice slice = take_slice(scheduled, owned_part.range, generation);
  CHECK_INVARIANT(migration.cursor <= slice.range.begin && slice.range.end <= migration.range.end,
                  "the handoff [{}, {}) is outside the export [{}, {})",
                  format_key(slice.range.begin), format_key(slice.range.end),
                  format_key(migration.cursor), format_key(migration.range.end));
  const RangeRow row{slice.range, {migration.importer, generation}};
  transport_.channels.send_message(
      migration.importer,
      Handoff{row, migration.reason, slice.record_count, slice.records,
              /*directory_times=*/{}, retries_.export_records(row.range),
              transport_.clocks.get_retry_watermark_ms(),
              transport_.clocks.get_allocated_inode_count(), take_evictions_(migration.importer),
              std::move(slice.time_records), std::move(slice.deferred_slots)});
  transport_.ownership.record_export(row);
  erase_unused_directory_times(row.range);
  changes_.record_export();
  scheduler_.notify_export(row.range);

  migration.cursor = row.range.end;
  migration.record_count += slice.record_count + slice.deferred_count;
  log_export(migration);
  context_.counters.exported_record_count += slice.record_count;
  return slice.record_count + slice.deferred_count / kDeferredSlotsPerRecord;
}

std::vector<KeyValue> Exporter::list_ancestors(std::string_view boundary,
                                               const KeyRange& range) const {
  std::vector<KeyValue> ancestors;
  for (const std::string_view placement : list_enclosing_placements(boundary)) {
    for (KeyValue& record : records_.list_directory_records(placement)) {
      if (range.contains_key(round_down_to_boundary(record.key)))
        ancestors.push_back(std::move(record));
    }
  }
  return ancestors;
}

// Fetching a grant passes the overloaded exporter's packet queue five times, and a handoff three.
void Exporter::offer_ancestor_grants(const KeyRange& range, ShardId importer) {
  for (const KeyValue& ancestor : list_ancestors(range.begin, {"", range.begin})) {
    grant_issuer_.offer_grant(ancestor.key, importer);
  }
}

// A directory's entry precedes its subtree. Without a grant of it, the requests for the rest of the
// subtree would wait for the importer, behind all handoffs in flight.
void Exporter::retain_ancestor_grants(const KeyRange& exported) {
  for (const auto& [key, value] : list_ancestors(exported.end, exported)) {
    if (records_.find_lock_holder(key)) continue;
    if (const auto ticket = grant_cache_.add_local_grant(key, value)) {
      mark_trace_point("migration.retained_grant");
      grant_issuer_.add_sharer(key, {context_.shard, *ticket});
    }
  }
}

void Exporter::erase_unused_directory_times(const KeyRange& exported) {
  for (const std::string* boundary : {&exported.begin, &exported.end}) {
    for (const std::string_view placement : list_enclosing_placements(*boundary)) {
      if (context_.get_state().find_value(Table::kDirectoryTime, placement) &&
          !transport_.ownership.owns_part_of(get_prefix_range(placement))) {
        context_.store.erase_record(Table::kDirectoryTime, placement);
      }
    }
  }
}

void Exporter::finish_export(Export& migration) {
  mark_trace_point("migration.finished");
  migration.state = ExportState::kFinished;
  context_.store.erase_record(Table::kExport, migration.range.end);
  announce_export(migration);
  ++context_.counters.export_count;
  history_.add_export(migration, migration.state);
}

void Exporter::announce_export(const Export& migration) {
  transport_.gossip.announce_range(migration.range);
  if (!is_hot_move(migration.reason)) return;
  transport_.urgent_hints.announce_range(migration.range,
                                         /*is_pushed=*/migration.reason != MoveReason::kHeat);
}

void Exporter::update_retry_index() {
  std::vector<KeyRange> ranges;
  ranges.reserve(exports_.size());
  for (const Export& migration : exports_)
    ranges.push_back({migration.cursor, migration.range.end});
  retries_.index_ranges(std::move(ranges));
  unindexed_exports_.clear();
}

}  // namespace canopy
