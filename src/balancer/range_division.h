// Divides hot ranges among importers.
#pragma once

#include <vector>

#include "balancer/hot_ranges.h"
#include "base/ids.h"

namespace canopy {

struct ImporterShare {
  ShardId importer = 0;
  double access_rate = 0;  // Positive.
};

struct PlannedExport {
  KeyRange range;
  ShardId importer = 0;
  size_t sample_count = 0;
};

// Assigns all of `ranges`, in order, to the importers of `shares`, in order and in proportion to
// their shares. Each cut is the shallowest one within half a share of its quantile. The last
// importers get nothing if the samples are too few or cannot be divided. `shares` is not empty.
std::vector<PlannedExport> divide_ranges(const std::vector<SampledRange>& ranges,
                                         const std::vector<ImporterShare>& shares);

}  // namespace canopy
