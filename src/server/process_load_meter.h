// The recent load of a server, for its reports to the controllers.
#pragma once

#include <algorithm>
#include <utility>

#include "replication/control_messages.h"
#include "runtime/environment.h"

namespace canopy {

// Each interval has a weight of one quarter.
class ProcessLoadMeter {
 public:
  explicit ProcessLoadMeter(const Clock& clock)
      : clock_(clock), start_ns_(clock.get_monotonic_ns()), busy_ns_(clock.get_busy_ns()) {}

  void record_input() { ++input_count_; }
  void finish_interval() {
    const Nanoseconds start_ns = std::exchange(start_ns_, clock_.get_monotonic_ns());
    const Nanoseconds start_busy_ns = std::exchange(busy_ns_, clock_.get_busy_ns());
    const Nanoseconds interval_ns = std::max(start_ns_ - start_ns, kMillisecond);
    const uint64_t input_rate = std::exchange(input_count_, 0) * kSecond / interval_ns;
    const uint64_t busy_percent = 100 * (busy_ns_ - start_busy_ns) / interval_ns;
    load_.input_rate = (3 * load_.input_rate + input_rate) / 4;
    load_.busy_percent = (3 * load_.busy_percent + busy_percent) / 4;
  }
  // Without ServerLoad::replica_latencies.
  const ServerLoad& get_load() const { return load_; }

 private:
  const Clock& clock_;
  Nanoseconds start_ns_;
  Nanoseconds busy_ns_;  // At `start_ns_`.
  uint64_t input_count_ = 0;
  ServerLoad load_;
};

}  // namespace canopy
