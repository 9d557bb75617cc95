// Samples requests for `canopy top`. The balancer has its own sample, of keys only.
#pragma once

#include <random>

#include "model/shard_activity.h"
#include "transaction/transaction.h"

namespace canopy {

// Takes a bounded number of samples per window, whatever the request rate.
class RequestSampler {
 public:
  static constexpr size_t kMaxSampleCount = 512;
  static constexpr Nanoseconds kWindowNs = kSecond;

  explicit RequestSampler(Nanoseconds now_ns) : window_start_ns_(now_ns) {}

  // On the critical path.
  void record_request(const Transaction& transaction) {
    if (current_.request_count++ == next_sampled_index_) add_sample(transaction);
  }
  void finish_turn(Nanoseconds now_ns) {
    if (now_ns - window_start_ns_ >= kWindowNs) finish_window(now_ns);
  }

  const RequestWindow& get_last_window() const { return last_; }

 private:
  void add_sample(const Transaction& transaction);
  void finish_window(Nanoseconds now_ns);

  RequestWindow current_;
  uint64_t next_sampled_index_ = 0;
  uint64_t stride_ = 1;  // Each run of this many requests gives one sample, at a random offset.
  Nanoseconds window_start_ns_;
  std::minstd_rand random_;
  RequestWindow last_;
};

}  // namespace canopy
