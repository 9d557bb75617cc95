#include "channel/peer_pacer.h"

#include <gtest/gtest.h>

namespace canopy {
namespace {

constexpr Nanoseconds kCommitLatencyNs = 5 * kMillisecond;

class PeerPacerTest : public testing::Test {
 protected:
  // Returns the pacer's own interval after 200 ms.
  Nanoseconds receive_payloads(int64_t rate, Nanoseconds latency_ns = kCommitLatencyNs) {
    for (int64_t index = 0; index < rate / 5; ++index) {
      now_ns += kSecond / rate;
      pacer.record_payload(static_cast<ShardId>(index % 48), 0, latency_ns, now_ns);
    }
    return pacer.get_own_interval_ns(now_ns);
  }

  Nanoseconds now_ns = kSecond;
  PeerPacer pacer;
};

TEST_F(PeerPacerTest, RequestsAnIntervalFromAHighRateUntilALowOne) {
  pacer.record_distant_client(now_ns);
  EXPECT_EQ(receive_payloads(5000), 0);
  EXPECT_EQ(receive_payloads(16'000), kCommitLatencyNs);
  EXPECT_EQ(receive_payloads(5000, kSecond), 10 * kMillisecond);
  EXPECT_EQ(receive_payloads(1000), 0);
}

TEST_F(PeerPacerTest, RequestsNoIntervalOnAFastNetwork) { EXPECT_EQ(receive_payloads(50'000), 0); }

TEST_F(PeerPacerTest, IntervalOfAPeerIsBoundedAndExpires) {
  pacer.record_payload(7, kSecond, kCommitLatencyNs, now_ns);
  EXPECT_EQ(pacer.get_interval_ns(7, now_ns), 10 * kMillisecond);
  EXPECT_EQ(pacer.get_interval_ns(8, now_ns), 0);
  EXPECT_EQ(pacer.get_interval_ns(7, now_ns + kSecond), 0);
}

}  // namespace
}  // namespace canopy
