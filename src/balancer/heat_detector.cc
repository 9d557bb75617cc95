#include "balancer/heat_detector.h"

#include <algorithm>

namespace canopy {
namespace {

// A burst that saturates the process at this many times the peers' mean rate is assumed to be this
// many times the measured rate.
constexpr double kSaturatedDemandFactor = 3;
constexpr Nanoseconds kMoveTimePerRecordNs = 2 * kMicrosecond;
// Below this busy fraction, the shards of one process do not delay each other.
constexpr double kContendedBusyFraction = 0.5;

}  // namespace

void HeatDetector::handle_reading() {
  if (!context_.host.get_exports().empty()) discard_history();
  const LoadWindow window = context_.find_long_window();
  if (window.begin.time_ns >= baseline_since_ns_) {
    baseline_rate_ = std::min(baseline_rate_, window.get_access_rate());
  }
}

void HeatDetector::set_baseline_rate(double access_rate) {
  baseline_rate_ = access_rate;
  baseline_since_ns_ = context_.meter.get_last_reading().time_ns;
}

double HeatDetector::get_colocated_rate(const LoadWindow& window) const {
  // They also share the machine's packet queue, whose backlog leaves the event loop idle.
  const bool is_contended =
      window.get_busy_fraction() >= kContendedBusyFraction || context_.is_congested();
  return is_contended ? context_.loads.sum_colocated_rates() : 0;
}

double HeatDetector::get_hot_ratio(const LoadWindow& window) const {
  // Twice the mean rate would leave no packet capacity for a burst or for a stall of the machine.
  const double normal_ratio = context_.has_slow_network() ? context_.settings.slow_network_hot_ratio
                                                          : context_.settings.hot_ratio;
  return context_.is_saturated(window) || context_.slowdown.compute_own_slowdown() > 1 ||
                 get_colocated_rate(window) > 0
             ? context_.settings.saturated_hot_ratio
             : normal_ratio;
}

double HeatDetector::compute_threshold(const LoadWindow& window) const {
  const double mean_rate = context_.loads.compute_mean_rate();
  const double normal_rate =
      context_.is_saturated(window) ? mean_rate : std::max(mean_rate, baseline_rate_);
  return std::max(context_.settings.min_hot_rate,
                  get_hot_ratio(window) * normal_rate / context_.slowdown.compute_own_slowdown() -
                      get_colocated_rate(window));
}

bool HeatDetector::is_rate_high() const {
  const LoadMeter& meter = context_.meter;
  const LoadWindow window = context_.find_short_window();
  const double threshold = compute_threshold(window);
  // The preceding window shows that `window` lies after the onset. The last third shows that the
  // load has not ended, in which case the peers would already report less.
  return window.get_access_rate() > threshold &&
         meter.find_preceding_window(window).get_access_rate() > threshold &&
         meter.find_window(window.get_duration_ns() / 3).get_access_rate() > threshold;
}

bool HeatDetector::has_other_keys(const LoadWindow& window, uint64_t begin_access,
                                  uint64_t end_access) const {
  return compute_sample_distance(context_.sampler.list_samples(begin_access, end_access),
                                 context_.sampler.list_samples(window.begin.access_count)) >=
         kSignificantSampleDistance;
}

// A stall saturates the process too, but briefly, and it does not raise the long window's rate.
bool HeatDetector::is_demand_rising() const {
  const LoadWindow window = context_.find_long_window();
  const double preceding_rate = context_.meter.find_preceding_window(window).get_access_rate();
  return window.get_access_rate() >
         (1 + kRateTolerance) * std::max(preceding_rate, context_.loads.compute_mean_rate());
}

bool HeatDetector::is_overloaded() const {
  return context_.is_saturated(is_demand_rising() ? context_.find_report_window()
                                                  : context_.find_long_window());
}

std::optional<HotSpot> HeatDetector::find_hot_spot() const {
  const LoadWindow burst = context_.find_short_window();
  uint64_t first_access = burst.begin.access_count;
  // The load of a few clients must keep its keys for an evaluation interval. A tree walk (a bulk
  // load, find, rm -r) leaves each subtree before a split can help.
  if (2 * (burst.end.client_arrival_count - burst.begin.client_arrival_count) <=
      burst.get_access_count()) {
    const LoadWindow interval =
        context_.meter.find_window(context_.settings.evaluation_interval_ns);
    const uint64_t count = burst.get_access_count();
    first_access =
        std::max(interval.begin.access_count, context_.sampler.get_oldest_access() + count) - count;
    if (has_other_keys(burst, first_access, first_access + count)) {
      return std::nullopt;
    }
  }
  // The backlog after a stall has the rate of a burst, but it has the keys of the earlier load and
  // leaves the long window's rate unchanged.
  const double hot_rate = context_.settings.hot_ratio * context_.loads.compute_mean_rate();
  if ((context_.is_saturated(burst) && burst.get_access_rate() > hot_rate && is_demand_rising()) ||
      has_other_keys(burst, std::min(first_access, context_.find_long_window().begin.access_count),
                     first_access)) {
    return make_hot_spot(burst, /*is_onset=*/true);
  }

  LoadWindow sustained = context_.find_long_window();
  sustained.begin.access_count =
      std::max(sustained.begin.access_count, history_begin_.access_count);
  if (sustained.get_access_rate() <= compute_threshold(sustained)) return std::nullopt;
  if (sustained.begin.time_ns < history_begin_.time_ns) sustained.begin = history_begin_;
  const bool is_burst =
      burst.get_access_rate() > context_.settings.saturated_hot_ratio * sustained.get_access_rate();
  return make_hot_spot(is_burst ? burst : sustained, /*is_onset=*/false);
}

bool HeatDetector::is_hot_for_move_time(const HotSpot& hot_spot, uint64_t record_count) const {
  const Nanoseconds move_ns =
      std::min<Nanoseconds>(record_count * kMoveTimePerRecordNs, context_.settings.long_window_ns);
  if (move_ns <= hot_spot.window.get_duration_ns()) return true;
  return context_.meter.find_window(move_ns).get_access_rate() + hot_spot.colocated_rate >
         context_.settings.hot_ratio * context_.loads.compute_mean_rate() / hot_spot.slowdown;
}

HotSpot HeatDetector::make_hot_spot(const LoadWindow& window, bool is_onset) const {
  HotSpot hot_spot{window,
                   is_onset,
                   Urgency::kImbalance,
                   window.get_access_rate(),
                   get_colocated_rate(window),
                   compute_threshold(window),
                   context_.slowdown.compute_own_slowdown()};
  hot_spot.max_importer_rate =
      hot_spot.slowdown * (hot_spot.demand_rate + hot_spot.colocated_rate) / get_hot_ratio(window);
  if (context_.is_saturated(window)) {
    hot_spot.urgency = is_overloaded() ? Urgency::kOverload : Urgency::kSaturation;
    if (is_onset &&
        hot_spot.demand_rate > kSaturatedDemandFactor * context_.loads.compute_mean_rate()) {
      hot_spot.demand_rate *= kSaturatedDemandFactor;
    }
  }
  return hot_spot;
}

}  // namespace canopy
