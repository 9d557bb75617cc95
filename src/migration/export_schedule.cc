#include "migration/export_schedule.h"

#include <absl/algorithm/container.h>

#include "migration/slice.h"

namespace canopy {
namespace {

// Each importer may have one handoff in flight even if that exceeds its part of the window.
constexpr size_t kMaxImporterCount = 64;
// About 50 ms of the event loop, during which requests get a tenth of it.
constexpr uint64_t kMaxPriorityHandoffCount = 96;
// A long export fills its window with a standing queue at the importer.
constexpr uint64_t kLongExportRecordCount = 50'000;
// Of MigrationSettings::min_deferred_record_count, for the hot moves whose exporter keeps up.
constexpr uint64_t kHeatDeferralFactor = 8;
// A hot move also defers its entries if the next ones exceed this size together.
constexpr size_t kSampledEntryCount = 16;
constexpr size_t kMaxSampledBytes = 32 << 10;

// In multiples of MigrationSettings::handoff_window_bytes and handoff_record_count.
struct ExportLimits {
  double shared_window_factor;  // Divided among the importers.
  double max_importer_window_factor;
  uint64_t handoffs_per_turn;
};

// Requests queue behind the handoffs in flight. During an export by heat they queue at the exporter
// anyway, and the queue grows until the export ends. See journal/handoff-pipeline.md.
ExportLimits get_limits(const Export& migration, uint64_t hot_handoff_count) {
  if (is_hot_move(migration.reason))
    return {16, 4, hot_handoff_count <= kMaxPriorityHandoffCount ? 16U : 2U};
  if (is_background_move(migration.reason)) return {0.125, 0.125, 2};
  if (migration.record_count >= kLongExportRecordCount) return {0.5, 0.5, 2};
  return {1, 1, 2};
}

bool has_large_entries(const StateStore& state, const Export& migration) {
  size_t entry_count = 0;
  size_t byte_count = 0;
  state.scan_range(Table::kEntry, migration.cursor, migration.range.end,
                   [&](std::string_view, std::string_view value) {
                     byte_count += value.size();
                     return ++entry_count < kSampledEntryCount;
                   });
  return byte_count > kMaxSampledBytes;
}

bool should_defer_entries(const StateStore& state, const MigrationSettings& settings,
                          const Export& migration, uint64_t hot_record_count) {
  if (settings.defers_all_moves) return true;
  if (!is_hot_move(migration.reason)) return false;
  const uint64_t factor = migration.reason == MoveReason::kBurst ? 1 : kHeatDeferralFactor;
  return hot_record_count >= factor * settings.min_deferred_record_count ||
         has_large_entries(state, migration);
}

struct ExportOrder {
  std::vector<size_t> indexes;
  uint64_t hot_record_count = 0;  // That the exports by heat have yet to send.
};

ExportOrder sort_exports(const StateStore& state, std::span<const Export> exports) {
  std::vector<std::pair<uint64_t, size_t>> hot_exports;  // Remaining records, index.
  for (size_t index = 0; index < exports.size(); ++index) {
    const Export& migration = exports[index];
    if (!is_hot_move(migration.reason)) continue;
    hot_exports.emplace_back(
        state.skip_entries(migration.cursor, migration.range.end, UINT64_MAX).record_count, index);
  }
  absl::c_sort(hot_exports);
  ExportOrder order;
  for (const auto& [record_count, index] : hot_exports) {
    order.indexes.push_back(index);
    order.hot_record_count += record_count;
  }
  for (size_t index = exports.size(); index-- > 0;) {
    if (!is_hot_move(exports[index].reason)) order.indexes.push_back(index);
  }
  return order;
}

}  // namespace

std::vector<ScheduledExport> schedule_exports(const StateStore& state,
                                              const MigrationSettings& settings,
                                              std::span<const Export> exports) {
  std::vector<ScheduledExport> schedule;
  absl::InlinedVector<ShardId, kMaxImporterCount> importers;
  const ExportOrder order = sort_exports(state, exports);
  for (const size_t index : order.indexes) {
    if (!absl::c_linear_search(importers, exports[index].importer)) {
      if (importers.size() == kMaxImporterCount) continue;
      importers.push_back(exports[index].importer);
    }
    schedule.push_back({index});
  }
  for (ScheduledExport& scheduled : schedule) {
    const Export& migration = exports[scheduled.index];
    scheduled.defers_entries =
        should_defer_entries(state, settings, migration, order.hot_record_count);
    const uint64_t entries_per_handoff =
        settings.handoff_record_count * (scheduled.defers_entries ? kDeferredSlotsPerRecord : 1);
    const ExportLimits limits = get_limits(migration, order.hot_record_count / entries_per_handoff);
    scheduled.window_bytes =
        settings.handoff_window_bytes *
        std::min(limits.shared_window_factor / importers.size(), limits.max_importer_window_factor);
    scheduled.turn_record_limit = limits.handoffs_per_turn * settings.handoff_record_count;
  }
  return schedule;
}

}  // namespace canopy
