#include "io/cpu_pressure.h"

#include <algorithm>
#include <thread>

#include "io/idle_cores.h"

namespace canopy {

CpuPressureMeter::CpuPressureMeter(const std::filesystem::path& root)
    : load_file_(root / "proc/loadavg") {}

double CpuPressureMeter::measure_pressure(Nanoseconds now_ns) {
  if (now_ns < next_sample_ns_) return pressure_;
  next_sample_ns_ = now_ns + kSampleIntervalNs;
  if (cpu_count_ == 0) cpu_count_ = std::max(1U, std::thread::hardware_concurrency());
  const double threads_per_cpu = static_cast<double>(read_runnable_count(load_file_)) / cpu_count_;
  pressure_ = (pressure_ + std::clamp(threads_per_cpu / 2 - 1, 0.0, 1.0)) / 2;
  return pressure_;
}

}  // namespace canopy
