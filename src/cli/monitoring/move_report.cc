#include "cli/monitoring/move_report.h"

#include <fmt/chrono.h>

#include <algorithm>

#include "model/enumerator_name.h"

namespace canopy {
namespace {

const char* get_state_name(ExportState state) {
  return get_enumerator_name(state, {"running", "finished", "replaced", "cancelled"});
}

}  // namespace

ReportJson make_range_json(const KeyRange& range, const RangePath& location, ReportJson fields) {
  set_bytes_field(fields, "path", location.path);
  fields.update({{"is_whole_subtree", location.is_whole_subtree},
                 {"is_in_unknown_directory", location.is_in_unknown_directory},
                 {"begin", format_key(range.begin)},
                 {"end", format_key(range.end)}});
  return fields;
}

std::string format_range(const KeyRange& range, const RangePath& location) {
  if (location.is_whole_subtree) return format_name(location.path);
  if (location.is_in_unknown_directory) {
    return format_name(location.path) + " (an unknown directory below)";
  }
  return fmt::format("{} [{:08x}, {:08x})", format_name(location.path),
                     find_first_slot(location.placement, range.begin),
                     find_first_slot(location.placement, range.end));
}

const char* get_reason_name(MoveReason reason) {
  return get_enumerator_name(reason,
                             {"operator", "heat", "size", "merge", "capacity", "burst", "spread"});
}

ReportJson make_move_json(const Move& move) {
  const Export& migration = move.state;
  return make_range_json(migration.range, move.location,
                         {{"exporter", move.exporter},
                          {"importer", migration.importer},
                          {"reason", get_reason_name(migration.reason)},
                          {"state", get_state_name(migration.state)},
                          {"record_count", migration.record_count},
                          {"started_ms", migration.started_ns / kMillisecond},
                          {"finished_ms", migration.finished_ns / kMillisecond}});
}

std::string format_moves(const std::vector<Move>& moves) {
  static constexpr std::string_view kRow = "{:19}  {:>7}  {:9}  {:8}  {:>4}  {:>4}  {:>9}  {}\n";
  std::string text = fmt::format(kRow, "STARTED (UTC)", "TIME ms", "STATE", "REASON", "FROM", "TO",
                                 "RECORDS", "SUBTREE [NAME HASHES]");
  for (const auto& [exporter, migration, location] : moves) {
    const std::string duration_ms =
        migration.state == ExportState::kRunning
            ? "-"
            : std::to_string((migration.finished_ns - migration.started_ns) / kMillisecond);
    text += fmt::format(kRow, fmt::format("{:%F %T}", fmt::gmtime(migration.started_ns / kSecond)),
                        duration_ms, get_state_name(migration.state),
                        get_reason_name(migration.reason), exporter, migration.importer,
                        migration.record_count, format_range(migration.range, location));
  }
  return text;
}

std::vector<Move> list_recent_moves(const ClusterSample& sample, size_t max_count) {
  std::vector<Move> moves;
  for (ShardId shard = 0; shard < sample.shards.size(); ++shard) {
    for (const Export& migration : sample.shards[shard].status.exports)
      moves.push_back({shard, migration});
    for (const Export& migration : sample.shards[shard].history)
      moves.push_back({shard, migration});
  }
  const auto get_end_ns = [](const Move& move) {
    return move.state.state == ExportState::kRunning ? kNoDeadline : move.state.finished_ns;
  };
  std::stable_sort(moves.begin(), moves.end(), [&](const Move& left, const Move& right) {
    return get_end_ns(left) > get_end_ns(right);
  });
  moves.resize(std::min(moves.size(), max_count));
  return moves;
}

}  // namespace canopy
