#include "balancer/hot_ranges.h"

#include <absl/algorithm/container.h>

#include "balancer/cut_point.h"

namespace canopy {
namespace {

// A segment with this many times the selection's records per sample is background traffic.
constexpr double kMaxRelativeCost = 4;

// Consecutive samples of one candidate.
struct Segment {
  const SampledRange* candidate = nullptr;
  SampleSpan samples;
  uint64_t record_count = 0;  // From the first sample to the last.
};

class HotRangeSelector {
 public:
  HotRangeSelector(const HotRangeLimits& limits, const StateStore& state)
      : limits_(limits), state_(state) {}

  // Divides `samples` at its shallowest cuts first, which separates a hot subtree from the
  // background traffic around it.
  void add_segments(const SampledRange& candidate, SampleSpan samples) {
    if (samples.size() > limits_.segment_sample_count) {
      if (const auto index =
              find_shallowest_cut(samples, 1, samples.size() - 1, samples.size() / 2.0)) {
        add_segments(candidate, samples.first(*index));
        add_segments(candidate, samples.subspan(*index));
        return;
      }
    }
    if (samples.front() == samples.back() && samples.size() > limits_.max_slot_sample_count) return;
    segments_.push_back({&candidate, samples, count_records(samples.front(), samples.back())});
  }

  std::vector<SampledRange> select_ranges() {
    keep_densest_segments();
    std::vector<SampledRange> ranges;
    for (const Segment& run : join_segments()) {
      if (run.samples.size() >= kMinSampleCount) {
        ranges.push_back({{choose_begin(run), choose_end(run)}, run.samples});
      }
    }
    return ranges;
  }

 private:
  uint64_t count_records(std::string_view begin, std::string_view end) const {
    return begin < end ? state_.skip_entries(begin, end, UINT64_MAX).record_count : 0;
  }

  bool has_few_records(std::string_view begin, std::string_view end,
                       const Segment& neighbor) const {
    return count_records(begin, end) <= limits_.small_record_count + neighbor.record_count;
  }

  void keep_densest_segments() {
    const auto get_cost = [&](const Segment& segment) {
      return static_cast<double>(segment.record_count + limits_.small_record_count) /
             segment.samples.size();
    };
    absl::c_stable_sort(segments_, [&](const Segment& left, const Segment& right) {
      return get_cost(left) < get_cost(right);
    });
    // Cold segments must not substitute for the samples of a slot that is too hot to move.
    size_t movable_count = 0;
    for (const Segment& segment : segments_) movable_count += segment.samples.size();
    const size_t min_sample_count = std::min(limits_.sample_count, movable_count) / 2;
    std::vector<Segment> kept;
    size_t sample_count = 0;
    uint64_t record_count = 0;
    for (const Segment& segment : segments_) {
      if (sample_count + segment.samples.size() / 2 >= limits_.sample_count) continue;
      if (sample_count > 0 && sample_count >= min_sample_count) {
        const double cost = static_cast<double>(record_count) / sample_count;
        if (segment.record_count >
            limits_.small_record_count + kMaxRelativeCost * cost * segment.samples.size()) {
          continue;
        }
      }
      kept.push_back(segment);
      sample_count += segment.samples.size();
      record_count += segment.record_count;
    }
    absl::c_sort(kept, [](const Segment& left, const Segment& right) {
      return left.samples.data() < right.samples.data();
    });
    segments_ = std::move(kept);
  }

  std::vector<Segment> join_segments() const {
    std::vector<Segment> runs;
    for (const Segment& segment : segments_) {
      if (!runs.empty() && can_join(runs.back(), segment)) {
        Segment& run = runs.back();
        run.samples = {run.samples.data(), run.samples.size() + segment.samples.size()};
        run.record_count += segment.record_count;
      } else {
        runs.push_back(segment);
      }
    }
    return runs;
  }

  bool can_join(const Segment& left, const Segment& right) const {
    return left.candidate == right.candidate && &left.samples.back() + 1 == right.samples.data() &&
           has_few_records(left.samples.back(), right.samples.front(), left);
  }

  // The placements that enclose `slot` from the common directory of `run` downward; none if `run`
  // is one slot.
  static std::vector<std::string_view> list_prefixes(const Segment& run, std::string_view slot) {
    if (run.samples.front() == run.samples.back()) return {};
    const size_t min_size = find_common_placement(run.samples.front(), run.samples.back()).size();
    std::vector<std::string_view> prefixes;
    for (const std::string_view placement : list_enclosing_placements(slot)) {
      if (placement.size() >= min_size) prefixes.push_back(placement);
    }
    return prefixes;
  }

  std::string choose_begin(const Segment& run) const {
    const std::string_view& slot = run.samples.front();
    const bool is_first = &slot == &run.candidate->samples.front();
    const std::string min_begin =
        is_first ? run.candidate->range.begin : make_cut(*(&slot - 1), slot);
    for (const std::string_view prefix : list_prefixes(run, slot)) {
      std::string begin = std::max(min_begin, std::string(prefix));
      if (has_few_records(begin, slot, run)) return begin;
    }
    return std::max(min_begin, std::string(slot));
  }

  std::string choose_end(const Segment& run) const {
    const std::string_view& slot = run.samples.back();
    const bool is_last = &slot == &run.candidate->samples.back();
    const std::string max_end = is_last ? run.candidate->range.end : make_cut(slot, *(&slot + 1));
    for (const std::string_view prefix : list_prefixes(run, slot)) {
      std::string end = std::min(max_end, get_prefix_range(prefix).end);
      if (has_few_records(slot, end, run)) return end;
    }
    return std::min(max_end, get_prefix_range(slot).end);
  }

  const HotRangeLimits& limits_;
  const StateStore& state_;
  std::vector<Segment> segments_;
};

}  // namespace

std::vector<SampledRange> select_hot_ranges(const std::vector<SampledRange>& candidates,
                                            const HotRangeLimits& limits, const StateStore& state) {
  HotRangeSelector selector(limits, state);
  for (const SampledRange& candidate : candidates) {
    if (!candidate.samples.empty()) selector.add_segments(candidate, candidate.samples);
  }
  return selector.select_ranges();
}

}  // namespace canopy
