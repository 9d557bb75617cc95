#include "migration/export_schedule.h"

#include <absl/algorithm/container.h>

namespace canopy {
namespace {

// Each importer may have one handoff in flight even if that exceeds its part of the window.
constexpr size_t kMaxImporterCount = 32;

// In multiples of ShardSettings::handoff_window_bytes and handoff_record_count.
struct ExportLimits {
  double shared_window_factor;  // Divided among the importers.
  double max_importer_window_factor;
  uint64_t handoffs_per_turn;
};

// Requests queue behind the handoffs in flight. During an export by heat they queue at the exporter
// anyway, and the queue grows until the export ends. See journal/handoff-pipeline.md.
ExportLimits get_limits(MoveReason reason) {
  if (reason == MoveReason::kHeat) return {16, 4, 16};
  if (is_background_move(reason)) return {0.125, 0.125, 2};
  return {1, 1, 2};
}

std::vector<size_t> sort_exports(const StateStore& state, std::span<const Export> exports) {
  std::vector<std::pair<uint64_t, size_t>> hot_exports;  // Remaining records, index.
  for (size_t index = 0; index < exports.size(); ++index) {
    const Export& job = exports[index];
    if (job.reason != MoveReason::kHeat) continue;
    hot_exports.emplace_back(state.skip_entries(job.cursor, job.range.end, UINT64_MAX).record_count,
                             index);
  }
  absl::c_sort(hot_exports);
  std::vector<size_t> indexes;
  indexes.reserve(exports.size());
  for (const auto& [record_count, index] : hot_exports) indexes.push_back(index);
  for (size_t index = exports.size(); index-- > 0;) {
    if (exports[index].reason != MoveReason::kHeat) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace

std::vector<ScheduledExport> schedule_exports(const StateStore& state,
                                              const ShardSettings& settings,
                                              std::span<const Export> exports) {
  std::vector<ScheduledExport> schedule;
  absl::InlinedVector<ShardId, kMaxImporterCount> importers;
  for (const size_t index : sort_exports(state, exports)) {
    if (!absl::c_linear_search(importers, exports[index].importer)) {
      if (importers.size() == kMaxImporterCount) continue;
      importers.push_back(exports[index].importer);
    }
    schedule.push_back({index});
  }
  for (ScheduledExport& scheduled : schedule) {
    const ExportLimits limits = get_limits(exports[scheduled.index].reason);
    scheduled.window_bytes =
        settings.handoff_window_bytes *
        std::min(limits.shared_window_factor / importers.size(), limits.max_importer_window_factor);
    scheduled.turn_record_limit = limits.handoffs_per_turn * settings.handoff_record_count;
  }
  return schedule;
}

}  // namespace canopy
