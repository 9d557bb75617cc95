// The HTML report of a replay.
#pragma once

#include "bench/report/report.h"

namespace canopy {

// A page without scripts or external resources: plots of `summary`, then the tables of `report`.
std::string format_report_html(std::string_view title, const Report& report,
                               const ReplaySummary& summary);

}  // namespace canopy
