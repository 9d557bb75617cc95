// Diagnosis of latency outliers.
#pragma once

#include <spdlog/spdlog.h>

#include <chrono>

namespace canopy {

// Logs its own lifetime at debug level, if that exceeds three milliseconds.
class SlowStepLog {
 public:
  explicit SlowStepLog(const char* step) : step_(step) {}
  ~SlowStepLog() {
    if (!is_enabled_) return;
    const std::chrono::duration<double, std::milli> elapsed =
        std::chrono::steady_clock::now() - start_;
    if (elapsed > std::chrono::milliseconds(3))
      spdlog::debug("slow {}: {:.1f} ms", step_, elapsed.count());
  }

 private:
  // Asks once, because a client's thread may outlive spdlog's static objects.
  static bool has_debug_level() {
    static const bool is_debug = spdlog::should_log(spdlog::level::debug);
    return is_debug;
  }

  const char* step_;
  bool is_enabled_ = has_debug_level();
  std::chrono::steady_clock::time_point start_ =
      is_enabled_ ? std::chrono::steady_clock::now() : std::chrono::steady_clock::time_point();
};

}  // namespace canopy
