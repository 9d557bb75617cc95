#include "io/cpu_pressure.h"

#include <gtest/gtest.h>

#include <thread>

#include "io/event_loop.h"
#include "support/fake_host.h"

namespace canopy {
namespace {

TEST(CpuPressureMeterTest, RisesBetweenTwoAndFourThreadsPerCpu) {
  const FakeHost host(1);
  CpuPressureMeter meter(host.get_path());
  Nanoseconds now_ns = 0;
  const auto take_sample = [&](uint32_t threads_per_cpu) {
    host.set_runnable_count(threads_per_cpu * std::thread::hardware_concurrency());
    return meter.measure_pressure(now_ns += CpuPressureMeter::kSampleIntervalNs);
  };
  EXPECT_EQ(take_sample(2), 0);
  EXPECT_EQ(take_sample(3), 0.25);
  EXPECT_EQ(take_sample(100), 0.625);
  EXPECT_EQ(meter.measure_pressure(now_ns + CpuPressureMeter::kSampleIntervalNs - 1), 0.625);
  EXPECT_EQ(take_sample(1), 0.3125);
  remove(host.get_path() / "proc/loadavg");
  EXPECT_EQ(CpuPressureMeter(host.get_path()).measure_pressure(now_ns), 0);
}

// Each turn has its deadline just after its end. The third one stops the loop.
struct BatchingProcess final : Process {
  BatchingProcess(const FakeHost& host, Nanoseconds interval_ns)
      : loop(host.get_path()), max_interval_ns(interval_ns) {
    loop.run(*this);
  }
  void handle_message(const Peer& /*sender*/, std::string_view /*message*/) override {}
  void handle_disconnect(NodeId /*node*/, std::string_view /*cause*/) override {}
  Nanoseconds get_max_turn_interval_ns() const override { return max_interval_ns; }
  Nanoseconds finish_turn() override {
    if (++turn_count == 3) loop.stop();
    return loop.get_clock().get_monotonic_ns() + 1;
  }

  EventLoop loop;
  Nanoseconds max_interval_ns;
  int turn_count = 0;
};

TEST(CpuPressureLoopTest, OverloadedHostDelaysTurns) {
  const Nanoseconds start_ns = SystemClock().get_monotonic_ns();
  const BatchingProcess process(FakeHost(1'000'000), 40 * kMillisecond);
  // The pressure is at least one half, and a sleep never ends early.
  EXPECT_GE(SystemClock().get_monotonic_ns() - start_ns, 39 * kMillisecond);
}

// A delay would exceed the timeout of the test.
TEST(CpuPressureLoopTest, IdleHostDelaysNoTurn) {
  EXPECT_EQ(BatchingProcess(FakeHost(1), 100'000 * kSecond).turn_count, 3);
}

}  // namespace
}  // namespace canopy
