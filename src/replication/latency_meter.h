// Measures how long one replica takes to acknowledge. See docs/replication.md.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <vector>

#include "base/ids.h"

namespace canopy {

// Times one Append after another, until the replica has confirmed its round and synced its entries.
// All times are on the primary's DetectorClock.
class LatencyMeter {
 public:
  bool is_waiting() const { return probe_.has_value(); }
  void record_append(uint64_t round, uint64_t index, Nanoseconds now_ns) {
    probe_ = {round, index, now_ns};
  }
  bool is_acknowledged(uint64_t round, uint64_t index) const {
    return probe_ && round >= probe_->round && index >= probe_->index;
  }
  void record_acknowledgement(Nanoseconds now_ns) {
    add_latency(now_ns);
    probe_.reset();
  }

  // Call at each heartbeat.
  void finish_interval(Nanoseconds now_ns) {
    add_latency(now_ns);
    const double mean_ns = sum_ns_ > 0 ? square_sum_ / sum_ns_ : 0;
    interval_means_ns_.push_back(static_cast<Nanoseconds>(mean_ns));
    if (interval_means_ns_.size() > kIntervalCount) interval_means_ns_.pop_front();
    sum_ns_ = square_sum_ = 0;
  }

  // The median of the last intervals, once there are enough.
  std::optional<Nanoseconds> compute_latency_ns() const { return select_mean(kIntervalCount / 2); }
  // The upper quartile, against which other replicas are compared. When all replicas slow down,
  // each median is at first the lowest of a few slow intervals, and those differ widely.
  std::optional<Nanoseconds> compute_reference_ns() const {
    return select_mean(kIntervalCount * 3 / 4);
  }

 private:
  // One pause or the onset of a burst affects fewer than half of them.
  static constexpr size_t kIntervalCount = 11;

  struct Probe {
    uint64_t round = 0;
    uint64_t index = 0;
    Nanoseconds sent_ns = 0;
  };

  std::optional<Nanoseconds> select_mean(size_t rank) const {
    if (interval_means_ns_.size() < kIntervalCount) return std::nullopt;
    std::vector<Nanoseconds> means_ns(interval_means_ns_.begin(), interval_means_ns_.end());
    std::ranges::sort(means_ns);
    return means_ns[rank];
  }

  // Weights each latency by itself, because requests arrive throughout a stall.
  void add_latency(Nanoseconds now_ns) {
    const auto latency_ns = static_cast<double>(probe_ ? now_ns - probe_->sent_ns : 0);
    sum_ns_ += latency_ns;
    square_sum_ += latency_ns * latency_ns;
  }

  std::optional<Probe> probe_;
  double sum_ns_ = 0;
  double square_sum_ = 0;
  std::deque<Nanoseconds> interval_means_ns_;
};

}  // namespace canopy
