// Turns a sample of accessed slots into the ranges to export.
#pragma once

#include <vector>

#include "balancer/access_sampler.h"
#include "model/key.h"
#include "storage/state_store.h"

namespace canopy {

struct SampledRange {
  KeyRange range;
  SampleSpan samples;  // All samples in `range`.
};

struct HotRangeLimits {
  size_t sample_count = 0;           // Stop once the selected ranges hold this many samples.
  size_t segment_sample_count = 0;   // The granularity of the selection; positive.
  size_t max_slot_sample_count = 0;  // A slot with more samples is not selected.
  uint64_t small_record_count = 0;   // Records without samples that may be added to a range.
};

// Selects the parts of `candidates` with the most samples per record of `state`, in key order.
// Each result is extended over the unsampled part of its directory where that adds few records, so
// that it covers the names that do not exist yet. `candidates` is sorted and disjoint, and its
// samples are parts of one array.
std::vector<SampledRange> select_hot_ranges(const std::vector<SampledRange>& candidates,
                                            const HotRangeLimits& limits, const StateStore& state);

}  // namespace canopy
