#include "balancer/heat_detector.h"

#include <algorithm>

namespace canopy {
namespace {

constexpr double kRisingRatio = 1.25;  // Of the sustained rate to its past and to the peers' mean.
// A distribution is new relative to this many times as many earlier accesses.
constexpr uint64_t kReferenceFactor = 8;
// A burst that saturates the process at this many times the peers' mean rate is assumed to be this
// many times the measured rate.
constexpr double kSaturatedDemandFactor = 3;
constexpr Nanoseconds kMoveTimePerRecordNs = 2 * kMicrosecond;
// From this rate on, a slow network can limit the arrivals while the process still has idle time.
constexpr double kMinNetworkLimitedRate = 20'000;
// Below this busy fraction, the shards of one process do not delay each other.
constexpr double kContendedBusyFraction = 0.5;
// The tolerated load has ended once the rate is below this fraction of it.
constexpr double kEndedLoadFraction = 0.25;

}  // namespace

void HeatDetector::handle_reading() {
  if (!context_.host.get_exports().empty()) discard_history();
  const LoadWindow window = context_.find_report_window();
  if (window.begin.time_ns >= tolerated_since_ns_ &&
      window.get_access_rate() < kEndedLoadFraction * tolerated_rate_) {
    tolerated_rate_ = 0;
  }
  // Background load can hide the end of the tolerated load from the rule above.
  const LoadWindow sustained = context_.meter.find_window(context_.settings.sustained_window_ns);
  if (sustained.begin.time_ns >= tolerated_since_ns_) {
    tolerated_rate_ = std::min(tolerated_rate_, sustained.get_access_rate());
  }
}

void HeatDetector::tolerate_rate(double access_rate) {
  tolerated_rate_ = access_rate;
  tolerated_since_ns_ = context_.meter.get_last_reading().time_ns;
}

double HeatDetector::get_colocated_rate(const LoadWindow& window) const {
  return (context_.compute_slowness() - 1) * window.get_access_rate() +
         (window.get_busy_fraction() >= kContendedBusyFraction
              ? context_.loads.sum_colocated_rates()
              : 0);
}

double HeatDetector::get_hot_ratio(const LoadWindow& window) const {
  return context_.is_saturated(window) || get_colocated_rate(window) > 0
             ? context_.settings.saturated_hot_ratio
             : context_.settings.hot_ratio;
}

double HeatDetector::compute_threshold(const LoadWindow& window) const {
  const double mean_rate = context_.loads.compute_mean_rate();
  const double normal_rate =
      context_.is_saturated(window) ? mean_rate : std::max(mean_rate, tolerated_rate_);
  return std::max(context_.settings.min_hot_rate,
                  get_hot_ratio(window) * normal_rate - get_colocated_rate(window));
}

bool HeatDetector::is_rate_high() const {
  const LoadMeter& meter = context_.meter;
  const LoadWindow window = context_.find_burst_window();
  const double threshold = compute_threshold(window);
  // The preceding window shows that `window` lies after the onset. The last third shows that the
  // load has not ended, in which case the peers would already report less.
  return window.get_access_rate() > threshold &&
         meter.find_preceding_window(window).get_access_rate() > threshold &&
         meter.find_window(window.get_duration_ns() / 3).get_access_rate() > threshold;
}

bool HeatDetector::has_new_distribution(const LoadWindow& window) const {
  const uint64_t first_access = window.begin.access_count;
  const uint64_t reference_count =
      std::min(first_access, kReferenceFactor * window.get_access_count());
  const auto reference =
      context_.sampler.list_samples(first_access - reference_count, first_access);
  return compute_sample_distance(reference, context_.sampler.list_samples(first_access)) >=
         kSignificantSampleDistance;
}

bool HeatDetector::is_demand_rising() const {
  const LoadWindow window = context_.meter.find_window(context_.settings.sustained_window_ns);
  const double preceding_rate = context_.meter.find_preceding_window(window).get_access_rate();
  return window.get_access_rate() >
         kRisingRatio * std::max(preceding_rate, context_.loads.compute_mean_rate());
}

bool HeatDetector::is_overloaded() const {
  const BalancerSettings& settings = context_.settings;
  return context_.is_saturated(context_.meter.find_window(
      is_demand_rising() ? settings.report_window_ns : settings.sustained_window_ns));
}

// In an idle cluster the ordinary split is wide enough, because the importers have no other load.
// In a small one, a wide split would leave no importer for a simultaneous burst.
bool HeatDetector::may_saturate_network(double access_rate) const {
  const double mean_rate = context_.loads.compute_mean_rate();
  return mean_rate >= context_.settings.min_hot_rate &&
         context_.loads.get_peers().size() / 2 >= context_.settings.max_saturated_importer_count &&
         access_rate > std::max(kMinNetworkLimitedRate, kSaturatedDemandFactor * mean_rate);
}

std::optional<HotSpot> HeatDetector::find_hot_spot() const {
  const LoadWindow burst = context_.find_burst_window();
  // The backlog after a stall has the rate of a burst, but it has the keys of the earlier load and
  // leaves the sustained rate unchanged.
  const double hot_rate = context_.settings.hot_ratio * context_.loads.compute_mean_rate();
  if ((context_.is_saturated(burst) && burst.get_access_rate() > hot_rate && is_demand_rising()) ||
      has_new_distribution(burst)) {
    return make_hot_spot(burst, /*is_onset=*/true);
  }

  LoadWindow sustained = context_.meter.find_window(context_.settings.sustained_window_ns);
  sustained.begin.access_count =
      std::max(sustained.begin.access_count, history_begin_.access_count);
  if (sustained.get_access_rate() <= compute_threshold(sustained)) return std::nullopt;
  if (sustained.begin.time_ns < history_begin_.time_ns) sustained.begin = history_begin_;
  const bool is_burst =
      burst.get_access_rate() > context_.settings.saturated_hot_ratio * sustained.get_access_rate();
  return make_hot_spot(is_burst ? burst : sustained, /*is_onset=*/false);
}

bool HeatDetector::justifies_move(const HotSpot& hot_spot, uint64_t record_count) const {
  const Nanoseconds move_ns = std::min<Nanoseconds>(record_count * kMoveTimePerRecordNs,
                                                    context_.settings.sustained_window_ns);
  if (move_ns <= hot_spot.window.get_duration_ns()) return true;
  return context_.meter.find_window(move_ns).get_access_rate() + hot_spot.colocated_rate >
         context_.settings.hot_ratio * context_.loads.compute_mean_rate();
}

HotSpot HeatDetector::make_hot_spot(const LoadWindow& window, bool is_onset) const {
  HotSpot hot_spot{window,
                   is_onset,
                   Urgency::kImbalance,
                   window.get_access_rate(),
                   get_colocated_rate(window),
                   compute_threshold(window)};
  hot_spot.max_importer_rate =
      (hot_spot.demand_rate + hot_spot.colocated_rate) / get_hot_ratio(window);
  if (context_.is_saturated(window)) {
    hot_spot.urgency = is_overloaded() ? Urgency::kOverload : Urgency::kSaturation;
    if (is_onset &&
        hot_spot.demand_rate > kSaturatedDemandFactor * context_.loads.compute_mean_rate()) {
      hot_spot.demand_rate *= kSaturatedDemandFactor;
    }
  } else if (is_onset && may_saturate_network(hot_spot.demand_rate)) {
    hot_spot.urgency = Urgency::kSaturation;
    hot_spot.demand_rate *= kSaturatedDemandFactor;
  }
  return hot_spot;
}

}  // namespace canopy
