#include "shard/version_sweeper.h"

#include "runtime/trace_point.h"

namespace canopy {
namespace {

constexpr Nanoseconds kPassIntervalNs = 2 * kSecond;

}  // namespace

void VersionSweeper::record_import(const Handoff& handoff) {
  if (context_.snapshots.era == 0) return;
  context_.get_state().scan_range(Table::kVersion, handoff.row.range.begin, handoff.row.range.end,
                                  [&](std::string_view, std::string_view) {
                                    request_pass();
                                    return false;
                                  });
  handoff.visit_directory_times([&](std::string_view, const DirectoryTimePart& part) {
    if (!part.history.empty()) request_pass();
  });
}

Nanoseconds VersionSweeper::finish_turn(Nanoseconds now_ns) {
  if (phase_ == Phase::kIdle) {
    if (!is_pass_requested_) return kNoDeadline;
    if (now_ns < next_pass_ns_) return next_pass_ns_;
    is_pass_requested_ = false;
    phase_ = Phase::kVersions;
  }
  TableSweeper& sweeper = phase_ == Phase::kVersions ? version_sweeper_ : time_sweeper_;
  if (!sweeper.is_slice_due(now_ns)) return sweeper.get_next_slice_ns();
  std::vector<std::string> placements;
  sweeper.sweep_table(now_ns, 0, [&](std::string_view key, std::string_view value) {
    if (phase_ == Phase::kDirectoryTimes) {
      if (has_era(value)) placements.emplace_back(key);
      return false;
    }
    if (context_.snapshots.needs_value(get_record_era(value), split_version_key(key).end_era))
      return false;
    mark_trace_point("snapshots.erased_version");
    return true;
  });
  for (const std::string& placement : placements) prune_directory_time(context_, placement);
  if (!sweeper.is_pass_running()) {
    phase_ = phase_ == Phase::kVersions ? Phase::kDirectoryTimes : Phase::kIdle;
    next_pass_ns_ = now_ns + kPassIntervalNs;
  }
  return sweeper.get_next_slice_ns();
}

}  // namespace canopy
