// Describes key ranges and their moves by path.
#pragma once

#include "cli/monitoring/cluster_sample.h"
#include "cli/report_output.h"

namespace canopy {

using Move = SubtreeListing::RunningMove;

// Adds the fields that locate `range` to `fields`.
ReportJson make_range_json(const KeyRange& range, const RangePath& location, ReportJson fields);
// A part of a directory is shown as its interval of the 32-bit name hashes.
std::string format_range(const KeyRange& range, const RangePath& location);

const char* get_reason_name(MoveReason reason);
ReportJson make_move_json(const Move& move);
std::string format_moves(const std::vector<Move>& moves);

// At most `max_count` moves, without locations: the running ones, then the most recently ended.
std::vector<Move> list_recent_moves(const ClusterSample& sample, size_t max_count);

}  // namespace canopy
