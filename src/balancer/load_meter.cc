#include "balancer/load_meter.h"

#include <algorithm>

namespace canopy {

double LoadWindow::get_access_rate() const {
  return static_cast<double>(get_access_count()) * kSecond /
         std::max<Nanoseconds>(get_duration_ns(), 1);
}

double LoadWindow::get_busy_fraction() const {
  return static_cast<double>(end.busy_ns - begin.busy_ns) /
         std::max<Nanoseconds>(get_duration_ns(), 1);
}

LoadMeter::LoadMeter(const LoadReading& first, Nanoseconds history_ns)
    : history_ns_(history_ns),
      readings_{{first.time_ns - history_ns, first.access_count, first.busy_ns}, first} {}

void LoadMeter::add_reading(const LoadReading& reading) {
  readings_.push_back(reading);
  while (readings_[1].time_ns <= reading.time_ns - history_ns_) readings_.pop_front();
}

LoadWindow LoadMeter::find_window(Nanoseconds min_duration_ns, uint64_t min_access_count) const {
  return find_window_before(readings_.back(), min_duration_ns, min_access_count);
}

LoadWindow LoadMeter::find_preceding_window(const LoadWindow& window) const {
  return find_window_before(window.begin, window.get_duration_ns(), 0);
}

LoadWindow LoadMeter::find_window_before(const LoadReading& end, Nanoseconds min_duration_ns,
                                         uint64_t min_access_count) const {
  const auto too_recent =
      std::partition_point(readings_.begin() + 1, readings_.end(), [&](const LoadReading& begin) {
        return begin.time_ns + min_duration_ns <= end.time_ns &&
               begin.access_count + min_access_count <= end.access_count;
      });
  return {*std::prev(too_recent), end};
}

}  // namespace canopy
