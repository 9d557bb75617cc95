// The file through which a test changes the clocks of a process that has preloaded clock_shim.cc.
#pragma once

#include <atomic>
#include <cstdint>

namespace canopy {

// Holds the path of the file.
inline constexpr const char* kClockOffsetsVariable = "CANOPY_TEST_CLOCK_OFFSETS";

struct ClockOffsets {
  std::atomic<int64_t> monotonic_ns;  // Also of CLOCK_BOOTTIME.
  std::atomic<int64_t> wall_ns;
};

}  // namespace canopy
