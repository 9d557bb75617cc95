#include "migration/exporter.h"

#include <absl/algorithm/container.h>

#include "migration/slice.h"
#include "runtime/trace_point.h"

namespace canopy {
namespace {

// With turns of about a millisecond, this gives migration about half of a saturated event loop.
constexpr size_t kHandoffsPerTurn = 4;
// The fixed cost of a handoff equals that of this many records.
constexpr uint64_t kHandoffOverheadRecordCount = 32;
constexpr size_t kMaxActiveExportCount = 32;
constexpr size_t kBackgroundWindowDivisor = 8;

}  // namespace

Exporter::Exporter(Participant& participant)
    : participant_(participant), transport_(participant.transport), context_(transport_.context) {
  context_.get_state().scan_table(Table::kExport, {},
                                  [&](std::string_view, std::string_view value) {
                                    mark_trace_point("migration.recovered");
                                    exports_.push_back(decode<Export>(value));
                                    return true;
                                  });
}

void Exporter::start_export(const KeyRange& range, ShardId importer, MoveReason reason,
                            uint64_t move_id) {
  const auto owned_part = transport_.ownership.find_owned_part(range.begin, range.end);
  const bool is_running = std::any_of(exports_.begin(), exports_.end(), [&](const Export& job) {
    return job.range == range && job.importer == importer &&
           (!owned_part || job.cursor <= owned_part->range.begin);
  });
  if (is_running) return;
  stop_exports(range, ExportState::kReplaced);
  if (importer == context_.shard || !owned_part) return;
  mark_trace_point("migration.started");
  add_export({range, range.begin, importer, reason, 0, context_.clock.get_wall_ns(), 0, move_id});
  is_retry_index_stale_ = true;
}

void Exporter::cancel_exports_to(ShardId importer) {
  for (const Export& job : std::vector(exports_)) {
    if (job.importer == importer && job.cursor < job.range.end)
      stop_exports({job.cursor, job.range.end}, ExportState::kReplaced);
  }
}

bool Exporter::send_handoffs() {
  const uint64_t record_limit = kHandoffsPerTurn * context_.settings.handoff_record_count;
  uint64_t record_count = 0;
  size_t stalled_count = 0;
  while (record_count < record_limit && stalled_count < get_active_exports().size()) {
    const size_t index = exports_.size() - 1 - next_index_++ % get_active_exports().size();
    Export& job = exports_[index];
    const auto owned_part = transport_.ownership.find_owned_part(job.cursor, job.range.end);
    if (!owned_part) {
      finish_export(index);
      stalled_count = 0;
    } else if (has_open_window(job)) {
      record_count += kHandoffOverheadRecordCount + send_handoff(job, *owned_part);
      stalled_count = 0;
    } else {
      ++stalled_count;
    }
  }
  return record_count >= record_limit;
}

// The newest exports run, so that a hot range does not queue behind an operator's long list.
std::span<const Export> Exporter::get_active_exports() const {
  return std::span(exports_).last(std::min(exports_.size(), kMaxActiveExportCount));
}

std::vector<Export> Exporter::stop_exports(const KeyRange& range, ExportState state) {
  std::vector<Export> stopped_exports;
  for (Export& job : std::exchange(exports_, {})) {
    if (job.cursor < job.range.end && !range.overlaps({job.cursor, job.range.end})) {
      exports_.push_back(std::move(job));
      continue;
    }
    mark_trace_point("migration.cancelled");
    context_.store.erase_record(Table::kExport, job.range.end);
    transport_.gossip.announce_range(job.range, job.reason == MoveReason::kHeat);
    history_.add_export(job, job.cursor == job.range.end ? ExportState::kFinished : state);
    if (job.cursor == job.range.end) continue;
    stopped_exports.push_back(get_history().back());
    if (range.end < job.range.end) {
      add_export({{range.end, job.range.end},
                  range.end,
                  job.importer,
                  job.reason,
                  0,
                  job.started_ns,
                  0,
                  job.move_id});
    }
    if (job.cursor < range.begin) {
      job.range.end = range.begin;
      job.record_count = 0;
      add_export(std::move(job));
    }
  }
  if (exports_.empty()) update_retry_index();
  return stopped_exports;
}

void Exporter::add_export(Export job) {
  log_export(job);
  exports_.push_back(std::move(job));
}

void Exporter::log_export(const Export& job) {
  context_.store.put_record(Table::kExport, job.range.end, encode(job));
}

// The exports share one window, because everything in flight is queued in this shard's log ahead
// of client writes. Each importer has its own part, so an unavailable one stalls no other export.
bool Exporter::has_open_window(const Export& job) const {
  const bool is_background = job.reason == MoveReason::kSize || job.reason == MoveReason::kMerge;
  absl::InlinedVector<ShardId, kMaxActiveExportCount> importers;
  for (const Export& active : get_active_exports()) {
    if (!absl::c_linear_search(importers, active.importer)) importers.push_back(active.importer);
  }
  const size_t window_bytes = context_.settings.handoff_window_bytes / importers.size() /
                              (is_background ? kBackgroundWindowDivisor : 1);
  return transport_.channels.get_unacknowledged_bytes(job.importer) <= window_bytes;
}

uint64_t Exporter::send_handoff(Export& job, const RangeRow& owned_part) {
  mark_trace_point("migration.exported");
  if (is_retry_index_stale_) update_retry_index();
  Slice slice =
      extract_slice(context_.store, owned_part.range, context_.settings.handoff_record_count);
  const RangeRow row{slice.range, {job.importer, owned_part.ownership.generation + 1}};
  transport_.channels.send_message(
      job.importer,
      Handoff{row, job.reason, slice.record_count, slice.records, std::move(slice.directory_times),
              participant_.retries.export_records(row.range),
              transport_.clocks.get_retry_watermark_ms(),
              transport_.clocks.get_allocated_inode_count()});
  transport_.ownership.record_export(row);
  erase_unused_directory_times(row.range);
  participant_.changes.record_export();
  participant_.scheduler.notify_export(row.range);

  job.cursor = row.range.end;
  job.record_count += slice.record_count;
  log_export(job);
  context_.counters.exported_record_count += slice.record_count;
  return slice.record_count;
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

void Exporter::finish_export(size_t index) {
  mark_trace_point("migration.finished");
  Export job = std::move(exports_[index]);
  exports_.erase(exports_.begin() + static_cast<ptrdiff_t>(index));
  context_.store.erase_record(Table::kExport, job.range.end);
  transport_.gossip.announce_range(job.range, job.reason == MoveReason::kHeat);
  if (exports_.empty()) update_retry_index();

  ++context_.counters.export_count;
  history_.add_export(std::move(job), ExportState::kFinished);
}

void Exporter::update_retry_index() {
  std::vector<KeyRange> ranges;
  ranges.reserve(exports_.size());
  for (const Export& job : exports_) ranges.push_back({job.cursor, job.range.end});
  participant_.retries.index_ranges(std::move(ranges));
  is_retry_index_stale_ = false;
}

}  // namespace canopy
