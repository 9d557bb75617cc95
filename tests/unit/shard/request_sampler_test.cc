#include "shard/request_sampler.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

// The first window has to raise its stride; the second one begins with the right stride.
TEST(RequestSamplerTest, SamplesUniformlyWithinItsBound) {
  constexpr uint32_t kRequestCount = 200'000;
  RequestSampler sampler(0);
  Transaction transaction;
  transaction.client_request.request.location.path = "/a/b";
  for (int second = 1; second <= 2; ++second) {
    for (uint32_t index = 0; index < kRequestCount; ++index) {
      transaction.client_request.request.credentials.uid = index;
      sampler.record_request(transaction);
    }
    sampler.finish_turn(second * kSecond);
    const RequestWindow& window = sampler.get_last_window();
    EXPECT_EQ(window.get_request_rate(), kRequestCount);
    ASSERT_GE(window.samples.size(), RequestSampler::kMaxSampleCount / 2);
    EXPECT_LE(window.samples.size(), RequestSampler::kMaxSampleCount);
    EXPECT_EQ(window.samples[0].directory, "/a/");
    double early_count = 0;
    double odd_count = 0;
    for (const RequestSample& sample : window.samples) {
      early_count += sample.uid < kRequestCount / 4;
      odd_count += sample.uid % 2;
    }
    EXPECT_NEAR(early_count / window.samples.size(), 0.25, 0.01);
    EXPECT_NEAR(odd_count / window.samples.size(), 0.5, 0.1);
  }
}

}  // namespace
}  // namespace canopy
