// Bounds the log output that peers can cause.
#pragma once

#include <spdlog/spdlog.h>

#include "runtime/environment.h"

namespace canopy {

class WarningLimiter {
 public:
  static constexpr uint64_t kMaxWarningCount = 20;  // Per period.
  static constexpr Nanoseconds kPeriodNs = 60 * kSecond;

  explicit WarningLimiter(const Clock& clock) : clock_(clock) {}

  void log_warning(std::string_view message) {
    if (warning_count_++ == 0) period_end_ns_ = clock_.get_monotonic_ns() + kPeriodNs;
    if (warning_count_ <= kMaxWarningCount) spdlog::warn("{}", message);
  }

  // Logs the number of suppressed warnings once their period has ended.
  void finish_turn() {
    if (warning_count_ == 0 || clock_.get_monotonic_ns() < period_end_ns_) return;
    if (warning_count_ > kMaxWarningCount) {
      spdlog::warn("suppressed {} warnings about connections", warning_count_ - kMaxWarningCount);
    }
    warning_count_ = 0;
  }

 private:
  const Clock& clock_;
  uint64_t warning_count_ = 0;
  Nanoseconds period_end_ns_ = 0;
};

}  // namespace canopy
