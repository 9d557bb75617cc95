#include "balancer/sweep_filter.h"

namespace canopy {

void SweepFilter::record_import(const KeyRange& range, Nanoseconds now_ns) {
  if (!observed_range_) {
    observed_range_ = range;
    observed_since_ns_ = now_ns;
  } else if (observed_range_->end == range.begin) {
    observed_range_->end = range.end;
  }
}

void SweepFilter::handle_reading() {
  const Nanoseconds now_ns = context_.meter.get_last_reading().time_ns;
  const Nanoseconds delay_ns = context_.settings.sweep_delay_ns;
  if (!observed_range_ || now_ns < observed_since_ns_ + 2 * delay_ns) return;
  const auto samples =
      context_.sampler.list_samples(context_.meter.find_window(delay_ns).begin.access_count);
  if (find_samples(samples, observed_range_->begin, observed_range_->end).empty()) {
    activate_until(observed_since_ns_ + context_.settings.sweep_memory_ns);
  }
  observed_range_.reset();
}

bool SweepFilter::accept_hot_spot() {
  const LoadWindow window = context_.find_burst_window();
  const Nanoseconds now_ns = window.end.time_ns;
  const uint64_t arrival_count =
      window.end.client_arrival_count - window.begin.client_arrival_count;
  if (now_ns >= active_until_ns_ || 2 * arrival_count > window.get_access_count()) return true;
  const auto samples = context_.sampler.list_samples(window.begin.access_count);
  const std::vector<std::string_view> delayed(delayed_samples_.begin(), delayed_samples_.end());
  if (compute_sample_distance(delayed, samples) >= kSignificantSampleDistance) {
    if (!delayed.empty()) activate_until(now_ns + context_.settings.sweep_memory_ns);
    delayed_samples_.assign(samples.begin(), samples.end());
    delayed_since_ns_ = now_ns;
  }
  if (now_ns < delayed_since_ns_ + context_.settings.sweep_delay_ns) return false;
  delayed_samples_.clear();
  return true;
}

}  // namespace canopy
