#include "replication/latency_meter.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

// The last `slow_count` of eleven intervals have a latency of 90 ms, and the others of 1 ms.
LatencyMeter make_meter(int slow_count) {
  LatencyMeter meter;
  for (int index = 0; index < 11; ++index) {
    const Nanoseconds start_ns = index * 100 * kMillisecond;
    meter.record_append(0, 0, start_ns);
    meter.record_acknowledgement(start_ns + (index < 11 - slow_count ? 1 : 90) * kMillisecond);
    meter.finish_interval(start_ns + 100 * kMillisecond);
  }
  return meter;
}

TEST(LatencyMeterTest, ChangeThatReachesTheReferenceThreeIntervalsLaterIsNoDifference) {
  for (int slow_count = 3; slow_count <= 11; ++slow_count) {
    EXPECT_LE(make_meter(slow_count).compute_latency_ns(),
              make_meter(slow_count - 3).compute_reference_ns());
  }
  EXPECT_GT(make_meter(6).compute_latency_ns(), make_meter(2).compute_reference_ns());
}

}  // namespace
}  // namespace canopy
