// The recent history of a shard's access rate and of its process's busy fraction.
#pragma once

#include <cstdint>
#include <deque>

#include "base/ids.h"

namespace canopy {

// Cumulative counters at one monotonic time.
struct LoadReading {
  Nanoseconds time_ns = 0;
  uint64_t access_count = 0;
  Nanoseconds busy_ns = 0;
  uint64_t client_arrival_count = 0;  // See Balancer::record_client_arrival.
};

struct LoadWindow {
  LoadReading begin;
  LoadReading end;

  Nanoseconds get_duration_ns() const { return end.time_ns - begin.time_ns; }
  uint64_t get_access_count() const { return end.access_count - begin.access_count; }
  // Both are 0 in an empty window.
  double get_access_rate() const;
  double get_busy_fraction() const;
};

class LoadMeter {
 public:
  // Retains `history_ns` of readings, and treats the time before `first` as idle.
  LoadMeter(const LoadReading& first, Nanoseconds history_ns);

  void add_reading(const LoadReading& reading);
  const LoadReading& get_last_reading() const { return readings_.back(); }

  // The shortest window up to the last reading that has both minimums, or the whole history.
  LoadWindow find_window(Nanoseconds min_duration_ns, uint64_t min_access_count = 0) const;
  // The shortest window that ends where `window` begins and is at least as long, or as long as the
  // history allows.
  LoadWindow find_preceding_window(const LoadWindow& window) const;

 private:
  LoadWindow find_window_before(const LoadReading& end, Nanoseconds min_duration_ns,
                                uint64_t min_access_count) const;

  Nanoseconds history_ns_;
  std::deque<LoadReading> readings_;
};

}  // namespace canopy
